// The cost of long lock queues, counted in visited locks and index nodes.

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "unit/txn/lock_clients.h"

namespace holdfast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr LockMode kShared = LockMode::kForShare;
constexpr LockMode kExclusive = LockMode::kForUpdate;
constexpr std::uint32_t kWaiterCount = 20'000;
constexpr std::uint32_t kHolder = kWaiterCount + 1;
constexpr std::uint64_t kLastKey = 999'999;
constexpr std::uint64_t kMaxVisitCountPerWaiter = 60;
// A slice of the virtual loop has a random length.
constexpr std::uint64_t kMaxStepVisitCount = kWaiterCount;

struct QueueShape {
  std::string name;
  std::function<NumberedLock(std::uint32_t session, std::mt19937& generator)> make_lock;
};

NumberedLock make_random_lock(std::mt19937& generator, std::uint64_t key_count,
                              std::uint64_t max_length) {
  const std::uint64_t first = generator() % key_count;
  return {generator() % 2 == 0 ? kShared : kExclusive, first, first + generator() % max_length};
}

NumberedLock make_private_lock(std::uint32_t session) {
  return {kExclusive, kLastKey + session, kLastKey + session};
}

class LockQueueCostTest : public ::testing::TestWithParam<QueueShape>, public LockClients {
 protected:
  LockQueueCostTest() : sessions(kWaiterCount) {
    std::iota(sessions.begin(), sessions.end(), 1);
    request_lock(kHolder, {kExclusive, 0, kLastKey});
    for (const std::uint32_t session : sessions) {
      request_lock(session, make_private_lock(session));
      locks[session] = GetParam().make_lock(session, generator);
    }
  }

  void enqueue_waiters() {
    for (const std::uint32_t session : sessions) request_lock(session, locks[session]);
    ASSERT_EQ(table->get_state().get_waiter_count(), kWaiterCount);
  }
  void check_cost(std::string_view phase, const std::function<void()>& run_phase) {
    const std::uint64_t initial_count = get_visit_count();
    max_step_visit_count = 0;
    run_phase();
    EXPECT_LE((get_visit_count() - initial_count) / kWaiterCount, kMaxVisitCountPerWaiter) << phase;
    EXPECT_LE(max_step_visit_count, kMaxStepVisitCount) << phase;
  }

  std::mt19937 generator{1};
  std::vector<std::uint32_t> sessions;
  std::map<std::uint32_t, NumberedLock> locks;
};

TEST_P(LockQueueCostTest, EnqueuesRestartsCancelsAndGrantsInLogarithmicTime) {
  check_cost("enqueue", [&] { enqueue_waiters(); });
  take_over();
  std::ranges::shuffle(sessions, generator);
  check_cost("restart", [&] { enqueue_waiters(); });
  check_cost("timeout", [&] {
    for (; sessions.size() > kWaiterCount / 2; sessions.pop_back()) {
      end_transaction(sessions.back());
      run_until_idle();
    }
  });
  std::ranges::sort(sessions);
  check_cost("grant", [&] {
    end_transaction(kHolder);
    for (const std::uint32_t session : sessions) {
      run_until_idle();
      ASSERT_FALSE(is_waiting(session));
      end_transaction(session);
    }
  });
  EXPECT_THAT(victims, IsEmpty());
}

TEST_P(LockQueueCostTest, SkipsLockedAndAwaitedKeysWithoutARecord) {
  constexpr std::uint32_t kSkipper = kHolder + 1;
  enqueue_waiters();
  request_lock(kSkipper, make_private_lock(kSkipper));
  end_transaction(kHolder);
  run_until_idle();
  const std::size_t stream_size = writer.get_records().size();
  check_cost("skip", [&] {
    for (const auto& [session, lock] : locks) {
      request_lock(kSkipper, {kExclusive, lock.last, lock.last}, WaitPolicy::kNoWait);
    }
  });
  EXPECT_EQ(writer.get_records().size(), stream_size);
}

TEST_P(LockQueueCostTest, SearchesForDeadlocksInLinearTimeAndShortSteps) {
  enqueue_waiters();
  // The holder joins a second long queue, so neither direction of its search is short.
  const NumberedLock second_key = make_private_lock(kHolder);
  for (std::uint32_t offset = 1; offset <= 100; ++offset)
    request_lock(kHolder + offset, second_key);
  check_cost("search", [&] { request_lock(kHolder, second_key); });
  EXPECT_FALSE(is_requesting(kHolder));
  EXPECT_THAT(victims, IsEmpty());
  check_cost("deadlock", [&] { request_lock(kHolder + 1, make_private_lock(kWaiterCount)); });
  EXPECT_THAT(victims, ElementsAre(kHolder + 1));
}

std::vector<QueueShape> list_queue_shapes() {
  return {
      {"OneKey", [](auto, auto&) { return NumberedLock{kExclusive, 1, 1}; }},
      {"ReadsAndWrites", [](auto, auto& generator) { return make_random_lock(generator, 1, 1); }},
      {"SharedRange", [](auto, auto&) { return NumberedLock{kShared, 1, 100}; }},
      {"SeatRanges", [](auto, auto& generator) { return make_random_lock(generator, 75, 25); }},
      {"WideRanges",
       [](auto, auto& generator) { return make_random_lock(generator, 500'000, 400'000); }},
      {"NarrowRanges",
       [](auto, auto& generator) { return make_random_lock(generator, 500'000, 1000); }},
      {"MixedLengths",
       [](auto, auto& generator) {
         return make_random_lock(generator, 500'000, 1U << (generator() % 19));
       }},
      {"GrowingRanges",
       [](auto session, auto&) {
         return NumberedLock{kExclusive, kWaiterCount - session, kWaiterCount + session};
       }},
      {"ShortThenLongRanges",
       [](auto session, auto& generator) {
         return make_random_lock(generator, 500'000, session < kWaiterCount / 2 ? 10 : 400'000);
       }},
      {"LongThenShortRanges",
       [](auto session, auto& generator) {
         return make_random_lock(generator, 500'000, session < kWaiterCount / 2 ? 400'000 : 10);
       }},
      {"LengtheningRanges",
       [](auto session, auto& generator) {
         return make_random_lock(generator, 500'000, 1U << (session / 1100));
       }},
  };
}

INSTANTIATE_TEST_SUITE_P(Shapes, LockQueueCostTest, ::testing::ValuesIn(list_queue_shapes()),
                         [](const auto& shape) { return shape.param.name; });

TEST(LongCycleTest, FailsTheRequestThatClosesACycleOfThousandsOfSessions) {
  constexpr std::uint32_t kSessionCount = 5000;
  LockClients clients;
  for (std::uint32_t session = 1; session <= kSessionCount; ++session) {
    clients.request_lock(session, make_private_lock(session));
  }
  for (std::uint32_t session = 1; session <= kSessionCount; ++session) {
    clients.request_lock(session, make_private_lock(session % kSessionCount + 1));
  }
  EXPECT_THAT(clients.victims, ElementsAre(kSessionCount));
}

}  // namespace
}  // namespace holdfast::testing
