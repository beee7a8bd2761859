#include "distributed/branch_session.h"

#include <gmock/gmock.h>

#include "support/virtual_event_loop.h"
#include "unit/client/fake_pair.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ReplyUse = BranchSession::ReplyUse;

// Records the SQLSTATE of each error that reaches the observer, and the type of any other message.
class BranchSessionTest : public ::testing::Test, BranchObserver, SessionObserver {
 protected:
  BranchSessionTest() {
    ClientSession first_session(client_, *this);
    first_session.open_with_password("user", std::string(FakePair::kPassword));
    loop_.run_for(1s);
    const SessionHandle handle = first_session.get_handle();
    first_session.detach_session();
    branch_.set_observer(*this);
    branch_.resume_session(handle, {});
  }

  // Answers the first request as a pair that has committed it and then lost the session.
  void end_session_after_commit() {
    loop_.run_for(10ms);
    std::string payload;
    postgres::append_ready_for_query(payload, postgres::TransactionStatus::kIdle);
    postgres::append_error(payload, {sqlstate::kTransactionResolutionUnknown, "committed"},
                           postgres::Severity::kFatal);
    pair_.nodes[0]->send_message(client_.get_client_id(),
                                 Reply{pair_.sessions.begin()->first, SequenceNumber{1},
                                       ReplyStatus::kSessionEnded, payload});
    loop_.run_for(10ms);
  }

  VirtualEventLoop loop_;
  SeededRandom random_{1};
  SimulatedNetwork fabric_{loop_, 1};
  FakePair pair_{loop_, fabric_};
  std::unique_ptr<Network> network_ = fabric_.attach_process("client", loop_);
  PairClient client_{loop_, *network_, random_, FakePair::make_client_options()};
  BranchLogin login_;
  BranchSession branch_{loop_, &client_, kFirstPair, login_};
  std::vector<std::string> messages_;

 private:
  void handle_open_reply(const OpenReply& /*reply*/) override {}
  void handle_reply(ReplyStatus /*status*/, std::string_view /*payload*/) override {}

  void handle_branch_reply(BranchSession& /*branch*/, ReplyStatus /*status*/,
                           std::string_view payload) override {
    while (!payload.empty()) {
      const auto [type, body] = postgres::take_backend_message(payload);
      messages_.push_back(type == postgres::BackendType::kErrorResponse
                              ? std::string(postgres::decode_error(body).sqlstate)
                              : std::string(1, static_cast<char>(type)));
    }
  }
};

TEST_F(BranchSessionTest, ReportsTheOutcomeOfACommitOnlyForItsOwnRequest) {
  branch_.send_request("wait");
  end_session_after_commit();
  EXPECT_THAT(std::exchange(messages_, {}), ElementsAre("Z", "08007"));
  branch_.send_request("COMMIT");
  loop_.run_for(10ms);
  EXPECT_THAT(messages_, ElementsAre("40P02"));
}

TEST_F(BranchSessionTest, DoesNotAnswerAQueuedRequestWithTheOutcomeOfANotification) {
  branch_.send_request(nullptr, {}, "wait", ReplyUse::kDropped);
  branch_.send_request("COMMIT");
  end_session_after_commit();
  EXPECT_THAT(messages_, ElementsAre("40P02"));
}

}  // namespace
}  // namespace holdfast::testing
