// Row locks above joins and sorts.

#include <algorithm>

#include "sql/executor/locked_rows.h"
#include "sql/executor/plan_executor.h"
#include "sql/executor/row_locking.h"

namespace holdfast::sql {
namespace {

class LockRowsOperator final : public NodeOperator<LockRowsNode> {
 public:
  LockRowsOperator(const LockRowsNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), input_(executor.build_operator(*node.input)) {
    for (const LockRowsNode::Target& target : node.targets) {
      decoders_.push_back(make_slot_decoder(*target.slots.table, target.slots.columns));
      skips_locked_rows_ |= target.lock.wait_action == WaitAction::kSkipLocked;
    }
  }

  void start_rows() override {
    input_values_.clear();
    input_.start_rows();
  }

  bool read_next() override {
    for (restore_input_row(); input_.read_next(); restore_input_row()) {
      // A row that no longer qualifies is not returned, so SKIP LOCKED must not lock it.
      if (skips_locked_rows_ &&
          runtime_.get_concurrency_mode() != ConcurrencyMode::kTransactionSnapshot) {
        if (!load_latest_rows(/*takes_locks=*/false)) continue;
        restore_input_row();
      }
      if (load_latest_rows(/*takes_locks=*/true)) return true;
    }
    return false;
  }

  void finish_execution() override { input_values_.clear(); }

  void append_locked_rows(std::string& locked_rows) const override {
    for (const LockRowsNode::Target& target : node_.targets) {
      const Value& key = slots_[*target.slots.key_slot];
      if (key.is_null()) continue;
      append_locked_row(locked_rows, target.slots.table->tree_id, key.get_string(),
                        runtime_.get_access());
    }
  }

 private:
  // Returns whether the row of each target still exists, and they pass the recheck.
  bool load_latest_rows(bool takes_locks) {
    for (std::size_t index = 0; index < node_.targets.size(); ++index) {
      const LockRowsNode::Target& target = node_.targets[index];
      const TableDefinition& table = *target.slots.table;
      Value& key = slots_[*target.slots.key_slot];
      if (key.is_null()) continue;
      key_ = key.get_string();
      if (is_outdated_by_own_write(table)) return false;
      const std::optional<Entry> row = takes_locks
                                           ? lock_latest_row(table, key_, target.lock, runtime_)
                                           : read_latest_row(table, key_, runtime_);
      if (!row) return false;
      if (!row->is_newer_than_snapshot) continue;
      save_input_row();
      decoders_[index].decode_row(key_, row->value, slots_);
      key.assign_string(key_);
      if (is_outdated_by_own_write(table)) return false;
    }
    return input_values_.empty() || evaluator_.test_condition(node_.recheck);
  }

  bool is_outdated_by_own_write(const TableDefinition& table) {
    return node_.skips_own_writes && has_later_own_write(table, key_, runtime_);
  }

  void save_input_row() {
    if (!input_values_.empty()) return;
    for (const Slot slot : node_.modified_slots) input_values_.push_back(slots_[slot]);
  }

  // A join below continues from the values that it has produced.
  void restore_input_row() {
    for (std::size_t index = 0; index < input_values_.size(); ++index) {
      slots_[node_.modified_slots[index]] = std::move(input_values_[index]);
    }
    input_values_.clear();
  }

  Operator& input_;
  std::vector<RowDecoder> decoders_;
  bool skips_locked_rows_ = false;
  std::string key_;
  // Parallel to LockRowsNode::modified_slots once a newer version is loaded, and otherwise empty.
  std::vector<Value> input_values_;
};

}  // namespace

OperatorPtr make_operator(const LockRowsNode& node, PlanExecutor& executor) {
  return std::make_unique<LockRowsOperator>(node, executor);
}

}  // namespace holdfast::sql
