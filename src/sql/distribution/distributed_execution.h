#pragma once

#include <span>

#include "sql/cache/plan_cache.h"

namespace holdfast::sql {

struct StatementCall {
  const Statement& statement;
  std::span<const TypeId> parameter_types;
  std::span<const Value> parameters;
};

// Precedes each execution of `plan` in a distributed database. Returns if this pair can run it, and
// leaves the other pairs' writes, if any, in the DistributionContext. Otherwise throws a routing
// signal or 0A000. The result is empty unless the query must be split, and then has the other
// pairs' encoded OperationResults.
std::span<const std::string_view> route_statement(const StatementCall& call,
                                                  const PreparedPlan& plan,
                                                  std::span<const Value> literals,
                                                  ExecutionContext& context);

}  // namespace holdfast::sql
