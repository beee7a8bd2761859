#include "sql/executor/batch_join.h"

#include <bitset>

#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

// Adds the columns of the matching inner row to each outer row, which keeps its index.
class JoinSource final : public BatchSource {
 public:
  JoinSource(const HashJoinNode& node, BatchSourcePtr outer, JoinTable& table, Evaluator& evaluator)
      : node_(node),
        outer_(std::move(outer)),
        table_(table),
        keys_(node.outer_keys, outer_->get_columns(), evaluator) {
    columns_ = outer_->get_columns();
    inner_values_ = allocate_columns(node.inner_slots);
    if (node.condition) condition_.emplace(*node.condition, columns_, evaluator);
  }

  RowIndexes read_batch() override {
    while (true) {
      const RowIndexes outer_rows = outer_->read_batch();
      if (outer_rows.empty()) return outer_rows;
      if (const RowIndexes rows = join_rows(outer_rows); !rows.empty()) return rows;
    }
  }

 private:
  // The table has no key with a NULL.
  RowIndexes find_matches(RowIndexes rows) {
    keys_.evaluate_keys(rows);
    keys_.encode_keys(rows, table_.get_keys());
    rows = selection_.select_rows(rows, [&](std::size_t row) {
      matches_[row] = table_.find_first_row(keys_.get_key(row));
      __builtin_prefetch(matches_[row]);
      return matches_[row] != nullptr;
    });
    for (const std::size_t row : rows) __builtin_prefetch(matches_[row]->values);
    for (const std::size_t row : rows) {
      std::string_view values = matches_[row]->get_values();
      for (std::size_t index = 0; index < node_.inner_slots.size(); ++index)
        read_stored_value(values, inner_values_[index * kBatchCapacity + row]);
    }
    return condition_ ? condition_->filter_rows(rows) : rows;
  }

  RowIndexes join_rows(RowIndexes rows) {
    const RowIndexes matched_rows = find_matches(rows);
    if (node_.kind == JoinKind::kInner || node_.kind == JoinKind::kSemi) return matched_rows;
    std::bitset<kBatchCapacity> is_matched;
    for (const std::size_t row : matched_rows) is_matched[row] = true;
    const RowIndexes unmatched_rows =
        selection_.select_rows(rows, [&](std::size_t row) { return !is_matched[row]; });
    for (std::size_t index = 0; index < node_.inner_slots.size(); ++index) {
      for (const std::size_t row : unmatched_rows)
        inner_values_[index * kBatchCapacity + row].assign_null();
    }
    return node_.kind == JoinKind::kAnti ? unmatched_rows : rows;
  }

  const HashJoinNode& node_;
  BatchSourcePtr outer_;
  JoinTable& table_;
  BatchKeys keys_;
  std::optional<BatchExpression> condition_;
  Value* inner_values_ = nullptr;
  std::array<const JoinTable::Row*, kBatchCapacity> matches_{};
  RowSelection selection_;
};

}  // namespace

bool can_join_in_batches(const HashJoinNode& node) {
  return !marks_inner_rows(node.kind) && !node.is_lazy && node.unbuffered_probe_count == 0 &&
         node.has_many_outer_rows && !node.outer_keys.empty() &&
         std::ranges::all_of(node.outer_keys, can_encode_in_batches) &&
         (!node.condition || can_evaluate_in_batches(node.condition));
}

BatchSourcePtr open_join_source(const HashJoinNode& node, Operator& outer, JoinTable& table,
                                SlotSet slots, Evaluator& evaluator) {
  if (node.condition) collect_slots(*node.condition, slots);
  for (const Slot slot : node.inner_slots) slots.erase(slot);
  for (const ExpressionPtr& key : node.outer_keys) collect_slots(*key, slots);
  return std::make_unique<JoinSource>(node, open_batch_source(outer, slots, evaluator), table,
                                      evaluator);
}

}  // namespace holdfast::sql
