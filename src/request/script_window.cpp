#include "request/script_window.h"

#include <algorithm>

#include "sql/types/utf8.h"

namespace holdfast {

bool open_script_window(Session& session, ContinueWork& work) {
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
  work.query_text = text.substr(offset, end_offset - offset);
  return !is_last;
}

void adopt_query_text(Session& session, const ContinueWork& work) {
  std::optional<QueryProgress>& query = session.progress.edit().query;
  if (query && query->window && query->window->pair == session.distribution->get_own_pair())
    return query->window.reset();
  session.forget_query_text();
  if (!work.query_text.empty()) session.query_text.edit() = work.query_text;
}

}  // namespace holdfast
