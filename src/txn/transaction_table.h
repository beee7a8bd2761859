#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <shared_mutex>
#include <span>
#include <utility>
#include <vector>

#include "txn/session_map.h"
#include "txn/transaction_end_counter.h"
#include "txn/write_set_index.h"

namespace holdfast {

using WriteSetList = std::vector<std::shared_ptr<WriteSet>>;

// How far a transaction has updated the indexes of concurrent builds; see index_build_gate.h. It is
// not mirrored, because a repeated catch-up changes nothing.
struct IndexCatchUpLog {
  // By index tree, ascending: the transaction's last write set at the end of each catch-up. The
  // index agrees with the write sets up to that one, unless that one has been undone.
  std::map<TreeId, std::vector<WriteId>> last_write_ids;
  // Only catch-ups have written the sets after the first of these, up to the second.
  WriteId last_statement_write_id{};
  WriteId last_catch_up_write_id{};
  bool is_running = false;
};

// A transaction that has writes and is not yet published. It summarizes its write sets, which have
// usually left the CPU cache by its next statement.
struct Transaction {
  WriteId id{};                          // That of its first write set, even a reserved one.
  WriteState state = WriteState::kOpen;  // That of all its write sets.
  // The unions of the masks of its write sets. The second includes undone ones.
  std::uint8_t system_tree_mask = 0;
  std::uint64_t key_change_mask = 0;
  WriteId last_write_id{};  // That of the last element of `write_sets`.
  std::size_t memory_size = 0;
  std::uint64_t written_size = 0;  // See TransactionTable::count_written_bytes().
  absl::InlinedVector<std::shared_ptr<WriteSet>, 5> write_sets;  // Ascending, and never empty.
  mutable std::shared_ptr<IndexCatchUpLog> index_catch_ups;      // Null before the first one.
  std::optional<TreeId> recorded_tree_id;  // See TransactionTable::record_inserts_until_end().

  [[nodiscard]] bool is_committing() const { return state == WriteState::kCommitting; }
};

struct PendingCommit {
  CommitSequence commit_sequence;
  SessionId session_id;

  friend auto operator<=>(const PendingCommit&, const PendingCommit&) = default;
};

// A write set as it was when a capture started. Undo logs only grow, so a cursor and a record count
// fix their content without a copy.
struct CapturedWriteSet {
  WriteSetHeader header;
  RecordLog<UndoRecord>::Cursor first_record;
  std::size_t record_count;
  std::shared_ptr<const WriteSet> source;
};
using WriteSetCapture = std::deque<CapturedWriteSet>;

// The write sets that readers must still consult, and their progress from open to forgotten:
//
//   kOpen <-> kCommitting -> kPublished -> (purged) -> forgotten
//     '---> (kReserved) ---> kRolledBack ------------> forgotten
//
// Rolled-back and purged write sets are handed to the caller, who forgets them after cleanup.
//
// A change of very many write sets is *deferred*: each gets it when this class next returns it, or
// from continue_deferred_change(). So read the state of a write set only before the next
// suspension.
class TransactionTable {
 public:
  static constexpr std::size_t kMaxImmediateCount = 4096;  // About 0.2 ms.

  // `on_change_deferred` must arrange for calls of continue_deferred_change().
  explicit TransactionTable(std::function<void()> on_change_deferred,
                            std::size_t max_immediate_count = kMaxImmediateCount)
      : on_change_deferred_(std::move(on_change_deferred)),
        max_immediate_count_(max_immediate_count) {}

  [[nodiscard]] WriteSet* find_write_set(WriteId write_id) const {
    WriteSet* write_set =
        write_id < index_.get_oldest_id() ? nullptr : index_.find_write_set(write_id);
    return write_set == nullptr ? nullptr : &update_state(*write_set);
  }
  // The only function for other threads. Calls `visit` with the write set, or with null, while that
  // cannot change. While has_deferred_changes(), only one that has_ended() is up to date.
  template <typename Visitor>
  auto visit_latched_write_set(WriteId write_id, const Visitor& visit) const {
    const std::shared_lock lock(index_.get_latch(write_id));
    return visit(static_cast<const WriteSet*>(index_.find_write_set(write_id)));
  }
  // Returns the maximum id if there is no write set.
  [[nodiscard]] WriteId get_oldest_write_id() const { return index_.get_oldest_id(); }
  [[nodiscard]] const Transaction* find_transaction(SessionId session_id) const {
    return transactions_.find_value(session_id);
  }
  void prefetch_transaction(SessionId session_id) const {
    transactions_.prefetch_value(session_id);
  }

  // Follows `entry` to the newest version that is not rolled back. Returns an empty view if there
  // is none, or if it is a tombstone that everyone sees.
  [[nodiscard]] std::string_view skip_rolled_back_versions(TreeId tree_id, std::string_view key,
                                                           std::string_view entry) const;
  // Returns the entry that `write_set` replaced, or an older one: it may pass any versions of the
  // same transaction that have the state of `write_set`. Repeated calls pass n such versions in
  // O(log n) expected steps.
  [[nodiscard]] std::string_view skip_versions_in_same_state(const WriteSet& write_set,
                                                             TreeId tree_id,
                                                             std::string_view key) const;
  // The number of steps that the function above and add_skip_pointer() have taken, for tests.
  [[nodiscard]] std::uint64_t get_visit_count() const { return visit_count_; }
  // Makes the versions that one transaction wrote of a key a skip list. Each write set has a level,
  // which is a hash of its id. Above level 0, it points to the nearest older version of at least
  // its level, unless that is near. Does not account for the memory, so it must precede
  // restore_write_set(); remember_write() calls it itself.
  void add_skip_pointer(WriteSet& write_set, const UndoRecord& record) const;

  void open_write_set(WriteId write_id, SessionId session_id, SavepointNumber savepoint_number);
  // Restores a write set from a checkpoint or an image. Unpublished ones must arrive in id order.
  void restore_write_set(std::shared_ptr<WriteSet> write_set);
  // Precondition: has_open_writes().
  void reserve_write_sets(SessionId session_id, WriteId first_write_id);
  [[nodiscard]] WriteSetList roll_back_write_sets(SessionId session_id, WriteId first_write_id);
  void start_commit(SessionId session_id, CommitSequence commit_sequence);
  // Removes the oldest pending commit if its sequence is at most `sequence`. The caller must
  // publish it.
  std::optional<PendingCommit> take_pending_commit(CommitSequence sequence);
  void publish_transaction(SessionId session_id, CommitSequence commit_sequence);
  // Moves all write sets of the committing transaction but the last one to `holder_id`, where they
  // are open again. Its reserved write sets move too.
  void transfer_write_sets(SessionId session_id, SessionId holder_id);
  void void_pending_commits();
  // Returns at most `max_count` of the oldest write sets that were published up to `sequence`.
  [[nodiscard]] WriteSetList purge_write_sets(CommitSequence sequence, std::size_t max_count);
  void forget_write_set(WriteSet& write_set);

  [[nodiscard]] bool has_deferred_changes() const { return !deferred_changes_.empty(); }
  // Visits one write set for the oldest deferred change, which must exist.
  void continue_deferred_change();

  // Starts a copy-on-write capture of the write sets that a restart needs, in constant time. It is
  // complete once capture_write_set() has been called for each write set that exists now and still
  // does. Precondition: the previous capture is complete or destroyed.
  [[nodiscard]] std::shared_ptr<WriteSetCapture> start_capture();
  // Must precede every change to `write_set`.
  void capture_write_set(WriteSet& write_set) {
    if (update_state(write_set).capture_number_ != capture_number_) add_to_capture(write_set);
  }
  // Calls `visit` for each write set below `end_id`, in id order. `visit` may suspend.
  void visit_write_sets(WriteId end_id,
                        absl::FunctionRef<void(const std::shared_ptr<WriteSet>&)> visit) const;

  // Calls WriteSet::remember_write() and accounts for the memory.
  void remember_write(WriteSet& write_set, const UndoRecord& record, bool is_tombstone = false);
  // `size` is that of the keys and the old and new entries that `write_set` has just written.
  void count_written_bytes(const WriteSet& write_set, std::size_t size);
  // The sum of those sizes for the unpublished transactions, since the checkpoint was loaded.
  [[nodiscard]] std::uint64_t get_written_size() const { return written_size_; }
  // Until the matching stop, even a bulk insert into `tree_id` gets an undo record for each key on
  // this node, while its transaction uses less memory than `max_transaction_size`.
  void start_recording_inserts(TreeId tree_id, std::size_t max_transaction_size) {
    recording_limits_.emplace(tree_id, max_transaction_size);
  }
  void stop_recording_inserts(TreeId tree_id) {
    recording_limits_.erase(recording_limits_.find(tree_id));
  }
  // Like start_recording_inserts(), until the session's transaction, which must have writes, ends
  // or calls this again.
  void record_inserts_until_end(SessionId session_id, TreeId tree_id,
                                std::size_t max_transaction_size);
  // Called after a write has replaced a version of the undone write set `write_id`, which made the
  // undone versions of `key` unreachable. Frees their undo records in reserved write sets.
  void discard_overwritten_undo(WriteId write_id, TreeId tree_id, std::string_view key);
  // Frees the memory that the function above had to leave to a capture, if that has ended.
  void free_discarded_undo();
  // Notes that the key of WriteSet::find_uncleaned_record() is clean, so checkpoints omit it.
  void skip_cleaned_record(WriteSet& write_set);
  // The sum of WriteSet::get_checkpoint_size().
  [[nodiscard]] std::size_t get_checkpoint_size() const { return checkpoint_size_; }
  // Of all write sets, including published ones that a snapshot still needs.
  [[nodiscard]] std::size_t get_memory_size() const { return memory_size_; }
  // Of the published write sets that are not yet purged.
  [[nodiscard]] std::size_t get_retained_size() const { return retained_size_; }
  // Returns the sequence up to which a purge frees `size` bytes, or an earlier commit's if that
  // takes too many write sets for one step. Precondition: 0 < `size` <= get_retained_size().
  [[nodiscard]] CommitSequence find_purge_sequence(std::size_t size) const;
  // Of the session's unpublished write sets, including reserved ones at their size of that time.
  [[nodiscard]] std::size_t get_session_memory_size(SessionId session_id) const;
  // Of its reserved write sets from `first_write_id` on.
  [[nodiscard]] std::size_t sum_reserved_size(SessionId session_id, WriteId first_write_id) const;

  // Notes that the open `write_set` has inserted or erased a key, which it locks only implicitly.
  void mark_key_change(WriteSet& write_set, TreeId tree_id);
  [[nodiscard]] std::uint64_t get_key_change_mask(SessionId session_id) const {
    if (has_reserved_writes(session_id)) return ~std::uint64_t{0};
    const Transaction* transaction = find_transaction(session_id);
    return transaction == nullptr ? 0 : transaction->key_change_mask;
  }
  // Returns false only if no other session than `session_id` has such a lock in the tree.
  [[nodiscard]] bool may_have_implicit_locks(TreeId tree_id, SessionId session_id) const;

  // Returns the commit that has dropped `id`, if that was a recent one of a single statement.
  // Another statement can outlast a concurrent drop of one of its table's indexes.
  [[nodiscard]] std::optional<CommitSequence> find_drop_sequence(TreeId id) const {
    const auto drop = drop_sequences_.find(id);
    return drop == drop_sequences_.end() ? std::nullopt : std::optional(drop->second);
  }

  [[nodiscard]] const TransactionEndCounter& get_end_counter() const { return end_counter_; }
  [[nodiscard]] TransactionEndCounter& get_end_counter() { return end_counter_; }

  void mark_system_tree(WriteSet& write_set, TreeId tree_id);
  [[nodiscard]] std::optional<std::uint64_t> get_stable_catalog_version() const {
    return catalog_writer_count_ == 0 ? std::optional(catalog_version_) : std::nullopt;
  }

  [[nodiscard]] const std::deque<PendingCommit>& get_pending_commits() const {
    return pending_commits_;
  }
  [[nodiscard]] std::optional<CommitSequence> get_oldest_published_commit() const;
  // Visits the write sets that were published after `previous_sequence`, up to `last_sequence`. The
  // former must be at least that of an unexpired snapshot. `visit` may suspend, and the
  // iteration ends early if that snapshot expires.
  void visit_publications(CommitSequence previous_sequence, CommitSequence last_sequence,
                          absl::FunctionRef<void(const WriteSet&)> visit) const;
  [[nodiscard]] bool has_open_writes(SessionId session_id, WriteId first_write_id) const;
  [[nodiscard]] bool has_reserved_writes(SessionId session_id) const {
    return reservations_.contains(session_id);
  }
  // Returns the sessions that have a transaction or reserved write sets.
  [[nodiscard]] std::set<SessionId> list_writing_sessions() const;

 private:
  using WriteSetSpan = std::span<const std::shared_ptr<WriteSet>>;

  // Applies to the write sets of `session_id` from `first_id` to `last_id` that are in `old_state`.
  struct StateChange {
    SessionId session_id;
    WriteId first_id;
    WriteId last_id;
    WriteState old_state;
    WriteState new_state;
    CommitSequence commit_sequence{};
    SessionId new_session_id;
  };
  struct DeferredChange {
    StateChange change;
    std::uint32_t capture_number;  // Of the last capture that started before it.
  };

  struct ReservedRange {
    WriteId first_id;
    WriteId last_id;
    std::size_t memory_size;  // When its write sets were reserved.
  };
  struct Reservation {
    void add_range(const ReservedRange& range);

    WriteSetList write_sets;
    std::vector<ReservedRange> ranges;  // Each has write sets that were reserved together.
    ReservedRange total;
  };

  WriteSet& update_state(WriteSet& write_set) const {
    if (has_deferred_changes()) [[unlikely]]
      apply_deferred_changes(write_set);
    return write_set;
  }

  [[nodiscard]] Transaction& get_transaction(SessionId session_id);
  // Returns null if there is no skip pointer, or if its target has another state than `write_set`.
  [[nodiscard]] const WriteSet* find_skip_target(const WriteSet& write_set, TreeId tree_id,
                                                 std::string_view key) const;
  void add_key_changes(Transaction& transaction, std::uint64_t key_change_mask);
  void add_to_capture(WriteSet& write_set) const;
  void erase_transaction(SessionId session_id);
  // Calls `shrink`, which removes undo of a reserved write set, and updates the totals.
  void shrink_undo(WriteSet& write_set, absl::FunctionRef<void()> shrink);
  void add_to_transaction(std::shared_ptr<WriteSet> write_set);

  // Defined in transaction_table_states.cpp.

  // `write_sets` are those to which `change` applies.
  void change_state(WriteSetSpan write_sets, const StateChange& change);
  void apply_change(WriteSet& write_set, const StateChange& change) const;
  void record_drops(const Transaction& transaction, CommitSequence commit_sequence);
  void apply_deferred_changes(WriteSet& write_set) const;
  // Changes all write sets of the session's transaction.
  void set_state(SessionId session_id, WriteState state, CommitSequence commit_sequence,
                 SessionId new_session_id);
  void truncate_transaction(SessionId session_id, std::size_t write_set_count,
                            const WriteSet& first_removed);
  // Gives the open write sets from `first_write_id` on `state`, moves them to `output`, newest
  // first, and returns their memory size. Precondition: has_open_writes().
  std::size_t undo_open_write_sets(SessionId session_id, WriteId first_write_id, WriteState state,
                                   WriteSetList& output);
  // Changes the session's reserved write sets, if any, and removes them from the session.
  [[nodiscard]] Reservation take_reservation(SessionId session_id, WriteState state,
                                             SessionId new_session_id);

  std::function<void()> on_change_deferred_;
  std::size_t max_immediate_count_;
  std::deque<DeferredChange> deferred_changes_;  // The unfinished ones, oldest first.
  std::uint32_t deferred_change_count_ = 0;      // Including the finished ones.
  TransactionEndCounter end_counter_;
  WriteSetIndex index_;
  SessionMap<Transaction> transactions_;
  // For each bit of Transaction::key_change_mask, the number of transactions that have it.
  std::array<std::uint32_t, 64> key_changer_counts_{};
  absl::btree_map<SessionId, Reservation> reservations_;
  std::deque<PendingCommit> pending_commits_;                   // In log order.
  std::deque<std::shared_ptr<WriteSet>> published_write_sets_;  // In commit order.
  std::uint64_t purged_count_ = 0;  // Of the write sets that have left that queue.
  // The published write sets from a checkpoint or an image, which precede those above.
  absl::btree_multimap<CommitSequence, std::shared_ptr<WriteSet>> restored_write_sets_;
  absl::btree_set<WriteId> compacted_ids_;  // Reserved write sets that may have chunks to free.
  absl::btree_multimap<TreeId, std::size_t> recording_limits_;
  absl::flat_hash_map<TreeId, CommitSequence> drop_sequences_;
  std::deque<TreeId> dropped_ids_;  // Its keys, oldest first.
  std::weak_ptr<WriteSetCapture> capture_;
  std::uint32_t capture_number_ = 0;
  std::size_t memory_size_ = 0;
  std::uint64_t written_size_ = 0;
  // These two follow a deferred change as each write set gets it.
  mutable std::size_t retained_size_ = 0;
  mutable std::size_t checkpoint_size_ = 0;
  std::size_t catalog_writer_count_ = 0;
  std::uint64_t catalog_version_ = 0;
  mutable std::uint64_t visit_count_ = 0;
};

}  // namespace holdfast
