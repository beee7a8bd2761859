#include "sql/resolver/statement_size.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::sql {

void StatementSize::count_relation(std::size_t total_column_count) {
  check_column_count(total_column_count, "FROM items");
  if (++relation_count_ <= kMaxRelationCount) return;
  throw_sql_error(
      sqlstate::kStatementTooComplex,
      fmt::format("a statement can have at most {} FROM items, including those of views",
                  kMaxRelationCount));
}

void StatementSize::count_expanded_columns(std::size_t column_count) {
  check_column_count(expanded_column_count_ += column_count, "stars and whole rows");
}

void StatementSize::check_column_count(std::size_t column_count, std::string_view source) const {
  // An item may have 1,600 columns, and the resolver, the binder and the planner describe each.
  constexpr std::size_t kMemorySizePerColumn = 512;
  constexpr std::size_t kUncheckedColumnCount = 32'768;
  execution_.access.check_interrupts();
  if (column_count <=
      std::max(execution_.memory_limit / kMemorySizePerColumn, kUncheckedColumnCount))
    return;
  throw_sql_error(sqlstate::kOutOfMemory,
                  fmt::format("the {} columns of the statement's {} exceed "
                              "statement_memory_limit, which is {} bytes",
                              column_count, source, execution_.memory_limit));
}

void check_output_count(std::size_t count) {
  constexpr std::size_t kMaxOutputCount = 1664;
  if (count <= kMaxOutputCount) return;
  throw_sql_error(sqlstate::kTooManyColumns,
                  fmt::format("target lists can have at most {} entries", kMaxOutputCount));
}

}  // namespace holdfast::sql
