#pragma once

#include "gateway/application_connection.h"
#include "gateway/cancel_registry.h"
#include "gateway/cancel_tracker.h"
#include "gateway/connection_handover.h"
#include "gateway/connection_journal.h"
#include "gateway/gateway_session.h"
#include "gateway/request_splitter.h"
#include "gateway/rollback_report.h"

namespace holdfast {

struct LoginTargets;

// Relays between a logged-in application and its session, one request at a time. An application
// that does not read its output stops only its own session.
class SessionConnection final : public ApplicationConnection,
                                private SessionObserver,
                                private CancellableConnection {
 public:
  // `login` is a PairLogin, a DatabaseLogin or an InheritedLogin.
  SessionConnection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket, PairClient& client,
                    CancelRegistry& cancels, const auto& login)
      : ApplicationConnection(owner, std::move(socket), PollPriority::kNormal),
        session_(client, *this, login),
        cancels_(cancels) {
    start_journal();
    cancels.add_connection(session_.get_cancel_key(), owner.get_loop(), *this);
  }
  SessionConnection(const SessionConnection&) = delete;
  SessionConnection& operator=(const SessionConnection&) = delete;
  ~SessionConnection() override { cancels_.remove_connection(session_.get_cancel_key()); }

  // Continues the connection whose checkpoint `journal` has.
  static void resume_connection(ConnectionSet& owner, FileDescriptor descriptor,
                                std::unique_ptr<ConnectionJournal> journal, PairClient& client,
                                LoginTargets& targets);
  // Continues a connection that a former serving process has handed over.
  static void adopt_connection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket,
                               const ConnectionImage& image, PairClient& client,
                               LoginTargets& targets);
  FileDescriptor release_to_successor() override;

  [[nodiscard]] bool uses_client(const PairClient& client) const override {
    return session_.uses_client(client);
  }

 private:
  void record_input(std::string_view bytes) override;
  void process_input(std::string_view& input) override;
  void prepare_closure(std::string_view input) override;
  bool outlives_socket(std::string_view input) override;
  [[nodiscard]] bool is_idle() const override {
    return !state_.is_in_transaction && !state_.has_partial_reply && !session_.has_request();
  }
  [[nodiscard]] bool supports_handover() const override { return !rollback_report_; }
  [[nodiscard]] bool has_been_used() const override { return session_.has_been_used(); }
  [[nodiscard]] std::optional<std::size_t> find_request_size() const override {
    return session_.has_request() ? std::optional(session_.get_request_size()) : std::nullopt;
  }
  [[nodiscard]] std::size_t get_state_size() const override { return session_.get_state_size(); }
  void handle_open_reply(const OpenReply& reply) override;
  void handle_reply(ReplyStatus status, std::string_view payload) override;
  void handle_large_reply(ReplyStatus status, std::string&& payload) override;
  void handle_session_change() override { save_session(get_input_size()); }

  SequenceNumber look_up_cancel_target() override;
  void handle_relayed_cancel(SequenceNumber target) override;
  void cancel_request(std::function<void()> on_finished) override;

  void handle_notification_hint() override;
  void poll_notifications();
  // The application has not sent the Sync of a poll, and so gets no ReadyForQuery.
  [[nodiscard]] std::size_t get_forwarded_size(ReplyStatus status, std::string_view payload) const;
  void track_commits(ReplyStatus status, std::string_view payload);
  void track_transaction(ReplyStatus status, std::string_view payload);
  void finish_request(ReplyStatus status);
  // Returns whether the node takes the session for idle in a transaction, although it is not.
  [[nodiscard]] bool has_unseen_activity() const;
  void watch_activity();
  void send_next_request(std::string_view& input);
  void send_payload(std::string_view payload);

  // Returns null if the connection ends with this process.
  [[nodiscard]] ConnectionJournal* find_journal() const;
  void start_journal();
  [[nodiscard]] SavedSession make_saved_session(std::size_t unsplit_size) const;
  void save_session(std::size_t unsplit_size);
  // Returns null if the gateway no longer serves the session's database.
  static SessionConnection* restore_connection(ConnectionSet& owner,
                                               std::unique_ptr<TcpSocket> socket,
                                               const ConnectionImage& image, PairClient& client,
                                               LoginTargets& targets);
  void restore_session(const SavedSession& saved, std::string_view input);
  // Ends the phase if it returns true. Precondition: no request, and no unsent output.
  bool try_hand_over(std::string_view input);
  // `input` is that of a closed socket.
  [[nodiscard]] bool has_terminate(std::string_view input) const;
  void discard_journal();
  void start_rollback_report();
  void continue_rollback_report(std::string_view& input);

  // They keep the checkpoint of a session that outlives its socket.
  FileDescriptor orphaned_descriptor_;
  std::unique_ptr<SocketRecorder> orphaned_journal_;
  GatewaySession session_;
  CancelRegistry& cancels_;
  CancelTracker cancel_tracker_;
  SequenceNumber copy_start_number_{};  // While `is_in_copy`. 0 if it was in another process.
  RequestSplitter splitter_;
  std::unique_ptr<Timer> activity_timer_;
  std::unique_ptr<Timer> checkpoint_timer_;  // Repeats a checkpoint for which there was no room.
  std::optional<RollbackReport> rollback_report_;  // Replaces a lost session.
  ConversationState state_;
  // The unanswered request's range of the input stream, and RequestBatch::is_copy_data.
  bool is_poll_due_ = false;
  bool is_request_copy_data_ = false;
  std::uint32_t request_size_ = 0;
  std::uint64_t request_offset_ = 0;
};

}  // namespace holdfast
