#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <utility>
#include <vector>

#include "session/session.h"
#include "txn/session_map.h"

namespace holdfast {

// Depends only on this node's `worker_count`, so the nodes of a pair may differ in it.
inline std::size_t get_worker_index(SessionId session_id, std::size_t worker_count) {
  return get_slot_number(session_id) % worker_count;
}

// What the write thread needs to pass a request on, without reading the session's memory.
struct SessionRoute {
  Session* session;
  SessionId session_id;
  std::uint64_t token_hash_prefix;
};

SessionRoute make_route(Session& session);

// Owns a node's sessions, on the write thread. On a primary, that thread reads only their ids and
// identities; the rest belongs to their workers. The find functions return nullptr if there is no
// match.
class SessionTable {
 public:
  explicit SessionTable(std::size_t worker_count) : counts_by_worker_(worker_count) {}

  // Precondition: the session has its identity.
  Session& insert_session(std::unique_ptr<Session> session);
  std::unique_ptr<Session> erase_session(SessionId session_id);
  void clear_sessions();

  // Returns whether any session has the slot of `session_id`.
  [[nodiscard]] bool is_slot_used(SessionId session_id) const {
    return sessions_.is_slot_used(get_slot_number(session_id));
  }
  [[nodiscard]] Session* find_by_id(SessionId session_id) const;
  [[nodiscard]] const SessionRoute* find_by_token(const SessionToken& token) const;
  [[nodiscard]] Session* find_by_open_call(std::pair<ClientId, CallId> open_call) const;
  // Returns the session that follows `session_id` in slot order, or the first one for the id 0.
  // `session_id` may have ended, so an iteration may suspend.
  [[nodiscard]] Session* find_next(SessionId session_id) const;
  [[nodiscard]] std::optional<SessionId> find_next_id(SessionId session_id) const {
    return sessions_.find_next_id(get_slot_number(session_id) + 1);
  }
  [[nodiscard]] std::vector<Session*> list_sessions() const;
  // A takeover waits for this, so it prefetches what `is_selected` should test first: the session's
  // progress and its reply.
  [[nodiscard]] std::vector<Session*> select_sessions(
      absl::FunctionRef<bool(const Session&)> is_selected) const;
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.get_size(); }

  [[nodiscard]] const std::vector<std::size_t>& get_counts_by_worker() const {
    return counts_by_worker_;
  }

  // Returns an id with an unused slot of that worker, positive as a 32-bit process id. An id
  // returns only after a million others, divided by the worker count. Precondition: `worker_index`
  // is a result of choose_worker().
  [[nodiscard]] SessionId allocate_id(std::size_t worker_index) const;

 private:
  SessionMap<std::unique_ptr<Session>> sessions_;
  absl::flat_hash_map<SessionToken, SessionRoute> sessions_by_token_;
  absl::flat_hash_map<std::pair<ClientId, CallId>, Session*> sessions_by_open_call_;
  std::vector<std::size_t> counts_by_worker_;
  SessionId last_id_{};
};

}  // namespace holdfast
