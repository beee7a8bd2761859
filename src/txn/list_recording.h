#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "txn/data_access.h"
#include "txn/transaction_handle.h"

namespace holdfast {

// While it exists, the lock requests, reads and writes of a worker's statement go into a WriteList.
// Whatever would need the write thread throws WriteListAbandoned instead.
//
// A statement that fills the list, or scans keys that it has written, applies the list as a *part*
// and continues. If it is then refused or abandoned, the caller must call roll_back_parts().
class ListRecording {
 public:
  // Starts a subtransaction and returns its number, or nothing if a rollback must keep its locks.
  using SavepointSource = absl::FunctionRef<std::optional<SavepointNumber>()>;

  // `start_savepoint` must outlive the recording, and is called before its first part.
  // Precondition: `access` is on a worker, and its command has not written.
  ListRecording(DataAccess& access, SavepointSource start_savepoint);
  ListRecording(const ListRecording&) = delete;
  ListRecording& operator=(const ListRecording&) = delete;
  ~ListRecording();

  // These two suspend, and throw WriteListAbandoned if the part is refused.
  void apply_part();
  void apply_list_if_full(std::size_t divisor = 1) {
    if (list_->is_full(divisor)) [[unlikely]]
      apply_part();
  }
  // Makes apply_part() abandon the list.
  void forbid_parts() { allows_parts_ = false; }
  [[nodiscard]] bool has_applied_part() const { return part_count_ > 0; }
  // See DataAccess. The result records its reads in this list.
  [[nodiscard]] std::unique_ptr<DataAccess> open_latest_snapshot();
  // Returns the id that the write thread has given to the command `write_id` of the list, or else
  // `write_id` itself.
  [[nodiscard]] WriteId resolve_write_id(WriteId write_id) const;

  // Returns whether the write thread has applied the list. May suspend. Ends the recording.
  [[nodiscard]] bool submit_list();
  // Undoes the writes and the locks of the applied parts. May suspend. Ends the recording.
  void roll_back_parts();
  // Returns whether another list would probably choose other rows than this refused one.
  [[nodiscard]] bool has_claims() const { return !list_->get_claims().empty(); }

 private:
  void start_validation();
  void release_claims();
  [[nodiscard]] bool submit_with_snapshots();

  DataAccess& access_;
  TransactionHandle& handle_;
  SavepointSource start_savepoint_;
  WorkerLink::PooledList list_;
  std::optional<Snapshot> read_snapshot_;
  WriteId write_id_limit_;
  WriteId first_write_id_;
  std::optional<std::uint64_t> catalog_version_ =
      handle_.get_link().get_view().stable_catalog_version;
  SnapshotLog::Position log_position_ = handle_.get_snapshot_log().get_position();
  std::optional<SavepointNumber> first_released_number_;
  bool allows_parts_ = true;
  std::size_t part_count_ = 0;
  std::size_t short_part_count_ = 0;
  std::vector<WriteId> applied_write_ids_;  // By command number.
};

}  // namespace holdfast
