#include <xxhash.h>

#include <bitset>

#include "sql/executor/locked_rows.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

// The loop over outer rows that both join methods share. `Derived` finds the matches of the current
// outer row with start_matches() and read_next_match(), and across a pause with save_matches() and
// resume_matches().
template <typename Node, typename Derived>
class JoinOperator : public NodeOperator<Node> {
 public:
  bool save_state(PausedState& state) override {
    append_encoded(state.bytes, std::pair(has_outer_row_, match_count_));
    return (!has_outer_row_ || static_cast<Derived&>(*this).save_matches(state)) &&
           outer_.save_state(state);
  }

  void resume_rows(Decoder& state) override {
    std::tie(has_outer_row_, match_count_) = state.read_value<std::pair<bool, std::uint64_t>>();
    if (has_outer_row_) static_cast<Derived&>(*this).resume_matches(state);
    outer_.resume_rows(state);
  }

 private:
  friend Derived;

  JoinOperator(const Node& node, PlanExecutor& executor)
      : NodeOperator<Node>(node, executor),
        outer_(executor.build_operator(*node.outer)),
        inner_(executor.build_operator(*node.inner)) {}

  // PostgreSQL omits all matches of an outer row or none, so only the first one can decide.
  void append_outer_locked_rows(std::string& locked_rows) const {
    const std::size_t initial_size = locked_rows.size();
    outer_.append_locked_rows(locked_rows);
    const JoinKind kind = this->node_.kind;
    const bool affects_other_rows = match_count_ > 1 || kind == JoinKind::kRight ||
                                    kind == JoinKind::kFull || kind == JoinKind::kRightSemi;
    if (affects_other_rows && locked_rows.size() > initial_size) forbid_row_omission(locked_rows);
  }

  void start_outer_rows() {
    has_outer_row_ = false;
    outer_.start_rows();
  }

  bool read_joined_row() {
    Derived& derived = static_cast<Derived&>(*this);
    const JoinKind kind = this->node_.kind;
    while (true) {
      if (!has_outer_row_) {
        if (!outer_.read_next()) return false;
        match_count_ = 0;
        derived.start_matches();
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

  void append_locked_rows(std::string& locked_rows) const override {
    append_outer_locked_rows(locked_rows);
    const std::size_t outer_size = locked_rows.size();
    if (match_count_ > 0) inner_.append_locked_rows(locked_rows);
    if (node_.kind != JoinKind::kInner && locked_rows.size() > outer_size) {
      forbid_row_omission(locked_rows);
    }
  }

  void start_matches() { inner_.start_rows(); }
  bool save_matches(PausedState& state) { return inner_.save_state(state); }
  void resume_matches(Decoder& state) { inner_.resume_rows(state); }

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
        spool_id_(executor.allocate_spool_id()),
        first_partition_id_(executor.allocate_spool_id(kPartitionCount)),
        keys_(runtime_),
        arena_(runtime_),
        first_rows_(runtime_),
        other_rows_(runtime_) {}

  void append_locked_rows(std::string& locked_rows) const override {
    if (!unmatched_row_index_) append_outer_locked_rows(locked_rows);
  }

  void start_rows() override {
    if (!node_.is_inner_reusable || is_partitioned_) finish_execution();
    if (!node_.is_inner_reusable) executor_.get_buffer_settings().erase_settings(get_buffer_id());
    ++start_number_;
    unmatched_row_index_.reset();
    start_outer_rows();
  }

  bool read_next() override {
    if (!unmatched_row_index_) {
      if (read_joined_row()) return true;
      if (!keeps_unmatched_inner_) return false;
      if (!is_built_) build_table();
      unmatched_row_index_ = 0;
    }
    return read_unmatched_inner_row();
  }

  void finish_execution() override {
    is_built_ = is_reading_spool_ = is_partitioned_ = is_extending_table_ = false;
    probe_count_ = 0;
    trim_scratch_string(inner_key_);
    trim_scratch_string(inner_row_);
    clear_table();
    trim_scratch_string(scratch_);
  }

  // A large table that a second fetch has built is stored in partitions by key, so that each later
  // fetch loads only those that it probes. If memory is scarce, each fetch builds it again instead.
  // A table that could get other rows then is always stored.
  bool save_state(PausedState& state) override {
    constexpr std::size_t kMinPartitionedRowCount = 4096;
    const bool has_partitions =
        is_partitioned_ ||
        (is_built_ && !node_.is_inner_repeatable && !node_.is_lazy && !node_.is_stored_at_pause) ||
        (is_built_ && executor_.is_resuming() &&
         first_rows_.size() + other_rows_.size() >= kMinPartitionedRowCount && has_spare_memory());
    append_encoded(state.bytes, has_partitions);
    if (has_partitions)
      state.spool_writes.emplace_back(
          [this] { is_partitioned_ ? keep_partitions() : write_partitions(); });
    return JoinOperator::save_state(state);
  }

  void resume_rows(Decoder& state) override {
    is_built_ = is_partitioned_ = state.read_value<bool>();
    loaded_partitions_.reset();
    unmatched_row_index_.reset();
    JoinOperator::resume_rows(state);
  }

  void store_reusable_buffer() override {
    auto& spool_ids = executor_.get_hash_table_spool_ids();
    if (!is_built_ || !node_.is_stored_at_pause || spool_ids.contains(node_.hash_table_index))
      return;
    const SpoolId spool_id = executor_.allocate_buffer_spool_id();
    spool_ids[node_.hash_table_index] = spool_id;
    for (std::size_t index = 0; index < keys_.get_key_count(); ++index)
      write_row_list(spool_id, keys_.get_key(index), first_rows_[index]);
    for (const InnerRow& row : other_rows_) {
      runtime_.check_interrupts();
      if (row.last != nullptr) write_row_list(spool_id, std::nullopt, row);
    }
  }

  bool save_matches(PausedState& state) {
    state.spool_writes.emplace_back([this] {
      if (is_reading_spool_) return executor_.get_spools().keep_spool(spool_id_);
      for (; next_row_ != nullptr; next_row_ = next_row_->next) {
        runtime_.check_interrupts();
        executor_.get_spools().append_spooled_row(spool_id_, next_row_->values);
      }
    });
    append_encoded(state.bytes, is_reading_inner_);
    if (!is_reading_inner_) return true;
    append_encoded(state.bytes, scratch_);
    return inner_.save_state(state);
  }

  void resume_matches(Decoder& state) {
    is_reading_spool_ = true;
    next_row_ = nullptr;
    is_reading_inner_ = state.read_value<bool>();
    if (!is_reading_inner_) return;
    scratch_ = state.read_value<std::string_view>();
    inner_.resume_rows(state);
  }

  void start_matches() {
    is_reading_spool_ = false;
    if (!is_built_ && !is_extending_table_ && ++probe_count_ > node_.unbuffered_probe_count)
      node_.is_lazy ? start_lazy_table() : build_table();
    next_row_ = nullptr;
    scratch_.clear();
    const bool has_key = evaluator_.append_key_values(scratch_, node_.outer_keys);
    // A nested loop reads, and so locks, all inner rows for a NULL key. No inner key is empty.
    if (!has_key) scratch_.clear();
    is_reading_inner_ = (has_key || node_.is_lazy) && !is_built_;
    if (!has_key && !is_reading_inner_) return;
    if (!is_built_ && !is_extending_table_) return inner_.start_rows();
    if (is_partitioned_) load_partition(get_partition(scratch_));
    if (const std::optional<std::size_t> index = keys_.find_key(scratch_)) {
      next_row_ = &first_rows_[*index];
    }
  }

  bool read_next_match() {
    if (is_reading_spool_ && read_spooled_match()) return true;
    while (next_row_ != nullptr) {
      runtime_.check_interrupts();
      InnerRow& row = *std::exchange(next_row_, next_row_->next);
      if (node_.kind == JoinKind::kRightSemi && row.matched_start_number == start_number_) {
        if (node_.condition == nullptr) return false;  // The whole list matched together.
        continue;
      }
      restore_slots(row.values, slots_, node_.inner_slots);
      if (evaluator_.test_condition(node_.condition)) {
        row.matched_start_number = start_number_;
        return true;
      }
    }
    return is_reading_inner_ && read_unbuffered_match();
  }

 private:
  // The rows with one key form a list, in input order. A row with a NULL key is its own list.
  struct InnerRow {
    std::string_view values;
    InnerRow* next = nullptr;
    InnerRow* last = nullptr;                // Set only in the first row of a list.
    std::uint64_t matched_start_number = 0;  // The last start in which the row had a match.
  };

  static constexpr SpoolId kPartitionCount = 256;
  // The key, unless it has a NULL, and the values.
  using SpooledRow = std::pair<std::optional<std::string_view>, std::string_view>;

  static SpoolId get_partition(std::string_view key) {
    return XXH3_64bits(key.data(), key.size()) % kPartitionCount;
  }

  // The used size includes this table, so storing it fills at most half of the budget.
  [[nodiscard]] bool has_spare_memory() const {
    const MemoryBudget& budget = runtime_.get_access().get_memory_budget();
    return budget.get_used_size() <= budget.get_limit() / 4;
  }

  void write_partitions() {
    // For each key, the next one of its partition. Index 0 ends a list, so all are offset by 1.
    ChunkedVector<std::size_t> next_key_numbers(runtime_);
    std::vector<std::size_t> first_key_numbers(kPartitionCount);
    for (std::size_t index = 0; index < keys_.get_key_count(); ++index) {
      runtime_.check_interrupts();
      next_key_numbers.push_back(
          std::exchange(first_key_numbers[get_partition(keys_.get_key(index))], index + 1));
    }
    for (SpoolId partition = 0; partition < kPartitionCount; ++partition) {
      for (std::size_t number = first_key_numbers[partition]; number != 0;
           number = next_key_numbers[number - 1]) {
        write_row_list(first_partition_id_ + partition, keys_.get_key(number - 1),
                       first_rows_[number - 1]);
      }
    }
    next_key_numbers.clear();
  }

  void write_row_list(SpoolId spool_id, std::optional<std::string_view> key,
                      const InnerRow& first_row) {
    for (const InnerRow* row = &first_row; row != nullptr; row = row->next) {
      runtime_.check_interrupts();
      executor_.get_spools().append_spooled_row(spool_id,
                                                encode_value(SpooledRow(key, row->values)));
    }
  }

  void keep_partitions() {
    for (SpoolId partition = 0; partition < kPartitionCount; ++partition)
      executor_.get_spools().keep_whole_spool(first_partition_id_ + partition);
  }

  void load_partition(SpoolId partition) {
    if (loaded_partitions_[partition]) return;
    load_spool(first_partition_id_ + partition);
    loaded_partitions_.set(partition);
  }

  void load_spool(SpoolId spool_id) {
    executor_.get_spools().rewind_spool(spool_id);
    while (const auto row = executor_.get_spools().read_spooled_row(spool_id)) {
      const auto [key, values] = decode_value<SpooledRow>(*row);
      key ? insert_row(*key, values) : insert_row_with_null_key(values);
    }
  }

  void insert_row_with_null_key(std::string_view values) {
    InnerRow& row = store_row(other_rows_, values);
    row.last = &row;
  }

  void insert_row(std::string_view key, std::string_view values) {
    const KeyTable::Insertion insertion = keys_.insert_key(key);
    InnerRow& row = store_row(insertion.is_new ? first_rows_ : other_rows_, values);
    InnerRow* previous_row = std::exchange(first_rows_[insertion.index].last, &row);
    if (previous_row != nullptr) previous_row->next = &row;
  }

  bool read_spooled_match() {
    while (const auto row = executor_.get_spools().read_spooled_row(spool_id_)) {
      restore_slots(*row, slots_, node_.inner_slots);
      if (evaluator_.test_condition(node_.condition)) return true;
    }
    return false;
  }

  bool read_unbuffered_match() {
    // After an error, the table lacks a row, so the next probe starts it again.
    const bool extends_table = std::exchange(is_extending_table_, false);
    while (inner_.read_next()) {
      inner_key_.clear();
      if (!evaluator_.append_key_values(inner_key_, node_.inner_keys)) continue;
      if (extends_table) insert_row(inner_key_, encode_inner_row());
      if (inner_key_ == scratch_ && evaluator_.test_condition(node_.condition)) {
        is_extending_table_ = extends_table;
        return true;
      }
    }
    is_built_ = extends_table;
    return false;
  }

  void start_lazy_table() {
    clear_table();
    inner_.start_rows();
    is_extending_table_ = true;
  }

  [[nodiscard]] BufferId get_buffer_id() const {
    return {BufferId::Kind::kHashTable, node_.hash_table_index};
  }

  void build_table() {
    const auto& spool_ids = executor_.get_hash_table_spool_ids();
    if (const auto entry = spool_ids.find(node_.hash_table_index); entry != spool_ids.end()) {
      load_spool(entry->second);
      is_built_ = true;
      return;
    }
    node_.is_inner_repeatable
        ? executor_.compute_buffer(get_buffer_id(), [this] { insert_inner_rows(); })
        : insert_inner_rows();
  }

  void insert_inner_rows() {
    clear_table();  // An error may have ended an earlier attempt.
    inner_.start_rows();
    while (inner_.read_next()) {
      inner_key_.clear();
      if (evaluator_.append_key_values(inner_key_, node_.inner_keys)) {
        insert_row(inner_key_, encode_inner_row());
      } else if (keeps_unmatched_inner_) {
        insert_row_with_null_key(encode_inner_row());
      }
    }
    is_built_ = true;
  }

  void clear_table() {
    keys_.clear();
    first_rows_.clear();
    other_rows_.clear();
    arena_.clear();
  }

  std::string_view encode_inner_row() {
    inner_row_.clear();
    append_slots(inner_row_, slots_, node_.inner_slots);
    return inner_row_;
  }

  InnerRow& store_row(ChunkedVector<InnerRow>& rows, std::string_view values) {
    rows.push_back({arena_.copy_bytes(values)});
    return rows[rows.size() - 1];
  }

  bool read_unmatched_inner_row() {
    while (*unmatched_row_index_ < first_rows_.size() + other_rows_.size()) {
      runtime_.check_interrupts();
      const std::size_t index = (*unmatched_row_index_)++;
      const InnerRow& row =
          index < first_rows_.size() ? first_rows_[index] : other_rows_[index - first_rows_.size()];
      if (row.matched_start_number == start_number_) continue;
      set_slots_to_null(node_.outer_slots);
      restore_slots(row.values, slots_, node_.inner_slots);
      return true;
    }
    return false;
  }

  const bool keeps_unmatched_inner_;
  const SpoolId spool_id_;
  const SpoolId first_partition_id_;
  bool is_partitioned_ = false;  // The table has only `loaded_partitions_`.
  std::bitset<kPartitionCount> loaded_partitions_;
  bool is_reading_spool_ = false;  // It has the inner rows with the current outer row's key.
  bool is_built_ = false;
  std::uint32_t probe_count_ = 0;
  bool is_reading_inner_ = false;    // The current outer row's key is in `scratch_`.
  bool is_extending_table_ = false;  // A lazy table has the rows that `inner_` has returned.
  std::string inner_key_;
  std::string inner_row_;
  KeyTable keys_;
  ByteArena arena_;
  // Parallel to `keys_`, so that a probe reaches its first match without another indirection.
  ChunkedVector<InnerRow> first_rows_;
  ChunkedVector<InnerRow> other_rows_;
  std::uint64_t start_number_ = 0;
  InnerRow* next_row_ = nullptr;
  std::optional<std::size_t> unmatched_row_index_;  // Present after the last outer row.
  std::string scratch_;
};

}  // namespace

OperatorPtr make_operator(const NestedLoopNode& node, PlanExecutor& executor) {
  return std::make_unique<NestedLoopOperator>(node, executor);
}

OperatorPtr make_operator(const HashJoinNode& node, PlanExecutor& executor) {
  return std::make_unique<HashJoinOperator>(node, executor);
}

}  // namespace holdfast::sql
