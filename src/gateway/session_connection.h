#pragma once

#include "gateway/application_connection.h"
#include "gateway/gateway_session.h"
#include "gateway/request_splitter.h"
#include "gateway/rollback_report.h"

namespace holdfast {

// Relays between a logged-in application and its session, one request at a time. An application
// that does not read its output stops only its own session.
class SessionConnection final : public ApplicationConnection, private SessionObserver {
 public:
  // `login` is a SessionHandle or a DatabaseLogin.
  SessionConnection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket, PairClient& client,
                    const auto& login)
      : ApplicationConnection(owner, std::move(socket), PollPriority::kNormal),
        session_(client, *this, login) {}

  [[nodiscard]] bool uses_client(const PairClient& client) const override {
    return session_.uses_client(client);
  }

 private:
  void process_input(std::string_view& input) override;
  bool outlives_socket(std::string_view input) override;
  [[nodiscard]] bool is_idle() const override {
    return !is_in_transaction_ && !has_partial_reply_ && !session_.has_request();
  }
  [[nodiscard]] bool has_been_used() const override { return session_.has_been_used(); }
  [[nodiscard]] std::optional<std::size_t> find_request_size() const override {
    return session_.has_request() ? std::optional(session_.get_request_size()) : std::nullopt;
  }
  void handle_open_reply(const OpenReply& reply) override;
  void handle_reply(ReplyStatus status, std::string_view payload) override;
  void handle_large_reply(ReplyStatus status, std::string&& payload) override;

  void track_commits(ReplyStatus status, std::string_view payload);
  void track_transaction(ReplyStatus status, std::string_view payload);
  void finish_request(ReplyStatus status);
  // Returns whether the node takes the session for idle in a transaction, although it is not.
  [[nodiscard]] bool has_unseen_activity() const;
  void watch_activity();
  void send_next_request(std::string_view& input);
  void start_rollback_report();
  void continue_rollback_report(std::string_view& input);

  GatewaySession session_;
  RequestSplitter splitter_;
  std::unique_ptr<Timer> activity_timer_;
  std::optional<RollbackReport> rollback_report_;  // Replaces a lost session.
  postgres::FrontendType last_sent_type_{};
  bool is_in_query_ = false;            // A Query has no ReadyForQuery yet, as during its COPY.
  bool is_reporting_activity_ = false;  // The unanswered request is an empty one.
  bool has_partial_reply_ = false;
  bool is_in_transaction_ = false;  // Also an implicit one, before its Sync.
  // A COMMIT has completed since the last ReadyForQuery. The messages in between are one request
  // for the application, but may be several for the node.
  bool has_commit_in_batch_ = false;
  bool has_reached_terminate_ = false;
};

}  // namespace holdfast
