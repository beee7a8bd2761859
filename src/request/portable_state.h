#pragma once

// The state of a connection that follows it from pair to pair, in two signed parts. The *profile*
// has the startup settings and the named statements, and the *context* everything else. Locks,
// writes and started portals stay on their pair.

#include <string>

#include "distributed/routing_messages.h"
#include "session/session.h"

namespace holdfast {

// Appends the directives that a RoutedSession starts from.
void append_login_directives(std::string& output, const SessionState& session);

// Throws 54000 if the state of a routed session, with `added_size` more bytes, could not move.
void check_portable_growth(const Session& session, std::size_t added_size);
// Likewise, if a statement's settings grow to `new_size` bytes. Those of the transaction's start
// count only in a transaction block.
void check_portable_settings(const Session& session, std::size_t new_size);

// Returns the signed context. Appends the profile to the step's output if the gateway lacks it.
std::string export_context(Session& session);
// Appends a MovableNotice to the step's output, if it applies. Precondition: the request is
// complete.
void report_if_movable(Session& session);

// Replaces the state of the session. Its transaction continues if the context lists it as a branch,
// and is otherwise rolled back. Never suspends.
void attach_connection(SessionEnvironment& environment, Session& session, const AttachInput& input);

// Returns whether the session has state that cannot move, and that outlasts its transaction.
bool has_session_state(const Session& session);
// Returns whether the transaction has work on this pair that needs no query and no lock: a NOTIFY,
// or a change of its channels.
bool has_uncommitted_work(const Session& session);

}  // namespace holdfast
