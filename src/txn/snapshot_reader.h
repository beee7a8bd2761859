#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "storage/tree_access.h"
#include "txn/entry_buffer.h"
#include "txn/lock_client.h"
#include "txn/version_resolver.h"

namespace holdfast {

// One statement's snapshot and reads. They run on the current thread, and a worker calls the write
// thread only for what it cannot read. A read may suspend, and may throw SqlException for a cancel,
// a timeout, a deadlock or an expired snapshot.
class SnapshotReader {
 public:
  // kShared: the snapshot belongs to the transaction or to a cursor, and never changes.
  enum class SnapshotOwner : std::uint8_t { kStatement, kShared };

  SnapshotReader(StatementTask& task, VersionResolver& resolver, LockClient& locks,
                 SnapshotOwner owner)
      : task_(task),
        resolver_(resolver),
        locks_(locks),
        owns_snapshot_(owner == SnapshotOwner::kStatement) {
    task.pin_snapshot(resolver.get_snapshot_sequence());
  }

  std::optional<Entry> read_entry(TreeId tree_id, std::string_view key, ReadMode mode);
  // A kCurrent read. For the write thread or a write list, like the next function.
  std::optional<Entry> read_conflict(TreeId tree_id, std::string_view key, ConflictUse use);
  // Returns whether a kCurrent read finds `key`, and then holds kForKeyShare on it. Callers that
  // insert an absent key do not deadlock, because they wait for its eraser one at a time.
  bool lock_key_if_present(TreeId tree_id, std::string_view key);
  // Makes reads, writes and scans that start at `keys` faster, if they follow soon. Worthwhile for
  // two or more unrelated keys. Never suspends, and leaves every Entry valid. Returns whether
  // a page is not cached, and then starts to read it.
  bool prefetch_entries(std::span<const TreeKey> keys) const;
  // Returns whether another transaction has written or erased `key` and published that after the
  // statement's snapshot.
  bool has_changed_since_snapshot(TreeId tree_id, std::string_view key);
  // Likewise for any key of `range`, after waiting for the writers in it. For the write thread.
  bool has_range_changed(TreeId tree_id, const KeyRange& range);
  // Returns whether the transaction has written or erased `key` in the write set `first_write_id`
  // or a later one. Never waits for a lock.
  bool has_written_key(TreeId tree_id, std::string_view key, WriteId first_write_id);

  // Counters ignore transactions. Never suspends on the write thread.
  [[nodiscard]] std::optional<std::int64_t> get_counter(TreeId id);
  // Counts the entries of all transactions, including erased ones not yet purged. For planning.
  [[nodiscard]] std::uint64_t estimate_entry_count(TreeId tree_id) const;
  // Returns a value if every transaction and snapshot sees the same kCatalogTree. While the value
  // is unchanged, so is the catalog.
  [[nodiscard]] std::optional<std::uint64_t> get_stable_catalog_version() const;

  // Together these reproduce the statement's view for a cursor.
  [[nodiscard]] CommitSequence get_snapshot_sequence() const {
    return has_snapshot() ? resolver_.get_snapshot_sequence() : CommitSequence{};
  }
  [[nodiscard]] WriteId get_write_id_limit() const { return resolver_.get_write_id_limit(); }
  [[nodiscard]] bool has_own_snapshot() const { return owns_snapshot_ && has_snapshot(); }
  // Replaces the snapshot with the latest one if it belongs to this statement alone, as after a
  // wait for a table lock under READ COMMITTED. Has no effect on a transaction's or a cursor's
  // snapshot.
  void refresh_snapshot();
  // For two-phase locking, which reads the latest versions: the statement stops retaining undo,
  // also while it waits, and no entry is newer than its snapshot. Has no effect after
  // keep_snapshot().
  void release_snapshot();
  // Makes Entry::is_newer_than_snapshot report at least the commits from now on.
  void keep_snapshot();
  // Like keep_snapshot(), and the snapshot never changes afterwards.
  void fix_snapshot() {
    keep_snapshot();
    owns_snapshot_ = false;
  }
  // Returns the statement's own snapshot to `sequence`, which the caller retains, unless that has
  // expired or `is_usable()` is false there.
  void restore_snapshot(CommitSequence sequence, absl::FunctionRef<bool()> is_usable);
  // Throws 72000 if the snapshot has expired. Must follow the last suspension of a read.
  void check_snapshot() const { resolver_.check_snapshot(kFirstUserTree, ReadMode::kSnapshot); }

 private:
  friend class NestedView;
  friend class Scanner;

  // No commit is newer than a released snapshot.
  static constexpr CommitSequence kNoSnapshot = SnapshotHorizon::kUnbounded;

  [[nodiscard]] bool has_snapshot() const {
    return resolver_.get_snapshot_sequence() != kNoSnapshot;
  }
  bool find_entry(TreeLookup& lookup, TreeId tree_id, ReadMode mode, Entry& entry,
                  ConflictUse use = ConflictUse::kLock) HOLDFAST_ON_WRITE_THREAD;

  // For a worker. Defined in worker_reads.cpp.
  [[nodiscard]] static bool may_have_written_key(TransactionHandle& handle, TreeId tree_id,
                                                 std::string_view key, WriteId first_write_id);
  std::optional<Entry> copy_entry(WorkerLink& link, TreeId tree_id, std::string_view key,
                                  ReadMode mode);
  // These two append the visible version, if any. They return false if only the write thread can.
  bool copy_visible_version(WorkerLink& link, TreeId tree_id, const storage::NodeEntry& stored,
                            ReadMode mode, EntryBuffer& buffer) const;
  bool copy_recent_version(WorkerLink& link, TreeId tree_id, const storage::NodeEntry& stored,
                           ReadMode mode, EntryBuffer& buffer) const;

  // For a worker that records a write list. Defined in list_recording.cpp.
  WriteId resolve_write_id_limit(const TransactionHandle& handle);
  std::optional<Entry> read_for_list(TransactionHandle& handle, TreeId tree_id,
                                     std::string_view key, ReadMode mode);
  static void record_read(TransactionHandle& handle, TreeId tree_id, const LockTarget& target,
                          ReadMode mode, std::size_t entry_count);

  StatementTask& task_;
  VersionResolver& resolver_;
  LockClient& locks_;
  bool owns_snapshot_;
  bool keeps_snapshot_ = false;
  EntryBuffer point_buffer_;  // Owns the bytes of the last read_entry() result on a worker.
};

}  // namespace holdfast
