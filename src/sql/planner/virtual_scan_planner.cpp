#include "sql/planner/virtual_scan_planner.h"

#include "sql/binder/expression_builder.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/planner/key_conditions.h"
#include "sql/planner/path_builder.h"
#include "sql/planner/prefilters.h"
#include "sql/planner/row_estimates.h"
#include "sql/planner/scan_planner.h"

namespace holdfast::sql {
namespace {

// A table with a key has rows for each relation. The operator bounds the cost of many lookups by
// that of one full scan, so these costs always prefer lookups.
constexpr double kFullScanCost = 1e6;
constexpr double kLookupCost = 2;

}  // namespace

Path plan_virtual_scan(PlannerState& state, const TableRelation& table,
                       const ExpressionList& conditions) {
  VirtualScanNode node{get_table_slots(table)};
  Path path{.rows = kUnknownRowCount, .total_cost = kUnknownRowCount};
  SlotSet slots;
  for (const ColumnSlot& column : node.target.columns) {
    slots.insert(column.slot);
    if (is_virtual_key(*table.table, column.column_number)) path.total_cost = kFullScanCost;
  }
  for (const KeyCondition& condition : find_key_conditions(conditions, slots)) {
    const auto& [kind, operand, value, type, is_any] = condition.comparison;
    const Expression& column = *strip_relabeling(operand);
    if (kind != ComparisonKind::kEqual || value == nullptr ||
        column.kind != ExpressionKind::kSlot ||
        is_error_guard(*conditions[condition.condition_index]))
      continue;
    const auto number = static_cast<ColumnNumber>(column.index - table.first_slot + 1);
    if (!is_virtual_key(*table.table, number) ||
        !have_same_family(type, table.table->get_column(number).type_id) ||
        (node.key.value != nullptr && is_any))
      continue;
    node.key_column_number = number;
    node.key = {is_any ? KeyEquality::Kind::kAnyOf : KeyEquality::Kind::kValue, value};
    path.total_cost = kLookupCost;
  }
  // All rows are generated before the first is returned.
  path.startup_cost = path.total_cost;
  return add_filter(state, attach_plan(path, std::move(node)), conditions);
}

}  // namespace holdfast::sql
