#pragma once

#include <optional>
#include <span>

#include "sql/cache/plan_cache.h"

namespace holdfast::sql {

struct StatementCall {
  const Statement& statement;
  std::span<const TypeId> parameter_types;
  std::span<const Value> parameters;
};

// Returns null for any other statement.
inline const ast::CreateTableAs* find_table_creation(const ast::Statement& syntax) {
  return std::get_if<ast::CreateTableAs>(std::get_if<ast::DdlStatement>(&syntax.node));
}

// Returns false for EXPLAIN without ANALYZE.
inline bool is_executed(const ast::Statement& syntax) {
  const auto* explain = std::get_if<ast::Explain>(&syntax.node);
  return explain == nullptr || explain->is_analyze;
}

// Precedes each execution of `bound` in a distributed database. Returns if this pair can run it,
// and leaves the other pairs' writes, if any, in the DistributionContext. Otherwise throws a
// routing signal or 0A000. The result is absent unless the query must be split, and then has the
// other pairs' encoded OperationResults, if it is_executed(). Sets `bound.shards`.
std::optional<std::span<const std::string_view>> route_statement(const StatementCall& call,
                                                                 BoundPlan& bound,
                                                                 ExecutionContext& context);

// The same for a statement of a routine, which needs all of its rows on this pair. Returns
// its shards.
ShardList route_nested_plan(const PreparedPlan& plan, std::span<const Value> parameters,
                            ExecutionContext& context);

// Precedes the table locks of `plan`, which uses `shards`, or any shard if there are none. See
// BranchGate.
void wait_for_overdue_rows(const PreparedPlan& plan, const ShardList& shards,
                           const ExecutionContext& context);

// Calls `run_locally` for a utility statement of a routine, and makes the other pairs repeat it if
// they must.
ExecutionResult repeat_nested_utility(const StatementData& statement, ExecutionContext& context,
                                      absl::FunctionRef<ExecutionResult()> run_locally);

}  // namespace holdfast::sql
