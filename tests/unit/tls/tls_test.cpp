#include <fmt/core.h>
#include <gmock/gmock.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <deque>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/certificates.h"
#include "coordination/http_client.h"
#include "coordination/status_server.h"
#include "io/crash_handler.h"
#include "io/notice_thread.h"
#include "io/tcp_network.h"
#include "io/text_file.h"
#include "io/tls_stream.h"
#include "support/reserved_port.h"
#include "support/system_loop_test.h"

namespace holdfast {
namespace {

using enum CertificateRole;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Simulates a lock inside OpenSSL that the crashed code holds.
std::atomic<bool> is_allocator_locked = false;
thread_local bool is_thread_crashing = false;

void* allocate_block(std::size_t size, const char* /*file*/, int /*line*/) {
  if (is_thread_crashing) _exit(EXIT_FAILURE);
  while (is_allocator_locked) pause();
  return std::malloc(size);
}

// OpenSSL accepts the function only before its first allocation.
const bool kIsAllocatorReplaced = CRYPTO_set_mem_functions(allocate_block, nullptr, nullptr) == 1;

// One end of a connection, and what it has received.
struct Endpoint {
  std::unique_ptr<Connection> connection;
  std::vector<std::string> messages;
  std::optional<CloseReason> close_reason;

  void adopt_connection(std::unique_ptr<Connection> new_connection) {
    *this = {std::move(new_connection)};
    connection->set_max_message_size(std::size_t{32} << 20);
    connection->set_handlers({[this](std::string_view message) { messages.emplace_back(message); },
                              [this](CloseReason reason) { close_reason = reason; }});
  }
};

class TlsTest : public SystemLoopTest {
 protected:
  TlsTest() {
    cli::CertificateRequest request{directory};
    for (const CertificateRole role : {kNode, kGateway, kEtcd, kAdministrator}) {
      request.identities.push_back({role, "a", {"127.0.0.1"}});
    }
    cli::create_certificates(request);
    // A node that trusts this cluster, but has its certificate from another.
    request.output_directory = directory / "other";
    cli::create_certificates(request);
    write_private_file(directory / "other/node-a/ca.crt",
                       read_text_file(directory / "node-a/ca.crt"));
  }

  // An empty name stands for plaintext.
  void open_connection(const std::string& client_name, const std::string& server_name = "node-a",
                       bool is_client_address = false) {
    listener.reset();
    server = {};
    listener =
        TcpNetwork(loop, directory / server_name, is_client_address ? port.get_address() : "")
            .listen_on(port.get_address(), [this](auto accepted) {
              server.adopt_connection(std::move(accepted));
              server.connection->send_message("from server");
            });
    client.adopt_connection(TcpNetwork(loop, client_name.empty() ? "" : directory / client_name)
                                .connect_to(port.get_address()));
    client.connection->send_message("from client");
    run_until([&] {
      return (client.close_reason && server.close_reason) ||
             (!client.messages.empty() && !server.messages.empty());
    });
  }

  ReservedPort port;
  std::unique_ptr<Listener> listener;
  Endpoint client;
  Endpoint server;
};

TEST_F(TlsTest, ExchangesMessagesOnlyBetweenAllowedRoles) {
  struct TestCase {
    std::string client_name;
    std::string server_name;
    bool is_client_address;
    bool is_allowed;
  };
  const TestCase test_cases[] = {
      {"node-a", "node-a", false, true},
      {"administrator-a", "node-a", false, true},
      {"gateway-a", "node-a", true, true},
      {"gateway-a", "node-a", false, false},
      {"etcd-a", "node-a", true, false},
      {"other/node-a", "node-a", true, false},
      {"", "node-a", true, false},
      {"node-a", "gateway-a", true, false},
      {"node-a", "other/node-a", false, false},
      {"node-a", "administrator-a", false, false},
  };
  for (const auto& [client_name, server_name, is_client_address, is_allowed] : test_cases) {
    SCOPED_TRACE(testing::Message() << client_name << " to " << server_name);
    open_connection(client_name, server_name, is_client_address);
    EXPECT_EQ(client.messages.size(), is_allowed ? 1 : 0);
    EXPECT_EQ(server.messages.size(), is_allowed ? 1 : 0);
    // Only a host without a listener may count as proof that a node is dead.
    EXPECT_NE(client.close_reason, CloseReason::kRefused);
  }
}

TEST_F(TlsTest, GatewayAuthorityCertifiesOnlyGateways) {
  const cli::KeyAndCertificate authority{read_text_file(directory / "authorities/gateway.key"),
                                         read_text_file(directory / "authorities/gateway.crt")};
  for (const CertificateRole role : {kGateway, kAdministrator, kNode}) {
    SCOPED_TRACE(get_role_name(role));
    const auto issued =
        cli::issue_certificate(authority, {role, "a", {"127.0.0.1"}}, std::chrono::days(1));
    write_private_file(directory / "gateway-a/tls.crt", issued.certificate);
    write_private_file(directory / "gateway-a/tls.key", issued.key);
    open_connection("gateway-a", "node-a", /*is_client_address=*/true);
    EXPECT_EQ(server.messages.size(), role == kGateway ? 1 : 0);
    open_connection("node-a", "gateway-a");
    EXPECT_EQ(client.messages.size(), 0);
  }
}

TEST_F(TlsTest, GatewayAuthorityMayHaveFurtherUnitsAndNames) {
  const std::filesystem::path path = directory / "own";
  for (const char* subject :
       {"/OU=IT/OU=gateway/CN=own", "/OU=gateway/OU=IT/CN=own", "/CN=own/CN=gateway authority"}) {
    SCOPED_TRACE(subject);
    const std::string command = fmt::format(
        "openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj '{0}' "
        "-keyout {1}.key -out {1}.crt 2>/dev/null",
        subject, path.string());
    ASSERT_EQ(std::system(command.c_str()), 0);
    const cli::KeyAndCertificate authority{read_text_file(directory / "own.key"),
                                           read_text_file(directory / "own.crt")};
    write_private_file(directory / "node-a/ca.crt",
                       read_text_file(directory / "gateway-a/ca.crt") + authority.certificate);
    for (const CertificateRole role : {kGateway, kAdministrator}) {
      const auto issued = cli::issue_certificate(authority, {role, "a"}, std::chrono::days(1));
      write_private_file(directory / "gateway-a/tls.crt", issued.certificate);
      write_private_file(directory / "gateway-a/tls.key", issued.key);
      open_connection("gateway-a", "node-a", /*is_client_address=*/true);
      EXPECT_EQ(server.messages.size(), role == kGateway ? 1 : 0);
    }
  }
}

TEST_F(TlsTest, StartsTheNewestHandshakeFirstAndSkipsClosedConnections) {
  constexpr std::size_t kClientCount = 20;
  std::deque<Endpoint> servers;
  listener =
      TcpNetwork(loop, directory / "node-a").listen_on(port.get_address(), [&](auto accepted) {
        servers.emplace_back().adopt_connection(std::move(accepted));
      });
  TcpNetwork network(loop, directory / "node-a");
  std::deque<Endpoint> clients(kClientCount);
  for (std::size_t index = 0; index < kClientCount; ++index) {
    clients[index].adopt_connection(network.connect_to(port.get_address()));
    clients[index].connection->send_message(std::to_string(index));
  }
  for (std::size_t index = 1; index < kClientCount; index += 2) clients[index] = {};
  run_until([&] {
    return std::ranges::count(servers, false, [](const Endpoint& endpoint) {
             return endpoint.messages.empty();
           }) == kClientCount / 2;
  });
  ASSERT_EQ(servers.size(), kClientCount / 2);
  EXPECT_THAT(servers.front().messages, ElementsAre("18"));
}

TEST_F(TlsTest, ReportsARefusalAndAClosure) {
  open_connection("node-a");
  server.connection->send_message("last");
  server.connection.reset();
  listener.reset();
  run_until([&] { return client.close_reason.has_value(); });
  EXPECT_THAT(client.messages, ElementsAre("from server", "last"));
  EXPECT_EQ(client.close_reason, CloseReason::kClosed);

  client.adopt_connection(TcpNetwork(loop, directory / "node-a").connect_to(port.get_address()));
  run_until([&] { return client.close_reason.has_value(); });
  EXPECT_EQ(client.close_reason, CloseReason::kRefused);
}

TEST_F(TlsTest, DeliversMessagesOfAnySizeBetweenNoticesOfAnotherThread) {
  open_connection("node-a");
  server.connection->enable_notices();
  client.messages.clear();
  const std::string notice = encode_notice(BusyNotice{});
  const std::string notice_message = notice.substr(sizeof(std::uint32_t));
  std::jthread watchdog([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      broadcast_notice(notice);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  });
  std::vector<std::string> expected_messages;
  for (std::size_t index = 1; index <= 300; ++index) {
    expected_messages.emplace_back(index * 211, static_cast<char>(index));
    server.connection->send_message(expected_messages.back());
    client.connection->send_message(expected_messages.back());
    if (index % 3 == 0) run_until([&] { return std::erase(client.messages, notice_message) > 0; });
  }
  watchdog = {};
  expected_messages.emplace_back(std::size_t{20} << 20, 'x');
  server.connection->send_message(expected_messages.back());
  run_until([&] {
    std::erase(client.messages, notice_message);
    return client.messages.size() == expected_messages.size();
  });
  EXPECT_TRUE(client.messages == expected_messages);
  EXPECT_EQ(server.close_reason, std::nullopt);
}

class TlsCrashTest : public TlsTest {
 protected:
  static constexpr TaskLabel kLabel = {'c', 'r', 'a', 's', 'h'};

  TlsCrashTest() { open_connection("node-a"); }

  void crash_in_task() {
    server.connection->enable_notices();
    install_crash_handler();
    run_task([&] {
      scheduler.set_task_label(kLabel);
      is_thread_crashing = true;
      std::abort();
    });
  }
};

TEST_F(TlsCrashTest, SendsTheNoticeWithoutEncryptingInTheSignalHandler) {
  EXPECT_EXIT(crash_in_task(), testing::KilledBySignal(SIGABRT), "fatal signal");
  run_until([&] { return client.messages.size() == 2; });
  EXPECT_TRUE(encode_notice(CrashNotice{kLabel}).ends_with(client.messages.back()));
}

TEST_F(TlsCrashTest, EndsTheProcessIfEncryptionDeadlocks) {
  ASSERT_TRUE(kIsAllocatorReplaced);
  const auto crash_in_allocator = [&] {
    is_allocator_locked = true;
    crash_in_task();
  };
  EXPECT_EXIT(crash_in_allocator(), testing::KilledBySignal(SIGABRT), "fatal signal");
}

TEST_F(TlsTest, DecryptsByteByByteAcrossKeysAndDetectsAModifiedByte) {
  std::string to_server;
  std::string to_client;
  TlsStream sender(
      TlsContext(directory / "node-a", TlsPurpose::kConnectToNode),
      [&](std::string_view bytes) { to_server += bytes; },
      /*bytes_per_key=*/TlsStream::kMaxRecordSize);
  TlsStream receiver(TlsContext(directory / "node-a", TlsPurpose::kAcceptPeers),
                     [&](std::string_view bytes) { to_client += bytes; });
  const std::string expected_text(2 * TlsStream::kMaxRecordSize + 1, 'p');
  sender.queue_plaintext(expected_text);
  std::string text;
  for (int round = 0; round < 2; ++round) {
    sender.decrypt_input(std::exchange(to_client, {}));
    sender.flush_plaintext();
    EXPECT_THAT(to_server, testing::Not(HasSubstr("pppppppp")));
    for (const char byte : std::exchange(to_server, {})) text += receiver.decrypt_input({&byte, 1});
  }
  EXPECT_TRUE(text == expected_text);

  const auto send_text = [&] {
    sender.queue_plaintext("text");
    sender.flush_plaintext();
    const std::size_t ciphertext_size = to_server.size();
    EXPECT_EQ(receiver.decrypt_input(std::exchange(to_server, {})), "text");
    return ciphertext_size;
  };
  const std::size_t size_with_key_update = send_text();
  EXPECT_LT(send_text(), size_with_key_update);

  sender.queue_plaintext("modified");
  sender.flush_plaintext();
  to_server.back() ^= 1;
  EXPECT_EQ(receiver.decrypt_input(to_server), "");
  EXPECT_EQ(receiver.get_state(), TlsStream::State::kFailed);
}

TEST_F(TlsTest, ServesTheStatusOnlyToAllowedRoles) {
  const StatusServer status_server(
      loop, port.get_address(), TlsContext(directory / "node-a", TlsPurpose::kAcceptPeers),
      {.get_status = [] { return nlohmann::json{{"role", "primary"}}; }});
  const auto fetch_status = [&](const std::string& name) {
    HttpClient http_client(
        load_tls_context(name.empty() ? "" : directory / name, TlsPurpose::kConnectToNode));
    auto result = http_client.send_request(
        {.address = port.get_address(), .path = kStatusPath, .timeout = std::chrono::minutes(1)});
    run_until([&] { return result.wait_for(Duration{}) == std::future_status::ready; });
    return result.get();
  };
  EXPECT_THAT(fetch_status("administrator-a").body, HasSubstr("primary"));
  for (const char* name : {"gateway-a", "other/node-a", ""}) {
    EXPECT_NE(fetch_status(name).error, "") << name;
  }
}

TEST_F(TlsTest, NamesTheFileOfInvalidCredentials) {
  const auto expect_error = [&](const std::string& message) {
    EXPECT_THAT([&] { load_tls_context(directory / "node-a", TlsPurpose::kAcceptPeers); },
                ThrowsMessage<std::runtime_error>(HasSubstr(message)));
  };
  const auto replace_file = [&](const char* name, const std::string& content) {
    write_private_file(directory / "node-a" / name, content);
  };
  replace_file("ca.crt", "not PEM");
  expect_error("node-a/ca.crt: no certificate");
  std::filesystem::permissions(directory / "node-a/tls.key", std::filesystem::perms::group_read,
                               std::filesystem::perm_options::add);
  expect_error("run: chmod 600");
  replace_file("tls.key", read_text_file(directory / "etcd-a/tls.key"));
  expect_error("node-a/tls.key: key values mismatch");
  const auto authority = cli::create_authority("expired", std::chrono::days(0));
  replace_file("tls.crt",
               cli::issue_certificate(authority, {kNode, "a"}, std::chrono::days(9)).certificate);
  expect_error("node-a/tls.crt has expired");
}

}  // namespace
}  // namespace holdfast
