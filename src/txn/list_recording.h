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

  // Returns whether the write thread has applied the list. May suspend. Ends the recording.
  [[nodiscard]] bool submit_list();
  // Returns whether another list would probably choose other rows than this refused one.
  [[nodiscard]] bool has_claims() const { return !list_->get_claims().empty(); }

 private:
  DataAccess& access_;
  TransactionHandle& handle_;
  WorkerLink::PooledList list_;
  Snapshot read_snapshot_;
  WriteId write_id_limit_;
};

}  // namespace holdfast
