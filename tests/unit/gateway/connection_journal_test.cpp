#include "gateway/connection_journal.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/seeded_random.h"

namespace holdfast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ConnectionJournalTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kPoolSize = std::size_t{256} << 10;

  ConnectionJournalTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    gateway_socket = FileDescriptor(descriptors[0]);
    application_socket = FileDescriptor(descriptors[1]);
    context.emplace(pool.emplace(state, kPoolSize), 0);
    journal = ConnectionJournal::create_journal(*context, gateway_socket.get_value(),
                                                ConnectionJournal::Mode::kResumable);
    journal->save_session({}, 0);
  }

  // Returns whether the next serving process continues the connection.
  bool restart_process() {
    journal->release_slot();
    journal.reset();
    const InheritedConnections inherited = recover_connections(pool.emplace(state, kPoolSize));
    context.emplace(*pool, 0);
    if (inherited.descriptors.empty()) {
      EXPECT_EQ(inherited.lost_sessions.size(), 1);
      EXPECT_EQ(fcntl(gateway_socket.release_value(), F_GETFD), -1);
      return false;
    }
    EXPECT_THAT(inherited.descriptors, ElementsAre(gateway_socket.get_value()));
    EXPECT_THAT(inherited.lost_sessions, IsEmpty());
    journal = std::make_unique<ConnectionJournal>(*context, gateway_socket.get_value());
    return true;
  }

  FileDescriptor file = create_shared_state_file();
  SharedGatewayState& state = map_shared_state(file.get_value());
  FileDescriptor gateway_socket;
  FileDescriptor application_socket;
  std::optional<BlockPool> pool;
  std::optional<JournalContext> context;
  std::unique_ptr<ConnectionJournal> journal;
};

TEST_F(ConnectionJournalTest, RestartAtAnyStepKeepsTheInputAndTheSavedOutput) {
  SeededRandom random(1);
  const auto generate_bytes = [&] {
    const auto block_size = static_cast<std::int64_t>(StreamBlock::kCapacity);
    std::string bytes(random.generate_bool(0.3) ? block_size : random.generate_between(1, 9000),
                      '\0');
    for (char& byte : bytes) byte = static_cast<char>(random.generate_between('a', 'z'));
    return bytes;
  };
  std::string expected_input;
  std::string expected_output;
  std::uint64_t input_offset = 0;
  for (int step = 0; step < 300; ++step) {
    const std::string request = generate_bytes();
    ASSERT_EQ(write(application_socket.get_value(), request.data(), request.size()),
              request.size());
    ASSERT_EQ(journal->receive_bytes(), request);
    expected_input += request;
    if (random.generate_bool(0.3)) {
      journal->record_output("no checkpoint has this");
      ASSERT_TRUE(restart_process());
    } else {
      journal->record_input(request);
    }

    const std::string reply = generate_bytes();
    journal->record_output(reply);
    expected_output += reply;
    const auto consumed_size = static_cast<std::size_t>(
        std::min(random.generate_between(0, 20'000), std::ssize(expected_input)));
    expected_input.erase(0, consumed_size);
    journal->save_session({}, input_offset += consumed_size);

    std::string sent_bytes = expected_output.substr(0, random.generate_between(1, 20'000));
    ASSERT_EQ(journal->send_bytes(sent_bytes), sent_bytes.size());
    ASSERT_EQ(read(application_socket.get_value(), sent_bytes.data(), sent_bytes.size()),
              sent_bytes.size());
    expected_output.erase(0, sent_bytes.size());
    if (random.generate_bool(0.3)) {
      ASSERT_TRUE(restart_process());
    }
    ASSERT_EQ(journal->read_input(), expected_input);
    ASSERT_EQ(journal->read_output(), expected_output);
  }
}

TEST_F(ConnectionJournalTest, ConnectionIsNotResumableWhileItsBytesExceedThePool) {
  journal->record_input(std::string(kPoolSize, 'x'));
  journal->save_session({}, 0);
  journal->save_session({}, kPoolSize);
  ASSERT_TRUE(restart_process());

  journal->record_input(std::string(kPoolSize, 'x'));
  journal->save_session({}, kPoolSize);
  EXPECT_FALSE(restart_process());
}

TEST_F(ConnectionJournalTest, ConnectionThatWasServedAtTwoConsecutiveCrashesIsClosed) {
  for (const bool has_crashed : {false, false, true, false, true}) {
    journal->record_input({});
    state.has_crashed = has_crashed;
    ASSERT_TRUE(restart_process());
  }
  journal->record_input({});
  EXPECT_FALSE(restart_process());
}

}  // namespace
}  // namespace holdfast::testing
