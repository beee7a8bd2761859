#pragma once

#include "txn/data_access.h"
#include "txn/transaction_handle.h"

namespace holdfast {

// While it exists, the lock requests, reads and writes of a worker's statement go into a WriteList.
// Whatever would need the write thread throws WriteListAbandoned instead.
class ListRecording {
 public:
  // Precondition: `access` is on a worker, and has not written.
  explicit ListRecording(DataAccess& access);
  ListRecording(const ListRecording&) = delete;
  ListRecording& operator=(const ListRecording&) = delete;
  ~ListRecording();

  // Returns whether the write thread has applied the list. May suspend. Must be the last call.
  [[nodiscard]] bool submit_list();

 private:
  DataAccess& access_;
  TransactionHandle& handle_;
  WorkerLink::PooledList list_;
  Snapshot read_snapshot_;
  WriteId write_id_limit_;
};

}  // namespace holdfast
