#include "engine/worker_endpoint.h"

#include <gmock/gmock.h>

#include "protocol/postgres_messages.h"
#include "unit/engine/engine_pair.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using ::testing::ElementsAre;

constexpr ClientId kClientId = EnginePair::kClientId;

// The client's view of a connection that a worker has adopted.
struct ClientEnd {
  class NodeEnd final : public Connection {
   public:
    explicit NodeEnd(ClientEnd& client) : client_(client) {}
    void set_handlers(ConnectionHandlers handlers) override { client_.node = std::move(handlers); }
    void set_max_message_size(std::size_t /*size*/) override {}
    void send_message(std::string_view message) override { client_.messages.emplace_back(message); }
    [[nodiscard]] std::size_t get_unsent_size() const override { return 0; }
    [[nodiscard]] TimePoint get_last_receive_time() const override { return {}; }
    void join_loop(EventLoop& /*loop*/) override {}

   private:
    ClientEnd& client_;
  };

  std::unique_ptr<Connection> make_connection() { return std::make_unique<NodeEnd>(*this); }
  void send_request(const Request& request) const {
    node.on_message(encode_value(ClientEnvelope{ClientMessage{request}}));
  }

  ConnectionHandlers node;
  std::vector<std::string> messages;
};

class WorkerEndpointTest : public ::testing::Test, public TaskRunner {
 protected:
  WorkerEndpointTest() {
    endpoint.adopt_connection(kClientId, client.make_connection(), {1, 1});
    client.messages.clear();
  }

  WorkerEndpoint::BatchNumber hold_batch(std::string_view payload) {
    endpoint.hold_message(kClientId, ReplyView{.payload = payload});
    return endpoint.close_batch().value();
  }

  [[nodiscard]] std::string encode_reply(std::string_view payload) const {
    return encode_value(NodeEnvelope{StampedMessage{permit.epoch, ReplyView{.payload = payload}}});
  }

  ClientEnd client;
  WorkerEndpoint endpoint{loop, nullptr};
  ReplyPermit permit{.epoch = Epoch{3}, .expiry_time = loop.get_time() + milliseconds(100)};
};

TEST_F(WorkerEndpointTest, SendsTheLastCommitAndThenOnlyThePermittedBatches) {
  const auto first_number = hold_batch("first");
  hold_batch("second");
  permit.last_commit = {7, {Epoch{3}, Lsn{9}}};
  EXPECT_TRUE(endpoint.send_batches(first_number, permit));
  EXPECT_THAT(client.messages,
              ElementsAre(encode_value(NodeEnvelope{permit.last_commit}), encode_reply("first")));
}

TEST_F(WorkerEndpointTest, RenewsAPermitThatExpiredInTheQueue) {
  const auto number = hold_batch("reply");
  loop.run_for(milliseconds(100));
  EXPECT_FALSE(endpoint.send_batches(number, permit));
  EXPECT_THAT(client.messages, ElementsAre());
  permit.expiry_time += milliseconds(1);
  EXPECT_TRUE(endpoint.send_batches(endpoint.close_batch().value(), permit));
  EXPECT_THAT(client.messages, ElementsAre(encode_reply("reply")));
}

// The pair issues no permit for worker connections, so only replies on the main one arrive.
class DirectRequestTest : public ::testing::Test {
 protected:
  DirectRequestTest() {
    pair.get_primary().adopt_connection({kClientId, SessionId{1}}, client.make_connection());
    postgres::append_query(request.payload, "SELECT pg_sleep(1)");
    pair.loop.run_for(milliseconds(10));
  }

  ClientEnd client;
  EnginePair pair{4};  // The primary has one worker.
  Request request{pair.open_session().token.value(), SequenceNumber{1}};
};

TEST_F(DirectRequestTest, LateOriginalDoesNotTakeTheReplyFromItsRepetition) {
  pair.send_request(request);
  pair.loop.run_for(milliseconds(100));
  client.send_request(request);
  pair.loop.run_for(milliseconds(2000));
  EXPECT_EQ(pair.take_reply(request.token).value().status, ReplyStatus::kComplete);
}

TEST_F(DirectRequestTest, RequestOfAnotherSessionIsForwarded) {
  client.send_request(request);
  pair.loop.run_for(milliseconds(2000));
  EXPECT_EQ(pair.get_primary().get_statistics().requests.statement_count, 1);
}

}  // namespace
}  // namespace holdfast::testing
