// Row locks above joins and sorts.

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/executor/lock_collector.h"
#include "sql/executor/plan_executor.h"
#include "sql/executor/row_locking.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

class LockRowsOperator final : public NodeOperator<LockRowsNode> {
 public:
  LockRowsOperator(const LockRowsNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), input_(executor.build_operator(*node.input)) {
    for (const LockRowsNode::Target& target : node.targets) {
      auto& tables = tables_.emplace_back();
      for (const TableSlots& slots :
           target.members.empty() ? std::span(&target.slots, 1) : std::span(target.members)) {
        tables[slots.table->id] = {slots.table.get(),
                                   make_slot_decoder(*slots.table, slots.columns)};
      }
      skips_locked_rows_ |= target.lock.wait_action == WaitAction::kSkipLocked;
    }
  }

  void start_rows() override {
    input_values_.clear();
    is_resumed_ = false;
    if (!node_.lock_order.empty() &&
        runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking)
      lock_in_sort_order();
    input_.start_rows();
  }

  bool read_next() override {
    for (restore_input_row(); input_.read_next(); restore_input_row()) {
      if (skips_locked_rows_ && is_first_row_taken()) continue;
      // A row that no longer qualifies is not returned, so SKIP LOCKED must not lock it.
      if (skips_locked_rows_ &&
          runtime_.get_concurrency_mode() != ConcurrencyMode::kTransactionSnapshot) {
        if (!load_latest_rows(/*takes_locks=*/false)) continue;
        restore_input_row();
      }
      if (load_latest_rows(/*takes_locks=*/true)) return true;
    }
    if (skips_locked_rows_) runtime_.get_access().get_locks().finish_candidates();
    return false;
  }

  void finish_execution() override {
    input_values_.clear();
    if (collector_) collector_->clear();
  }

  void serialize_state(OperatorState& state) override {
    is_resumed_ = true;
    state.serialize_fields(input_values_);
    input_.serialize_state(state);
  }

 private:
  void lock_in_sort_order() {
    if (first_pass_ == nullptr) {
      const auto& sort = std::get<SortNode>(node_.input->operation);
      first_pass_ =
          &executor_.build_collecting_operator(*sort.input, collector_.emplace(node_, evaluator_));
    }
    if (!collector_->has_point_locks()) return;
    collector_->clear();
    try {
      first_pass_->start_rows();
      while (first_pass_->read_next()) {
      }
    } catch (const SqlException& exception) {
      // Rows that are not locked may be inconsistent. A real error recurs in the second pass.
      if (!is_data_error(exception)) throw;
    }
    collector_->lock_rows();
  }

  bool is_first_row_taken() {
    const LockRowsNode::Target& target = node_.targets.front();
    const Value& key = slots_[*target.slots.key_slot];
    return target.lock.wait_action == WaitAction::kSkipLocked && !key.is_null() &&
           target.members.empty() &&
           runtime_.get_access().get_locks().is_candidate_taken(
               target.slots.table->tree_id, key.get_string(),
               get_requested_mode(target.lock, runtime_));
  }

  // Returns whether the row of each target still exists, and they pass the recheck.
  bool load_latest_rows(bool takes_locks) {
    bool has_changed = false;
    for (std::size_t index = 0; index < node_.targets.size(); ++index) {
      const LockRowsNode::Target& target = node_.targets[index];
      Value& key = slots_[*target.slots.key_slot];
      if (key.is_null()) continue;
      std::string_view row_key = key.get_string();
      const auto& [definition, decoder] = tables_[index].at(
          target.members.empty() ? target.slots.table->id : consume_member_prefix(row_key));
      const TableDefinition& table = *definition;
      key_ = row_key;
      if (node_.skips_own_writes && has_later_own_write(table, key_, runtime_)) return false;
      const std::optional<Entry> row = takes_locks
                                           ? lock_latest_row(table, key_, target.lock, runtime_)
                                           : read_latest_row(table, key_, runtime_);
      if (!row) return false;
      if (!row->is_newer_than_snapshot && !has_lost_snapshot(target)) continue;
      const std::string earlier_columns = encode_columns(target);
      save_input_row();
      decoder.decode_row(key_, row->value, slots_);
      key.assign_string(target.members.empty() ? key_ : make_member_prefix(table.id) + key_);
      has_changed |= row->is_newer_than_snapshot || encode_columns(target) != earlier_columns;
      if (takes_locks && row->is_newer_than_snapshot && reads_without_locks())
        executor_.exclude_row(*target.slots.key_slot);
    }
    return !has_changed || evaluator_.test_condition(node_.recheck);
  }

  [[nodiscard]] std::string encode_columns(const LockRowsNode::Target& target) const {
    std::string columns;
    for (const ColumnSlot& column : target.slots.columns)
      append_stored_value(columns, slots_[column.slot]);
    return columns;
  }

  // Two-phase locking keeps no snapshot between fetches, so a row that it read without a lock may
  // have changed in any way.
  [[nodiscard]] bool has_lost_snapshot(const LockRowsNode::Target& target) const {
    return is_resumed_ && target.lock.wait_action == WaitAction::kSkipLocked &&
           reads_without_locks();
  }

  [[nodiscard]] bool reads_without_locks() const {
    return skips_locked_rows_ &&
           runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking;
  }

  void save_input_row() {
    if (!input_values_.empty()) return;
    for (const Slot slot : node_.modified_slots) input_values_.push_back(slots_[slot]);
  }

  // A join below continues from the values that it has produced.
  void restore_input_row() {
    swap_input_row();
    input_values_.clear();
  }

  void swap_input_row() {
    for (std::size_t index = 0; index < input_values_.size(); ++index)
      std::swap(slots_[node_.modified_slots[index]], input_values_[index]);
  }

  Operator& input_;
  // For each target, the tables that store its rows.
  std::vector<std::map<ObjectId, std::pair<const TableDefinition*, RowDecoder>>> tables_;
  bool skips_locked_rows_ = false;
  std::optional<LockCollector> collector_;
  Operator* first_pass_ = nullptr;
  std::string key_;
  bool is_resumed_ = false;
  // Parallel to LockRowsNode::modified_slots once a newer version is loaded, and otherwise empty.
  std::vector<Value> input_values_;
};

}  // namespace

OperatorPtr make_operator(const LockRowsNode& node, PlanExecutor& executor) {
  return std::make_unique<LockRowsOperator>(node, executor);
}

}  // namespace holdfast::sql
