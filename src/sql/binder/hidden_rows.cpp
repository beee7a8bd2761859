#include "sql/binder/hidden_rows.h"

#include <algorithm>

#include "common/fiber.h"

namespace holdfast::sql {
namespace {

// Returns whether every plan applies `condition` in the scan of the query's only table.
bool is_scan_condition(const ExpressionPtr& condition) {
  return condition->has_slot && !condition->has_subquery && !condition->is_volatile();
}

Relation& skip_single_input_join(Relation& relation) {
  const auto* join = std::get_if<InnerJoin>(&relation.node);
  return join != nullptr && join->inputs.size() == 1 && join->conditions.empty()
             ? *join->inputs.front()
             : relation;
}

}  // namespace

void classify_hidden_rows(BoundQuery& view_query) {
  check_stack_depth();
  if (view_query.is_aggregated || view_query.has_limit() || !view_query.distinct_keys.empty() ||
      !view_query.generator_levels.empty()) {
    return;
  }
  const ExpressionList& conditions = view_query.conditions;
  Relation& source = skip_single_input_join(*view_query.from);
  if (const auto* derived_table = std::get_if<QueryRelation>(&source.node)) {
    if (conditions.empty()) classify_hidden_rows(*derived_table->query);
  } else if (auto* table = std::get_if<TableRelation>(&source.node);
             table != nullptr && std::ranges::all_of(conditions, is_scan_condition)) {
    table->hidden_rows = conditions.empty() ? HiddenRows::kNone : HiddenRows::kRejectedByScan;
  }
}

}  // namespace holdfast::sql
