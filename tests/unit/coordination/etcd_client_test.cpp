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
    fleet.update_directory([&](FleetDirectory& entries) {
      register_node(entries, {.name = name, .machine = std::string(20'000, 'm')}, {});
    });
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

FleetDirectory make_large_directory() {
  FleetDirectory directory;
  for (std::uint64_t number = 1; number <= 1000; ++number) {
    const std::string name = "pair" + std::to_string(number);
    DirectoryPair& pair = directory.pairs[PairId{number}] = {.name = name};
    for (const char* suffix : {"-a", "-b", "-c"}) {
      directory.nodes[name + suffix] = {
          {.name = name + suffix}, NodeState::kAssigned, PairId{number}};
      pair.voters.push_back({name + suffix, "192.0.2.1:7000"});
    }
    directory.databases["rail"].pair_ids.push_back(PairId{number});
  }
  return directory;
}

TEST_F(EtcdClientTest, ConvertsAReleasedDirectoryAndThenWritesOnlyChangedEntries) {
  FleetDirectory expected = make_large_directory();
  client.compare_and_swap(kDirectoryKey, {}, format_directory(expected));
  FleetClient reader({.endpoints = {client_port.get_address()}}, kTimeout);
  FleetClient writer({.endpoints = {client_port.get_address()}}, kTimeout);
  auto conversion =
      std::async(std::launch::async, [&] { writer.update_directory([](FleetDirectory&) {}); });
  do {
    ASSERT_TRUE(reader.fetch_directory() == expected);
  } while (conversion.wait_for(100ms) != std::future_status::ready);
  conversion.get();
  EXPECT_LT(client.read_value(kDirectoryKey).value.size(), 100U);

  const std::function<void(FleetDirectory&)> changes[] = {
      [](FleetDirectory& entries) { entries.nodes.at("pair7-a").zone = "north"; },
      [](FleetDirectory& entries) { entries.nodes.erase("pair8-c"); }};
  for (const auto& change : changes) {
    const std::int64_t revision = client.read_revision(kDirectoryKey);
    change(expected);
    writer.update_directory(change);
    EXPECT_LE(client.read_range(kDirectoryKey, kDirectoryEndKey, revision + 1).size(), 2U);
    EXPECT_TRUE(reader.fetch_directory() == expected);
  }
}

TEST_F(EtcdClientTest, WatchEndsAtItsFirstEvent) {
  const StoredValue stored = client.compare_and_swap("key", {}, "value");
  const nlohmann::json watch{{"key", "a2V5"}, {"start_revision", stored.revision + 1}};
  HttpRequest request =
      make_etcd_request(client_port.get_address(), kEtcdWatchPath, {{"create_request", watch}}, {});
  request.timeout = kTimeout;
  HttpClient http_client;
  std::future<HttpResult> result = http_client.send_request(request);
  EXPECT_EQ(result.wait_for(100ms), std::future_status::timeout);
  client.compare_and_swap("key", stored, "other");
  EXPECT_THAT(result.get(), FieldsAre("", HasSubstr("events"), 200));
}

}  // namespace
}  // namespace holdfast
