#pragma once

// Turns a syntax tree into a plan. The functions may suspend, and throw SqlException.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/parser/ast.h"
#include "sql/planner/plan.h"
#include "sql/planner/statistics_source.h"
#include "sql/resolved/deparser.h"

namespace holdfast::sql {

struct QueryPart;
struct StatementRoute;

struct PlanOptions {
  int parameter_count = 0;  // ast::Statement::parameter_count.
  // May be shorter or longer than `parameter_count`. kUnspecified and kUnknown are inferred.
  std::span<const TypeId> parameter_types;  // A domain has its own OID.
  // See StatementPlan::folded_parameter_indexes.
  std::optional<std::span<const Value>> parameter_values;
  // Ascending locations of number and string literals to bind as parameters; see
  // StatementPlan::literal_types. The plan is valid for other literals of the same class: a string,
  // an integer that fits int4, one that fits only int8, or any other number.
  std::span<const ast::Location> literal_locations;
  // Prefers a plan that returns its first rows early.
  StatementRoute* route = nullptr;  // If not null, it receives the route of the statement.
  QueryPart* part = nullptr;        // Null: the whole query.
  bool is_for_cursor = false;
  bool is_for_explain = false;
  bool is_only_described = false;          // So any plan will do.
  StatisticsSource* statistics = nullptr;  // May be null.
};

// Takes no locks. The plan is valid while the read set of `context.catalog` is current, in any
// session and with any settings.
StatementPlanPtr plan_statement(const ast::Query& query, const PlanOptions& options,
                                const BindingContext& context);

// Counts each CTE and subquery once.
double get_total_cost(const StatementPlan& plan);

// Unlike Expression::volatility, this counts a parameter as immutable. `expression` may be null.
bool is_immutable(const ExpressionPtr& expression);

// Returns whether a table has grown or shrunk so much that `plan` should be replaced.
bool is_plan_outdated(const StatementPlan& plan, const DataAccess& access);

// The internal functions that the planner adds to expressions, for the FunctionRegistry.
FunctionTable make_planner_functions();

std::vector<ObjectId> list_written_tables(const StatementPlan& plan);

// Returns the lines of EXPLAIN. Precondition: `plan` was made with is_for_explain.
std::vector<std::string> explain_plan(const StatementPlan& plan, const ast::Explain& options,
                                      const DeparseContext& deparse_context);

}  // namespace holdfast::sql
