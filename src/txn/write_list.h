#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/latch.h"
#include "txn/change_logger.h"
#include "txn/lock_request.h"
#include "txn/version_resolver.h"

namespace holdfast {

class ListCommitter;
class SnapshotLog;

enum class WriteKind : std::uint8_t {
  kInsert,
  kInsertNewKey,  // In a list, its caller has assumed InsertResult::kNewKey.
  kPut,
  kErase,
  kEraseKeepingVersion,
  kPutTombstone,
};

constexpr bool is_insert(WriteKind kind) { return kind <= WriteKind::kInsertNewKey; }
constexpr bool has_payload(WriteKind kind) { return kind <= WriteKind::kPut; }
constexpr LockMode get_lock_mode(WriteKind kind) {
  return kind == WriteKind::kPut ? LockMode::kForNoKeyUpdate : LockMode::kForUpdate;
}

// The lock requests, reads and writes of a statement that has run on a worker, on the assumption
// that none of them meets another transaction. The write thread applies all of them if that is
// true, and otherwise none: see write_list_applier.h. No function suspends.
class WriteList {
 public:
  // While a list is recorded, its commands have the write ids from this one on.
  static constexpr WriteId kFirstWriteId{std::uint64_t{1} << 62};

  struct Operation {
    enum class Kind : std::uint8_t { kLock, kRead, kWrite, kOpenWriteSet, kLogChange };

    Kind kind;
    std::uint8_t mode;  // A LockMode, a ReadMode or a WriteKind.
    LockTarget::Kind target_kind;
    bool
        is_locked : 1;  // Of a write: the transaction has a lock for it, or gets one from the list.
    bool waits_for_writers : 1;  // Of a lock: it precedes a kLocking read.
    TreeId tree_id;
    std::uint16_t command_number;
    // The key or the begin of the range, and then the value or the end, start at this byte.
    std::uint16_t offset;
    std::uint16_t key_size;
    std::uint16_t value_size;
  };

  // Counter values that were drawn after a lock request of the list must exceed those of the lock's
  // earlier holders. That is so if either assumption holds.
  struct CounterAssumption {
    // No transaction has ended since: see TransactionEndCounter.
    TransactionEndCounts end_counts;
    // No other statement has drawn since: each counter has the given value. Absent if one has.
    std::optional<absl::InlinedVector<std::pair<TreeId, std::int64_t>, 2>> last_values;

    void add_draw(TreeId counter_id, std::int64_t previous_value, std::int64_t value);
  };

  // What the list assumes and does besides its operations.
  struct Header {
    SessionId session_id{};
    SavepointNumber savepoint_number{};
    // No entry that was read may have changed after this commit.
    CommitSequence read_sequence = SnapshotHorizon::kUnbounded;
    // The values of WriteThreadView that must not have changed.
    std::optional<std::uint64_t> catalog_version;
    std::optional<std::uint64_t> strong_table_release_count;
    std::optional<CommitSequence> mirrored_snapshot;  // For the AttemptTable.
    SnapshotLog* snapshot_log = nullptr;              // If set, its new entries are mirrored.
    ListCommitter* committer = nullptr;               // If set, the transaction then commits.
    bool exposes_locks = false;  // It has a kNoWait request: see LockState::get_held_keys().
    bool is_partial = false;     // The statement continues in another list.
    // The write set that an earlier list has opened for this one's first command.
    std::optional<WriteId> continued_write_id;
    std::optional<CounterAssumption> counter_assumption;
  };

  void reset(SessionId session_id, SavepointNumber savepoint_number);
  // Empties an applied partial list, so that its statement can continue.
  void start_next_part();
  // Returns whether the list should be applied before its next read or write. `divisor` lowers the
  // limit.
  [[nodiscard]] bool is_full(std::size_t divisor = 1) const {
    return cost_ > kFullCost / divisor || bytes_.size() > kFullByteCount / divisor;
  }
  [[nodiscard]] Header& edit_header() { return header_; }

  // These throw WriteListAbandoned if the operation does not fit.
  // Precondition: `request` has transaction scope and the list's savepoint number.
  void add_lock(const LockRequest& request, WaitPolicy policy, WriterWait writer_wait);
  // `entry_count` is the approximate number of entries in `target`.
  void add_read(TreeId tree_id, const LockTarget& target, ReadMode mode, std::size_t entry_count);
  void add_write(WriteKind kind, TreeId tree_id, std::string_view key, std::string_view value,
                 bool is_locked);
  // Gives the transaction a commit record, even if the list has no write.
  void add_write_set();
  // See RowWriter for these two. Precondition: the command has a write.
  void add_description(const LoggedDescriptionPtr& description);
  void add_logged_change(std::string_view bytes);

  // A *claim* makes other lists skip a row that this one is about to lock. None may follow a
  // request that could keep the statement from getting to the row.
  [[nodiscard]] bool can_claim_key(TreeId tree_id) const {
    return key_lock_count_ == claimed_lock_count_ &&
           (!has_key_locks() || tree_id == claimed_tree_id_);
  }
  // `slot` is in TransactionManager::claimed_keys. The second follows the row's lock request.
  void add_claim(KeyOwnerTable::SlotIndex slot) { claims_.push_back(slot); }
  void finish_claim(TreeId tree_id) {
    claimed_tree_id_ = tree_id;
    claimed_lock_count_ = key_lock_count_;
  }
  [[nodiscard]] std::span<const KeyOwnerTable::SlotIndex> get_claims() const { return claims_; }

  // Called when the statement takes a snapshot. After a lock or a write, that must include the
  // commits for which those could have waited, so reads of it are validated too.
  void start_snapshot() { validates_snapshot_reads_ |= has_key_locks() || has_writes(); }
  // Called at the return to an earlier snapshot, with the value that the next function had then.
  void restore_snapshot(bool validates_reads) { validates_snapshot_reads_ = validates_reads; }
  [[nodiscard]] bool validates_snapshot_reads() const { return validates_snapshot_reads_; }
  // Ends the current command.
  void advance_command() { command_number_ = next_command_number_; }
  // Above the write ids of the list's writes, and at most those of its later commands.
  [[nodiscard]] WriteId get_next_write_id() const { return make_write_id(next_command_number_); }

  // Returns true only if a lock of the list covers `request`.
  [[nodiscard]] bool has_lock(const LockRequest& request) const;
  // Returns whether the list has a lock other than a table lock.
  [[nodiscard]] bool has_key_locks() const { return key_lock_count_ > 0; }
  [[nodiscard]] bool has_writes() const { return written_tree_mask_ != 0; }
  // Returns whether applying the list would change anything.
  [[nodiscard]] bool has_changes() const { return has_changes_; }
  // Returns false only if the list has no write to `tree_id`.
  [[nodiscard]] bool may_write_tree(TreeId tree_id) const {
    return (written_tree_mask_ & get_written_tree_bit(tree_id)) != 0;
  }
  // Returns the last write of `key` whose write id is below `end_id`, or null.
  [[nodiscard]] const Operation* find_write(TreeId tree_id, std::string_view key,
                                            WriteId end_id) const;

  [[nodiscard]] bool has_write_in(TreeId tree_id, const LockTarget& target, WriteId end_id) const;

  // The applier's result: the write set of each command that has one.
  [[nodiscard]] auto& get_applied_write_ids() const { return applied_write_ids_; }
  [[nodiscard]] const Header& get_header() const { return header_; }
  [[nodiscard]] std::span<const Operation> get_operations() const { return operations_; }
  [[nodiscard]] std::string_view get_bytes() const { return bytes_; }
  [[nodiscard]] std::span<const LoggedDescriptionPtr> get_descriptions() const {
    return descriptions_;
  }
  // In units of the write thread's time for one entry of a read range.
  [[nodiscard]] std::size_t get_cost() const { return cost_; }
  [[nodiscard]] std::string_view get_key(const Operation& operation) const {
    return {bytes_.data() + operation.offset, operation.key_size};
  }
  [[nodiscard]] std::string_view get_value(const Operation& operation) const {
    return {bytes_.data() + operation.offset + operation.key_size, operation.value_size};
  }
  [[nodiscard]] LockTarget get_target(const Operation& operation) const {
    return {operation.target_kind, get_key(operation), get_value(operation)};
  }
  [[nodiscard]] LockRequest get_lock(const Operation& operation) const {
    return {operation.tree_id, LockMode{operation.mode}, LockScope::kTransaction,
            get_target(operation), header_.savepoint_number};
  }
  [[nodiscard]] WriteId get_write_id(const Operation& operation) const {
    return make_write_id(operation.command_number);
  }

 private:
  // One more than an index of `operations_`, or 0 for none.
  using OperationNumber = std::uint16_t;
  static constexpr std::size_t kBucketCount = 256;
  static constexpr std::size_t kFullCost = 16384;  // About 0.4 ms.
  static constexpr std::size_t kFullByteCount = std::size_t{40} << 10;

  [[nodiscard]] WriteId make_write_id(std::uint16_t command_number) const {
    return WriteId{to_integer(kFirstWriteId) + earlier_command_count_ + command_number};
  }
  // The system trees have bits of their own.
  static std::uint64_t get_written_tree_bit(TreeId tree_id) {
    constexpr unsigned kSystemBitCount = to_integer(kTableLockSpace);
    const unsigned id = to_integer(tree_id);
    return std::uint64_t{1} << (id < kSystemBitCount
                                    ? id
                                    : kSystemBitCount + id % (64 - kSystemBitCount));
  }
  static std::size_t get_bucket_index(TreeId tree_id, std::string_view key);
  Operation& add_operation(Operation::Kind kind, std::uint8_t mode, TreeId tree_id,
                           const LockTarget& target, std::size_t cost);
  void clear_operations();
  void index_last_operation();
  // Returns the last lock or write of the single `key` for which `is_match` holds.
  template <typename Predicate>
  const Operation* find_operation(TreeId tree_id, std::string_view key,
                                  const Predicate& is_match) const;

  // The write thread reads these.
  Header header_;
  std::vector<Operation> operations_;
  std::string bytes_;
  std::vector<LoggedDescriptionPtr> descriptions_;
  mutable absl::InlinedVector<WriteId, 1> applied_write_ids_;  // Only of a partial list.

  // A hash table of the writes and of the locks on single keys, chained through `predecessors_`.
  alignas(kFalseSharingSize) std::array<OperationNumber, kBucketCount> buckets_{};
  std::vector<OperationNumber> predecessors_;
  OperationNumber last_range_lock_ = 0;
  std::uint16_t command_number_ = 0;
  std::uint16_t next_command_number_ = 0;
  std::uint64_t earlier_command_count_ = 0;  // Those that have ended in earlier parts.
  std::uint64_t written_tree_mask_ = 0;
  std::size_t cost_ = 0;
  std::uint16_t key_lock_count_ = 0;
  std::uint16_t claimed_lock_count_ = 0;
  TreeId claimed_tree_id_{};
  std::vector<KeyOwnerTable::SlotIndex> claims_;
  bool has_changes_ = false;
  bool validates_snapshot_reads_ = false;
};

}  // namespace holdfast
