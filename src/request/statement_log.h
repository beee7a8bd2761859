#pragma once

// The statistics and log lines about statements. A line holds no parameter value, literal or
// comment, and all text from users is quoted and escaped. Nothing here suspends.

#include "session/session.h"

namespace holdfast {

// Adds a call that has just succeeded to pg_stat_statements.
void count_statement(SessionEnvironment& environment, const Session& session,
                     const StatementSource& source, Duration duration, std::uint64_t row_count);

void log_slow_statement(const SessionEnvironment& environment, const Session& session,
                        std::string_view text, Duration duration);

// Limits its rate, so that frequent deadlocks cannot displace other lines from the log's queue.
void log_deadlock(SessionEnvironment& environment, const Session& session, std::string_view text,
                  const SqlError& error);

}  // namespace holdfast
