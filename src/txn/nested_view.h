#pragma once

#include "txn/data_access.h"

namespace holdfast {

// Gives the statements of a routine their own views, through the DataAccess of the calling
// statement. The destructor returns to the caller's view, whose snapshot stays pinned meanwhile and
// which does not include the routine's writes. Unless stated, only start_statement() may suspend,
// and all functions run on one thread.
class NestedView {
 public:
  // What each statement sees beyond the caller's view.
  enum class Mode : std::uint8_t {
    kFixed,      // Nothing.
    kOwnWrites,  // All writes of the transaction.
    kLatest,     // Also all published commits.
  };

  NestedView(DataAccess& access, Mode mode) : access_(access), mode_(mode) {}
  NestedView(const NestedView&) = delete;
  NestedView& operator=(const NestedView&) = delete;
  ~NestedView();

  void start_statement();
  // Follows the table locks of a nested statement. Logs its own snapshot, or returns to that of an
  // earlier attempt if `is_usable()` is true there; see snapshot_log.h. May suspend.
  static void choose_snapshot(DataAccess& access, absl::FunctionRef<bool()> is_usable);

  // For a statement that writes in several steps, each with another DataAccess. The first function
  // returns what the second needs to hide the writes since then from the statement and from its
  // non-volatile routines, or nothing if a write list has yet to get its ids.
  static std::optional<WriteId> save_statement_view(DataAccess& access);
  static void restore_statement_view(DataAccess& access, WriteId write_id_limit);

 private:
  struct CallerView {
    CommitSequence snapshot_sequence;
    WriteId write_id_limit;
    bool owns_snapshot;
    bool keeps_snapshot;
    std::optional<Snapshot> pin;
    bool validates_snapshot_reads;  // See WriteList.
  };

  DataAccess& access_;
  Mode mode_;
  SnapshotLog* log_ = nullptr;        // Set once a statement has logged its snapshot.
  std::optional<CallerView> caller_;  // Absent before the first statement.
};

}  // namespace holdfast
