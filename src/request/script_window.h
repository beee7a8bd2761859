#pragma once

// A redirect of a long Query carries only its next few statements, so that the time stays linear.
// The pair that has received the Query keeps its text, and the request returns there for more.
//
// On another pair, SessionState::query_text has the statements of the window. Unless the whole
// Query is too large to send, a NUL and that text follow them, for current_query().

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "request/branch_messages.h"

namespace holdfast {

// Shortens the Query of `work`, if it is long. Returns whether the session must keep its text.
// `buffer` must outlive `work`.
bool open_script_window(Session& session, ContinueWork& work, std::string& buffer);
// Gives the session the Query of `work`, whose progress it already has.
void adopt_query_text(Session& session, const ContinueWork& work);

// Returns the result of current_query(), or nothing if the session has only a window of that text.
std::optional<std::string_view> find_client_query(const Session& session);
// Returns whether each statement of the running request may send `size` bytes of its text to other
// pairs. That keeps the cost of a script from growing quadratically.
[[nodiscard]] bool can_send_client_query(const Session& session, std::size_t size);

}  // namespace holdfast
