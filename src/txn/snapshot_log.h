#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "txn/attempt_table.h"
#include "txn/lock_request.h"

namespace holdfast {

// The snapshots that the statements of a step's routines take at READ COMMITTED. A restart of the
// step *replays* them, so that it requests the same locks in the same order.
//
// Each entry has a hash of the locks that the step has requested before it.
// Invariant: the session has held those locks since before the entry's snapshot, except for the
// advisory locks that set_needs_replay() is about. So a restart with an equal hash misses no commit
// of a former holder. The replay ends at the first other hash, and at the first snapshot that
// precedes a commit which the restart has seen. Its later statements take new snapshots.
//
// The log belongs to the thread that runs the step. Only a callback may suspend.
class SnapshotLog {
 public:
  // The state at the start of a subtransaction or of a write list.
  struct Position {
    std::size_t entry_count;
    std::size_t inserted_key_count;
    std::uint64_t row_lock_count;
    std::uint64_t lock_hash;
  };

  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }
  void start_replay(const MirroredAttempt& attempt);

  // For a lock with transaction scope.
  void add_lock(const LockRequest& request);
  // For a table lock of a nested statement's plan.
  void add_table_lock(TreeId table_id, LockMode mode);
  // For the acquisition or the release of a session-level advisory lock.
  void add_session_lock(std::string_view key, LockMode mode);
  // A restart may generate another key. Its locks have no former holder, so they are not hashed.
  void add_inserted_key(TreeId tree_id, std::string_view key);
  // The step has read a version of `sequence`, or has used that snapshot.
  void observe_commit(CommitSequence sequence);

  // These two enclose the statements of one call of a volatile routine.
  void enter_routine(CommitSequence caller_sequence);
  void leave_routine();
  // Returns the snapshot of the client's statement while a routine has replaced it.
  [[nodiscard]] std::optional<CommitSequence> find_outer_sequence() const;

  // Passes the next snapshot of the earlier attempt to `restore`. If there is none, or that returns
  // false, logs `new_sequence` instead.
  void choose_snapshot(CommitSequence new_sequence,
                       absl::FunctionRef<bool(CommitSequence)> restore);
  // For a snapshot that precedes the grant of a write list's locks. The second function gives all
  // such entries a snapshot that follows the list.
  void add_pending_snapshot();
  void set_pending_snapshots(CommitSequence sequence);

  [[nodiscard]] Position get_position() const;
  // Forgets what follows `position`, and ends a replay. If locks are released, mirror_entries()
  // must follow in the same frame.
  void roll_back_to(const Position& position);
  // Like roll_back_to(), but keeps the entries of a subtransaction that has locked no row, because
  // a restart probably repeats its failure.
  void roll_back_subtransaction(const Position& position);
  // Discards the entries that were not replayed.
  void end_replay();

  // Whether an earlier attempt has released an advisory lock that this one has yet to release. No
  // statement with a new snapshot then reads what that lock has protected.
  void set_needs_replay(bool needs_replay) { needs_replay_ = needs_replay; }
  // Returns whether a statement has taken a new snapshot nevertheless.
  [[nodiscard]] bool has_lost_snapshot() const { return has_lost_snapshot_; }

  [[nodiscard]] bool has_unmirrored_changes() const {
    return get_complete_count() != mirrored_count_ || has_unmirrored_truncation_;
  }
  // Returns whether the next record would be too large to wait for a lock or a write.
  [[nodiscard]] bool is_mirroring_due() const;
  // Write thread. Accompanies a lock, a write or the release of a lock.
  void mirror_entries(AttemptTable& attempts, SessionId session_id);

 private:
  // Part of the stream format.
  struct Entry {
    std::uint64_t hash;
    CommitSequence sequence;
  };

  [[nodiscard]] std::uint64_t get_hash() const { return lock_hash_ ^ session_lock_hash_; }
  [[nodiscard]] std::size_t get_complete_count() const { return entries_.size() - pending_count_; }
  [[nodiscard]] bool has_inserted_key(std::uint64_t key_hash) const;
  bool append_entry(CommitSequence sequence);
  void truncate_entries(std::size_t count);

  bool is_enabled_ = false;
  bool has_inherited_snapshot_ = false;
  bool needs_replay_ = false;
  bool has_lost_snapshot_ = false;
  bool has_unmirrored_truncation_ = false;
  std::uint32_t routine_depth_ = 0;
  CommitSequence outer_sequence_{};
  CommitSequence observed_sequence_{};
  std::uint64_t lock_hash_ = 0;
  std::uint64_t session_lock_hash_ = 0;  // No rollback releases these locks.
  std::uint64_t row_lock_count_ = 0;     // Also counts advisory and explicit table locks.
  std::vector<Entry> entries_;
  std::size_t next_index_ = 0;                // The entries from here on have yet to be replayed.
  std::size_t pending_count_ = 0;             // This many entries at the end have no snapshot yet.
  std::size_t mirrored_count_ = 0;            // The AttemptTable has this many entries.
  std::vector<std::uint64_t> inserted_keys_;  // Hashes.
  absl::flat_hash_map<std::uint64_t, std::size_t> inserted_indexes_;  // May be outdated.
};

}  // namespace holdfast
