#include "sql/executor/row_filter.h"

#include <algorithm>

#include "common/fiber.h"
#include "sql/executor/row_locking.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {

RowFilter::RowFilter(const TableDefinition& table, std::vector<ColumnSlot> columns,
                     const ExpressionPtr& filter, Evaluator& evaluator)
    : evaluator_(evaluator), slots_(evaluator.get_slots()) {
  if (filter) add_conjunct(*filter, table, columns);
  remaining_decoder_ = make_slot_decoder(table, columns);
}

void RowFilter::add_conjunct(const Expression& conjunct, const TableDefinition& table,
                             std::vector<ColumnSlot>& unloaded_columns) {
  check_stack_depth();
  if (conjunct.kind == ExpressionKind::kAnd) {
    for (const ExpressionPtr& argument : conjunct.arguments) {
      add_conjunct(*argument, table, unloaded_columns);
    }
    return;
  }
  const bool is_comparison = is_direct_comparison(conjunct);
  const Value* left = is_comparison ? evaluator_.find_leaf_value(*conjunct.arguments[0]) : nullptr;
  const Value* right = is_comparison ? evaluator_.find_leaf_value(*conjunct.arguments[1]) : nullptr;
  if (left == nullptr || right == nullptr) {
    other_conditions_.push_back(&conjunct);
    return;
  }

  const auto operand_columns = std::ranges::partition(unloaded_columns, [&](const auto& column) {
    return &slots_[column.slot] != left && &slots_[column.slot] != right;
  });
  const TypeId type = conjunct.argument_types[0];
  comparisons_.push_back({.decoder = make_slot_decoder(table, operand_columns),
                          .left = left,
                          .right = right,
                          .type = type,
                          .is_byte_string = get_type_info(type).family == TypeFamily::kString,
                          .mask = get_comparison_mask(conjunct.function->comparison_kind),
                          .has_one_slot = (conjunct.arguments[0]->kind == ExpressionKind::kSlot) !=
                                          (conjunct.arguments[1]->kind == ExpressionKind::kSlot)});
  unloaded_columns.erase(operand_columns.begin(), operand_columns.end());
}

const Value* RowFilter::find_required_value(Slot slot) const {
  for (const Comparison& comparison : comparisons_) {
    if (!comparison.has_one_slot ||
        comparison.mask != get_comparison_mask(ComparisonKind::kEqual)) {
      continue;
    }
    if (comparison.left == &slots_[slot]) return comparison.right;
    if (comparison.right == &slots_[slot]) return comparison.left;
  }
  return nullptr;
}

}  // namespace holdfast::sql
