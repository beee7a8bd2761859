#pragma once

#include <cstdint>
#include <exception>
#include <vector>

#include "replication/node_context.h"
#include "storage/page_store.h"

namespace holdfast {

// Verifies the data file in the background, at once and then every verification_interval, so that
// damage to a cold page is found while a peer still has an intact copy.
//
// A failure is recorded and not thrown: nothing has needed the page yet, so a node that no peer can
// replace keeps serving.
class DataVerifier {
 public:
  DataVerifier(NodeContext& context, PageStore& store);

  // Notes damage that a transfer to another node has found. For a page that has been repaired, it
  // starts a verification instead, because the transfer may have read an earlier checkpoint.
  void record_failure(const std::exception_ptr& failure);

  // For a node that no peer can replace: tries to rewrite the damaged page from memory, in the
  // background. A success clears the failure and starts the verification again.
  void start_repair();

  // Returns the CorruptionError or DiskError that was found, or null.
  [[nodiscard]] const std::exception_ptr& get_failure() const { return failure_; }
  [[nodiscard]] std::uint64_t get_completed_pass_count() const { return completed_pass_count_; }

 private:
  void run_passes();
  void repair_page();
  // Returns false if damage remains.
  bool repair_all_pages();

  NodeContext& context_;
  PageStore& store_;
  std::exception_ptr failure_;
  std::exception_ptr attempted_failure_;  // That of the last repair.
  std::uint64_t completed_pass_count_ = 0;
  bool has_repaired_page_ = false;  // Since the last complete pass.
  std::vector<storage::PageLocation> repaired_locations_;
  Task task_;
  Task repair_task_;
};

}  // namespace holdfast
