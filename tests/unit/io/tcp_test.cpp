#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include "io/tcp_acceptor.h"
#include "io/tcp_network.h"
#include "support/reserved_port.h"
#include "support/system_loop_test.h"

namespace holdfast {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Records what a socket or a connection receives.
struct Receiver {
  std::vector<std::string> messages;
  std::optional<CloseReason> close_reason;

  template <typename Handlers>
  Handlers make_handlers() {
    return {[this](std::string_view message) { messages.emplace_back(message); },
            [this](CloseReason reason) { close_reason = reason; }};
  }
};

class TcpTest : public SystemLoopTest {
 protected:
  void listen_for_connection(std::size_t max_message_size) {
    listener = network.listen_on(port.get_address(), [=, this](auto accepted) {
      server_connection = std::move(accepted);
      server_connection->set_max_message_size(max_message_size);
      server_connection->set_handlers(server.make_handlers<ConnectionHandlers>());
    });
  }

  void listen_for_socket() {
    listener = std::make_unique<TcpAcceptor>(
        loop, port.get_address(), PortSharing::kExclusive, [this](auto accepted) {
          server_socket = std::move(accepted);
          server_socket->set_handlers(server.make_handlers<SocketHandlers>());
          server_socket->pause_reading();
        });
  }

  std::unique_ptr<Connection> open_connection(const std::string& address) {
    auto connection = network.connect_to(address);
    connection->set_handlers(client.make_handlers<ConnectionHandlers>());
    return connection;
  }

  std::unique_ptr<TcpSocket> open_socket() {
    auto socket = std::make_unique<TcpSocket>(loop, port.get_address());
    socket->set_handlers(client.make_handlers<SocketHandlers>());
    return socket;
  }

  void run_for(Duration duration) {
    run_task([&] { scheduler.sleep_for(duration); });
  }

  ReservedPort port;
  TcpNetwork network{loop};
  Receiver client;
  Receiver server;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Connection> server_connection;
  std::unique_ptr<TcpSocket> server_socket;
};

// The large writes fill the send buffer, so that some calls of the thread are partial.
TEST_F(TcpTest, KeepsTheByteOrderWithASendThread) {
  listen_for_socket();
  SendThread send_thread;
  auto socket = open_socket();
  socket->set_send_thread(send_thread);
  run_until([&] { return server_socket != nullptr; });
  server_socket->resume_reading();

  std::string expected_bytes;
  run_task([&] {
    for (int index = 0; index < 20'000; ++index) {
      const std::string bytes =
          std::to_string(index) + std::string(index % 4000 == 3999 ? 8 << 20 : 1, ' ');
      expected_bytes += bytes;
      socket->send_bytes(bytes);
      scheduler.yield_now();
    }
  });
  run_until([&] { return socket->get_unsent_size() == 0; });
  socket.reset();
  run_until([&] { return server.close_reason.has_value(); });

  std::string received_bytes;
  for (const std::string& bytes : server.messages) received_bytes += bytes;
  EXPECT_TRUE(received_bytes == expected_bytes);
}

TEST_F(TcpTest, DeliversMessagesOfAnySizeInOrder) {
  constexpr std::size_t kLargestSize = std::size_t{20} << 20;
  listen_for_connection(kLargestSize);
  const auto connection = open_connection(port.get_address());
  std::vector<std::string> expected_messages;
  for (std::size_t size = 0; size < 3000; ++size) {
    expected_messages.emplace_back(size == 1000 ? kLargestSize : size, static_cast<char>(size));
    connection->send_message(expected_messages.back());
  }
  run_until([&] { return server.messages.size() == expected_messages.size(); });
  EXPECT_TRUE(server.messages == expected_messages);
  EXPECT_EQ(connection->get_unsent_size(), 0);
}

TEST_F(TcpTest, ReassemblesMessagesThatArriveByteByByte) {
  listen_for_connection(3);
  const auto socket = open_socket();
  for (const char byte : "\0\0\0\3one\0\0\0\0\0\0\0\3two"s) {
    socket->send_bytes({&byte, 1});
    run_for(std::chrono::milliseconds(1));
  }
  run_until([&] { return server.messages.size() == 3; });
  EXPECT_THAT(server.messages, ElementsAre("one", "", "two"));
}

TEST_F(TcpTest, ClosesAConnectionOnAnOversizedMessage) {
  listen_for_connection(3);
  const auto connection = open_connection(port.get_address());
  for (const char* message : {"one", "four", "two"}) connection->send_message(message);
  run_until([&] { return client.close_reason.has_value(); });
  EXPECT_THAT(server.messages, ElementsAre("one"));
  EXPECT_EQ(server.close_reason, CloseReason::kFailed);
  EXPECT_EQ(client.close_reason, CloseReason::kClosed);
}

TEST_F(TcpTest, ReportsWhyAConnectionFailed) {
  const std::pair<std::string, CloseReason> test_cases[] = {
      {port.get_address(), CloseReason::kRefused}, {"no port", CloseReason::kFailed}};
  for (const auto& [address, expected_reason] : test_cases) {
    client = {};
    const auto connection = open_connection(address);
    connection->send_message("lost");
    run_until([&] { return client.close_reason.has_value(); });
    EXPECT_EQ(client.close_reason, expected_reason) << address;
  }
}

TEST_F(TcpTest, LetsAHandlerSendAndDestroyItsConnection) {
  listener = network.listen_on(port.get_address(), [&](auto accepted) {
    listener.reset();
    server_connection = std::move(accepted);
    server_connection->set_handlers({.on_message = [&](std::string_view message) {
      server_connection->send_message(message);
      server_connection.reset();
    }});
  });
  const auto connection = open_connection(port.get_address());
  connection->send_message("first");
  connection->send_message("second");
  run_until([&] { return client.close_reason.has_value(); });
  EXPECT_THAT(client.messages, ElementsAre("first"));
}

TEST_F(TcpTest, PausedReaderHoldsBackTheSenderUntilItResumes) {
  listen_for_socket();
  const auto socket = open_socket();
  bool is_drained = false;
  socket->set_handlers({.on_drained = [&] { is_drained = true; }});
  socket->send_bytes(std::string(std::size_t{64} << 20, 'x'));
  run_until([&] { return server_socket != nullptr; });
  run_for(std::chrono::milliseconds(20));
  EXPECT_TRUE(server.messages.empty());
  EXPECT_GT(socket->get_unsent_size(), 0);
  EXPECT_FALSE(is_drained);

  server_socket->resume_reading();
  run_until([&] { return is_drained; });
  EXPECT_EQ(socket->get_unsent_size(), 0);
}

TEST_F(TcpTest, PausedReaderNoticesAClosedPeer) {
  listen_for_socket();
  auto socket = open_socket();
  run_until([&] { return server_socket != nullptr; });
  socket.reset();
  run_until([&] { return server.close_reason.has_value(); });
  EXPECT_EQ(server.close_reason, CloseReason::kClosed);
}

TEST_F(TcpTest, AcceptsAgainAfterDescriptorExhaustion) {
  listen_for_socket();
  const auto socket = open_socket();
  {
    rlimit original_limit{};
    getrlimit(RLIMIT_NOFILE, &original_limit);
    const auto restore_limit =
        absl::MakeCleanup([&] { setrlimit(RLIMIT_NOFILE, &original_limit); });
    const rlimit exhausted_limit{.rlim_cur = 0, .rlim_max = original_limit.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
    run_for(std::chrono::milliseconds(50));
    EXPECT_EQ(server_socket, nullptr);
  }
  run_until([&] { return server_socket != nullptr; });
  EXPECT_FALSE(client.close_reason.has_value());
}

TEST_F(TcpTest, ConnectsFromTheGivenSourceHost) {
  const FileDescriptor listening_socket =
      open_listening_socket(port.get_address(), PortSharing::kExclusive);
  TcpSocket socket(loop, port.get_address(), "127.0.0.2");
  socket.set_handlers(client.make_handlers<SocketHandlers>());
  sockaddr_in peer{};
  run_until([&] {
    socklen_t size = sizeof(peer);
    return FileDescriptor(
               accept(listening_socket.get_value(), reinterpret_cast<sockaddr*>(&peer), &size))
        .is_valid();
  });
  EXPECT_EQ(ntohl(peer.sin_addr.s_addr), INADDR_LOOPBACK + 1);
}

TEST_F(TcpTest, SharesAPortOnlyOnRequest) {
  const TcpAcceptor first(loop, port.get_address(), PortSharing::kShared, {});
  const TcpAcceptor second(loop, port.get_address(), PortSharing::kShared, {});
  EXPECT_THAT([&] { listen_for_socket(); }, ThrowsMessage<std::runtime_error>(HasSubstr(
                                                port.get_address() + ": Address already in use")));
}

TEST_F(TcpTest, BackgroundSocketsDoNotDelayOtherSocketsOrTimers) {
  constexpr std::size_t kBackgroundCount = 100;
  std::list<TcpSocket> sockets;
  std::vector<FileDescriptor> peers;
  const auto add_readable_socket = [&](PollPriority priority,
                                       const std::function<void()>& on_data) {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    ASSERT_EQ(write(peers.emplace_back(descriptors[0]).get_value(), "x", 1), 1);
    TcpSocket& socket = sockets.emplace_back(loop, FileDescriptor(descriptors[1]));
    socket.set_handlers({.on_data = [=](std::string_view) { on_data(); }});
    socket.set_priority(priority);
  };
  std::size_t handled_count = 0;
  while (sockets.size() < kBackgroundCount) {
    add_readable_socket(PollPriority::kBackground, [&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      ++handled_count;
    });
  }
  std::vector<std::size_t> observed_counts;
  const auto observe_count = [&] { observed_counts.push_back(handled_count); };
  add_readable_socket(PollPriority::kNormal, observe_count);
  Timer timer(loop, observe_count);
  timer.start_at(loop.get_time());
  run_until([&] { return handled_count == kBackgroundCount; });
  EXPECT_THAT(observed_counts, ElementsAre(testing::Le(1), testing::Le(1)));
}

}  // namespace
}  // namespace holdfast
