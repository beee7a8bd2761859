#include "common/message_queue.h"

#include <gtest/gtest.h>

#include <numeric>

namespace holdfast {
namespace {

class MessageQueueTest : public ::testing::Test {
 protected:
  std::vector<absl::AnyInvocable<void()>> callbacks_;
  std::optional<MessageQueue> queue_{std::in_place, [this](absl::AnyInvocable<void()> callback) {
                                       callbacks_.push_back(std::move(callback));
                                     }};
};

TEST_F(MessageQueueTest, RunsSmallAndLargeMessagesOfSeveralBatchesInOrder) {
  std::vector<int> numbers;
  for (int number = 0; number < 200; number += 2) {
    queue_->append_message(
        [&, value = std::make_unique<int>(number)] { numbers.push_back(*value); });
    std::array<int, 100> values{};
    values.back() = number + 1;
    queue_->append_message([&, values] { numbers.push_back(values.back()); });
    queue_->send_batch();
  }
  ASSERT_EQ(callbacks_.size(), 1);
  callbacks_.front()();
  std::vector<int> expected_numbers(200);
  std::iota(expected_numbers.begin(), expected_numbers.end(), 0);
  EXPECT_EQ(numbers, expected_numbers);
}

TEST_F(MessageQueueTest, DestroysTheMessagesOfAClosedQueueWithoutRunningThem) {
  const auto call_count = std::make_shared<int>(0);
  queue_->append_message([call_count] { ++*call_count; });
  queue_->send_batch();
  queue_->append_message([call_count] { ++*call_count; });
  queue_->close();
  queue_.reset();
  EXPECT_EQ(call_count.use_count(), 1);
  callbacks_.front()();
  EXPECT_EQ(*call_count, 0);
}

}  // namespace
}  // namespace holdfast
