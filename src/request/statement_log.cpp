#include "request/statement_log.h"

#include <fmt/format.h>
#include <spdlog/logger.h>

#include "sql/cache/query_id.h"
#include "sql/parser/redaction.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxTextSize = 1024;
constexpr Duration kDeadlockLogInterval = std::chrono::milliseconds(100);
constexpr int kMaxDeadlockBurstCount = 10;

std::string describe_statement(const Session& session, std::string_view text) {
  const SessionIdentity& identity = *session.identity;
  return fmt::format("pid {}, user {:?}, application {:?}, client {:?}, statement {:?}",
                     to_integer(session.id), identity.user_name,
                     session.settings->find_value("application_name").value_or(""),
                     session.get_client_host(),
                     sql::redact_literals(text, kMaxTextSize, sql::Placeholder::kQuestionMark));
}

}  // namespace

void count_statement(SessionEnvironment& environment, const Session& session,
                     const StatementSource& source, Duration duration, std::uint64_t row_count) {
  const std::optional<sql::Statement>& statement = source.statement.value;
  if (!statement) return;
  environment.statement_statistics.record_call(
      {session.identity->role_id, sql::get_query_id(statement->get_data())},
      session.statement_end_time, duration, row_count, [&] {
        return sql::redact_literals(source.text, kMaxTextSize, sql::Placeholder::kParameter);
      });
}

void log_slow_statement(const SessionEnvironment& environment, const Session& session,
                        std::string_view text, Duration duration) {
  if (environment.logger == nullptr) return;
  environment.logger->warn("slow statement: {:.1f} ms, {}",
                           std::chrono::duration<double, std::milli>(duration).count(),
                           describe_statement(session, text));
}

void log_deadlock(SessionEnvironment& environment, const Session& session, std::string_view text,
                  const SqlError& error) {
  if (environment.logger == nullptr) return;
  LogRateLimit& limit = environment.deadlock_log_limit;
  const TimePoint now = environment.scheduler.get_loop().get_time();
  if (limit.next_time >= now + kMaxDeadlockBurstCount * kDeadlockLogInterval) {
    ++limit.omitted_count;
    return;
  }
  limit.next_time = std::max(limit.next_time, now) + kDeadlockLogInterval;
  const std::uint64_t omitted_count = std::exchange(limit.omitted_count, 0);
  environment.logger->warn(
      "deadlock: {}, detail {}{}", describe_statement(session, text),
      fmt::format("{:?}", error.detail),
      omitted_count == 0 ? "" : fmt::format(", after {} omitted deadlocks", omitted_count));
}

}  // namespace holdfast
