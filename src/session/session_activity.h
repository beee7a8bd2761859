#pragma once

#include "session/session.h"
#include "sql/session_activity.h"

namespace holdfast {

// Returns the part of a statement that pg_stat_activity and the log show.
[[nodiscard]] std::string_view truncate_statement(std::string_view text);

// Returns that part of the running statement, or else of the latest one that this node knows.
[[nodiscard]] std::string_view get_statement_text(const Session& session);

// Makes a copy of that part of `text` the session's latest statement.
// Like get_statement_text(), without its limit.
std::string_view get_full_statement_text(const Session& session);
void set_latest_text(Session& session, std::string_view text);

// Never suspends.
[[nodiscard]] sql::SessionActivity describe_activity(const Session& session, EventLoop& loop);

}  // namespace holdfast
