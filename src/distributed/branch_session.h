#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/pair_client.h"
#include "distributed/routing_messages.h"

namespace holdfast {

struct BranchImage;
class BranchSession;

using ProfilePointer = std::shared_ptr<const SessionProfile>;

struct BranchCredentials {
  std::string user;
  std::string ticket;

  friend auto operator<=>(const BranchCredentials&, const BranchCredentials&) = default;
};

using LoginHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// What opens a session of a distributed database without a password; see engine/branch_login.h.
struct BranchLogin {
  using SessionList = boost::intrusive::list<BranchSession, boost::intrusive::base_hook<LoginHook>,
                                             boost::intrusive::constant_time_size<false>>;

  BranchCredentials credentials;
  SessionList open_sessions;  // They take turns as the sponsor.
  SessionList opening_sessions;
};

// A session's `end_payload` describes the outcome of its last request, and may start with the reply
// of a commit. Returns the payload for any other request: a fatal error, which claims no commit.
std::string make_unsent_request_payload(std::string_view end_payload);

class BranchObserver {
 public:
  virtual ~BranchObserver() = default;

  // Like SessionObserver::handle_reply().
  virtual void handle_branch_reply(BranchSession& branch, ReplyStatus status,
                                   std::string_view payload) = 0;
  // The branch has changed without a reply for the observer.
  virtual void handle_branch_change() {}
  // Like SessionObserver::handle_notification_hint().
  virtual void handle_branch_hint() {}
  // Repeats while the branch is open on a pair that has left the database.
  virtual void handle_pair_removal(BranchSession& /*branch*/) {}
};

// A session on one pair of a distributed database, which serves one connection at a time. It opens
// at its first request, and sends its requests in order.
class BranchSession final : public LoginHook, private SessionObserver {
 public:
  // kDroppable is like kReported until drop_last_reply().
  enum class ReplyUse : std::uint8_t { kReported, kDropped, kDroppable };

  // `login` must outlive the session. Without `client`, its requests wait for set_client().
  BranchSession(EventLoop& loop, PairClient* client, PairIndex pair, BranchLogin& login)
      : loop_(loop), pair_(pair), login_(login) {
    if (client != nullptr) set_client(*client);
  }

  // Precondition: !has_client().
  void set_client(PairClient& client);
  // Takes over the session that a password has opened.
  void resume_session(const SessionHandle& handle, const postgres::BackendKeyData& key);
  void set_observer(BranchObserver& observer) { observer_ = &observer; }
  // The session has no state of its new user, so another one replaces it if it turns out to be
  // lost.
  void mark_replaceable() { is_replaceable_ = true; }
  // The session has reported this profile.
  void set_profile(ProfilePointer profile) { profile_ = std::move(profile); }

  // Sends `messages`, after an AttachInput unless `context` is empty. A session that has ended
  // reports that again.
  void send_request(const ProfilePointer& profile, std::string_view context,
                    std::string_view messages, ReplyUse use = ReplyUse::kReported);
  void send_request(std::string_view messages) { send_request(nullptr, {}, messages); }
  // Cancels the request whose reply will be reported, or else the COPY or the partial reply that
  // the next request would continue.
  void cancel_request();
  // Only send_request() may follow.
  void cancel_next_request() { is_next_request_cancelled_ = true; }
  // Closes the session, which then reports `error` as its end.
  void abandon_session(const SqlError& error);
  // Leaves the session open on the pair. Only destruction may follow.
  void detach_session() {
    unlink();
    if (is_open()) session_->detach_session();
  }
  // Makes the reply to the last request reach the observer.
  void report_last_reply() { queue_.back().use = ReplyUse::kReported; }
  // Keeps the reply to the last request from the observer, if that is kDroppable and unanswered.
  void drop_last_reply() {
    if (!queue_.empty() && queue_.back().use == ReplyUse::kDroppable)
      queue_.back().use = ReplyUse::kDropped;
  }

  // Returns whether the present request was already unanswered at the previous call.
  [[nodiscard]] bool sample_slow_request() {
    return std::exchange(is_request_sampled_, has_request()) && has_request();
  }

  // See session_image.cpp, which must cover every member.
  [[nodiscard]] BranchImage make_image(const ProfilePointer& connection_profile) const;
  void restore_image(const BranchImage& image, const ProfilePointer& connection_profile);

  [[nodiscard]] PairIndex get_pair() const { return pair_; }
  [[nodiscard]] BranchObserver& get_observer() const { return *observer_; }
  [[nodiscard]] BranchLogin& get_login() const { return login_; }
  [[nodiscard]] const ProfilePointer& get_profile() const { return profile_; }
  [[nodiscard]] bool has_client() const { return session_.has_value(); }
  [[nodiscard]] bool is_open() const { return session_ && session_->is_open(); }
  [[nodiscard]] bool has_ended() const { return !end_payload_.empty(); }
  [[nodiscard]] bool has_request() const {
    return (session_ && session_->has_request()) || !queue_.empty();
  }
  // Returns whether there are requests, and nobody awaits their replies.
  [[nodiscard]] bool has_only_notifications() const {
    return !queue_.empty() && queue_.back().use == ReplyUse::kDropped;
  }

 private:
  struct QueuedRequest {
    ProfilePointer profile;
    std::string context;
    std::string messages;
    ReplyUse use;
    bool is_cancelled = false;
  };

  void handle_open_reply(const OpenReply& reply) override;
  void handle_reply(ReplyStatus status, std::string_view payload) override;
  void handle_notification_hint() override {
    if (pair_ == kFirstPair) observer_->handle_branch_hint();
  }
  void send_first_request();
  void open_session();
  void report_end(std::string payload);

  EventLoop& loop_;
  std::optional<ClientSession> session_;
  PairIndex pair_;
  bool is_replaceable_ = false;
  bool is_next_request_cancelled_ = false;
  bool is_request_sampled_ = false;
  std::uint8_t refused_sponsor_count_ = 0;
  BranchLogin& login_;
  BranchObserver* observer_ = nullptr;
  ProfilePointer profile_;
  // The first one is in progress. A plain request to an open, idle session bypasses the queue.
  std::vector<QueuedRequest> queue_;
  std::string end_payload_;  // For later requests, none of which runs.
  std::unique_ptr<Timer> end_timer_;
};

}  // namespace holdfast
