#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <list>
#include <set>
#include <thread>

#include "support/system_loop_test.h"

namespace holdfast {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using SystemEventLoopTest = SystemLoopTest;

// A descriptor that is always ready.
class ReadyDescriptor final : public PolledDescriptor {
 public:
  ReadyDescriptor(SystemEventLoop& loop, std::function<void()> on_ready)
      : PolledDescriptor(loop), on_ready_(std::move(on_ready)) {
    start_polling(FileDescriptor(eventfd(1, EFD_CLOEXEC)), EPOLLIN);
  }

 private:
  void handle_events(std::uint32_t /*events*/) override {
    const auto on_ready = on_ready_;  // It may destroy this object.
    on_ready();
  }

  std::function<void()> on_ready_;
};

TEST_F(SystemEventLoopTest, RunsTimersByDeadlineAndThenByCallOrder) {
  std::vector<int> order;
  const TimePoint deadline = loop.get_time() + milliseconds(2);
  loop.start_timer(deadline + milliseconds(1), [&] { order.push_back(3); });
  loop.start_timer(deadline, [&] {
    EXPECT_GE(loop.get_time(), deadline);
    order.push_back(1);
  });
  loop.start_timer(deadline, [&] { order.push_back(2); });
  run_until([&] { return order.size() == 3; });
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
}

TEST_F(SystemEventLoopTest, DoesNotRunCancelledTimers) {
  std::vector<int> order;
  TimerId third_id{};
  const TimerId first_id = loop.start_timer({}, [&] { order.push_back(1); });
  loop.start_timer({}, [&] {
    order.push_back(2);
    loop.cancel_timer(third_id);
  });
  third_id = loop.start_timer({}, [&] { order.push_back(3); });
  const TimerId fourth_id = loop.start_timer(loop.get_time(), [&] { order.push_back(4); });
  loop.start_timer(loop.get_time() + milliseconds(1), [&] { order.push_back(5); });
  loop.cancel_timer(first_id);
  loop.cancel_timer(fourth_id);
  run_until([&] { return order.size() >= 2; });
  EXPECT_THAT(order, testing::UnorderedElementsAre(2, 5));
}

TEST_F(SystemEventLoopTest, FlushesTheOutputOfATimerBeforeTheNextTimer) {
  struct Output final : PolledDescriptor {
    explicit Output(SystemEventLoop& loop) : PolledDescriptor(loop) {}
    using PolledDescriptor::request_flush;
    void handle_events(std::uint32_t /*events*/) override {}
    void flush_output() override { is_flushed = true; }
    bool is_flushed = false;
  } output(loop);
  std::optional<bool> was_flushed;
  loop.start_timer({}, [&] { output.request_flush(); });
  loop.start_timer({}, [&] { was_flushed = output.is_flushed; });
  run_until([&] { return was_flushed.has_value(); });
  EXPECT_EQ(was_flushed, true);
}

TEST_F(SystemEventLoopTest, HandlesInputBetweenTheYieldsOfATask) {
  int event_count = 0;
  const ReadyDescriptor descriptor(loop, [&] { ++event_count; });
  run_task([&] {
    for (int yield_count = 0; yield_count < 100; ++yield_count) {
      const int previous_count = event_count;
      scheduler.yield_now();
      EXPECT_GT(event_count, previous_count);
    }
  });
}

TEST_F(SystemEventLoopTest, HandlesAllInputFromAPauseBeforeATimerThatExpiredInIt) {
  constexpr int kDescriptorCount = 600;  // More than one poll returns.
  std::list<ReadyDescriptor> descriptors;
  std::set<int> handled_indexes;
  std::optional<std::size_t> handled_count_at_timeout;
  loop.post_callback([&] {
    loop.start_timer(loop.get_time() + milliseconds(1),
                     [&] { handled_count_at_timeout = handled_indexes.size(); });
    std::this_thread::sleep_for(milliseconds(2));
    for (int index = 0; index < kDescriptorCount; ++index) {
      descriptors.emplace_back(loop, [&, index] { handled_indexes.insert(index); });
    }
  });
  run_until([&] { return handled_count_at_timeout.has_value(); });
  EXPECT_EQ(handled_count_at_timeout, kDescriptorCount);
}

TEST_F(SystemEventLoopTest, SkipsTheEventOfADescriptorThatAHandlerDestroyed) {
  std::list<ReadyDescriptor> descriptors;
  int event_count = 0;
  const auto destroy_all = [&] {
    ++event_count;
    descriptors.clear();
  };
  descriptors.emplace_back(loop, destroy_all);
  descriptors.emplace_back(loop, destroy_all);
  run_until([&] { return descriptors.empty(); });
  EXPECT_EQ(event_count, 1);
}

TEST_F(SystemEventLoopTest, RunsEveryCallbackFromOtherThreads) {
  constexpr int kCallbackCount = 20'000;
  int run_count = 0;
  const auto post_callbacks = [&] {
    for (int index = 0; index < kCallbackCount; ++index) {
      loop.post_callback([&] {
        if (++run_count == 2 * kCallbackCount) loop.request_stop();
      });
    }
  };
  const std::jthread first_thread(post_callbacks);
  const std::jthread second_thread(post_callbacks);
  loop.run_until_stopped();
  EXPECT_EQ(run_count, 2 * kCallbackCount);
}

}  // namespace
}  // namespace holdfast
