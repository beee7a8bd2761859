#include "sql/planner/hierarchy_planner.h"

#include <algorithm>

#include "sql/binder/expression_builder.h"
#include "sql/binder/hierarchy_lowering.h"
#include "sql/catalog/partitions.h"
#include "sql/planner/key_conditions.h"
#include "sql/planner/path_builder.h"
#include "sql/types/key_encoding.h"

namespace holdfast::sql {
namespace {

// Adds the scan of one member at a time to an AppendNode.
class AppendBuilder {
 public:
  AppendBuilder(PlannerState& state, const TableRelation& table, const ExpressionList& conditions,
                const OrderRequest& order)
      : state_(state), table_(table), conditions_(conditions), order_(order) {
    for (const ColumnSlot& column : get_table_slots(table).columns)
      node_.slots.push_back(column.slot);
    const SlotSet column_slots(node_.slots.begin(), node_.slots.end());
    node_.slots.push_back(table.get_key_slot());
    for (const SortExpression& key : order.keys) {
      node_.merge_keys.push_back(
          {key.expression->index, key.expression->type_id, key.is_descending, key.is_nulls_first});
    }
    if (table.first_partition_key == nullptr || !has_key_ranges(table.first_partition_key->type_id))
      return;
    for (const KeyCondition& condition : find_key_conditions(conditions, column_slots)) {
      const KeyComparison& comparison = condition.comparison;
      if (comparison.value != nullptr && condition.later_comparisons.empty() &&
          have_same_family(table.first_partition_key->type_id, comparison.operand_type) &&
          are_expressions_equal(strip_relabeling(table.first_partition_key),
                                strip_relabeling(comparison.operand))) {
        key_comparisons_.push_back(comparison);
      }
    }
  }

  // Returns nothing if a member cannot provide the order.
  std::optional<ScanPath> build_scan() {
    for (std::size_t index = 0; index < table_.members.size(); ++index) {
      state_.access.check_interrupts();
      if (!add_member(index)) return std::nullopt;
    }
    const bool selects_one_member =
        std::ranges::any_of(key_comparisons_, [](const KeyComparison& comparison) {
          return comparison.kind == ComparisonKind::kEqual && !comparison.is_any;
        });
    for (double* estimate :
         {&result_.path.rows, &result_.path.startup_cost, &result_.path.total_cost}) {
      if (selects_one_member) *estimate /= static_cast<double>(table_.members.size());
    }
    result_.path = attach_plan(result_.path, std::move(node_));
    return std::move(result_);
  }

 private:
  bool add_member(std::size_t index) {
    TableRelation member = table_.members[index];
    member.lock = table_.lock;
    member.hidden_rows = table_.hidden_rows;
    RowSource input;
    for (const ColumnNumber number : map_columns(*table_.table, *member.table)) {
      if (number == 0) continue;
      const ColumnDefinition& column = member.table->get_column(number);
      input.outputs.push_back(
          make_slot(member.get_column_slot(number), column.type_id, column.type_modifier));
    }
    input.outputs.push_back(make_member_key(member));
    std::optional<ScanPath> scan = plan_member(member, input.outputs);
    if (!scan) return false;

    std::vector<SlotAssignment> assignments;
    input.outputs.back() =
        make_slot(assign_to_slot(state_, input.outputs.back(), assignments).slot, TypeId::kBytea);
    Path path = add_projection(scan->path, std::move(assignments));
    ExpressionList tests;
    for (const KeyComparison& comparison : key_comparisons_) {
      if (ExpressionPtr test = make_pruning_condition(*table_.table, index, comparison))
        tests.push_back(std::move(test));
    }
    if (!tests.empty())
      path = attach_plan(path, FilterNode{path.plan, make_and(tests), /*is_one_time=*/true});
    input.plan = path.plan;
    node_.inputs.push_back(std::move(input));
    result_.key_input_slots.merge(scan->key_input_slots);
    result_.path.rows += path.rows;
    result_.path.startup_cost += path.startup_cost;
    result_.path.total_cost += path.total_cost;
    return true;
  }

  // `outputs` is parallel to the slots of the node.
  std::optional<ScanPath> plan_member(const TableRelation& member, const ExpressionList& outputs) {
    SlotSubstitution substitution;
    for (std::size_t index = 0; index < outputs.size(); ++index)
      substitution[node_.slots[index]] = outputs[index];
    ExpressionList conditions = conditions_;
    for (ExpressionPtr& condition : conditions)
      condition = substitute_slots(condition, substitution);
    OrderRequest order{.keys = order_.keys};
    for (SortExpression& key : order.keys)
      key.expression = substitute_slots(key.expression, substitution);
    std::vector<ScanPath> scans = plan_scans(state_, member, conditions, order);
    std::erase_if(
        scans, [&](const ScanPath& scan) { return !order.keys.empty() && !scan.path.is_ordered; });
    if (scans.empty()) return std::nullopt;
    return std::ranges::min(scans, {}, [](const ScanPath& scan) { return scan.path.total_cost; });
  }

  PlannerState& state_;
  const TableRelation& table_;
  const ExpressionList& conditions_;
  const OrderRequest& order_;
  std::vector<KeyComparison> key_comparisons_;
  AppendNode node_;
  ScanPath result_;
};

void add_member_slots(const TableRelation& table, const TableRelation& member,
                      std::vector<TableSlots>& result) {
  for (const TableRelation& child : member.members) {
    add_member_slots(table, child, result);
    if (!child.members.empty()) continue;
    TableSlots& slots = result.emplace_back(get_table_slots(table));
    slots.table = child.table;
    const ColumnMap columns = map_columns(*table.table, *child.table);
    for (ColumnSlot& column : slots.columns)
      column.column_number = columns[column.column_number - 1];
  }
}

}  // namespace

std::vector<ScanPath> plan_hierarchy_scans(PlannerState& state, const TableRelation& table,
                                           const ExpressionList& conditions,
                                           const OrderRequest& order) {
  std::vector<ScanPath> scans = {*AppendBuilder(state, table, conditions, {}).build_scan()};
  scans.front().path.is_ordered = order.keys.empty();
  const bool is_column_order = std::ranges::all_of(order.keys, [&](const SortExpression& key) {
    return key.expression->kind == ExpressionKind::kSlot &&
           key.expression->index >= table.first_slot &&
           key.expression->index < table.get_key_slot();
  });
  if (order.keys.empty() || !is_column_order) return scans;
  if (std::optional<ScanPath> scan = AppendBuilder(state, table, conditions, order).build_scan()) {
    scans.emplace_back(std::move(*scan)).path.is_ordered = true;
  }
  return scans;
}

std::vector<TableSlots> list_member_slots(const TableRelation& table) {
  std::vector<TableSlots> result;
  add_member_slots(table, table, result);
  return result;
}

}  // namespace holdfast::sql
