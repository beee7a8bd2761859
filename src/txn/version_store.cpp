#include "txn/version_store.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "common/check.h"
#include "common/large_strings.h"
#include "common/overloaded.h"
#include "common/sql_error.h"
#include "storage/disk_space.h"
#include "txn/history_start.h"

namespace holdfast {
namespace {

// A statement that runs again on a later pair of a distributed database allocates the same ids.
// Returns the write set of an undone attempt whose cleanup would drop `id`, or null.
WriteSet* find_undone_owner(const TransactionTable& table, WriteId end_id, TreeId id) {
  WriteSet* owner = nullptr;
  table.visit_write_sets(end_id, [&](const std::shared_ptr<WriteSet>& write_set) {
    if (write_set->is_undone() && std::ranges::count(write_set->allocated_ids, id) > 0)
      owner = write_set.get();
  });
  return owner;
}

}  // namespace

VersionStore::VersionStore(Scheduler& scheduler, PageStore& pages,
                           const MemoryBudget& memory_budget, std::string_view checkpoint)
    : scheduler_(scheduler),
      pages_(pages),
      expiry_(scheduler.get_loop(), memory_budget),
      cleaner_(scheduler, pages, table_, [this](TreeId id) {
        apply_counter({id, std::nullopt});
        pages_.drop_tree(id);
      }) {
  if (!checkpoint.empty()) restore_checkpoint(checkpoint);
  shared_state_.purged_sequence = state_.purged_sequence;
  last_write_ids_.fill(state_.next_write_id);
  pages_.get_disk_space().set_undo_size_source([this] {
    return table_.get_checkpoint_size() + assembler_.count_received_bytes() +
           prepared_.get_lock_size();
  });
  pages_.get_disk_space().set_horizon_source([this] {
    return TransactionHorizon{to_integer(state_.next_write_id),
                              static_cast<std::uint64_t>(transaction_ids_.get_next_id()),
                              scheduler_.get_loop().get_wall_time()};
  });
}

VersionStore::~VersionStore() {
  pages_.get_disk_space().set_undo_size_source(nullptr);
  pages_.get_disk_space().set_horizon_source(nullptr);
}

void VersionStore::apply_record(const DataRecord& record, Lsn lsn) {
  std::visit(
      Overloaded{
          [&](const WriteSetRecord& opening) {
            table_.open_write_set(opening.write_id, opening.session_id, opening.savepoint_number);
            state_.next_write_id = get_successor(opening.write_id);
          },
          [&](const WriteRecord& write) {
            if (skipped_ids_.contains(write.write_id)) return;
            TreeSlot slot(pages_, write.tree_id, write.key, get_max_entry_size(write));
            apply_write(slot, write);
          },
          [&](const WriteFragmentRecord& fragment) {
            assembler_.apply_fragment(edit_write_set(fragment.write_id).session_id, fragment);
          },
          [&](const AssembledWriteRecord& write) {
            if (skipped_ids_.contains(write.write_id)) return;
            TreeSlot slot(pages_, write.tree_id, write.key, kMaxValueSize);
            apply_write(slot, write);
          },
          [&](const AppendRecord& append) {
            if (!skipped_ids_.contains(append.write_id)) apply_append(append);
          },
          [&](const AllocateIdRecord& allocation) {
            if (allocation.id >= state_.next_id) {
              state_.next_id = get_successor(allocation.id);
            } else if (WriteSet* owner =
                           find_undone_owner(table_, state_.next_write_id, allocation.id)) {
              // Each node's cleaner has its own pace, so the cleanup of this id happens now.
              table_.capture_write_set(*owner);
              std::erase(owner->allocated_ids, allocation.id);
              apply_counter({allocation.id, std::nullopt});
              pages_.drop_tree(allocation.id);
            }
            // Without a write set, the record only skips ids.
            if (allocation.write_id != WriteId{})
              edit_write_set(allocation.write_id).allocated_ids.push_back(allocation.id);
          },
          [&](const DropIdRecord& drop) {
            edit_write_set(drop.write_id).dropped_ids.push_back(drop.id);
          },
          [&](const CounterRecord& counter) { apply_counter(counter); },
          [&](const RollbackRecord& rollback) { apply_rollback(rollback); },
          [&](const ReserveRecord& reservation) {
            table_.reserve_write_sets(reservation.session_id, reservation.first_write_id);
          },
          [&](const CommitRecord& commit) {
            assembler_.discard_entry(commit.session_id);
            table_.get_end_counter().count_commit_record();
            table_.start_commit(commit.session_id, get_commit_sequence(lsn));
          },
          [&](const PublishRecord& publication) { apply_publication(publication.lsn); },
          [&](const PurgeRecord& purge) { apply_purge(purge.sequence); },
          [&](const EpochStartRecord& start) { apply_epoch_start(start, lsn); },
          [&](const ExpireRecord& expiry) {
            TreeSlot slot(pages_, expiry.tree_id, expiry.key, 0);
            if (slot.get_value()) slot.erase_entry();
          },
          [&](const TimestampRecord& timestamp) {
            store_relaxed(last_timestamp_, timestamp.time);
            timestamp_lsn_ = lsn;
          },
          [&](const TransactionIdRecord& assignment) { transaction_ids_.assign_id(assignment); },
          [&](const AbortRecord& abort) {
            transaction_ids_.finish_transaction(abort.session_id, TransactionStatus::kAborted);
            prepared_.cancel_action(abort.session_id);
          },
          [&](const RecoveryRecord& recovery) {
            if (transaction_ids_.abandons_history(recovery)) {
              apply_counter({kAbandonedHistoryCounter,
                             get_counter(kAbandonedHistoryCounter).value_or(0) + 1});
              slots_.invalidate_slots();
            }
            slots_.apply_recovery();
            transaction_ids_.apply_recovery(recovery);
            prepared_.cancel_all_actions();
          },
          [&](const PrepareRecord& prepare) {
            prepared_.insert_transaction({prepare.holder_id, PreparedState::kPreparing,
                                          prepare.session_id, prepare.description});
          },
          [&](const PreparedLocksRecord& locks) { prepared_.store_locks(locks); },
          [&](const DecisionRecord& decision) { prepared_.claim_transaction(decision); },
          [](const AnnotationRecord&) {},
          [&](const SlotRecord& slot) { slots_.store_slot(slot.name, slot.encoded_slot); },
      },
      record);
}

void VersionStore::replace_entry(TreeSlot& slot, const WriteRecord& record,
                                 std::string_view entry) {
  const std::string_view stored_entry = slot.get_value().value_or(std::string_view());
  const std::string_view previous_entry =
      table_.skip_rolled_back_versions(record.tree_id, record.key, stored_entry);
  const bool has_undone_version =
      !stored_entry.empty() && previous_entry.data() != stored_entry.data();
  const WriteId undone_id = has_undone_version ? decode_version(stored_entry).write_id : WriteId{};
  remember_write(record, previous_entry);
  table_.count_written_bytes(edit_write_set(record.write_id),
                             record.key.size() + previous_entry.size() + entry.size());
  mark_tree_written(record.tree_id, record.write_id);
  slot.put_value(entry);
  // Until the leaf has changed, a worker may follow its entry into the undo.
  if (has_undone_version) table_.discard_overwritten_undo(undone_id, record.tree_id, record.key);
}

void VersionStore::remember_write(const WriteRecord& record, std::string_view previous_entry) {
  WriteSet& write_set = edit_write_set(record.write_id);
  if (previous_entry.empty() || decode_version(previous_entry).write_id != record.write_id) {
    table_.remember_write(write_set, {record.tree_id, record.key, previous_entry}, !record.payload);
  } else if (!record.payload && !write_set.inserted_ranges.empty() &&
             write_set.find_previous_entry(record.tree_id, record.key).empty()) {
    table_.remember_write(write_set, {record.tree_id, record.key, {}}, true);
  }
  if (!record.payload || previous_entry.empty() || decode_version(previous_entry).is_tombstone) {
    table_.mark_key_change(write_set, record.tree_id);
  }
  write_set.has_tombstones |= !record.payload;
  if (record.tree_id < kTableLockSpace) table_.mark_system_tree(write_set, record.tree_id);
}

void VersionStore::apply_write(TreeSlot& slot, const AssembledWriteRecord& record) {
  replace_entry(slot, {record.write_id, record.tree_id, record.key, ""},
                *assembler_.take_entry(edit_write_set(record.write_id).session_id));
}

void VersionStore::apply_write(TreeSlot& slot, const WriteRecord& record) {
  entry_buffer_.clear();
  append_version(entry_buffer_,
                 {record.write_id, !record.payload, record.payload.value_or(std::string_view())});
  replace_entry(slot, record, entry_buffer_);
}

// This node's leaves may be filled differently from the primary's.
void VersionStore::apply_append(const AppendRecord& record) {
  for (std::span entries = record.entries; !entries.empty();) {
    TreeSlot last_slot(pages_, record.tree_id, entries.front().key, 0);
    entries = entries.subspan(append_to_leaf(last_slot, record.write_id, record.tree_id, entries));
    if (entries.empty()) break;
    apply_record(
        WriteRecord{record.write_id, record.tree_id, entries.front().key, entries.front().value},
        {});
    entries = entries.subspan(1);
  }
}

std::size_t VersionStore::append_to_leaf(TreeSlot& slot, WriteId write_id, TreeId tree_id,
                                         std::span<const KeyValue> entries) {
  entry_buffer_.clear();
  append_version(entry_buffer_, {write_id, false, {}});
  const std::size_t tag_size = entry_buffer_.size();
  const std::size_t count =
      slot.append_entries([&](std::size_t index) -> std::optional<storage::NodeEntry> {
        if (index == entries.size()) return std::nullopt;
        return storage::NodeEntry{entries[index].key,
                                  entry_buffer_.erase(tag_size).append(entries[index].value)};
      });
  if (count == 0) return 0;
  mark_tree_written(tree_id, write_id);
  WriteSet& write_set = edit_write_set(write_id);
  include_key(write_set.inserted_ranges, tree_id, entries.front().key);
  include_key(write_set.inserted_ranges, tree_id, entries[count - 1].key);
  table_.mark_key_change(write_set, tree_id);
  std::size_t size = 0;
  for (const KeyValue& entry : entries.first(count))
    size += entry.key.size() + tag_size + entry.value.size();
  table_.count_written_bytes(write_set, size);
  return count;
}

void VersionStore::apply_counter(const CounterRecord& record) {
  const std::lock_guard lock(counter_latch_);
  if (record.value) {
    state_.counters[record.id] = *record.value;
  } else {
    state_.counters.erase(record.id);
  }
}

void VersionStore::apply_rollback(const RollbackRecord& record) {
  assembler_.discard_entry(record.session_id);
  table_.get_end_counter().count_rollback();
  cleaner_.enqueue_rollback(table_.roll_back_write_sets(record.session_id, record.first_write_id));
}

// No statement waits for this, so it leaves most of the thread to them.
void VersionStore::finish_deferred_changes() {
  constexpr Duration kSlicePause = std::chrono::milliseconds(1);
  for (std::size_t count = 1;; ++count) {
    change_deferred_.wait_until([this] { return table_.has_deferred_changes(); });
    table_.continue_deferred_change();
    if (count % TransactionTable::kMaxImmediateCount == 0) scheduler_.sleep_for(kSlicePause);
  }
}

void VersionStore::apply_publication(Lsn lsn) {
  state_.published_lsn = std::max(state_.published_lsn, lsn);
  while (const std::optional<PendingCommit> commit =
             table_.take_pending_commit(get_commit_sequence(lsn))) {
    const auto [commit_sequence, session_id] = *commit;
    if (const PreparedTransaction* transaction = prepared_.find_by_session(session_id)) {
      apply_prepared_action(*transaction, commit_sequence);
      prepared_.finish_action(session_id);
    }
    table_.get_end_counter().count_publication();
    table_.publish_transaction(session_id, commit_sequence);
    transaction_ids_.finish_transaction(session_id, TransactionStatus::kCommitted);
    if (on_published_) on_published_(session_id);
  }
}

void VersionStore::apply_prepared_action(const PreparedHeader& transaction,
                                         CommitSequence commit_sequence) {
  const SessionId holder_id = transaction.holder_id;
  if (transaction.state == PreparedState::kPreparing) {
    table_.transfer_write_sets(transaction.session_id, holder_id);
    transaction_ids_.transfer_id(transaction.session_id, holder_id);
    holder_observer_.on_prepared(transaction.session_id, holder_id);
    return;
  }
  const bool is_committed = transaction.state == PreparedState::kCommitting;
  if (is_committed && table_.find_transaction(holder_id) != nullptr) {
    table_.publish_transaction(holder_id, commit_sequence);
  }
  apply_rollback({holder_id, WriteId{}});  // After a commit, only reserved write sets remain.
  transaction_ids_.finish_transaction(
      holder_id, is_committed ? TransactionStatus::kCommitted : TransactionStatus::kAborted);
  holder_observer_.on_finished(holder_id);
}

void VersionStore::apply_purge(CommitSequence sequence) {
  state_.purged_sequence = sequence;
  store_relaxed(shared_state_.purged_sequence, sequence);
  cleaner_.start_purge(sequence);
  table_.free_discarded_undo();
}

void VersionStore::apply_epoch_start(const EpochStartRecord& record, Lsn lsn) {
  apply_publication(record.get_published_lsn(lsn));
  table_.void_pending_commits();
  table_.get_end_counter().void_pending_commits();
  timestamp_lsn_ = {};
  if (!record.is_recovery) return;
  for (const SessionId session_id : table_.list_writing_sessions()) {
    if (!is_prepared_holder(session_id)) apply_rollback({session_id, WriteId{}});
  }
}

WriteSet& VersionStore::edit_write_set(WriteId write_id) {
  WriteSet* write_set = table_.find_write_set(write_id);
  HOLDFAST_CHECK(write_set != nullptr && write_set->state == WriteState::kOpen);
  table_.capture_write_set(*write_set);
  return *write_set;
}

void VersionStore::emit_record(const DataRecord& record) {
  scheduler_.assert_own_thread();
  writer_->append_record(RecordClass::kData, record);
  apply_record(record, writer_->get_lsn());
}

WriteSet& VersionStore::open_write_set(SessionId session_id, SavepointNumber savepoint_number) {
  const WriteId write_id = state_.next_write_id;
  emit_record(WriteSetRecord{write_id, session_id, savepoint_number});
  return edit_write_set(write_id);
}

void VersionStore::write_entry(TreeSlot& slot, const WriteRecord& record) {
  if (record.payload && needs_fragments(record.payload->size())) [[unlikely]] {
    const AssembledWriteRecord assembled_record{record.write_id, record.tree_id, record.key};
    writer_->append_record(RecordClass::kData, DataRecord(assembled_record));
    return apply_write(slot, assembled_record);
  }
  writer_->append_record(RecordClass::kData, DataRecord(record));
  apply_write(slot, record);
}

std::size_t VersionStore::append_entries(TreeSlot& slot, WriteId write_id, TreeId tree_id,
                                         std::span<const KeyValue> entries) {
  entries = entries.first(append_to_leaf(slot, write_id, tree_id, entries));
  if (!entries.empty()) {
    writer_->append_record(
        RecordClass::kData,
        DataRecord(AppendRecord{write_id, tree_id, {entries.begin(), entries.end()}}));
  }
  return entries.size();
}

void VersionStore::expire_entry(TreeSlot& slot, const ExpireRecord& record) {
  writer_->append_record(RecordClass::kData, DataRecord(record));
  slot.erase_entry();
}

void VersionStore::allocate_id(WriteId write_id, TreeId id) {
  // After the last id, `next_id` wraps around to the system trees.
  if (id < kFirstUserTree) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    "out of object ids: copy the database to a new pair with pg_dump");
  }
  if (id < state_.next_id && (pages_.get_entry_count(id) > 0 || get_counter(id)) &&
      find_undone_owner(table_, state_.next_write_id, id) == nullptr) {
    throw_sql_error(sqlstate::kDataCorrupted,
                    fmt::format("object id {} is already in use", to_integer(id)));
  }
  emit_record(AllocateIdRecord{write_id, id});
}

void VersionStore::drop_id(WriteId write_id, TreeId id) { emit_record(DropIdRecord{write_id, id}); }

void VersionStore::set_counter(TreeId id, std::optional<std::int64_t> value) {
  apply_counter({id, value});
  writer_->mark_pending();
  const std::lock_guard lock(counter_latch_);
  changed_counters_.insert(id);
}

std::optional<std::int64_t> VersionStore::advance_counter(
    TreeId id, CallerThread caller, absl::FunctionRef<std::int64_t(std::int64_t)> compute_next) {
  // A worker's next batch starts a frame.
  if (caller == CallerThread::kWriteThread) writer_->mark_pending();
  const std::lock_guard lock(counter_latch_);
  const auto counter = state_.counters.find(id);
  if (counter == state_.counters.end() ||
      (caller == CallerThread::kWorker && exclusive_counter_user_count_ > 0))
    return std::nullopt;
  counter->second = compute_next(counter->second);
  changed_counters_.insert(counter->first);
  return counter->second;
}

void VersionStore::run_with_exclusive_counters(absl::FunctionRef<void()> function) {
  std::unique_lock lock(counter_latch_);
  ++exclusive_counter_user_count_;
  lock.unlock();
  const absl::Cleanup end_exclusion = [&] {
    lock.lock();
    --exclusive_counter_user_count_;
  };
  function();
}

std::optional<std::int64_t> VersionStore::get_counter(TreeId id) const {
  const std::lock_guard lock(counter_latch_);
  const auto counter = state_.counters.find(id);
  return counter == state_.counters.end() ? std::nullopt : std::optional(counter->second);
}

void VersionStore::reserve_writes(SessionId session_id, WriteId first_write_id) {
  if (table_.has_open_writes(session_id, first_write_id)) {
    emit_record(ReserveRecord{session_id, first_write_id});
  }
}

void VersionStore::roll_back_writes(SessionId session_id, WriteId first_write_id) {
  if (table_.has_reserved_writes(session_id) ||
      (first_write_id < state_.next_write_id &&
       table_.has_open_writes(session_id, first_write_id))) {
    // Later, a follower's cleaner may have erased a counter that these write sets have created.
    log_changed_counters();
    emit_record(RollbackRecord{session_id, first_write_id});
  }
}

TransactionId VersionStore::assign_transaction_id(SessionId session_id) {
  if (const auto transaction_id = transaction_ids_.find_id(session_id)) return *transaction_id;
  const TransactionId transaction_id = transaction_ids_.get_next_id();
  emit_record(TransactionIdRecord{session_id, transaction_id});
  return transaction_id;
}

void VersionStore::abort_transaction(SessionId session_id) {
  roll_back_writes(session_id, WriteId{});
  if (needs_abort_record(session_id)) emit_record(AbortRecord{session_id});
}

WallTime VersionStore::read_commit_clock() const {
  EventLoop& loop = scheduler_.get_loop();
  const WallTime now = loop.get_wall_time();
  if (!clock_limit_) return now;
  return std::min(now, clock_limit_->first + (loop.get_time() - clock_limit_->second));
}

void VersionStore::append_timestamp() {
  if (timestamp_lsn_ != writer_->get_lsn() || last_timestamp_ <= timestamp_floor_.load()) {
    emit_record(TimestampRecord{std::max(
        read_commit_clock(),
        std::max(last_timestamp_, timestamp_floor_.load()) + std::chrono::microseconds(1))});
  }
  writer_->require_sync();
}

void VersionStore::keep_timestamps_after(WallTime time) {
  for (WallTime floor = timestamp_floor_; floor < time;)
    timestamp_floor_.compare_exchange_weak(floor, time);
}

void VersionStore::append_commit(SessionId session_id) {
  append_timestamp();
  emit_record(
      CommitRecord{session_id, {transaction_ids_.find_id(session_id).value_or(TransactionId{})}});
}

void VersionStore::publish_commits(Lsn lsn) { emit_record(PublishRecord{lsn}); }

void VersionStore::start_epoch(const EpochStartRecord& record) {
  emit_record(record);
  writer_->require_sync();
}

void VersionStore::finish_recovery(HistoryId history_id, Random& random) {
  const WallTime now = scheduler_.get_loop().get_wall_time();
  emit_record(RecoveryRecord{
      history_id, transaction_ids_.abandons_history({history_id})
                      ? choose_first_id_of_history(transaction_ids_, now, last_timestamp_, random)
                      : transaction_ids_.choose_id_after_recovery(now, random)});
}

void VersionStore::log_changed_counters() {
  std::unique_lock lock(counter_latch_);
  const absl::btree_set<TreeId> ids = std::exchange(changed_counters_, {});
  lock.unlock();
  // Applying these records could take back a value that a worker has drawn meanwhile.
  for (const TreeId id : ids)
    writer_->append_record(RecordClass::kData, DataRecord(CounterRecord{id, get_counter(id)}));
}

void VersionStore::finish_frame(SnapshotHorizon workers) {
  log_changed_counters();
  const CommitSequence horizon = choose_purge_horizon(workers);
  // Followers may have write sets that this node's checkpoint omitted.
  const std::optional<CommitSequence> oldest_commit = state_.purged_sequence < restored_sequence_
                                                          ? state_.purged_sequence
                                                          : table_.get_oldest_published_commit();
  if (horizon > state_.purged_sequence && oldest_commit && *oldest_commit <= horizon) {
    emit_record(PurgeRecord{horizon});
  }
}

CommitSequence VersionStore::choose_purge_horizon(SnapshotHorizon workers) {
  const auto find_horizon = [&](CommitSequence min_sequence) {
    return std::min(
        {snapshots_.find_oldest_sequence(min_sequence).value_or(get_published_sequence()),
         std::max(workers.oldest_sequence, min_sequence), workers.published_sequence});
  };
  const CommitSequence horizon = find_horizon(state_.purged_sequence);
  const std::size_t excess_size = expiry_.compute_excess_size(table_.get_retained_size());
  // Undo that no snapshot needs goes first.
  if (excess_size == 0 || cleaner_.is_purging() ||
      table_.get_oldest_published_commit() <= horizon) {
    return horizon;
  }
  const CommitSequence forced_horizon = find_horizon(table_.find_purge_sequence(excess_size));
  if (forced_horizon <= horizon) return horizon;
  spdlog::warn(
      "snapshots before commit sequence {} are too old and fail with SQLSTATE 72000: the oldest "
      "retains {} "
      "bytes of undo, and over three quarters of total_memory_limit are in use",
      to_integer(forced_horizon), table_.get_retained_size());
  return forced_horizon;
}

bool VersionStore::has_written_system_tree(SessionId session_id, TreeId tree_id) const {
  const Transaction* transaction = table_.find_transaction(session_id);
  return transaction != nullptr &&
         ((transaction->system_tree_mask >> to_integer(tree_id)) & 1) != 0;
}

}  // namespace holdfast
