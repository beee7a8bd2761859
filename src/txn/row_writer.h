#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "txn/drawn_values.h"
#include "txn/lock_client.h"
#include "txn/write_list.h"

namespace holdfast {

enum class InsertResult : std::uint8_t {
  kDuplicate,
  kNewKey,
  kReusedKey,  // It has replaced a tombstone, so a snapshot may still see an earlier entry.
  // Like kReusedKey, and another transaction published the tombstone after the snapshot.
  kReusedKeyAfterSnapshot,
};

// Chooses object ids, where several pairs must agree on them.
class IdSource {
 public:
  virtual ~IdSource() = default;

  // `next_id` exceeds every id that this pair has used.
  virtual TreeId choose_id(TreeId next_id) = 0;
};

// Everything that one statement changes in the store. The caller never undoes anything.
//
// A write first waits for other writers of the key and for locks that conflict with the stated
// mode, and may throw as LockClient does. Afterwards the entry is locked implicitly. It throws
// 54000 for an oversized key or value. Arguments must not point into an Entry.
//
// It runs on the write thread, or on a worker that records a write list.
class RowWriter {
 public:
  RowWriter(StatementTask& task, VersionResolver& resolver, TransactionQuota& quota,
            LockClient& locks)
      : task_(task), resolver_(resolver), quota_(quota), locks_(locks) {}

  // Returns false, and writes nothing, if a kCurrent read would find the key. Mode kForUpdate.
  [[nodiscard]] bool insert_entry(TreeId tree_id, std::string_view key, std::string_view value,
                                  ConflictUse use = ConflictUse::kLock) {
    return write_entry(WriteKind::kInsert, tree_id, key, value, use) != InsertResult::kDuplicate;
  }
  // Like insert_entry(). A write list is refused unless the result is kNewKey.
  [[nodiscard]] InsertResult try_insert_entry(TreeId tree_id, std::string_view key,
                                              std::string_view value,
                                              ConflictUse use = ConflictUse::kLock) {
    return write_entry(WriteKind::kInsertNewKey, tree_id, key, value, use);
  }
  // Like insert_entry() for some of the leading `entries`, if they ascend from the end of the user
  // tree, but several times faster. Returns their number, which may be 0.
  std::size_t append_entries(TreeId tree_id, std::span<const KeyValue> entries);
  // Inserts or overwrites. Mode kForNoKeyUpdate.
  void put_entry(TreeId tree_id, std::string_view key, std::string_view value);
  // Mode kForUpdate. Has no effect if the key is absent.
  void erase_entry(TreeId tree_id, std::string_view key);
  // These two are for RowTracker. The first writes a tombstone even if the key is absent. The
  // second uses a further write set, whose undo keeps the version that the command has put.
  void put_tombstone(TreeId tree_id, std::string_view key) {
    write_entry(WriteKind::kPutTombstone, tree_id, key, {});
  }
  void erase_keeping_version(TreeId tree_id, std::string_view key) {
    write_entry(WriteKind::kEraseKeepingVersion, tree_id, key, {});
  }

  // For logical replication: see ChangeLogger. Each change follows the descriptions that it names,
  // and shares the outcome of the command's writes.
  void log_description(const LoggedDescriptionPtr& description);
  void log_change(std::string_view bytes);

  // Returns a new id for a tree, a counter or a catalog object. A rollback drops its data.
  TreeId allocate_id();
  void set_id_source(IdSource* source) { id_source_ = source; }
  // Drops the tree and the counter of `id` once the transaction is published and no snapshot can
  // read them.
  void drop_id(TreeId id);

  // Counters ignore transactions, but the commit makes the change durable. Never suspends.
  void set_counter(TreeId id, std::optional<std::int64_t> value);
  // Replaces the counter's value with `compute_next` of it, and returns the result, or nothing if
  // the counter is absent. A statement whose list was refused gets the same values again.
  [[nodiscard]] std::optional<std::int64_t> advance_counter(
      TreeId id, absl::FunctionRef<std::int64_t(std::int64_t)> compute_next);
  // Called once the statement does not run again.
  void discard_drawn_values() { drawn_values_.clear(); }

  // Like open_write_set(), but also for a write list.
  void require_commit_record();
  // Returns the command's write set, and opens it if needed, which gives the transaction a commit
  // record.
  WriteId open_write_set();
  // Unique among the transactions that have writes. The session id is not: a prepared transaction
  // outlasts its use of the session. Opens a write set if there is none.
  [[nodiscard]] WriteId get_first_write_id();
  // Returns whether the transaction has written to the system tree `tree_id`.
  [[nodiscard]] bool has_written_tree(TreeId tree_id) const;
  // Returns whether the statement has tried to write an entry.
  [[nodiscard]] bool has_written_entry() const { return has_written_entry_; }
  // Starts a new command, so that reads see the statement's writes so far.
  void advance_command();

  // Makes the open write set `write_id` that of the command.
  void continue_command(WriteId write_id) { current_write_id_ = write_id; }
  // Makes a write of `list`, unless it would have to wait or has another result than was assumed.
  // Returns whether it has. Never suspends.
  [[nodiscard]] bool try_apply_write(const WriteList& list,
                                     const WriteList::Operation& write) HOLDFAST_ON_WRITE_THREAD;

 private:
  // The result is meaningful for an insert.
  InsertResult write_entry(WriteKind kind, TreeId tree_id, std::string_view key,
                           std::string_view value, ConflictUse use = ConflictUse::kLock);
  InsertResult wait_and_write(WriteKind kind, const WriteRecord& record,
                              ConflictUse use) HOLDFAST_ON_WRITE_THREAD;
  WriteRecord make_record(WriteKind kind, TreeId tree_id, std::string_view key,
                          std::string_view value) HOLDFAST_ON_WRITE_THREAD;
  [[nodiscard]] LockRequest make_request(WriteKind kind, TreeId tree_id,
                                         std::string_view key) const;
  // `replaced` is the version that a kCurrent read finds in `slot`, or null. Does not suspend.
  void store_version(TreeSlot& slot, const WriteRecord& record,
                     const Entry* replaced) HOLDFAST_ON_WRITE_THREAD;
  WriteId open_second_write_set() HOLDFAST_ON_WRITE_THREAD;
  std::int64_t draw_for_list(WriteList& list, TreeId id,
                             absl::FunctionRef<std::int64_t(std::int64_t)> compute_next);

  StatementTask& task_;
  VersionResolver& resolver_;
  TransactionQuota& quota_;
  LockClient& locks_;
  IdSource* id_source_ = nullptr;  // May be null.
  std::optional<WriteId> current_write_id_;
  std::optional<WriteId> second_write_id_;  // Of erase_keeping_version().
  DrawnValues drawn_values_;
  // The counts of lock waits and of strong table releases at the last of those.
  std::pair<std::uint64_t, std::uint64_t> draw_counts_;
  bool has_written_entry_ = false;
};

}  // namespace holdfast
