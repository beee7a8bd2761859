#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <utility>

#include "session/session.h"

namespace holdfast {

// Owns a node's sessions. The find functions return nullptr if there is no match.
class SessionTable {
 public:
  using Sessions = absl::btree_map<SessionId, std::unique_ptr<Session>>;

  // Precondition: the session has its identity.
  Session& insert_session(std::unique_ptr<Session> session);
  // Cancels the session's task, which must not be the caller.
  void erase_session(SessionId session_id);
  void clear_sessions();

  [[nodiscard]] Session* find_by_id(SessionId session_id) const;
  [[nodiscard]] Session* find_by_token(const SessionToken& token) const;
  [[nodiscard]] Session* find_by_open_call(std::pair<ClientId, CallId> open_call) const;
  // Returns the session with the lowest id above `session_id`, for iteration across suspensions.
  [[nodiscard]] Session* find_next(SessionId session_id) const;
  [[nodiscard]] const Sessions& get_sessions() const { return sessions_; }

  // Returns an unused id that is positive as a 32-bit process id.
  [[nodiscard]] SessionId allocate_id() const;

 private:
  Sessions sessions_;
  absl::flat_hash_map<SessionId, Session*> sessions_by_id_;
  absl::flat_hash_map<SessionToken, Session*> sessions_by_token_;
  absl::flat_hash_map<std::pair<ClientId, CallId>, Session*> sessions_by_open_call_;
  SessionId last_id_{};
};

}  // namespace holdfast
