#include "coordination/etcd_client.h"

#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <future>
#include <optional>
#include <thread>

#include "cli/process.h"
#include "coordination/fleet_client.h"
#include "fleet/registration.h"
#include "io/tcp_acceptor.h"
#include "support/reserved_port.h"
#include "support/system_loop_test.h"

namespace holdfast {
namespace {

using namespace std::literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::Key;
using testing::ThrowsMessage;

constexpr std::chrono::seconds kTimeout{30};

// Runs a real etcd.
class EtcdClientTest : public SystemLoopTest {
 protected:
  void SetUp() override { start_etcd(); }
  void TearDown() override { kill_etcd(); }

  void start_etcd() {
    const std::string client_url = "http://" + client_port.get_address();
    const std::string peer_url = "http://" + peer_port.get_address();
    etcd = cli::Process::start_detached(
        {"etcd", "--data-dir=" + (directory / "data").string(),
         "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
         "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
         "--initial-cluster=default=" + peer_url},
        directory / "log", directory / "pid");
    EtcdClient({.endpoints = {client_port.get_address()}}, kTimeout).read_value("probe");
  }

  void kill_etcd() {
    if (!etcd) return;
    etcd->send_signal(SIGKILL);
    EXPECT_TRUE(etcd->wait_for_exit(kTimeout));
  }

  ReservedPort unused_port;
  ReservedPort client_port;
  ReservedPort peer_port;
  std::optional<cli::Process> etcd;
  EtcdClient client{{.endpoints = {unused_port.get_address(), client_port.get_address()}},
                    kTimeout};
};

TEST_F(EtcdClientTest, WritesOnlyAtTheExpectedRevisionAndValue) {
  EXPECT_THAT(client.read_value("key"), FieldsAre("", 0));
  const std::string binary_value = "first\0\xff"s;
  const StoredValue first = client.compare_and_swap("key", {}, binary_value);
  EXPECT_EQ(client.read_revision("key"), first.revision);
  for (const StoredValue& expected : {StoredValue{}, StoredValue{binary_value, first.revision + 1},
                                      StoredValue{"other", first.revision}}) {
    EXPECT_THAT(client.compare_and_swap("key", expected, "second"),
                FieldsAre(binary_value, first.revision));
  }
  EXPECT_THAT(client.compare_and_swap("key", first, "second"),
              FieldsAre("second", first.revision + 1));
}

TEST_F(EtcdClientTest, SkipsAnEndpointThatNeverAnswers) {
  const FileDescriptor listener =
      open_listening_socket(unused_port.get_address(), PortSharing::kExclusive);
  EXPECT_EQ(client.compare_and_swap("key", {}, "value").value, "value");
}

TEST_F(EtcdClientTest, ReportsTheLastErrorWhileEtcdIsPaused) {
  EtcdClient single_attempt({.endpoints = {client_port.get_address()}}, Duration::zero());
  etcd->send_signal(SIGSTOP);
  // The signal stops the threads asynchronously.
  const auto read_until_failure = [&] {
    for (int count = 0; count < 1000; ++count) single_attempt.read_value("key");
  };
  EXPECT_THAT(read_until_failure, ThrowsMessage<EtcdUnavailableError>(HasSubstr("timeout")));
}

TEST_F(EtcdClientTest, TimeoutGrowsUntilEtcdCanAnswer) {
  EtcdClient short_timeout({.endpoints = {client_port.get_address()}, .request_timeout = 100us},
                           kTimeout);
  EXPECT_EQ(short_timeout.compare_and_swap("key", {}, "value").value, "value");
}

TEST_F(EtcdClientTest, CancellationEndsACall) {
  kill_etcd();
  auto result = std::async(std::launch::async, [&] { return client.read_value("key"); }).share();
  client.cancel_calls();
  EXPECT_THAT([&] { result.get(); }, ThrowsMessage<EtcdUnavailableError>(HasSubstr("cancelled")));
  etcd.reset();
}

TEST_F(EtcdClientTest, ReplacesAConnectionThatARestartClosed) {
  EtcdClient single_attempt({.endpoints = {client_port.get_address()}, .request_timeout = kTimeout},
                            Duration::zero());
  single_attempt.compare_and_swap("key", {}, "value");
  kill_etcd();
  start_etcd();
  EXPECT_EQ(single_attempt.read_value("key").value, "value");
}

TEST_F(EtcdClientTest, NodeRegistersAgainIfAnErasedEtcdReusesTheCachedRevision) {
  const EtcdOptions options{.endpoints = {client_port.get_address()}};
  const auto register_name = [](FleetClient& fleet, const std::string& name) {
    fleet.update_directory(
        [&](FleetDirectory& entries) { register_node(entries, {.name = name}, {}); });
  };
  FleetClient first(options, kTimeout);
  register_name(first, "node1");
  const auto cached_revision = client.read_revision(kDirectoryKey);

  kill_etcd();
  std::filesystem::remove_all(directory / "data");
  start_etcd();
  FleetClient second(options, kTimeout);
  register_name(second, "node2");
  ASSERT_EQ(client.read_revision(kDirectoryKey), cached_revision);

  register_name(first, "node1");
  EXPECT_THAT(second.fetch_directory().nodes, ElementsAre(Key("node1"), Key("node2")));
}

}  // namespace
}  // namespace holdfast
