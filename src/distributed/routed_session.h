#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "distributed/database_client.h"

namespace holdfast {

// The session that a password has opened on one pair, with kDatabaseParameter.
struct FirstSession {
  PairIndex pair;
  std::string user;
  SessionHandle handle;
  postgres::BackendKeyData key;
  std::string login_payload;  // Of its OpenReply.
};

// The two parts of a session's state as bytes. The first changes only with the profile.
struct RoutedSessionImage {
  std::string_view login;
  std::string_view progress;
};

// One connection to a distributed database. It behaves like a ClientSession, but has a session on
// each pair that holds state of the connection. One of them is *active*, and runs the request.
//
// It only carries messages between the pairs, which make every decision. So its loss at any moment
// leaves no outcome open.
class RoutedSession final : private BranchObserver {
 public:
  RoutedSession(DatabaseClient& database, SessionObserver& observer, const FirstSession& first);
  // Continues the session of another process.
  RoutedSession(DatabaseClient& database, SessionObserver& observer,
                const RoutedSessionImage& bytes);
  RoutedSession(const RoutedSession&) = delete;
  RoutedSession& operator=(const RoutedSession&) = delete;
  ~RoutedSession() override;

  // See ClientSession for all of these.
  void send_request(std::string_view payload);
  void fetch_partial_reply();
  void cancel_request();
  // Only send_request() may follow.
  void cancel_next_request() { is_next_request_cancelled_ = true; }
  void close_session();
  void detach_session();
  [[nodiscard]] bool is_open() const { return active_ != nullptr; }
  [[nodiscard]] bool has_request() const { return has_request_; }
  // Counts the calls of send_request() in this process, from 1.
  [[nodiscard]] SequenceNumber get_request_number() const { return request_number_; }
  [[nodiscard]] std::size_t get_request_size() const { return request_size_; }

  // Returns whether the connection cannot continue without the pair of `client`.
  [[nodiscard]] bool uses_client(const PairClient& client) const;

  // See session_image.cpp, which must cover every member.
  enum class Change : std::uint8_t { kNone, kProgress, kLoginAndProgress };
  [[nodiscard]] Change take_change() { return std::exchange(change_, Change::kNone); }
  [[nodiscard]] std::string make_login_image() const;
  void append_progress_image(std::string& output) const;
  // Returns the size of the connection's context, and its share of the profile. A connection has
  // about two references to that, one of them through its active session.
  [[nodiscard]] std::size_t get_state_size() const {
    if (!profile_) return context_.size();
    const auto user_count = static_cast<std::size_t>(profile_.use_count() + 1) / 2;
    return context_.size() + profile_->bytes.size() / user_count;
  }
  // Returns the size of the outputs that it is collecting from other pairs.
  [[nodiscard]] std::size_t get_collected_size() const { return call_ ? call_->output_size : 0; }

 private:
  static constexpr Duration kOutageSampleInterval = kVoteTimeout / 50;

  struct PendingRedirect {
    PairIndex pair;
    bool keeps_session;
    std::string context;
    std::string messages;
  };

  struct PendingCall {
    PendingCall(RoutedSession& owner, CallMode call_mode)
        : mode(call_mode),
          timer(owner.database_.get_loop(), [&owner] { owner.handle_call_timer(); }) {
      if (mode == CallMode::kVote || mode == CallMode::kDecisionBeforeReply)
        timer.start_after(kOutageSampleInterval);
      if (mode == CallMode::kReleaseBeforeReply) timer.start_after(kReleaseTimeout);
    }

    [[nodiscard]] bool holds_reply() const { return mode >= CallMode::kNotificationBeforeReply; }

    CallMode mode;
    std::map<PairIndex, std::string> outputs;  // Of the sessions that the connection keeps.
    std::size_t output_size = 0;
    std::vector<PairIndex> unanswered_pairs;
    std::map<PairIndex, TimePoint> outage_start_times;  // Of the unanswered pairs.
    Timer timer;
    // The reply that waits for the call, with the directives that follow it.
    ReplyStatus held_status{};
    std::string held_output;
  };

  void handle_branch_reply(BranchSession& branch, ReplyStatus status,
                           std::string_view payload) override;
  void handle_branch_change() override;
  void handle_branch_hint() override { observer_.handle_notification_hint(); }
  void handle_pair_removal(BranchSession& branch) override;
  // `change` may pass a reply to the observer, which may destroy this session.
  void run_observed_change(absl::FunctionRef<void()> change);
  void dispatch_branch_reply(BranchSession& branch, ReplyStatus status, std::string_view payload);
  void record_change() { change_ = std::max(change_, Change::kProgress); }
  void handle_active_reply(ReplyStatus status, std::string_view payload);
  // Returns the directives that must wait for the call of a remaining one, encoded.
  static std::string postpone_directives(std::vector<Directive>& directives,
                                         std::string_view output);
  void apply_directive(Directive& directive);
  void start_idle_timer();
  void start_call(const BranchCall& call);
  void handle_call_reply(BranchSession& branch, ReplyStatus status, std::string_view payload);
  void handle_call_timer();
  // Returns the unanswered pairs that have had no primary for kVoteTimeout.
  std::vector<PairIndex> sample_outages();
  void expire_votes();
  // Leaves the unanswered notifications to their sessions.
  void drop_call_replies();
  void finish_call();
  void continue_request();
  void deliver_reply(ReplyStatus status, std::string_view output);
  void report_end(std::string_view payload);

  [[nodiscard]] std::optional<PairIndex> find_key_owner(std::string_view payload) const;
  // For a request of a movable connection.
  [[nodiscard]] PairIndex choose_pair(std::string_view payload);
  void release_sponsor();
  // Precondition: the active session has no state that the new one cannot get from a context.
  void replace_active_branch(PairIndex pair);
  BranchSession& get_branch(PairIndex pair);
  std::unique_ptr<BranchSession> remove_branch(PairIndex pair);

  DatabaseClient& database_;
  SessionObserver& observer_;
  BranchLogin* login_ = nullptr;
  BranchSession* active_ = nullptr;
  bool has_request_ = false;
  Change change_ = Change::kLoginAndProgress;
  bool* is_destroyed_ = nullptr;  // During run_observed_change().
  bool is_movable_ = false;       // See MovableNotice.
  bool is_cancelled_ = false;     // Each pair that continues the request gets the cancel.
  bool is_next_request_cancelled_ = false;
  std::size_t request_size_ = 0;
  SequenceNumber request_number_{1};
  ProfilePointer profile_;
  std::string context_;  // Of the latest MovableNotice.
  std::vector<std::unique_ptr<BranchSession>> branches_;
  // The former active session, while the new one opens. It may be the login's only sponsor, and the
  // pool does not outlive the process.
  std::unique_ptr<BranchSession> sponsor_;
  std::unique_ptr<PendingRedirect> redirect_;
  std::unique_ptr<PendingCall> call_;
  Duration idle_timeout_{};  // Of the latest reply's IdleTimeout. Zero: none.
  std::unique_ptr<Timer> idle_timer_;
};

}  // namespace holdfast
