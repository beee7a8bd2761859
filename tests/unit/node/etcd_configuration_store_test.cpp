#include "coordination/etcd_configuration_store.h"

#include <algorithm>
#include <array>
#include <csignal>

#include "cli/process.h"
#include "io/host_names.h"
#include "io/tcp_acceptor.h"
#include "node/pair_record_store.h"
#include "support/reserved_port.h"
#include "support/system_loop_test.h"

namespace holdfast {
namespace {

using namespace std::string_literals;

constexpr std::chrono::seconds kTimeout{30};

// Accepts connections and never answers.
struct SilentServer {
  explicit SilentServer(SystemEventLoop& loop)
      : acceptor(loop, port.get_address(), PortSharing::kExclusive, [this](auto socket) {
          socket->set_handlers(
              {.on_data = [](std::string_view) {}, .on_closed = [](CloseReason) {}});
          connections.push_back(std::move(socket));
        }) {}

  ReservedPort port;
  std::vector<std::unique_ptr<TcpSocket>> connections;
  TcpAcceptor acceptor;
};

// Runs a real etcd.
class EtcdConfigurationStoreTest : public SystemLoopTest {
 protected:
  void SetUp() override { start_etcd(); }
  void TearDown() override { kill_etcd(); }

  void start_etcd() { etcd = start_member(client_port.get_address(), peer_port.get_address()); }

  // Starts a cluster with one member.
  cli::Process start_member(const std::string& client_address, const std::string& peer_address) {
    const std::string client_url = "http://" + client_address;
    const std::string peer_url = "http://" + peer_address;
    cli::Process process = cli::Process::start_detached(
        {"etcd", "--data-dir=" + (directory / client_address).string(),
         "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
         "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
         "--initial-cluster=default=" + peer_url},
        directory / "log", directory / "pid");
    EtcdConfigurationStore probe(loop, scheduler, {.endpoints = {client_address}}, "probe");
    run_task([&] {
      while (!probe.read_value(kTimeout)) scheduler.sleep_for(std::chrono::milliseconds(10));
    });
    return process;
  }

  void kill_etcd() {
    if (!etcd) return;
    etcd->send_signal(SIGKILL);
    EXPECT_TRUE(etcd->wait_for_exit(kTimeout));
  }

  static void expect_value(const std::optional<StoredValue>& actual, const StoredValue& expected) {
    ASSERT_TRUE(actual.has_value());
    EXPECT_EQ(actual->value, expected.value);
    EXPECT_EQ(actual->revision, expected.revision);
  }

  ReservedPort unused_port;
  ReservedPort client_port;
  ReservedPort peer_port;
  std::optional<cli::Process> etcd;
  EtcdConfigurationStore store{
      loop,
      scheduler,
      {.endpoints = {unused_port.get_address(), client_port.get_address()}},
      "/holdfast/test"};
};

TEST_F(EtcdConfigurationStoreTest, WritesOnlyAtTheExpectedRevision) {
  run_task([&] {
    expect_value(store.read_value(kTimeout), {});
    expect_value(store.compare_and_swap({.revision = 7}, "rejected", kTimeout), {});

    const StoredValue first = store.compare_and_swap({}, "\0binary\xFF"s, kTimeout).value();
    EXPECT_EQ(first.value, "\0binary\xFF"s);
    EXPECT_GT(first.revision, 0);
    expect_value(store.compare_and_swap({}, "rejected", kTimeout), first);
    expect_value(store.read_value(kTimeout), first);

    expect_value(store.compare_and_swap({"other", first.revision}, "rejected", kTimeout), first);
    const StoredValue second = store.compare_and_swap(first, "", kTimeout).value();
    EXPECT_GT(second.revision, first.revision);
    expect_value(store.compare_and_swap(first, "rejected", kTimeout), second);
  });
}

TEST_F(EtcdConfigurationStoreTest, CountsNoMemberTwiceUnderALateName) {
  const std::string address = client_port.get_address();
  const std::string name = "localhost" + address.substr(address.find(':'));
  resolve_in_background(name).wait();
  const decltype(client_port) closed_port;
  EtcdConfigurationStore named_store(
      loop, scheduler, {.endpoints = {address, name, closed_port.get_address()}}, "key");
  run_task([&] {
    ASSERT_TRUE(named_store.compare_and_swap({}, "value", kTimeout).has_value());
    EXPECT_TRUE(named_store.read_majority(kTimeout).empty());
  });
}

// Separate clusters stand for members whose local stores differ. They are read in index order.
class EtcdMajorityTest : public EtcdConfigurationStoreTest {
 protected:
  void SetUp() override {
    for (const ReservedPort& port : client_ports) addresses.push_back(port.get_address());
    std::ranges::sort(addresses);
    for (std::size_t index = 0; index < addresses.size(); ++index) {
      members.push_back(start_member(addresses[index], peer_ports.at(index).get_address()));
    }
  }
  void TearDown() override {
    for (cli::Process& member : members) {
      etcd = std::move(member);
      kill_etcd();
    }
  }

  void write_record(std::size_t member_index, DataId data_id) {
    EtcdConfigurationStore member_store(loop, scheduler, {.endpoints = {addresses[member_index]}},
                                        make_record_key("sales"));
    const std::string value = format_configuration({.epoch = Epoch{1}, .data_id = data_id});
    run_task([&] {
      EXPECT_TRUE(member_store.compare_and_swap(member_store.read_value(kTimeout).value(), value,
                                                kTimeout));
    });
  }

  std::size_t count_majority(ConfigurationStore& pair_store) {
    std::size_t member_count = 0;
    run_task([&] { member_count = pair_store.read_majority(kTimeout).size(); });
    return member_count;
  }

  std::array<ReservedPort, 3> client_ports;
  std::array<ReservedPort, 3> peer_ports;
  std::vector<std::string> addresses;
  std::vector<cli::Process> members;
};

TEST_F(EtcdMajorityTest, CountsOnlyMembersWithThePairsRecord) {
  PairRecordStore pair_store(loop, scheduler, {.endpoints = {addresses.rbegin(), addresses.rend()}},
                             "sales", "node1");
  write_record(2, DataId{1});
  run_task([&] { EXPECT_TRUE(pair_store.read_value(kTimeout).has_value()); });
  EXPECT_EQ(count_majority(pair_store), 0);
  write_record(1, DataId{1});
  EXPECT_EQ(count_majority(pair_store), 2);
  write_record(0, DataId{2});
  EXPECT_EQ(count_majority(pair_store), 2);
  write_record(1, DataId{2});
  EXPECT_EQ(count_majority(pair_store), 0);
}

TEST_F(EtcdMajorityTest, CountsAMemberUnderALateName) {
  const std::string name = "localhost" + addresses[1].substr(addresses[1].find(':'));
  EtcdConfigurationStore named_store(loop, scheduler,
                                     {.endpoints = {addresses[0], name, unused_port.get_address()}},
                                     make_record_key("sales"));
  write_record(0, DataId{1});
  write_record(1, DataId{1});
  resolve_in_background(name).wait();
  EXPECT_EQ(count_majority(named_store), 2);
}

TEST_F(EtcdConfigurationStoreTest, ReturnsNothingWhileEtcdIsPaused) {
  run_task([&] {
    expect_value(store.read_value(kTimeout), {});
    etcd->send_signal(SIGSTOP);
    scheduler.sleep_for(std::chrono::milliseconds(200));
    EXPECT_FALSE(store.compare_and_swap({}, "late", std::chrono::milliseconds(50)).has_value());
    etcd->send_signal(SIGCONT);
    EXPECT_EQ(store.compare_and_swap({}, "late", kTimeout).value().value, "late");
  });
}

TEST_F(EtcdConfigurationStoreTest, UsesLateAnswersWhenEveryRequestTimesOut) {
  EtcdConfigurationStore single_endpoint_store(loop, scheduler,
                                               {.endpoints = {client_port.get_address()}}, "late");
  run_task([&] {
    // etcd runs only between the calls, so no call gets the answer to its own request.
    const auto repeat_call = [&](const auto& call) {
      for (int attempt_count = 0; attempt_count < 100; ++attempt_count) {
        etcd->send_signal(SIGSTOP);
        scheduler.sleep_for(std::chrono::milliseconds(20));
        std::optional<StoredValue> answer = call(std::chrono::milliseconds(200));
        etcd->send_signal(SIGCONT);
        if (answer) return *answer;
        scheduler.sleep_for(std::chrono::milliseconds(50));
      }
      return StoredValue{.value = "no answer"};
    };
    const StoredValue stored = repeat_call([&](Duration timeout) {
      return single_endpoint_store.compare_and_swap({}, "slow", timeout);
    });
    EXPECT_EQ(stored.value, "slow");
    expect_value(
        repeat_call([&](Duration timeout) { return single_endpoint_store.read_value(timeout); }),
        stored);
  });
}

TEST_F(EtcdConfigurationStoreTest, ReturnsToTheEndpointThatAnsweredLate) {
  SilentServer silent_server(loop);
  EtcdConfigurationStore two_endpoint_store(
      loop, scheduler, {.endpoints = {client_port.get_address(), silent_server.port.get_address()}},
      "late");
  run_task([&] {
    etcd->send_signal(SIGSTOP);
    scheduler.sleep_for(std::chrono::milliseconds(200));
    EXPECT_FALSE(two_endpoint_store.read_value(std::chrono::milliseconds(200)).has_value());
    etcd->send_signal(SIGCONT);
    expect_value(two_endpoint_store.read_value(kTimeout), {});
    EXPECT_TRUE(two_endpoint_store.compare_and_swap({}, "written", kTimeout).has_value());
  });
}

TEST_F(EtcdConfigurationStoreTest, AnswersEveryTaskWhoseRequestIsThrottled) {
  constexpr std::size_t kTaskCount = 8;
  run_task([&] { expect_value(store.read_value(kTimeout), {}); });
  etcd->send_signal(SIGSTOP);
  std::size_t started_count = 0;
  std::vector<Task> tasks;
  while (tasks.size() < kTaskCount) {
    tasks.push_back(scheduler.start_task([&] {
      ++started_count;
      expect_value(store.read_value(kTimeout), {});
    }));
  }
  run_until([&] { return started_count == kTaskCount; });
  etcd->send_signal(SIGCONT);
  run_until([&] { return std::ranges::none_of(tasks, &Task::is_active); });
}

TEST_F(EtcdConfigurationStoreTest, ReplacesAConnectionThatARestartClosed) {
  StoredValue stored;
  run_task([&] { stored = store.compare_and_swap({}, "kept", kTimeout).value(); });
  kill_etcd();
  start_etcd();
  run_task([&] { expect_value(store.read_value(kTimeout), stored); });
}

using EtcdThrottleTest = SystemLoopTest;

TEST_F(EtcdThrottleTest, RepeatsAnUnansweredRequestThreeTimesAndThenSlowly) {
  SilentServer server(loop);
  EtcdConfigurationStore store(loop, scheduler, {.endpoints = {server.port.get_address()}}, "key");
  const TimePoint start_time = loop.get_time();
  const Task task = scheduler.start_task([&] {
    while (true) EXPECT_FALSE(store.read_value(std::chrono::milliseconds(5)).has_value());
  });
  run_until([&] { return server.connections.size() >= 5; });
  EXPECT_GE(loop.get_time() - start_time, 2 * std::chrono::milliseconds(750));
}

}  // namespace
}  // namespace holdfast
