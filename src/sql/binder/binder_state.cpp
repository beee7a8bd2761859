#include "sql/binder/binder_state.h"

#include <fmt/format.h>

#include <utility>

namespace holdfast::sql {

void count_relation(BinderState& state) {
  // An item may have 1,600 columns, and the binder and the planner describe each.
  constexpr std::size_t kMemorySizePerSlot = 512;
  constexpr std::size_t kUncheckedSlotCount = 32'768;
  const ExecutionContext& execution = state.context.execution;
  execution.access.check_interrupts();
  if (state.statement.slots.size() >
      std::max(execution.memory_limit / kMemorySizePerSlot, kUncheckedSlotCount)) {
    throw_sql_error(sqlstate::kOutOfMemory,
                    fmt::format("the {} columns of the statement's FROM items exceed "
                                "statement_memory_limit, which is {} bytes",
                                state.statement.slots.size(), execution.memory_limit));
  }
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
