#pragma once

#include <deque>
#include <functional>

#include "common/scheduler.h"
#include "storage/page_store.h"
#include "txn/transaction_table.h"

namespace holdfast {

// Removes the traces of rolled-back and purged write sets from the trees, then forgets them.
//
// Batches run in FIFO order. An entry that one batch restores may belong to a later batch, but
// never to an earlier one, so no tree entry outlives a rolled-back write set. Every step is
// idempotent, so a checkpoint may be taken at any point.
class UndoCleaner {
 public:
  // `drop_id` removes the tree and the counter of an id.
  UndoCleaner(Scheduler& scheduler, PageStore& store, TransactionTable& table,
              std::function<void(TreeId)> drop_id);

  void enqueue_rollback(WriteSetList batch) { enqueue_batch(std::move(batch)); }
  // Purges the write sets that were published up to `lsn`, a bounded batch at a time.
  void start_purge(Lsn lsn);
  [[nodiscard]] bool is_purging() const { return is_purging_; }
  // Suspends until every batch is finished.
  void wait_until_idle();

 private:
  void enqueue_batch(WriteSetList batch);
  void enqueue_next_purge();
  void run_batches();
  void clean_batch(const WriteSetList& batch);
  void clean_range(const InsertedRange& range, WriteId newest_write_id);
  void clean_entry(TreeId tree_id, std::string_view key, std::size_t max_entry_size);
  [[nodiscard]] bool is_purged_tombstone(const Version& version) const;

  Scheduler& scheduler_;
  PageStore& store_;
  TransactionTable& table_;
  std::function<void(TreeId)> drop_id_;
  std::deque<WriteSetList> batches_;  // Each is either all rolled back or all purged.
  Lsn purged_lsn_{};
  bool is_purging_ = false;  // `batches_` has a purged batch. It never has two.
  Signal changed_;
  Task task_;
};

}  // namespace holdfast
