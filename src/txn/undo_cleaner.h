#pragma once

#include <deque>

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
  UndoCleaner(Scheduler& scheduler, PageStore& store, TransactionTable& table);

  // `batch` is either all rolled back or all purged.
  void enqueue_batch(WriteSetList batch);
  // Suspends until every batch is finished.
  void wait_until_idle();

 private:
  void run_batches();
  void clean_batch(const WriteSetList& batch);
  void clean_range(const InsertedRange& range, WriteId newest_write_id);
  void clean_entry(TreeId tree_id, std::string_view key, std::size_t max_entry_size);
  [[nodiscard]] bool is_purged_tombstone(const Version& version) const;

  Scheduler& scheduler_;
  PageStore& store_;
  TransactionTable& table_;
  std::deque<WriteSetList> batches_;
  Lsn purged_lsn_{};
  Signal changed_;
  Task task_;
};

}  // namespace holdfast
