#pragma once

// Builds an index beside writers, under a SHARE UPDATE EXCLUSIVE lock: builds from a snapshot,
// applies the later commits in *rounds*, and stops commits for the last round. Not for a
// transaction snapshot. For the write thread.

#include <optional>

#include "sql/ddl/index_builder.h"
#include "sql/ddl/writer_throttle.h"
#include "txn/index_build_lock.h"
#include "txn/index_build_progress.h"

namespace holdfast::sql {

inline constexpr Duration kFirstFinalRoundTimeout = std::chrono::milliseconds(20);

// The parts of build_index_concurrently(). Every function may suspend.
class ConcurrentIndexBuild {
 public:
  // The index has the rows of the pinned snapshot `indexed_sequence`, or none if that is absent.
  // Releases the session's provisional lock.
  ConcurrentIndexBuild(CatalogEditor& editor, const TableDefinition& table, ObjectId index_id,
                       std::optional<CommitSequence> indexed_sequence);

  // Precedes the others if the index has no rows.
  void scan_table();
  // Each round applies what was committed during the previous one, for as long as that shrinks.
  void catch_up();
  // Catches up until the table's present writers have ended. Returns whether it then has the
  // provisional SHARE lock.
  bool wait_for_writers();
  // Makes one attempt to complete the index behind its gate, which then lasts until the commit.
  [[nodiscard]] bool try_finish_behind_gate(Duration gate_timeout, Duration round_timeout);
  // Both complete the index. A gate stops no statement, but lasts until the commit, which a client
  // must not be able to delay.
  void finish_behind_gate();
  void finish_under_table_lock();
  // Leaves the incomplete index to a later step of the transaction, and returns that one's
  // `indexed_sequence`. Releases the provisional lock.
  CommitSequence suspend_build();

  [[nodiscard]] CommitSequence get_indexed_sequence() const {
    return changes_.get_snapshot_sequence();
  }

 private:
  std::size_t apply_changes();
  void count_steps(std::size_t step_count);
  void release_expired_lock();
  // Precondition: the provisional lock stops commits. Returns whether it has lasted.
  bool run_final_round(Duration timeout);
  void repeat_final_round(absl::FunctionRef<void()> stop_commits);

  ExecutionContext& context_;
  DataAccess& access_ = context_.access;
  EventLoop& loop_ = access_.get_scheduler().get_loop();
  IndexBuildId build_id_;
  IndexBuilder builder_;
  std::optional<TimePoint> lock_deadline_;  // Set while a final round holds the provisional lock.
  WriterThrottle throttle_;
  IndexBuildRegistration registration_;
  ChangeFeed changes_;
};

}  // namespace holdfast::sql
