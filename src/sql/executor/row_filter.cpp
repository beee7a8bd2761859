#include "sql/executor/row_filter.h"

#include <algorithm>

#include "common/fiber.h"
#include "sql/binder/expression_analysis.h"
#include "sql/executor/row_locking.h"
#include "sql/types/search_order.h"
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
  // These cannot yield, and each may compare large values.
  constexpr std::size_t kMaxComparisonCount = 32;
  const bool is_comparison =
      comparisons_.size() < kMaxComparisonCount && is_direct_comparison(conjunct);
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
  const TypeFamily family = get_type_info(type).family;
  Comparison comparison{.decoder = make_slot_decoder(table, operand_columns),
                        .left = left,
                        .right = right,
                        .type = type,
                        .is_byte_string = family == TypeFamily::kString && !is_search_type(type),
                        .mask = get_comparison_mask(conjunct.function->comparison_kind)};
  const bool is_left_slot = conjunct.arguments[0]->kind == ExpressionKind::kSlot;
  if (conjunct.function->comparison_kind == ComparisonKind::kEqual &&
      is_left_slot != (conjunct.arguments[1]->kind == ExpressionKind::kSlot)) {
    comparison.column = &slots_[conjunct.arguments[is_left_slot ? 0 : 1]->index];
    comparison.required_value = is_left_slot ? right : left;
    comparison.can_compare_encodings =
        comparison.decoder.has_targets() &&
        (comparison.is_byte_string || family == TypeFamily::kInteger);
  }
  comparisons_.push_back(std::move(comparison));
  unloaded_columns.erase(operand_columns.begin(), operand_columns.end());
}

void RowFilter::bind_parameters() {
  constexpr std::size_t kMaxEncodedOperandSize = 256;
  for (Comparison& comparison : comparisons_) {
    comparison.encoded_operand.clear();
    if (comparison.can_compare_encodings && !comparison.required_value->is_null() &&
        comparison.required_value->get_heap_size() <= kMaxEncodedOperandSize) {
      comparison.decoder.append_target_encoding(comparison.encoded_operand,
                                                *comparison.required_value);
    }
  }
}

bool RowFilter::load_and_compare(const Comparison& comparison, std::string_view key,
                                 std::string_view value, KnownKeyPrefix prefix) const {
  comparison.decoder.decode_row(key, value, slots_, prefix);
  return comparison.test_operands();
}

const Value* RowFilter::find_required_value(Slot slot, TypeId type) const {
  const auto comparison = std::ranges::find_if(comparisons_, [&](const Comparison& candidate) {
    return candidate.column == &slots_[slot] && have_same_family(candidate.type, type);
  });
  return comparison == comparisons_.end() ? nullptr : comparison->required_value;
}

}  // namespace holdfast::sql
