#include "request/statement_log.h"

#include <fmt/format.h>
#include <spdlog/logger.h>

#include "session/session_activity.h"
#include "sql/parser/tokens.h"
#include "sql/types/utf8.h"

namespace holdfast {
namespace {

using sql::converter::Token;

constexpr Duration kDeadlockLogInterval = std::chrono::milliseconds(100);
constexpr int kMaxDeadlockBurstCount = 10;

// Shortens `text` until it does not end inside a quoted token or a comment.
std::vector<Token> scan_prefix(std::string_view& text) {
  while (!text.empty()) {
    try {
      return sql::converter::scan_tokens(text);
    } catch (const SqlException&) {
      text = sql::truncate_utf8(text, text.size() * 7 / 8);
    }
  }
  return {};
}

// Omits comments, and replaces each literal with a question mark.
std::string redact_literals(std::string_view text) {
  std::string_view prefix = truncate_statement(text);
  std::string result;
  std::size_t end_offset = 0;
  for (const Token& token : scan_prefix(prefix)) {
    if (!result.empty() && token.offset > end_offset) result += ' ';
    result += token.is_literal ? "?" : prefix.substr(token.offset, token.end_offset - token.offset);
    end_offset = token.end_offset;
  }
  return result;
}

std::string describe_statement(const Session& session, std::string_view text) {
  const SessionIdentity& identity = *session.identity;
  return fmt::format("pid {}, user {:?}, application {:?}, client {:?}, statement {:?}",
                     to_integer(session.id), identity.user_name,
                     session.settings->find_value("application_name").value_or(""),
                     identity.client_host, redact_literals(text));
}

}  // namespace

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
