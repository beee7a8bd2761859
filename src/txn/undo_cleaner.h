#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>

#include "common/scheduler.h"
#include "storage/page_store.h"
#include "txn/transaction_table.h"

namespace holdfast {

// Removes the traces of rolled-back and purged write sets from the trees, then forgets them.
//
// Three tasks work independently, so that none delays the memory that another frees: for the undo
// records of rollbacks, for their inserted ranges, and for the purge. Rollbacks run in FIFO order:
// an entry that one restores may belong to a later one, but never to an earlier one, so no tree
// entry outlives a rolled-back write set. Every step is idempotent, so a checkpoint may be taken at
// any point.
class UndoCleaner {
 public:
  // `drop_id` removes the tree and the counter of an id.
  UndoCleaner(Scheduler& scheduler, PageStore& store, TransactionTable& table,
              std::function<void(TreeId)> drop_id);

  void enqueue_rollback(WriteSetList batch);
  // Purges the write sets that were published up to `sequence`, a bounded batch at a time.
  void start_purge(CommitSequence sequence);
  [[nodiscard]] bool is_purging() const { return !purged_sets_.empty(); }
  [[nodiscard]] bool is_rolling_back() const {
    return !rollback_batches_.empty() || !scan_batches_.empty();
  }
  // Suspends until every batch is finished.
  void wait_until_idle();

 private:
  void take_purged_sets();
  void run_rollbacks();
  void run_scans();
  void run_purges();
  void forget_write_sets(WriteSetList& write_sets);
  void drop_purged_ids(std::size_t first_index);
  void extend_purge();
  // `on_wait` is called repeatedly while an entry waits for disk space.
  void clean_records(WriteSet& write_set, absl::FunctionRef<void()> on_wait);
  void clean_ranges(const WriteSetList& write_sets);
  void clean_range(TreeId tree_id, std::string_view first_key, std::string_view last_key);
  void clean_entry(TreeId tree_id, std::string_view key, absl::FunctionRef<void()> on_wait);
  [[nodiscard]] bool is_purged_tombstone(const Version& version) const;

  Scheduler& scheduler_;
  PageStore& store_;
  TransactionTable& table_;
  std::function<void(TreeId)> drop_id_;
  CommitSequence purged_sequence_{};
  // A task removes the front of its queue only when it has finished it.
  std::deque<WriteSetList> rollback_batches_;
  std::deque<WriteSetList> scan_batches_;  // At most two: later write sets join the second.
  WriteSetList purged_sets_;
  Signal changed_;
  Task rollback_task_;
  Task scan_task_;
  Task purge_task_;
};

}  // namespace holdfast
