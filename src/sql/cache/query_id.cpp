#include "sql/cache/query_id.h"

#include <xxhash.h>

#include "sql/cache/statement_cache.h"
#include "sql/parser/redaction.h"

namespace holdfast::sql {

std::uint64_t get_query_id(const StatementData& statement) {
  std::optional<std::uint64_t>& query_id = statement.shape->query_id;
  if (!query_id) [[unlikely]] {
    ScannedStatement scanned;
    if (statement.text.size() > kMaxCachedTextSize || !scan_literals(statement.text, scanned))
      scanned.shape =
          redact_literals(statement.text, kMaxCachedTextSize, Placeholder::kQuestionMark);
    query_id = XXH3_64bits(scanned.shape.data(), scanned.shape.size());
  }
  return *query_id;
}

}  // namespace holdfast::sql
