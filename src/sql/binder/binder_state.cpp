#include "sql/binder/binder_state.h"

#include <fmt/format.h>

#include <utility>

namespace holdfast::sql {

void count_relation(BinderState& state) {
  if (++state.relation_count <= kMaxRelationCount) return;
  throw_sql_error(
      sqlstate::kStatementTooComplex,
      fmt::format("a statement can have at most {} FROM items, including those of views",
                  kMaxRelationCount));
}

void throw_error_at(ast::Location location, SqlState sqlstate, std::string message,
                    std::string hint) {
  throw SqlException({.sqlstate = sqlstate,
                      .message = std::move(message),
                      .hint = std::move(hint),
                      .position = location + 1});
}

}  // namespace holdfast::sql
