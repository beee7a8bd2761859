#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/client_options.h"
#include "client/client_session.h"
#include "client/primary_router.h"
#include "client/worker_router.h"
#include "common/sql_error.h"
#include "protocol/scram.h"

namespace holdfast {

// The client of one pair, for one thread. It keeps every message until it is answered, and resends
// it to each new primary and on each new connection. ClientSession runs sessions through it.
//
// Callbacks run on the event loop, never inside a call to the library, and must not destroy the
// client. The client must outlive its sessions.
class PairClient {
 public:
  // Gets nothing if no primary answered within `unavailable_timeout`.
  using CallCallback = std::function<void(const EngineMessageView* answer)>;

  PairClient(EventLoop& loop, Network& network, Random& random, ClientOptions options);
  PairClient(const PairClient&) = delete;
  PairClient& operator=(const PairClient&) = delete;
  ~PairClient();

  // Follows a change of the pair's nodes. Sessions are unaffected.
  void set_node_addresses(const std::vector<std::string>& addresses) {
    router_.set_node_addresses(addresses);
  }
  // `handler` gets each lookup and each cancel that another client has sent for a connection of
  // this one. For a lookup, it returns the number of the connection's last request: 0 if the key is
  // unknown, and nothing if another client of the process answers.
  using CancelHandler = std::function<std::optional<SequenceNumber>(const CancelNotice&)>;
  void set_cancel_handler(CancelHandler handler) { cancel_handler_ = std::move(handler); }
  // Overrides ClientOptions::idle_timeout.
  void stay_connected() {
    options_.idle_timeout.reset();
    router_.resume_links();
  }

  // The answer is a SaltReply.
  CallId request_salt(std::string user, CallCallback on_answer);
  // Cancels whichever request of the session is in progress, given its BackendKeyData. The session
  // may belong to another client. The call looks up the request's number, and then cancels by that
  // number. The answer is a CallCompletion, or a CancelTargetReply if no session has the key.
  CallId cancel_by_key(SessionId session_id, std::uint32_t secret_key, CallCallback on_answer);
  // Ends a session, which may belong to another client.
  void close_session(const SessionToken& token);
  // Drops the callback of a call. A call that has an effect still takes it, but a cancel is not
  // sent again.
  void abandon_call(CallId call_id);

  [[nodiscard]] PairId get_pair_id() const { return options_.pair_id; }
  [[nodiscard]] ClientId get_client_id() const { return router_.get_client_id(); }
  // Returns the status of the primary that the client follows, or kNotPrimary if it has none.
  [[nodiscard]] NodeStatus get_primary_status() const { return router_.get_primary_status(); }
  // See ClientOptions::idle_timeout.
  [[nodiscard]] bool is_disconnected() const { return router_.is_suspended(); }
  // Returns the number of unanswered calls, including those that close sessions.
  [[nodiscard]] std::size_t get_pending_call_count() const { return calls_.size(); }
  [[nodiscard]] std::size_t count_worker_connections() const {
    return workers_.count_ready_connections();
  }
  // Returns the error for a login that no primary answered: 57P03.
  [[nodiscard]] SqlError make_login_timeout_error() const;

 private:
  friend class ClientSession;

  struct Call {
    ClientMessageView message;
    CallCallback on_answer;
    TimePoint start_time;
    bool was_sent = false;
    std::unique_ptr<Timer> provisional_target_timer;
  };

  template <typename Message>
  CallId start_call(Message message, CallCallback on_answer);
  CallId open_session(OpenRequest request, CallCallback on_answer);
  void cancel_request(const CancelRequest& request, CallCallback on_answer);
  void start_request(ClientSession& session, std::string_view payload);
  void claim_session(const SessionToken& token);
  void finish_answered_request(ClientSession& session);
  void finish_request(ClientSession& session);
  const scram::ClientKeys& derive_keys(const std::string& password, const SaltReply& salt);

  void send_call(Call& call);
  void send_request(ClientSession& session, Duration age);
  void resend_unanswered();
  void resend_waiter_batch();
  void deliver_hint(const SessionToken& token);
  void resend_worker_requests(WorkerRouter::WorkerIndex index);
  [[nodiscard]] ClientSession* find_session(const SessionToken& token) const;
  void handle_message(const EngineMessageView& message);
  void complete_call(CallId call_id, const EngineMessageView& answer);
  void handle_cancel_target(Call& call, const CancelTarget& target);
  void report_request_number(const RequestNumberQuery& query);
  void handle_cancel_notice(const CancelNotice& notice);
  void disconnect_if_idle();
  void expire_unanswered();

  EventLoop& loop_;
  Random& random_;
  ClientOptions options_;
  CallId last_call_id_{};
  std::vector<SessionToken> claimed_tokens_;  // Of sessions that may have had no reply since.
  absl::btree_map<CallId, Call> calls_;
  absl::flat_hash_map<SessionToken, ClientSession*> sessions_by_token_;
  // Sessions with an unanswered request, oldest first.
  boost::intrusive::list<ClientSession> requesting_sessions_;
  TimePoint last_answered_start_time_;  // Of the latest request with a reply.
  std::size_t waiter_batch_size_ = 0;
  Timer waiter_resend_timer_{loop_, [this] { resend_waiter_batch(); }};
  // Lent to sessions for the duration of a request, so that idle sessions hold no buffer.
  std::vector<std::string> free_buffers_;
  std::string cached_password_;
  std::optional<scram::ClientKeys> cached_keys_;
  CancelHandler cancel_handler_;
  TimePoint use_time_;
  Timer expiry_timer_;
  PrimaryRouter router_;
  WorkerRouter workers_{loop_, options_, router_,
                        [this](auto index) { resend_worker_requests(index); }};
};

}  // namespace holdfast
