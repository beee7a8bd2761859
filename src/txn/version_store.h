#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <ranges>
#include <string>

#include "common/digest.h"
#include "common/scheduler.h"
#include "storage/page_store.h"
#include "storage/tree_access.h"
#include "stream/record_writer.h"
#include "txn/data_records.h"
#include "txn/entry_assembler.h"
#include "txn/prepared_transaction_table.h"
#include "txn/slot_table.h"
#include "txn/snapshot.h"
#include "txn/snapshot_expiry.h"
#include "txn/system_trees.h"
#include "txn/transaction_id_table.h"
#include "txn/transaction_table.h"
#include "txn/undo_cleaner.h"

namespace holdfast {

enum class CallerThread : std::uint8_t { kWriteThread, kWorker };

// Keeps the locks of prepared transactions in step with their writes, on every node. It is called
// while a record is applied, and must not call the store.
struct HolderObserver {
  std::function<void(SessionId session_id, SessionId holder_id)> on_prepared;
  std::function<void(SessionId holder_id)> on_finished;
};

// The durable state: trees, transactions and counters. It changes only by applying data records,
// whether the node is executing statements, following a primary or replaying its WAL.
class VersionStore {
 public:
  // `checkpoint`, followed by the opened metadata that remains in `pages`, is the output of
  // capture_checkpoint(), or empty. Must be called from a task.
  VersionStore(Scheduler& scheduler, PageStore& pages, const MemoryBudget& memory_budget,
               std::string_view checkpoint);
  ~VersionStore();

  // Applies a record of the frame `lsn`. Only one that changes a tree can suspend.
  void apply_record(const DataRecord& record, Lsn lsn);
  // Makes apply_record() ignore the writes of `write_ids`, which later records must roll back.
  void skip_writes(std::set<WriteId> write_ids) { skipped_ids_ = std::move(write_ids); }
  // Has no effect if this node has the undo already.
  void apply_undo_image(const UndoImageRecord& image);

  // Primary: each of these appends a record to the stream and applies it, without suspending.

  void set_record_writer(RecordWriter& writer) { writer_ = &writer; }
  WriteSet& open_write_set(SessionId session_id, SavepointNumber savepoint_number);
  void write_fragment(const WriteFragmentRecord& record) { emit_record(record); }
  // Precondition: a payload that needs_fragments() was passed to write_fragment().
  void write_entry(TreeSlot& slot, const WriteRecord& record);
  // Inserts the leading entries that TreeSlot::append_entries() accepts, and returns their number.
  std::size_t append_entries(TreeSlot& slot, WriteId write_id, TreeId tree_id,
                             std::span<const KeyValue> entries);
  void expire_entry(TreeSlot& slot, const ExpireRecord& record);
  // Precondition: `id` is unused. Throws SQLSTATE 54000 once all ids have been used.
  void allocate_id(WriteId write_id, TreeId id);
  void drop_id(WriteId write_id, TreeId id);
  // The record is deferred to finish_frame(), so a bulk insert logs each counter once per frame.
  void set_counter(TreeId id, std::optional<std::int64_t> value);
  // Replaces the counter's value with `compute_next` of it, and returns the result. Returns nothing
  // if the counter is absent, or to a worker while counters are exclusive. Thread-safe: the record
  // is in the next frame that is sealed, and so precedes whatever the caller sends afterwards.
  [[nodiscard]] std::optional<std::int64_t> advance_counter(
      TreeId id, CallerThread caller, absl::FunctionRef<std::int64_t(std::int64_t)> compute_next);
  // Calls `function`, during which no worker changes a counter.
  void run_with_exclusive_counters(absl::FunctionRef<void()> function);
  // These two have no effect if there is nothing to undo. See their records.
  void reserve_writes(SessionId session_id, WriteId first_write_id);
  void roll_back_writes(SessionId session_id, WriteId first_write_id);
  // Returns the id of the session's transaction, which gets one at the first call.
  TransactionId assign_transaction_id(SessionId session_id);
  // Rolls back all writes, ends the transaction id, and cancels a prepare or a decision.
  void abort_transaction(SessionId session_id);
  // txn/two_phase_commit.h checks the preconditions of these three.
  void append_prepare(const PrepareRecord& record) { emit_record(record); }
  void append_prepared_locks(const PreparedLocksRecord& record) { emit_record(record); }
  void append_decision(const DecisionRecord& record) { emit_record(record); }
  void append_annotation(const AnnotationRecord& record) { emit_record(record); }
  void store_slot(const SlotRecord& record) { emit_record(record); }
  // Returns the LSN before that of the frame being built.
  [[nodiscard]] Lsn get_sealed_lsn() const { return get_predecessor(writer_->get_lsn()); }
  // Precondition: the transaction has a write set.
  void append_commit(SessionId session_id);
  // Gives the frame a commit time, and requires its sync. Without a commit, the frame is a
  // *heartbeat*: its publication proves to an archive that it has every commit up to that time.
  void append_timestamp();
  // These two are thread-safe. They order the timestamps of a commit across pairs, so that a
  // restore of every pair to one time has all of it or none.
  [[nodiscard]] WallTime get_last_timestamp() const { return load_relaxed(last_timestamp_); }
  void keep_timestamps_after(WallTime time);
  // Returns the clock that timestamps follow: this node's wall clock, unless it exceeds the limit.
  [[nodiscard]] WallTime read_commit_clock() const;
  // The limit was `wall_time` at `time`. It advances with the monotonic clock, which no step moves.
  void set_clock_limit(WallTime wall_time, TimePoint time) { clock_limit_ = {wall_time, time}; }
  void publish_commits(Lsn lsn);
  void start_epoch(const EpochStartRecord& record);
  // Must directly follow the start of a recovery epoch.
  void finish_recovery(HistoryId history_id, Random& random);
  // Appends changed counters and the purge horizon, which may expire snapshots.
  void finish_frame(SnapshotHorizon workers = {});
  void request_frame() { writer_->mark_pending(); }
  // Appends the undo that snapshots retain, for a follower that started from a checkpoint. Calls
  // `pause_round` after each record, and yields.
  void append_undo_images(const std::function<void(std::size_t)>& pause_round);

  // `observer` is called for each transaction that is published. It must not call the store.
  void set_publication_observer(std::function<void(SessionId)> observer) {
    on_published_ = std::move(observer);
  }

  void set_holder_observer(HolderObserver observer) { holder_observer_ = std::move(observer); }

  [[nodiscard]] Snapshot take_snapshot() { return {snapshots_, get_published_sequence()}; }
  // CommitSequence{} stands for the oldest snapshot that has not expired.
  [[nodiscard]] Snapshot restore_snapshot(CommitSequence sequence) {
    return {snapshots_, sequence == CommitSequence{} ? state_.purged_sequence : sequence};
  }
  // An expired snapshot has lost versions, on every node, and retains none. Thread-safe.
  [[nodiscard]] bool is_snapshot_expired(CommitSequence sequence) const {
    return sequence < load_relaxed(shared_state_.purged_sequence);
  }
  [[nodiscard]] CommitSequence get_purged_sequence() const {
    return load_relaxed(shared_state_.purged_sequence);
  }
  [[nodiscard]] CommitSequence get_published_sequence() const {
    return get_commit_sequence(state_.published_lsn);
  }
  // Returns the frame of each commit record that is neither published nor voided, in log order.
  [[nodiscard]] auto get_pending_commit_lsns() const {
    return table_.get_pending_commits() | std::views::transform(&PendingCommit::commit_sequence) |
           std::views::transform(get_frame_lsn);
  }
  // Returns the last frame with a commit time, unless it is published or voided.
  [[nodiscard]] std::optional<Lsn> find_pending_timestamp_lsn() const {
    return timestamp_lsn_ > state_.published_lsn ? std::optional(timestamp_lsn_) : std::nullopt;
  }
  [[nodiscard]] Lsn get_published_lsn() const { return state_.published_lsn; }
  [[nodiscard]] TreeId get_next_object_id() const { return state_.next_id; }
  // Every later write set has this id or a higher one.
  [[nodiscard]] WriteId get_next_write_id() const { return state_.next_write_id; }
  [[nodiscard]] std::optional<std::int64_t> get_counter(TreeId id) const;
  [[nodiscard]] bool has_written_system_tree(SessionId session_id, TreeId tree_id) const;
  // Returns false only if every version in the tree is visible to everyone.
  [[nodiscard]] bool may_have_unsettled_writes(TreeId tree_id) const {
    return last_write_ids_[to_integer(tree_id) % last_write_ids_.size()] >=
           table_.get_oldest_write_id();
  }
  [[nodiscard]] bool has_pending_rollbacks() const { return cleaner_.is_rolling_back(); }
  [[nodiscard]] const TransactionTable& get_table() const { return table_; }
  [[nodiscard]] const TransactionIdTable& get_transaction_ids() const { return transaction_ids_; }
  [[nodiscard]] const SlotTable& get_slot_table() const { return slots_; }
  [[nodiscard]] const PreparedTransactionTable& get_prepared_transactions() const {
    return prepared_;
  }
  // Returns whether the session's transaction has writes, an id or a decision that are not
  // published.
  [[nodiscard]] bool needs_commit_record(SessionId session_id) const {
    return table_.find_transaction(session_id) != nullptr || needs_abort_record(session_id);
  }
  void start_recording_inserts(TreeId tree_id, std::size_t max_transaction_size) {
    table_.start_recording_inserts(tree_id, max_transaction_size);
  }
  void stop_recording_inserts(TreeId tree_id) { table_.stop_recording_inserts(tree_id); }
  void record_inserts_until_end(SessionId session_id, TreeId tree_id,
                                std::size_t max_transaction_size) {
    table_.record_inserts_until_end(session_id, tree_id, max_transaction_size);
  }
  [[nodiscard]] PageStore& get_pages() const { return pages_; }

  // See ReplicatedState for both. Implemented in version_store_checkpoint.cpp.
  [[nodiscard]] MetadataSerializer capture_checkpoint();
  // Returns the published LSN of the output of capture_checkpoint(), or 0 if it is empty. Throws
  // DecodeError if `checkpoint` is too short a prefix of it.
  [[nodiscard]] static Lsn read_published_lsn(std::string_view checkpoint);
  [[nodiscard]] static bool has_slots(std::string_view checkpoint);
  void add_to_digest(Digest& digest);

 private:
  // Part of the checkpoint format.
  struct ScalarState {
    WriteId next_write_id{1};
    TreeId next_id = kFirstUserTree;
    Lsn published_lsn{};
    CommitSequence purged_sequence{};
    std::map<TreeId, std::int64_t> counters;
  };

  // What format version 2 added to the checkpoint.
  struct OutcomeState {
    WallTime last_timestamp;
    TransactionIdTable::State transaction_ids;
    std::uint64_t prepared_count = 0;
  };

  // A copy for other threads.
  struct alignas(kFalseSharingSize) SharedState {
    CommitSequence purged_sequence{};
  };

  [[nodiscard]] ScalarState copy_scalar_state() const {
    const std::lock_guard lock(counter_latch_);
    return state_;
  }
  void restore_checkpoint(std::string_view checkpoint);
  void emit_record(const DataRecord& record);
  [[nodiscard]] bool needs_abort_record(SessionId session_id) const {
    return transaction_ids_.find_id(session_id) || prepared_.find_by_session(session_id) != nullptr;
  }
  [[nodiscard]] CommitSequence choose_purge_horizon(SnapshotHorizon workers);
  void apply_write(TreeSlot& slot, const WriteRecord& record);
  void apply_write(TreeSlot& slot, const AssembledWriteRecord& record);
  // Stores `entry`, the version that `record` writes. Neither reads the bytes of its payload.
  void replace_entry(TreeSlot& slot, const WriteRecord& record, std::string_view entry);
  void remember_write(const WriteRecord& record, std::string_view previous_entry);
  void mark_tree_written(TreeId tree_id, WriteId write_id) {
    WriteId& last_id = last_write_ids_[to_integer(tree_id) % last_write_ids_.size()];
    last_id = std::max(last_id, write_id);
  }
  void apply_append(const AppendRecord& record);
  std::size_t append_to_leaf(TreeSlot& slot, WriteId write_id, TreeId tree_id,
                             std::span<const KeyValue> entries);
  void log_changed_counters();
  void finish_deferred_changes();
  void apply_counter(const CounterRecord& record);
  void apply_rollback(const RollbackRecord& record);
  void apply_publication(Lsn lsn);
  void apply_prepared_action(const PreparedHeader& transaction, CommitSequence commit_sequence);
  void apply_purge(CommitSequence sequence);
  void apply_epoch_start(const EpochStartRecord& record, Lsn lsn);
  [[nodiscard]] WriteSet& edit_write_set(WriteId write_id);

  Scheduler& scheduler_;
  PageStore& pages_;
  RecordWriter* writer_ = nullptr;
  std::function<void(SessionId)> on_published_;
  HolderObserver holder_observer_;
  ScalarState state_;
  WallTime last_timestamp_;
  std::atomic<WallTime> timestamp_floor_;
  Lsn timestamp_lsn_{};  // Of this epoch's last frame that has a TimestampRecord.
  std::optional<std::pair<WallTime, TimePoint>> clock_limit_;
  TransactionIdTable transaction_ids_;
  PreparedTransactionTable prepared_;
  SlotTable slots_;
  SharedState shared_state_;
  // Guards `state_.counters` and the next two members.
  alignas(kFalseSharingSize) mutable Latch counter_latch_;
  absl::btree_set<TreeId> changed_counters_;
  unsigned exclusive_counter_user_count_ = 0;
  // By tree id modulo the size: at least the highest id of a write set that has written the tree.
  alignas(kFalseSharingSize) std::array<WriteId, 1024> last_write_ids_{};
  std::set<WriteId> skipped_ids_;
  CommitSequence restored_sequence_{};  // The checkpoint lacked the undo of the commits up to here.
  SnapshotRegistry snapshots_;
  SnapshotExpiry expiry_;
  Signal change_deferred_{scheduler_};
  TransactionTable table_{[this] { change_deferred_.notify_all(); }};
  std::string entry_buffer_;
  EntryAssembler assembler_;
  UndoCleaner cleaner_;
  Task change_task_ = scheduler_.start_task([this] { finish_deferred_changes(); });
};

// Returns the `max_value_size` for the TreeSlot of `record`.
inline std::size_t get_max_entry_size(const WriteRecord& record) {
  return kMaxVersionTagSize + (record.payload ? record.payload->size() : 0);
}

}  // namespace holdfast
