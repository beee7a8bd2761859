// Table and index scans, with the locking of each concurrency mode.

#include <algorithm>

#include "common/short_copy.h"
#include "sql/catalog/authorizer.h"
#include "sql/executor/batch_source.h"
#include "sql/executor/key_range_iterator.h"
#include "sql/executor/lock_collector.h"
#include "sql/executor/plan_executor.h"
#include "sql/executor/row_filter.h"
#include "sql/executor/row_locking.h"
#include "sql/executor/scan_prefetcher.h"
#include "sql/executor/scan_properties.h"
#include "sql/executor/snapshot_reads.h"
#include "txn/list_recording.h"
#include "txn/tree_statistics.h"

namespace holdfast::sql {
namespace {

// Adjacent keys mostly have one size, and then this avoids the general assignment.
void copy_key(std::string_view key, std::string& destination) {
  if (destination.size() != key.size()) destination.resize(key.size());
  copy_short_bytes(key, destination.data());
}

class ScanOperator final : public NodeOperator<ScanNode> {
 public:
  ScanOperator(const ScanNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        table_(*node.target.table),
        tree_id_(get_scanned_tree(node)),
        is_secondary_(is_secondary_scan(node)),
        can_skip_held_keys_(can_skip_held_keys(node)),
        ranges_(node, evaluator_),
        index_key_slots_(find_index_key_slots(node)),
        filter_(table_, remove_columns(node.target.columns, index_key_slots_), node.filter,
                evaluator_),
        last_key_value_(find_last_key_value(node, filter_)),
        prefetcher_(node, evaluator_),
        collector_(executor.get_lock_collector()),
        is_collected_(collector_ != nullptr && collector_->register_scan(node)) {
    if (node.lock || node.hidden_rows == HiddenRows::kRejectedByScan)
      latest_row_decoder_ = make_slot_decoder(table_, node.target.columns);
    if (is_secondary_ && node.later_lock && node.later_lock->wait_action == WaitAction::kSkipLocked)
      excluded_row_keys_.emplace(runtime_);
  }

  void add_inner_scan(const ScanNode& scan) override { prefetcher_.add_inner_scan(scan); }
  void expect_row_count(std::uint64_t count) override { prefetcher_.expect_row_count(count); }

  void start_rows() override {
    resume_key_.reset();
    if (excluded_row_keys_) excluded_row_keys_->clear();
    start_scan();
  }

  [[nodiscard]] bool is_finished() const override {
    return node_.is_unique_lookup &&
           std::ranges::count(node_.equalities, KeyEquality::Kind::kAnyOf, &KeyEquality::kind) == 0;
  }

  void finish_step() override {
    is_paused_ = true;
    if (current_key_ && (scanner_ || node_.is_unique_lookup)) resume_key_ = *current_key_;
    current_key_.reset();
    scanner_.reset();
    can_read_table_.reset();
  }

  void serialize_state(OperatorState& state) override {
    is_paused_ = true;
    state.serialize_fields(resume_key_, key_values_);
    if (excluded_row_keys_) excluded_row_keys_->serialize_keys(state);
  }

  void exclude_row(Slot key_slot) override {
    if (excluded_row_keys_ && node_.target.key_slot == key_slot)
      excluded_row_keys_->insert_key(slots_[key_slot].get_string());
  }

  bool read_next() override {
    try {
      return find_next_row();
    } catch (const SqlException& exception) {
      // The store's error does not name the table.
      if (read_mode_ == ReadMode::kLockingNoWait &&
          exception.get_error().sqlstate == sqlstate::kLockNotAvailable) {
        throw_row_lock_unavailable(table_);
      }
      throw;
    }
  }

  BatchSourcePtr try_open_batches(const SlotSet& slots) override {
    if (is_secondary_ || node_.is_unique_lookup || node_.is_limited || node_.later_lock ||
        node_.target.key_slot || unlocked_reads_ != nullptr ||
        (node_.filter && !can_evaluate_in_batches(node_.filter)))
      return nullptr;
    return open_table_source(
        node_.target, [this] { return find_batched_entry(); }, filter_.get_other_conditions(),
        slots, evaluator_);
  }

  // A snapshot that has an index entry also has its row.
  bool skip_row() override {
    if (scanner_ && read_mode_ == ReadMode::kSnapshot && !node_.filter && !node_.lock &&
        (!is_secondary_ || node_.is_index_only || node_.index->predicate.is_empty())) {
      prefetcher_.start_range();
      if (scanner_->read_next() != nullptr) return true;
    }
    return read_next();
  }

  void finish_execution() override {
    scanner_.reset();
    current_key_.reset();
    can_read_table_.reset();
    ranges_.clear_values();
    trim_scratch_string(key_values_);
    if (excluded_row_keys_) excluded_row_keys_->clear();
  }

 private:
  // Starts after `resume_key_`, if that is present.
  void start_scan() {
    is_paused_ = false;
    current_key_.reset();
    scanner_.reset();
    remaining_range_.reset();
    segment_entry_count_ = 0;
    choose_locking();
    if (const ScanPart* part = executor_.find_part(node_)) {
      ranges_.start_without_search(part->row_keys);
    } else {
      ranges_.start_ranges(executor_.can_pause() ? &key_values_ : nullptr, resume_key_.has_value());
    }
    if (resume_key_) ranges_.skip_found_rows(*resume_key_);
    filter_.bind_parameters();
    unvisited_values_.reset();
    key_suffix_.clear();
    // Without a hint the filter alone rejects the rows, so a large value is not worth encoding.
    if (last_key_value_ != nullptr && last_key_value_->get_heap_size() == 0) {
      append_key_value(key_suffix_, node_.index->keys.back().type_id, *last_key_value_);
    }
  }

  [[gnu::always_inline]] bool find_next_row() {
    while (true) {
      while (scanner_) {
        const Entry* entry = is_secondary_ ? scanner_->read_next() : load_next_row();
        if (entry == nullptr) {
          scanner_.reset();
          if (remaining_range_) open_next_segment();
          continue;
        }
        prefetcher_.observe_entry(*scanner_, *entry);
        current_key_ = entry->key;
        if (is_secondary_ ? accept_index_entry(*entry) : accept_table_entry(*entry)) return true;
      }
      if (!advance_range()) return false;
      if (!node_.is_unique_lookup) {
        open_range();
      } else if (look_up_key()) {
        return true;
      }
    }
  }

  bool advance_range() {
    // Not earlier, because only now do the slots hold the rows that the key conditions read.
    if (is_paused_) start_scan();
    while (!ranges_.advance_range()) {
      if (is_skip_scan(node_) && advance_first_value()) continue;
      if (skips_locked_rows()) runtime_.get_access().get_locks().finish_candidates();
      return false;
    }
    key_prefix_ = {static_cast<std::uint32_t>(node_.equalities.size()),
                   static_cast<std::uint32_t>(ranges_.get_prefix().size())};
    return true;
  }

  const Entry* find_batched_entry() {
    while (scanner_ || advance_range()) {
      if (!scanner_) open_range();
      const Entry* entry = scanner_->read_next(
          [this](std::string_view key, std::string_view value) __attribute__((always_inline)) {
            return filter_.test_comparisons(key, value, key_prefix_);
          });
      if (entry != nullptr) return entry;
      scanner_.reset();
    }
    return nullptr;
  }

  // Precondition: `scanner_` reads the table's own tree.
  [[gnu::always_inline]] const Entry* load_next_row() {
    if (can_skip_held_keys_ && can_use_held_keys()) [[unlikely]]
      return load_next_unheld_row();
    return scanner_->read_next(
        [this](std::string_view key, std::string_view value)
            __attribute__((always_inline)) { return filter_.load_row(key, value, key_prefix_); });
  }

  [[gnu::noinline]] const Entry* load_next_unheld_row() {
    LockClient& locks = runtime_.get_access().get_locks();
    return scanner_->read_next([&](std::string_view key, std::string_view value) {
      return filter_.load_row(key, value, key_prefix_) && !locks.is_held_or_claimed(tree_id_, key);
    });
  }

  [[nodiscard]] bool skips_locked_rows() const {
    return node_.lock && node_.lock->wait_action == WaitAction::kSkipLocked;
  }

  [[nodiscard]] bool can_use_held_keys() const {
    return runtime_.get_access().get_locks().can_use_held_keys(
        table_.tree_id, get_requested_mode(*node_.lock, runtime_));
  }

  // Returns whether a view hides rows from a role that cannot read them in the table.
  bool has_secret_rows() {
    if (node_.hidden_rows == HiddenRows::kNone) return false;
    if (!can_read_table_)
      can_read_table_ = has_any_privilege(runtime_.get_context(), table_.id, kSelectPrivilege);
    return !*can_read_table_;
  }

  bool collects_rows() { return is_collected_ && !has_secret_rows(); }

  void choose_locking() {
    range_lock_.reset();
    unlocked_reads_ = nullptr;
    snapshot_reads_ = nullptr;
    read_mode_ = ReadMode::kSnapshot;
    if (is_collected_) collector_->start_ordered_scan();
    if (collector_ != nullptr && collector_->has_ordered_scan_started()) {
      read_mode_ = ReadMode::kLatest;
    } else if (runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking) {
      const RowLock lock =
          node_.lock.value_or(node_.later_lock.value_or(RowLock{LockMode::kForShare}));
      SnapshotReadSet* reads = runtime_.get_context().snapshot_reads;
      if (reads != nullptr && (!executor_.get_plan().only_reads() || has_secret_rows())) {
        reads->add_latest_read();
      } else if (reads != nullptr && (reads->is_available() || reads->is_active()) &&
                 !runtime_.is_repetition()) {
        snapshot_reads_ = reads;
        if (can_start_snapshot_phase())
          reads->start_if_large(executor_.get_plan().root.plan->estimated_cost,
                                executor_.get_plan(), runtime_.get_access());
      }
      if (lock.wait_action == WaitAction::kSkipLocked || runtime_.is_repetition()) {
        // Rows that are locked only above a join or a sort could move ahead and be read twice.
        if (!node_.later_lock) read_mode_ = ReadMode::kLatest;
        // A row is read before it is locked, and the snapshot shows whether it changed in between.
        runtime_.get_access().get_reader().keep_snapshot();
      } else if (has_secret_rows()) {
        unlocked_reads_ = &executor_.get_unlocked_reads();
        runtime_.get_access().get_reader().keep_snapshot();
      } else {
        read_mode_ =
            lock.wait_action == WaitAction::kWait ? ReadMode::kLocking : ReadMode::kLockingNoWait;
        range_lock_ = RowLock{get_two_phase_mode(lock.mode), lock.wait_action};
      }
    }
  }

  // Starts the ranges of a skip scan for the next value of the first key. Returns false at the end.
  bool advance_first_value() {
    if (follow_snapshot_phase()) snapshot_reads_->add_range(tree_id_, {});
    const bool is_first = !unvisited_values_;
    if (is_first) {
      unvisited_values_.emplace();
      // A new value could appear anywhere.
      if (range_lock_) lock_range(*unvisited_values_);
    }
    Scanner scanner(runtime_.get_access().get_reader(), tree_id_, *unvisited_values_,
                    node_.direction, read_mode_);
    const bool is_resumed = is_first && resume_key_;
    const Entry* entry = is_resumed ? nullptr : scanner.read_next();
    if (!is_resumed && entry == nullptr) return false;
    const std::string& value = ranges_.start_first_value(is_resumed ? *resume_key_ : entry->key);
    if (node_.direction == ScanDirection::kForward) {
      unvisited_values_->begin = *get_prefix_end(value);
    } else {
      unvisited_values_->end = value;
    }
    return true;
  }

  // A routine's view, and so its snapshot, ends with the routine.
  [[nodiscard]] bool can_start_snapshot_phase() const {
    return snapshot_reads_ != nullptr && snapshot_reads_->is_available() &&
           runtime_.get_context().caller == nullptr;
  }

  // Stops taking locks if this scan or another has started the snapshot phase, and returns whether
  // so.
  bool follow_snapshot_phase() {
    if (snapshot_reads_ == nullptr || !snapshot_reads_->is_active()) return false;
    range_lock_.reset();
    read_mode_ = ReadMode::kSnapshot;
    return true;
  }

  void open_range() {
    const ScanPart* part = executor_.find_part(node_);
    KeyRange range = part != nullptr && !part->row_keys ? part->range : ranges_.make_range();
    if (can_start_snapshot_phase() && !node_.is_limited) {
      DataAccess& access = runtime_.get_access();
      snapshot_reads_->count_locked_rows(estimate_range_count(access, tree_id_, range),
                                         executor_.get_plan(), access);
    }
    if (follow_snapshot_phase()) snapshot_reads_->add_range(tree_id_, range);
    const bool is_forward = node_.direction == ScanDirection::kForward;
    const bool is_segmented = (range_lock_ && node_.is_limited) || may_wait_for_indexed_rows() ||
                              unlocked_reads_ != nullptr;
    // A resumed scan requests the same range again, which finds the lock that it already holds.
    if (range_lock_ && !is_segmented) {
      if (!resume_key_) lock_contended_rows(range);
      lock_range(range);
    }
    // Statements on the same range queue here, before either has locked a row.
    if (collects_rows())
      runtime_.get_access().get_locks().lock_range(tree_id_, range,
                                                   get_two_phase_mode(node_.later_lock->mode));
    if (resume_key_ && is_forward) range.begin = std::max(range.begin, get_next_key(*resume_key_));
    if (resume_key_ && !is_forward && (!range.end || *resume_key_ < *range.end)) {
      range.end = resume_key_;
    }
    runtime_.check_interrupts();
    if (is_segmented) {
      remaining_range_ = std::move(range);
      open_next_segment();
    } else {
      open_scanner(std::move(range));
    }
  }

  void open_scanner(KeyRange range) {
    scanner_.emplace(runtime_.get_access().get_reader(), tree_id_, std::move(range),
                     node_.direction, read_mode_);
    scanner_->set_key_suffix_hint(key_suffix_);
    if (skips_locked_rows()) scanner_->omit_from_write_list();
    if (can_skip_held_keys_ && !(is_secondary_ && node_.index->is_unique) && can_use_held_keys()) {
      scanner_->set_skip_hint([this](std::string_view key) {
        return runtime_.get_access().get_locks().is_held_or_claimed(
            table_.tree_id, is_secondary_ ? get_indexed_row_key(*node_.index, key, {}) : key);
      });
    }
    prefetcher_.start_range();
  }

  // Locks or records, and opens, the start of `remaining_range_`. Segments grow geometrically,
  // which bounds both the number of locks and the share of locked entries that the scan never
  // reads.
  void open_next_segment() {
    constexpr std::size_t kEntriesPerExtraEntry = 8;
    constexpr std::size_t kUnlimitedSegmentSize = 1024;
    DataAccess& access = runtime_.get_access();
    KeyRange segment = *remaining_range_;
    if (can_start_snapshot_phase())
      snapshot_reads_->start_if_large(static_cast<double>(segment_entry_count_),
                                      executor_.get_plan(), access);
    if (follow_snapshot_phase()) {
      snapshot_reads_->add_range(tree_id_, segment);
      remaining_range_.reset();
      return open_scanner(std::move(segment));
    }
    const std::size_t entry_count = node_.is_limited || unlocked_reads_ != nullptr
                                        ? 1 + segment_entry_count_ / kEntriesPerExtraEntry
                                        : kUnlimitedSegmentSize + segment_entry_count_;
    segment_entry_count_ += entry_count;
    Scanner preview(access.get_reader(), tree_id_, segment, node_.direction, ReadMode::kLatest);
    const Entry* last_entry = nullptr;
    for (std::size_t count = 0; count < entry_count; ++count) {
      last_entry = preview.read_next();
      if (last_entry == nullptr) break;
    }
    if (last_entry == nullptr) {
      remaining_range_.reset();
    } else if (node_.direction == ScanDirection::kForward) {
      segment.end = remaining_range_->begin = get_next_key(last_entry->key);
    } else {
      remaining_range_->end = segment.begin = last_entry->key;
    }
    lock_contended_rows(segment);
    range_lock_ ? lock_range(segment) : unlocked_reads_->add_range(tree_id_, segment);
    open_scanner(std::move(segment));
  }

  [[nodiscard]] bool locks_indexed_rows() const {
    return is_secondary_ && range_lock_ && range_lock_->wait_action == WaitAction::kWait &&
           (!node_.is_index_only || node_.lock);
  }
  // A write list never waits.
  [[nodiscard]] bool may_wait_for_indexed_rows() const {
    return locks_indexed_rows() && runtime_.get_access().is_on_write_thread();
  }

  // Precedes the lock on index entries. With that lock, a wait for one of their rows would deadlock
  // as soon as the row's holder changed its entry.
  void lock_contended_rows(const KeyRange& entries) {
    // A second run would keep the lock that a part has got.
    if (DataAccess& access = runtime_.get_access();
        locks_indexed_rows() && access.find_write_list() != nullptr)
      access.find_worker_handle()->get_recording().forbid_parts();
    if (!may_wait_for_indexed_rows()) return;
    lock_contended_indexed_rows(table_, *node_.index, entries, node_.direction, range_lock_->mode,
                                runtime_.get_access());
  }

  // Precondition: `range_lock_` is set.
  void lock_range(const KeyRange& range) {
    if (!runtime_.get_access().get_locks().lock_range(tree_id_, range, range_lock_->mode,
                                                      get_wait_policy(*range_lock_))) {
      throw_row_lock_unavailable(table_);
    }
  }

  bool look_up_key() {
    const std::string& key = ranges_.get_prefix();
    if (resume_key_ &&
        (node_.direction == ScanDirection::kForward ? key <= *resume_key_ : key >= *resume_key_)) {
      runtime_.check_interrupts();
      return false;
    }
    current_key_ = key;
    if (collects_rows() && !is_secondary_) collector_->add_row(key);
    if (is_secondary_ && range_lock_) lock_contended_rows({key, get_next_key(key)});
    const std::optional<Entry> entry = read_entry(tree_id_, key);
    if (!entry) return false;
    if (is_secondary_) return accept_index_entry(*entry);
    return filter_.load_row(entry->key, entry->value, key_prefix_) && accept_table_entry(*entry);
  }

  std::optional<Entry> read_entry(TreeId tree_id, std::string_view key) {
    DataAccess& access = runtime_.get_access();
    if (follow_snapshot_phase()) snapshot_reads_->add_key(tree_id, key);
    if (range_lock_ && !access.get_locks().lock_entry(tree_id, key, range_lock_->mode,
                                                      get_wait_policy(*range_lock_))) {
      throw_row_lock_unavailable(table_);
    }
    if (unlocked_reads_ != nullptr) unlocked_reads_->add_key(tree_id, key);
    return access.get_reader().read_entry(tree_id, key, read_mode_);
  }

  // Precondition: the entry's row is loaded.
  [[gnu::always_inline]] bool accept_table_entry(const Entry& entry) {
    if (node_.target.key_slot || node_.lock || unlocked_reads_ != nullptr)
      copy_key(entry.key, row_key_);
    return accept_loaded_row();
  }

  bool accept_index_entry(const Entry& entry) {
    return load_indexed_row(entry) && accept_loaded_row();
  }

  bool load_indexed_row(const Entry& entry) {
    if (read_mode_ == ReadMode::kLatest) index_entry_key_ = entry.key;
    row_key_ = get_indexed_row_key(*node_.index, entry.key, entry.value);
    if (excluded_row_keys_ && excluded_row_keys_->find_key(row_key_)) return false;
    if (can_skip_held_keys_ && can_use_held_keys() &&
        runtime_.get_access().get_locks().is_held_or_claimed(table_.tree_id, row_key_))
      return false;
    if (collects_rows())
      collector_->add_row(row_key_, tree_id_, node_.is_unique_lookup ? index_entry_key_ : "");
    if (!node_.is_index_only) {
      const std::optional<Entry> row = read_entry(table_.tree_id, row_key_);
      return row && filter_.load_row(row_key_, row->value);
    }

    std::string_view key = entry.key;
    Value skipped_value;
    for (std::size_t index = 0; index < index_key_slots_.size(); ++index) {
      const IndexKey& index_key = node_.index->keys[index];
      const std::optional<Slot> slot = index_key_slots_[index];
      read_key_value(key, index_key.type_id, get_key_order(index_key),
                     slot ? slots_[*slot] : skipped_value);
    }
    return filter_.load_row(row_key_, {});
  }

  [[gnu::always_inline]] bool accept_loaded_row() {
    if (node_.target.key_slot) slots_[*node_.target.key_slot].assign_string(row_key_);
    if (!filter_.test_loaded_row()) return false;
    if (!node_.lock) {
      return unlocked_reads_ == nullptr || node_.later_lock ||
             node_.hidden_rows != HiddenRows::kRejectedByScan ||
             lock_visible_row({LockMode::kForShare});
    }
    // First, because any further read of a taken row would refuse the write list.
    if (skips_locked_rows() &&
        runtime_.get_access().get_locks().is_candidate_taken(
            table_.tree_id, row_key_, get_requested_mode(*node_.lock, runtime_)))
      return false;
    if (node_.skips_own_writes && has_later_own_write(table_, row_key_, runtime_)) {
      return false;
    }
    if (unlocked_reads_ != nullptr) return lock_visible_row(*node_.lock);
    // Under two-phase locking the row is locked already, unless only its index entry was read.
    const bool is_locked = range_lock_ && !(is_secondary_ && node_.is_index_only);
    return is_locked || runtime_.is_repetition() || lock_loaded_row();
  }

  // For an unlocked read whose row has passed the filter. Returns whether its latest version does.
  bool lock_visible_row(const RowLock& lock) {
    const std::optional<Entry> row = lock_latest_row(table_, row_key_, lock, runtime_);
    if (row && !row->is_newer_than_snapshot) return true;
    const bool passes_filter = recheck_row(row);
    if (!node_.is_index_only) unlocked_reads_->use_latest_version(table_.tree_id, row_key_);
    if (!is_secondary_) return passes_filter;
    // If the row has moved to another entry of the range, the validation fails.
    const std::optional<Entry> entry =
        runtime_.get_access().get_reader().read_entry(tree_id_, *current_key_, ReadMode::kLatest);
    if (entry)
      return passes_filter &&
             get_indexed_row_key(*node_.index, entry->key, entry->value) == row_key_;
    unlocked_reads_->use_latest_version(tree_id_, *current_key_);
    return false;
  }

  bool lock_loaded_row() {
    DataAccess& access = runtime_.get_access();
    if (skips_locked_rows() &&
        runtime_.get_concurrency_mode() == ConcurrencyMode::kStatementSnapshot) {
      // A row that no longer qualifies is not returned, so it must not be locked.
      std::string key = row_key_;
      if (!recheck_row(read_latest_row(table_, key, runtime_))) return false;
    }
    if (!recheck_row(lock_latest_row(table_, row_key_, *node_.lock, runtime_))) return false;
    // Without a snapshot or a range lock, the row may have moved to an entry that is still ahead.
    return !is_secondary_ || read_mode_ != ReadMode::kLatest ||
           access.get_reader()
               .read_entry(tree_id_, index_entry_key_, ReadMode::kLatest)
               .has_value();
  }

  bool recheck_row(const std::optional<Entry>& latest_row) {
    if (!latest_row) return false;
    if (!latest_row->is_newer_than_snapshot) return true;
    const std::string key(latest_row->key);
    latest_row_decoder_.decode_row(key, latest_row->value, slots_);
    if (node_.target.key_slot) slots_[*node_.target.key_slot].assign_string(key);
    return evaluator_.test_condition(node_.lock ? node_.recheck : node_.filter);
  }

  const TableDefinition& table_;
  const TreeId tree_id_;
  const bool is_secondary_;
  const bool can_skip_held_keys_;
  KeyRangeIterator ranges_;
  const std::vector<std::optional<Slot>> index_key_slots_;
  RowFilter filter_;
  const Value* const last_key_value_;  // See find_last_key_value().
  std::string key_suffix_;             // Its key encoding, or empty.
  RowDecoder latest_row_decoder_;
  ScanPrefetcher prefetcher_;
  LockCollector* const collector_;  // Null unless this scan is part of its first pass.
  const bool is_collected_;

  ReadMode read_mode_ = ReadMode::kSnapshot;
  // Taken on each range, on each looked-up key and on each row that an index entry refers to.
  std::optional<RowLock> range_lock_;
  UnlockedReadSet* unlocked_reads_ = nullptr;  // If set, it receives those instead.
  SnapshotReadSet* snapshot_reads_ = nullptr;  // Likewise, once it is active.
  std::optional<bool> can_read_table_;         // The role's privilege in this step.
  // The key of the last entry that was read. It refers to `scanner_` or `ranges_`.
  std::optional<std::string_view> current_key_;
  std::optional<std::string> resume_key_;      // Its value at the last pause.
  std::string key_values_;                     // See KeyRangeIterator::start_ranges().
  bool is_paused_ = false;                     // The scan has not been advanced since a pause.
  std::optional<KeyTable> excluded_row_keys_;  // See exclude_row().
  std::optional<Scanner> scanner_;
  // Of a segmented scan: the rest of the current range, and the entries in the segments so far.
  std::optional<KeyRange> remaining_range_;
  std::size_t segment_entry_count_ = 0;
  std::optional<KeyRange> unvisited_values_;  // Of a skip scan that has started.
  KnownKeyPrefix key_prefix_;                 // Of the current range.
  std::string row_key_;
  std::string index_entry_key_;
};

}  // namespace

OperatorPtr make_operator(const ScanNode& node, PlanExecutor& executor) {
  return std::make_unique<ScanOperator>(node, executor);
}

}  // namespace holdfast::sql
