#include "sql/executor/batch_join.h"
#include "sql/executor/external_sorter.h"
#include "sql/executor/join_partitions.h"
#include "sql/executor/join_table.h"
#include "sql/executor/plan_executor.h"
#include "sql/executor/row_batch.h"

namespace holdfast::sql {
namespace {

// The loop over outer rows that both join methods share. `Derived` advances with start_outer_row(),
// finds the matches of that row with read_next_match(), and keeps them across a pause with
// serialize_matches().
template <typename Node, typename Derived>
class JoinOperator : public NodeOperator<Node> {
 public:
  void serialize_state(OperatorState& state) override {
    state.serialize_fields(has_outer_row_, match_count_);
    if (has_outer_row_) {
      state.keep_slots();
      static_cast<Derived&>(*this).serialize_matches(state);
    }
    outer_.serialize_state(state);
  }

 private:
  friend Derived;

  JoinOperator(const Node& node, PlanExecutor& executor)
      : NodeOperator<Node>(node, executor),
        outer_(executor.build_operator(*node.outer)),
        inner_(executor.build_operator(*node.inner)) {}

  void start_outer_rows() {
    has_outer_row_ = false;
    outer_.start_rows();
  }

  bool read_joined_row() {
    Derived& derived = static_cast<Derived&>(*this);
    const JoinKind kind = this->node_.kind;
    while (true) {
      if (!has_outer_row_) {
        if (!derived.start_outer_row()) return false;
        match_count_ = 0;
      }
      if (derived.read_next_match()) {
        ++match_count_;
        has_outer_row_ = kind != JoinKind::kSemi && kind != JoinKind::kAnti;
        if (kind != JoinKind::kAnti) return true;
        continue;
      }
      has_outer_row_ = false;
      if (match_count_ == 0 &&
          (kind == JoinKind::kLeft || kind == JoinKind::kFull || kind == JoinKind::kAnti)) {
        this->set_slots_to_null(this->node_.inner_slots);
        return true;
      }
    }
  }

  Operator& outer_;
  Operator& inner_;
  bool has_outer_row_ = false;
  std::uint64_t match_count_ = 0;  // Of the current outer row.
};

class NestedLoopOperator final : public JoinOperator<NestedLoopNode, NestedLoopOperator> {
 public:
  NestedLoopOperator(const NestedLoopNode& node, PlanExecutor& executor)
      : JoinOperator(node, executor) {
    if (const auto* scan = std::get_if<ScanNode>(&node.inner->operation))
      outer_.add_inner_scan(*scan);
  }

  void add_inner_scan(const ScanNode& inner_scan) override { outer_.add_inner_scan(inner_scan); }
  void expect_row_count(std::uint64_t row_count) override { outer_.expect_row_count(row_count); }
  void start_rows() override { start_outer_rows(); }
  bool read_next() override { return read_joined_row(); }

  bool start_outer_row() {
    if (!outer_.read_next()) return false;
    inner_.start_rows();
    return true;
  }
  void serialize_matches(OperatorState& state) { inner_.serialize_state(state); }

  bool read_next_match() {
    while (inner_.read_next()) {
      if (evaluator_.test_condition(node_.condition)) return true;
    }
    return false;
  }
};

class HashJoinOperator final : public JoinOperator<HashJoinNode, HashJoinOperator> {
 public:
  HashJoinOperator(const HashJoinNode& node, PlanExecutor& executor)
      : JoinOperator(node, executor),
        keeps_unmatched_inner_(node.kind == JoinKind::kRight || node.kind == JoinKind::kFull),
        table_(runtime_),
        matched_row_ids_(runtime_),
        ordered_rows_(runtime_) {}

  void start_rows() override {
    if (!node_.is_inner_reusable || partitions_) finish_execution();
    if (batch_ != nullptr)
      batch_ = std::make_unique<ProbeBatch>(JoinRowBatch(slots_, node_.outer_slots));
    ++start_number_;
    matched_row_ids_.clear();
    unmatched_row_index_.reset();
    start_outer_rows();
  }

  bool read_next() override {
    if (is_output_sorted_) [[unlikely]]
      return read_ordered_row();
    return read_table_row() || (partitions_ && read_later_partition());
  }

  BatchSourcePtr try_open_batches(const SlotSet& slots) override {
    constexpr std::size_t kMaxRowSize = 4096;  // Each row of a batch may have a copy.
    if (!can_join_in_batches(node_)) return nullptr;
    if (!is_built_) build_table();
    if (partitions_) {
      if (outer_.read_next()) partition_outer_rows();
      return nullptr;
    }
    const bool needs_one_match =
        table_.get_row_count() == table_.get_keys().get_key_count() ||
        (!node_.condition && (node_.kind == JoinKind::kSemi || node_.kind == JoinKind::kAnti));
    if (needs_one_match && table_.get_max_row_size() <= kMaxRowSize)
      return open_join_source(node_, outer_, table_, slots, evaluator_);
    start_reading_ahead();
    return nullptr;
  }

  void finish_execution() override {
    if (partitions_) partitions_->clear();
    partitions_.reset();
    batch_.reset();
    ordered_rows_.clear();
    is_output_sorted_ = false;
    is_built_ = is_extending_table_ = false;
    probe_count_ = 0;
    table_.clear();
    matched_row_ids_.clear();
    trim_scratch_string(inner_key_);
    trim_scratch_string(inner_row_);
    trim_scratch_string(outer_key_);
  }

  void serialize_reused_state(OperatorState& state) override {
    if (node_.is_inner_reusable) serialize_table(state);
  }

  void serialize_state(OperatorState& state) override {
    if (!node_.is_inner_reusable) serialize_table(state);
    matched_row_ids_.serialize_rows(state);
    if (state.is_loading()) restore_match_marks();
    state.serialize_fields(unmatched_row_index_);
    if (!unmatched_row_index_) JoinOperator::serialize_state(state);
  }

  void serialize_matches(OperatorState& state) {
    std::optional<JoinTable::RowId> next_row_id;
    if (!state.is_loading() && next_row_ != nullptr) next_row_id = next_row_->id;
    state.serialize_fields(next_row_id, is_reading_inner_);
    next_row_ = next_row_id ? &table_.get_row(*next_row_id) : nullptr;
    if (!is_reading_inner_) return;
    state.serialize_fields(outer_key_);
    if (!is_extending_table_) inner_.serialize_state(state);
  }

  bool start_outer_row() {
    if (partitions_) [[unlikely]]
      return start_partition_row();
    if (batch_ != nullptr) return start_batched_row();
    if (!outer_.read_next()) return false;
    if (!is_built_ && !is_extending_table_ && ++probe_count_ > node_.unbuffered_probe_count) {
      node_.is_lazy ? start_lazy_table() : build_table();
      if (partitions_) {
        partition_outer_rows();
        return false;
      }
      start_reading_ahead();
    }
    start_matches();
    return true;
  }

  bool read_next_match() {
    while (next_row_ != nullptr) {
      runtime_.check_interrupts();
      JoinTable::Row& row = *std::exchange(next_row_, next_row_->next);
      if (node_.kind == JoinKind::kRightSemi && row.matched_start_number == start_number_) {
        if (node_.condition == nullptr) return false;  // The whole list matched together.
        continue;
      }
      restore_slots(row.get_values(), slots_, node_.inner_slots);
      if (!evaluator_.test_condition(node_.condition)) continue;
      if (marks_inner_rows(node_.kind) &&
          std::exchange(row.matched_start_number, start_number_) != start_number_ &&
          executor_.can_pause() && !partitions_)
        matched_row_ids_.append_row(encode_value(row.id));
      return true;
    }
    return is_reading_inner_ && read_unbuffered_match();
  }

 private:
  struct ProbeBatch {
    JoinRowBatch rows;
    std::array<JoinTable::Row*, JoinRowBatch::kCapacity> first_matches{};
    std::size_t next_index = 0;
    bool is_last = false;
  };

  void start_reading_ahead() {
    if (node_.reads_ahead && table_.get_keys().get_key_count() >= JoinRowBatch::kMinKeyCount)
      batch_ = std::make_unique<ProbeBatch>(JoinRowBatch(slots_, node_.outer_slots));
  }

  void fill_batch(ProbeBatch& batch) {
    batch.next_index = 0;
    for (batch.rows.clear(); !batch.rows.is_full() && !batch.is_last;) {
      batch.is_last = !outer_.read_next();
      if (batch.is_last) break;
      outer_key_.clear();
      if (!evaluator_.append_key_values(outer_key_, node_.outer_keys)) outer_key_.clear();
      batch.rows.add_current_row(outer_key_, table_.get_keys());
    }
    const std::span matches = std::span(batch.first_matches).first(batch.rows.get_row_count());
    for (std::size_t index = 0; index < matches.size(); ++index) {
      matches[index] = table_.find_first_row(batch.rows.get_key(index));
      __builtin_prefetch(matches[index]);
    }
    for (const JoinTable::Row* match : matches) {
      if (match != nullptr) __builtin_prefetch(match->values);
    }
  }

  bool start_batched_row() {
    ProbeBatch& batch = *batch_;
    if (batch.next_index == batch.rows.get_row_count()) fill_batch(batch);
    if (batch.rows.get_row_count() == 0) return false;
    batch.rows.restore_row(batch.next_index);
    next_row_ = batch.first_matches[batch.next_index++];
    return true;
  }

  void start_matches() {
    next_row_ = nullptr;
    outer_key_.clear();
    const bool has_key = evaluator_.append_key_values(outer_key_, node_.outer_keys);
    // A nested loop reads, and so locks, all inner rows for a NULL key. No inner key is empty.
    if (!has_key) outer_key_.clear();
    is_reading_inner_ = (has_key || node_.is_lazy) && !is_built_;
    if (!has_key && !is_reading_inner_) return;
    if (!is_built_ && !is_extending_table_) return inner_.start_rows();
    next_row_ = table_.find_first_row(outer_key_);
  }

  // Returns the next result of `table_`, which has all inner rows or those of one partition.
  bool read_table_row() {
    if (!unmatched_row_index_) {
      if (read_joined_row()) return true;
      if (!keeps_unmatched_inner_) return false;
      if (!is_built_) build_table();
      unmatched_row_index_ = 0;
    }
    return read_unmatched_inner_row();
  }

  // Precondition: the slots hold the first outer row.
  [[gnu::noinline]] void partition_outer_rows() {
    std::int64_t row_number = 0;
    do {
      outer_key_.clear();
      if (!evaluator_.append_key_values(outer_key_, node_.outer_keys)) outer_key_.clear();
      inner_row_.clear();
      if (node_.keeps_order) append_stored_value(inner_row_, Value::from_integer(row_number++));
      append_slots(inner_row_, slots_, node_.outer_slots);
      partitions_->add_outer_row({outer_key_, inner_row_});
    } while (outer_.read_next());
  }

  bool start_partition_row() {
    runtime_.check_interrupts();
    const JoinPartitions::Probe* probe = partitions_->read_probe();
    if (probe == nullptr) return false;
    std::string_view values = probe->outer_values;
    if (node_.keeps_order) read_stored_value(values, outer_row_number_);
    restore_slots(values, slots_, node_.outer_slots);
    next_row_ = probe->first_match;
    is_reading_inner_ = false;
    return true;
  }

  [[gnu::noinline]] bool read_later_partition() {
    while (partitions_->load_next_partition()) {
      unmatched_row_index_.reset();
      while (read_table_row()) {
        if (!node_.keeps_order) return true;
        outer_key_.clear();
        append_key_value(outer_key_, TypeId::kInt8, outer_row_number_);
        inner_row_.clear();
        append_slots(inner_row_, slots_, node_.outer_slots);
        append_slots(inner_row_, slots_, node_.inner_slots);
        ordered_rows_.add_row(outer_key_, inner_row_);
      }
    }
    ordered_rows_.sort_rows();
    is_output_sorted_ = true;
    return read_ordered_row();
  }

  bool read_ordered_row() {
    if (!ordered_rows_.has_rows()) return false;
    const std::string_view inner_values =
        restore_slots(ordered_rows_.read_row().row, slots_, node_.outer_slots);
    restore_slots(inner_values, slots_, node_.inner_slots);
    return true;
  }

  // A table that serves many starts is built again at each once it has spilled, so it may be
  // larger.
  bool is_table_full() {
    constexpr std::size_t kReusedSizeFactor = 2;
    return runtime_.is_hash_table_full(table_.get_size_bytes() /
                                       (node_.is_inner_reusable ? kReusedSizeFactor : 1)) &&
           !node_.inner_keys.empty() && node_.unbuffered_probe_count == 0;
  }

  void serialize_table(OperatorState& state) {
    state.serialize_fields(probe_count_, is_built_, is_extending_table_);
    if (is_built_ || is_extending_table_) table_.serialize_rows(state);
    if (is_extending_table_) inner_.serialize_state(state);
  }

  void restore_match_marks() {
    ++start_number_;
    for (RowStore::Position position; const auto id = matched_row_ids_.read_row(position);) {
      runtime_.check_interrupts();
      table_.get_row(decode_value<JoinTable::RowId>(*id)).matched_start_number = start_number_;
    }
  }

  bool read_unbuffered_match() {
    // After an error, the table lacks a row, so the next probe starts it again.
    const bool extends_table = std::exchange(is_extending_table_, false);
    while (inner_.read_next()) {
      inner_key_.clear();
      if (!evaluator_.append_key_values(inner_key_, node_.inner_keys)) continue;
      if (extends_table) table_.insert_row(inner_key_, encode_inner_row());
      if (inner_key_ == outer_key_ && evaluator_.test_condition(node_.condition)) {
        is_extending_table_ = extends_table;
        return true;
      }
    }
    is_built_ = extends_table;
    return false;
  }

  void start_lazy_table() {
    table_.clear();
    inner_.start_rows();
    is_extending_table_ = true;
  }

  void build_table() {
    table_.clear();  // An error may have ended an earlier attempt.
    inner_.start_rows();
    while (inner_.read_next()) {
      inner_key_.clear();
      const bool has_key = evaluator_.append_key_values(inner_key_, node_.inner_keys);
      if (!has_key && !keeps_unmatched_inner_) continue;
      const KeyedRow row{has_key ? std::string_view(inner_key_) : "", encode_inner_row()};
      if (partitions_) {
        partitions_->add_inner_row(row);
      } else if (node_.inner_keys.empty()) {
        table_.insert_row(row.key, row.row);
      } else {
        table_.queue_row(row);
        if (is_table_full()) partitions_ = std::make_unique<JoinPartitions>(runtime_, table_);
      }
    }
    table_.insert_queued_rows();
    is_built_ = true;
  }

  std::string_view encode_inner_row() {
    inner_row_.clear();
    append_slots(inner_row_, slots_, node_.inner_slots);
    return inner_row_;
  }

  bool read_unmatched_inner_row() {
    while (*unmatched_row_index_ < table_.get_row_count()) {
      runtime_.check_interrupts();
      const JoinTable::Row& row = table_.get_row_at((*unmatched_row_index_)++);
      if (row.matched_start_number == start_number_) continue;
      set_slots_to_null(node_.outer_slots);
      restore_slots(row.get_values(), slots_, node_.inner_slots);
      return true;
    }
    return false;
  }

  const bool keeps_unmatched_inner_;
  JoinTable table_;
  bool is_built_ = false;
  bool is_extending_table_ = false;  // A lazy table has the rows that `inner_` has returned.
  std::uint32_t probe_count_ = 0;
  bool is_reading_inner_ = false;  // The current outer row has matches that are not in the table.
  std::string outer_key_;
  std::string inner_key_;
  std::string inner_row_;
  std::uint64_t start_number_ = 0;
  RowStore matched_row_ids_;  // Of the rows that are marked with `start_number_`.
  JoinTable::Row* next_row_ = nullptr;
  std::optional<std::size_t> unmatched_row_index_;  // Present after the last outer row.
  std::unique_ptr<ProbeBatch> batch_;               // Present while the outer rows are read ahead.
  std::unique_ptr<JoinPartitions> partitions_;      // Present after a spill.
  Value outer_row_number_;
  ExternalSorter ordered_rows_;  // By that number.
  bool is_output_sorted_ = false;
};

}  // namespace

OperatorPtr make_operator(const NestedLoopNode& node, PlanExecutor& executor) {
  return std::make_unique<NestedLoopOperator>(node, executor);
}

OperatorPtr make_operator(const HashJoinNode& node, PlanExecutor& executor) {
  return std::make_unique<HashJoinOperator>(node, executor);
}

}  // namespace holdfast::sql
