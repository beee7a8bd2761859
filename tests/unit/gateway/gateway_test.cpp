#include "gateway/gateway.h"

#include <gmock/gmock.h>

#include "unit/client/fake_pair.h"
#include "unit/gateway/test_application.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;

std::string make_query(std::string_view text) {
  std::string output;
  postgres::append_query(output, text);
  return output;
}

constexpr std::size_t kMemoryLimit = std::size_t{24} << 20;
const std::string kTerminate("X\0\0\0\4", 5);

GatewayOptions make_options(Duration startup_timeout = 60s) {
  return {.cluster_secret = "secret", .startup_timeout = startup_timeout};
}

PairRoutes make_pairs() {
  return {{"main", {.addresses = FakePair::make_client_options().node_addresses}}};
}

class GatewayTest : public ::testing::Test {
 protected:
  GatewayTest() { worker.update_pairs(make_pairs()); }

  void wait_for_requests(std::size_t count) {
    run_until(loop, [&] { return pair.get_only_session().executed_payloads.size() >= count; });
  }

  void wait_for_session_end() {
    run_until(loop, [&] { return pair.sessions.empty() && worker.get_connection_count() == 0; });
  }

  void take_over() {
    pair.crash_node(0);
    pair.promote_node(1);
  }

  SystemEventLoop loop;
  SeededRandom random{1};
  SimulatedNetwork fabric{loop, 1, {0us, 0us}};
  FakePair pair{loop, fabric};
  std::unique_ptr<Network> network = fabric.attach_process("gateway", loop);
  BufferBudget budget{kMemoryLimit};
  CancelRegistry cancels;
  GatewayWorker worker{loop, *network, random, budget, cancels, make_options()};
  TestApplication application{loop, worker};
};

TEST_F(GatewayTest, DeclinesEncryptionAndRelaysAQuery) {
  for (const auto kind :
       {postgres::EncryptionRequest::kGssapi, postgres::EncryptionRequest::kTls}) {
    application.send_packet(kind);
    EXPECT_EQ(application.read_bytes(1), "N");
  }
  application.log_in();
  EXPECT_THAT(pair.last_parameters,
              ElementsAre(Pair("TimeZone", "UTC"), Pair("holdfast.client_addr", ""),
                          Pair("holdfast.client_port", "-1")));
  application.send_bytes(make_query("first"));
  EXPECT_EQ(application.read_message().body, make_query("first"));
}

TEST_F(GatewayTest, LoginAndEarlyInputSurviveATakeover) {
  const std::string proof_message = application.start_login("password");
  take_over();
  application.finish_login(proof_message + make_query("first"));
  EXPECT_EQ(application.read_message().body, make_query("first"));
}

TEST_F(GatewayTest, UnixSocketNeedsNoTlsBesideAPublicAddress) {
  GatewayOptions options = make_options();
  options.listen_address = "0.0.0.0:5432";  // A worker binds no address.
  GatewayWorker public_worker(loop, *network, random, budget, cancels, options);
  public_worker.update_pairs(make_pairs());
  EXPECT_EQ(TestApplication(loop, public_worker).log_in().secret_key, FakePair::kSecretKey);
}

TEST_F(GatewayTest, RefusesAWrongPassword) {
  application.send_bytes(application.start_login("wrong"));
  EXPECT_EQ(application.read_error(), "FATAL 28P01");
  EXPECT_TRUE(application.read_end_of_stream());
}

TEST_F(GatewayTest, RefusesInvalidStartupPackets) {
  const auto encode_startup = [](const StartupParameters& parameters) {
    std::string output;
    postgres::append_startup_packet(output, postgres::StartupMessage{0, parameters});
    return output;
  };
  const std::pair<std::string, std::string> test_cases[] = {
      {encode_startup({{"database", "main"}}), "FATAL 28000"},
      {encode_startup({{"user", "main"}}) + make_query("first"), "FATAL 08P01"},
      {encode_startup({{"user", std::string(10000, 'x')}}), "FATAL 08P01"},
      {std::string("\0\0\0\x08\0\2\0\0", 8), "FATAL 0A000"},
      {"GET / HTTP/1.1\r\n\r\n", "FATAL 08P01"},
  };
  for (const auto& [input, expected_error] : test_cases) {
    TestApplication refused(loop, worker);
    refused.send_bytes(input);
    EXPECT_EQ(refused.read_error(), expected_error);
    EXPECT_TRUE(refused.read_end_of_stream());
  }
}

TEST_F(GatewayTest, ClosesAConnectionThatDoesNotLogIn) {
  GatewayWorker strict_worker(loop, *network, random, budget, cancels, make_options(1ms));
  strict_worker.update_pairs(make_pairs());
  EXPECT_TRUE(TestApplication(loop, strict_worker).read_end_of_stream());
}

TEST_F(GatewayTest, AnswersEarlierRequestsBeforeFailingAtAMalformedMessage) {
  application.log_in();
  application.send_bytes(make_query("first") + "?");
  EXPECT_EQ(application.read_message().body, make_query("first"));
  EXPECT_EQ(application.read_error(), "FATAL 08P01");
  wait_for_session_end();
}

TEST_F(GatewayTest, CancelsThroughAnotherWorkerDuringATakeover) {
  const postgres::BackendKeyData key = application.log_in();
  pair.crash_node(0);
  application.send_bytes(make_query("wait"));
  GatewayWorker other_worker(loop, *network, random, budget, cancels, make_options());
  other_worker.update_pairs(make_pairs());
  TestApplication canceller(loop, other_worker);
  canceller.send_packet(key);
  pair.promote_node(1);
  EXPECT_TRUE(canceller.read_end_of_stream());
  EXPECT_EQ(application.read_error(), "ERROR 57014");
}

TEST_F(GatewayTest, BoundsReadAheadAndNoticesAClosedSocketDuringALockWait) {
  application.log_in();
  application.send_bytes(make_query("wait"));
  wait_for_requests(1);
  const std::string pipeline = make_query(std::string(16 * kChunkSize, 'x'));
  std::string_view unsent = pipeline;
  int iteration_count = 0;
  run_until(loop, [&] {
    application.send_available(unsent);
    return ++iteration_count == 200;
  });
  EXPECT_GT(unsent.size(), pipeline.size() / 2);
  application.close_socket();
  wait_for_session_end();
}

TEST_F(GatewayTest, RunsMessagesBeforeTerminateAndThenEndsALockWait) {
  application.log_in();
  application.send_bytes(make_query("first") + make_query("wait") + kTerminate);
  application.close_socket();
  wait_for_requests(2);
  EXPECT_THAT(pair.get_only_session().executed_payloads,
              ElementsAre(make_query("first"), make_query("wait")));
  wait_for_session_end();
}

TEST_F(GatewayTest, DeliversAllOutputBeforeClosingAtTerminate) {
  application.log_in();
  application.send_bytes(make_query("large") + kTerminate);
  for (int index = 0; index < FakePair::kLargeChunkCount; ++index) {
    if (index == 5) take_over();
    ASSERT_EQ(application.read_message().body.size(), kChunkSize);
  }
  EXPECT_TRUE(application.read_end_of_stream());
  wait_for_session_end();
}

TEST_F(GatewayTest, ApplicationThatStopsReadingStallsOnlyItself) {
  application.log_in();
  const FakePair::Session& stalled_session = pair.get_only_session();
  application.send_bytes(make_query("large"));
  TestApplication other(loop, worker);
  other.log_in();
  for (int index = 0; index < 100; ++index) {
    other.send_bytes(make_query("first"));
    ASSERT_EQ(other.read_message().body, make_query("first"));
  }
  EXPECT_LT(stalled_session.executed_payloads.size(), FakePair::kLargeChunkCount / 2);
}

TEST_F(GatewayTest, PipelineThatIsWrittenBeforeAnyReadDoesNotDeadlock) {
  constexpr int kQueryCount = 200;
  const auto make_padded_query = [](int index) {
    return make_query(std::to_string(index) + std::string(50000, ' '));
  };
  application.log_in();
  for (int index = 0; index < kQueryCount; ++index)
    application.send_bytes(make_padded_query(index));
  for (int index = 0; index < kQueryCount; ++index) {
    ASSERT_TRUE(application.read_message().body == make_padded_query(index)) << index;
  }
}

TEST_F(GatewayTest, ForwardsTheEndOfASession) {
  application.log_in();
  pair.sessions.clear();
  application.send_bytes(make_query("first"));
  EXPECT_EQ(application.read_error(), "FATAL 08003");
  EXPECT_TRUE(application.read_end_of_stream());
}

TEST_F(GatewayTest, ShutdownClosesSessions) {
  application.log_in();
  bool is_stopped = false;
  worker.start_shutdown(1h, [&] { is_stopped = true; });
  run_until(loop, [&] { return is_stopped; });
  EXPECT_TRUE(pair.sessions.empty());
  EXPECT_EQ(application.read_error(), "FATAL 57P01");
}

TEST_F(GatewayTest, DrainServesLaterConnectionsUntilTheShutdown) {
  application.log_in();
  application.send_bytes(make_query("wait"));
  wait_for_requests(1);
  bool is_drained = false;
  worker.start_drain(1ms, [&] { is_drained = true; });
  run_until(loop, [&] { return is_drained; });
  EXPECT_EQ(application.read_error(), "FATAL 57P01");
  TestApplication later(loop, worker);
  later.log_in();
  later.send_bytes(make_query("first"));
  EXPECT_EQ(later.read_message().body, make_query("first"));
  worker.start_shutdown(0s, [] {});
  EXPECT_EQ(later.read_error(), "FATAL 57P01");
}

TEST_F(GatewayTest, LargeRequestInALockWaitDoesNotBlockAnother) {
  const std::string padding(std::size_t{9} << 20, ' ');
  application.log_in();
  application.send_bytes(make_query("wait" + padding));
  TestApplication other(loop, worker);
  other.log_in();
  other.send_bytes(make_query(padding));
  EXPECT_TRUE(other.read_message().body == make_query(padding));
  EXPECT_EQ(pair.sessions.size(), 2);
}

TEST_F(GatewayTest, EvictsTheOldestLargeBufferAtTheMemoryLimit) {
  // Neither application reads, so the gateway holds its pipeline.
  const std::string pipeline =
      make_query("large") + make_query(std::string(kMemoryLimit * 2 / 3, ' '));
  TestApplication small(loop, worker);
  TestApplication newer(loop, worker);
  small.log_in();
  for (TestApplication* sender : {&application, &newer}) {
    sender->log_in();
    sender->send_bytes(pipeline);
  }
  run_until(loop, [&] { return pair.sessions.size() == 2; });
  EXPECT_LT(application.read_bytes(4 * kChunkSize).size(), 4 * kChunkSize);
  for (int index = 0; index < FakePair::kLargeChunkCount; ++index) {
    ASSERT_EQ(newer.read_message().body.size(), kChunkSize);
  }
  small.send_bytes(make_query("first"));
  EXPECT_EQ(small.read_message().body, make_query("first"));
}

TEST(BufferBudgetTest, AdmitsLargeRequestsInArrivalOrder) {
  SystemEventLoop loop;
  BufferBudget budget(std::size_t{1} << 30);
  std::deque<BufferAccount> accounts;
  for (const std::size_t size : {30 << 20, 30 << 20, 1 << 20, 1 << 20}) {
    accounts.emplace_back(budget, loop, [] {}).request_admission(size);
  }
  const auto count_waiters = [&] {
    return std::ranges::count_if(accounts, &BufferAccount::is_waiting);
  };
  EXPECT_EQ(count_waiters(), 3);
  accounts[0].finish_request();
  run_until(loop, [&] { return count_waiters() < 3; });
  EXPECT_FALSE(accounts[1].is_waiting());
  EXPECT_EQ(count_waiters(), 2);
  accounts[1].finish_request();
  run_until(loop, [&] { return count_waiters() < 2; });
  EXPECT_EQ(count_waiters(), 0);
}

TEST(GatewayOptionsTest, RefusesInvalidOptionsBeforeListening) {
  const auto expect_refusal = [](const GatewayOptions& options, std::string_view cause) {
    EXPECT_THAT([&] { run_gateway(options); },
                ::testing::ThrowsMessage<std::invalid_argument>(HasSubstr(cause)));
  };
  // Without etcd, so that no case can get as far as opening a socket.
  expect_refusal({.listen_address = "0.0.0.0:21500"}, "not a loopback address");
  expect_refusal({.thread_count = 0}, "thread count is 0");
  expect_refusal({}, "cluster secret is empty");
  expect_refusal({.cluster_secret = "secret"}, "no etcd endpoint");
}

}  // namespace
}  // namespace holdfast::testing
