#pragma once

#include <cstdint>

#include "engine/worker_pool.h"

namespace holdfast {

// Erases the batches of sql/notifications.h that no listener needs any more. It belongs to the
// write thread of a primary.
class NotificationCleaner {
 public:
  NotificationCleaner(TransactionManager& transactions, const SessionTable& sessions,
                      WorkerPool& workers);

 private:
  void erase_batches_periodically();
  // Returns the last batch, at most `last_number`, that every listener has passed. Suspends.
  [[nodiscard]] std::int64_t fetch_delivered_number(std::int64_t last_number);

  TransactionManager& transactions_;
  const SessionTable& sessions_;
  WorkerPool& workers_;
  Task task_;
};

}  // namespace holdfast
