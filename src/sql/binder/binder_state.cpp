#include "sql/binder/binder_state.h"

#include <fmt/format.h>

#include <utility>

namespace holdfast::sql {
namespace {

void check_column_count(const BinderState& state, std::size_t count, std::string_view source) {
  // An item may have 1,600 columns, and the binder and the planner describe each.
  constexpr std::size_t kMemorySizePerColumn = 512;
  constexpr std::size_t kUncheckedColumnCount = 32'768;
  const ExecutionContext& execution = state.context.execution;
  execution.access.check_interrupts();
  if (count <= std::max(execution.memory_limit / kMemorySizePerColumn, kUncheckedColumnCount))
    return;
  throw_sql_error(sqlstate::kOutOfMemory, fmt::format("the {} columns of the statement's {} exceed "
                                                      "statement_memory_limit, which is {} bytes",
                                                      count, source, execution.memory_limit));
}

}  // namespace

void count_expanded_columns(BinderState& state, std::size_t count) {
  check_column_count(state, state.expanded_column_count += count, "stars and whole rows");
}

void count_relation(BinderState& state) {
  check_column_count(state, state.statement.slots.size(), "FROM items");
  if (++state.relation_count <= kMaxRelationCount) return;
  throw_sql_error(
      sqlstate::kStatementTooComplex,
      fmt::format("a statement can have at most {} FROM items, including those of views",
                  kMaxRelationCount));
}

void require_cte_privileges(BinderState& state, std::uint32_t cte_index) {
  if (state.open_cte != nullptr) return state.open_cte->referenced_cte_indexes.push_back(cte_index);
  for (std::vector<std::uint32_t> pending_indexes{cte_index}; !pending_indexes.empty();) {
    BoundCte& cte = *state.statement.ctes[pending_indexes.back()];
    pending_indexes.pop_back();
    for (const auto& [relation_id, privileges] : std::exchange(cte.required_privileges, {}))
      state.statement.required_privileges[relation_id] |= privileges;
    std::ranges::copy(std::exchange(cte.referenced_cte_indexes, {}),
                      std::back_inserter(pending_indexes));
  }
}

void throw_error_at(ast::Location location, SqlState sqlstate, std::string message,
                    std::string hint) {
  throw SqlException({.sqlstate = sqlstate,
                      .message = std::move(message),
                      .hint = std::move(hint),
                      .position = location + 1});
}

}  // namespace holdfast::sql
