#pragma once

#include <cstddef>
#include <string_view>

#include "sql/execution_context.h"

namespace holdfast::sql {

// Stars and nested views can multiply the size of a statement, so its totals are limited. Both
// functions may suspend, and throw 53200 if the columns would exceed statement_memory_limit.
class StatementSize {
 public:
  static constexpr std::size_t kMaxRelationCount = 10'000;

  explicit StatementSize(const ExecutionContext& execution) : execution_(execution) {}

  // Counts one FROM item or WITH query. `total_column_count` covers all earlier ones. Throws 54001
  // past kMaxRelationCount.
  void count_relation(std::size_t total_column_count);
  // Counts the columns of a `*` or a whole row.
  void count_expanded_columns(std::size_t column_count);

 private:
  void check_column_count(std::size_t column_count, std::string_view source) const;

  const ExecutionContext& execution_;
  std::size_t relation_count_ = 0;
  std::size_t expanded_column_count_ = 0;
};

// Throws 54011 if a query cannot have `count` outputs, or keys in one clause.
void check_output_count(std::size_t count);

}  // namespace holdfast::sql
