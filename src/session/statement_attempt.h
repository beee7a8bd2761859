#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "session/attempt_effects.h"

namespace holdfast {

// One run of a session's unfinished step. A new primary starts another, and this class decides all
// that it keeps of the earlier ones:
//
// | of an earlier attempt | in the next one                       | mirrored in     |
// |-----------------------|---------------------------------------|-----------------|
// | Writes                | Undone, but their keys stay locked    | RequestProgress |
// | Locks                 | Kept; see txn/lock_claims.h           | LockState       |
// | Timeouts              | They continue                         | RequestProgress |
// | Snapshot              | Restored, if locks depend on it       | AttemptTable    |
// | Snapshots of routines | Replayed; see txn/snapshot_log.h      | AttemptTable    |
// | Other effects         | Replayed; see AttemptEffects          | AttemptTable    |
//
// It belongs to the step and not to a statement, so all statements that a step runs share it.
class StatementAttempt {
 public:
  explicit StatementAttempt(Session& session) : session_(session) {}

  // Prepares to repeat the step of an earlier primary. Suspends. `has_stored_outcome` runs on the
  // write thread, and returns whether the step is a commit that has made its last write.
  void resume_attempt(absl::FunctionRef<bool()> has_stored_outcome);
  // Ends the step, with or without an error, and starts the first attempt of the next one. The
  // caller marks the session as changed before it suspends.
  void finish_attempt();
  // Forgets what is not mirrored.
  void discard_attempt();
  [[nodiscard]] bool is_resumed() const { return is_resumed_; }

  // Returns whether an earlier attempt has left a lock or a queue entry whose savepoint number is
  // at least `first_number` and below `end_number`.
  [[nodiscard]] bool has_inherited_locks(SavepointNumber first_number,
                                         SavepointNumber end_number) const;

  // Keeps later steps from using the savepoint number of `serial`, which is in terms of
  // SessionCounters::savepoint_count.
  void record_lock_group(std::uint64_t serial) {
    last_group_serial_ = std::max(last_group_serial_, serial);
  }

  [[nodiscard]] AttemptEffects& get_effects();
  // Throws 40001 if the statement has ended without an effect that an earlier attempt has had.
  void check_effects_repeated() {
    if (effects_) effects_->finish_calls();
  }

  // Releases the advisory locks that have no count in the session. The step must not suspend
  // afterwards.
  void release_uncounted_advisory_locks();

  // Makes later attempts use the statement's own snapshot, if it has one. With another, they could
  // request rows out of order, or see the writes of the next holder of a released advisory lock.
  void mirror_snapshot(DataAccess& access);
  // Returns to the mirrored snapshot, if any, unless it has expired or `is_usable()` is false
  // there.
  void restore_snapshot(SnapshotReader& reader, absl::FunctionRef<bool()> is_usable) const {
    if (inherited_snapshot_sequence_)
      reader.restore_snapshot(*inherited_snapshot_sequence_, is_usable);
  }
  // Throws 40001 if that, or the replay of a routine's snapshots, has failed. Precedes the release
  // of an advisory lock.
  void check_snapshot_restored(const SnapshotReader& reader) const;

  // See AccessOptions.
  [[nodiscard]] std::size_t get_restarted_write_size() const;

  // Starts statement_timeout, or in a commit the wait for a standby.
  void start_timeout();
  [[nodiscard]] TimePoint get_timeout_start_time() const;
  // Called when a request arrives `age` after it was first sent.
  void account_for_resend(Duration age);
  // Returns the time from which a commit counts as waiting for a standby.
  [[nodiscard]] TimePoint get_commit_wait_start_time() const;

 private:
  // Returns the snapshot of the client's statement, also inside a routine.
  [[nodiscard]] CommitSequence get_outer_sequence(const SnapshotReader& reader) const;
  [[nodiscard]] TimePoint get_time() const;
  void account_for_takeover(bool is_waiting);

  Session& session_;
  bool is_resumed_ = false;
  std::uint64_t last_group_serial_ = 0;
  std::optional<CommitSequence> inherited_snapshot_sequence_;
  std::vector<SavepointNumber> inherited_lock_numbers_;  // Ascending.
  std::unique_ptr<AttemptEffects> effects_;              // Most steps have none.
};

}  // namespace holdfast
