#include "request/script_window.h"

#include <algorithm>

#include "session/session_activity.h"
#include "sql/types/utf8.h"

namespace holdfast {

bool open_script_window(Session& session, ContinueWork& work, std::string& buffer) {
  constexpr std::uint64_t kStatementCount = 16;
  std::optional<QueryProgress>& query = work.progress.query;
  ParsedScript& script = session.parsed_script;
  if (!query || query->window || script.statements.size() <= 4 * kStatementCount) return false;
  if (session.query_text->empty())
    session.query_text.edit() = std::string(session.get_query_text());
  const std::string_view text = *session.query_text;

  const std::uint64_t end_index =
      std::min(query->statement_index + kStatementCount, query->statement_count);
  const bool is_last = end_index == query->statement_count;
  const std::size_t offset = script.statements[query->statement_index].get_script_offset();
  const std::size_t end_offset =
      is_last ? text.size() : script.statements[end_index].get_script_offset();
  script.character_count +=
      sql::count_characters(text.substr(script.counted_size, offset - script.counted_size));
  script.counted_size = offset;
  query->window = {is_last ? std::nullopt : std::optional(session.distribution->get_own_pair()),
                   query->statement_index, end_index, script.character_count};
  buffer = text.substr(offset, end_offset - offset);
  if (can_send_client_query(session, text.size())) buffer.append(1, '\0').append(text);
  work.query_text = buffer;
  return !is_last;
}

void adopt_query_text(Session& session, const ContinueWork& work) {
  std::optional<QueryProgress>& query = session.progress.edit().query;
  if (query && query->window && query->window->pair == session.distribution->get_own_pair())
    return query->window.reset();
  session.forget_query_text();
  if (!work.query_text.empty()) session.query_text.edit() = work.query_text;
}

std::optional<std::string_view> find_client_query(const Session& session) {
  const std::optional<QueryProgress>& query = session.progress->query;
  if (!query || !query->window) return get_full_statement_text(session);
  const std::string_view text = *session.query_text;
  const std::size_t separator_offset = text.find('\0');
  if (separator_offset == std::string_view::npos) return std::nullopt;
  return text.substr(separator_offset + 1);
}

bool can_send_client_query(const Session& session, std::size_t size) {
  constexpr std::size_t kMaxSizePerStatement = std::size_t{8} << 20;
  constexpr std::size_t kMaxSizePerScript = std::size_t{64} << 20;
  const std::optional<QueryProgress>& query = session.progress->query;
  return size <= kMaxSizePerStatement &&
         size * (query ? query->statement_count : 1) <= kMaxSizePerScript;
}

}  // namespace holdfast
