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
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        candidates_(runtime_) {
    for (const LockRowsNode::Target& target : node.targets) {
      decoders_.push_back(make_slot_decoder(*target.slots.table, target.slots.columns));
      skips_locked_rows_ |= target.lock.wait_action == WaitAction::kSkipLocked;
    }
  }

  void start_rows() override {
    input_values_.clear();
    candidate_source_ =
        &node_ == executor_.get_plan().deferrable_lock ? executor_.get_candidate_source() : nullptr;
    if (candidate_source_ == nullptr) input_.start_rows();
  }

  bool read_next() override {
    for (restore_input_row(); read_input_row(); restore_input_row()) {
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

  void finish_execution() override {
    input_values_.clear();
    candidates_.clear();
    candidate_index_ = 0;
  }

  bool store_candidates(DeferringRowSink& sink, std::optional<std::size_t> max_size) override {
    restore_input_row();
    // A sort has computed and buffered its rows already.
    const bool is_bounded = max_size && !std::holds_alternative<SortNode>(node_.input->operation);
    // Two-phase locking would lock all that the input scans.
    if (is_bounded && !skips_locked_rows_ &&
        runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking) {
      return false;
    }
    std::string candidate;
    for (std::size_t size = 0; input_.read_next();) {
      candidate.clear();
      append_slots(candidate, slots_, node_.kept_slots);
      is_bounded ? candidates_.append_row(candidate) : sink.store_candidate(candidate);
      size += candidate.size();
      if (is_bounded && size > *max_size) return false;
    }
    for (std::size_t index = 0; index < candidates_.get_row_count(); ++index) {
      sink.store_candidate(candidates_.get_row(index));
    }
    return true;
  }

  void append_locked_rows(std::string& locked_rows) const override {
    for (const LockRowsNode::Target& target : node_.targets) {
      const Value& key = slots_[*target.slots.key_slot];
      if (key.is_null()) continue;
      append_locked_row(locked_rows, target.slots.table->tree_id, key.get_string(),
                        runtime_.get_access());
    }
  }

 private:
  bool read_input_row() {
    std::optional<std::string_view> candidate;
    if (candidate_source_ != nullptr) {
      candidate = candidate_source_->read_candidate();
    } else if (candidate_index_ < candidates_.get_row_count()) {
      candidate = candidates_.get_row(candidate_index_++);
    } else {
      return input_.read_next();
    }
    if (candidate) restore_slots(*candidate, slots_, node_.kept_slots);
    return candidate.has_value();
  }

  // Returns whether the row of each target still exists, and they pass the recheck.
  bool load_latest_rows(bool takes_locks) {
    for (std::size_t index = 0; index < node_.targets.size(); ++index) {
      const LockRowsNode::Target& target = node_.targets[index];
      const TableDefinition& table = *target.slots.table;
      Value& key = slots_[*target.slots.key_slot];
      if (key.is_null()) continue;
      key_ = key.get_string();
      if (node_.skips_own_writes && has_later_own_write(table, key_, runtime_)) return false;
      const std::optional<Entry> row = takes_locks
                                           ? lock_latest_row(table, key_, target.lock, runtime_)
                                           : read_latest_row(table, key_, runtime_);
      if (!row) return false;
      if (!row->is_newer_than_snapshot && !has_lost_snapshot(target)) continue;
      save_input_row();
      decoders_[index].decode_row(key_, row->value, slots_);
      key.assign_string(key_);
    }
    return input_values_.empty() || evaluator_.test_condition(node_.recheck);
  }

  // Two-phase locking keeps no snapshot between fetches, so a row that it read without a lock may
  // have changed in any way.
  [[nodiscard]] bool has_lost_snapshot(const LockRowsNode::Target& target) const {
    return candidate_source_ != nullptr && target.lock.wait_action == WaitAction::kSkipLocked &&
           runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking;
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
  DeferringRowSink* candidate_source_ = nullptr;  // Replaces the input in a resumed execution.
  RowBuffer candidates_;  // Input rows that store_candidates() has read and not stored.
  std::size_t candidate_index_ = 0;
  // Parallel to LockRowsNode::modified_slots once a newer version is loaded, and otherwise empty.
  std::vector<Value> input_values_;
};

}  // namespace

OperatorPtr make_operator(const LockRowsNode& node, PlanExecutor& executor) {
  return std::make_unique<LockRowsOperator>(node, executor);
}

}  // namespace holdfast::sql
