#include "protocol/fragment_channel.h"

#include <gtest/gtest.h>

namespace holdfast::testing {
namespace {

struct CountingConnection final : Connection {
  void set_handlers(ConnectionHandlers /*handlers*/) override {}
  void set_max_message_size(std::size_t /*size*/) override {}
  void send_message(std::string_view /*message*/) override { ++message_count; }
  [[nodiscard]] std::size_t get_unsent_size() const override { return 0; }
  [[nodiscard]] TimePoint get_last_receive_time() const override { return {}; }

  int message_count = 0;
};

TEST(FragmentChannelTest, WithholdsAcknowledgementsUntilTheBudgetHasRoom) {
  ReassemblyBudget budget(10);
  CountingConnection first_connection;
  CountingConnection second_connection;
  FragmentChannel first(first_connection, &budget);
  FragmentChannel second(second_connection, &budget);
  first.handle_fragment({6, 0, "abc"});
  second.handle_fragment({12, 0, "abc"});
  second.handle_fragment({12, 3, "def"});
  EXPECT_EQ(first_connection.message_count, 1);
  EXPECT_FALSE(second.acknowledge_fragments());
  EXPECT_EQ(second_connection.message_count, 0);

  first.handle_fragment({6, 3, "def"});
  EXPECT_EQ(first.take_payload(), "abcdef");
  EXPECT_TRUE(second.acknowledge_fragments());
  EXPECT_EQ(second_connection.message_count, 2);
}

TEST(FragmentChannelTest, AbandonsABorrowedPayloadThatHasExpired) {
  CountingConnection connection;
  FragmentChannel channel(connection);
  auto payload = std::make_shared<const std::string>(4 * kFragmentSize, 'x');
  channel.send_borrowed_payload(payload, [] { ADD_FAILURE(); });
  bool is_next_message_sent = false;
  channel.send_payload(nullptr, [&] { is_next_message_sent = true; });
  payload.reset();
  channel.handle_acknowledgement();
  EXPECT_EQ(connection.message_count, 2);
  EXPECT_TRUE(is_next_message_sent);
}

}  // namespace
}  // namespace holdfast::testing
