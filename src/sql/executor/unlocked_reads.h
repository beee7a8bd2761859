#pragma once

// Serializable reads that take no lock, because a wait would reveal a row that a view hides.
//
// Such a scan reads the snapshot of its step. The transaction keeps the key ranges that it has
// read, and the sum of the hashes of their committed entries. Its commit fails unless the ranges
// still have that sum. Like locks, the ranges outlast ROLLBACK TO SAVEPOINT and a takeover.

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "sql/executor/statement_runtime.h"
#include "txn/key_range.h"

namespace holdfast::sql {

struct UnlockedRange {
  TreeId tree_id{};
  KeyRange keys;
};

// Collects the unlocked reads of one step. Its functions may suspend, and invalidate every Entry.
// Precondition: the step keeps its snapshot.
class UnlockedReadSet {
 public:
  explicit UnlockedReadSet(StatementRuntime& runtime) : runtime_(runtime) {}

  void add_range(TreeId tree_id, const KeyRange& keys);
  void add_key(TreeId tree_id, std::string_view key);
  // For a key that was added, and that a lock now protects: the step uses its latest version
  // instead of the snapshot's.
  void use_latest_version(TreeId tree_id, std::string_view key);

  [[nodiscard]] bool is_empty() const { return !has_reads_; }
  // Passes the reads to the session, and returns whether the step had any.
  bool finish_step() { return has_reads_ && flush_last_batch(); }

 private:
  void flush_batch();
  bool flush_last_batch();

  StatementRuntime& runtime_;
  bool has_reads_ = false;
  std::vector<UnlockedRange> ranges_;  // Since the last flush, like the next two.
  std::size_t batch_size_ = 0;
  std::uint64_t hash_correction_ = 0;
};

// Throws 40001 unless the ranges of `batches`, which SessionServices::add_unlocked_reads() has
// received, are unchanged.
//
// A transaction without writes is serialized at this call. Any other is serialized at its commit
// record, so with `has_writes` the ranges are locked first. That also throws 40001 instead of
// waiting for an open transaction.
void validate_unlocked_reads(std::span<const std::string_view> batches, bool has_writes,
                             DataAccess& access);

}  // namespace holdfast::sql
