#pragma once

#include <atomic>
#include <cstdint>

#include "common/latch.h"

namespace holdfast {

struct TransactionEndCounts {
  std::uint64_t commit_record_count;
  std::uint64_t rollback_count;
};

// Tells the write thread whether a transaction has written and then released its locks since an
// instant that a worker has observed. Only get_counts() is for any thread.
class alignas(kFalseSharingSize) TransactionEndCounter {
 public:
  void count_commit_record() { ++commit_record_count_; }
  void count_publication() { ++finished_commit_count_; }
  void count_rollback() { ++rollback_count_; }
  void void_pending_commits() { finished_commit_count_ = commit_record_count_; }

  [[nodiscard]] TransactionEndCounts get_counts() const {
    return {commit_record_count_, rollback_count_};
  }
  // Returns whether writes were rolled back since `counts`, or a commit record that was appended
  // since then has been published. Commits are published in the order of their records.
  [[nodiscard]] bool has_transaction_ended(const TransactionEndCounts& counts) const {
    return finished_commit_count_ > counts.commit_record_count ||
           rollback_count_ != counts.rollback_count;
  }

 private:
  std::atomic<std::uint64_t> commit_record_count_ = 0;
  std::atomic<std::uint64_t> rollback_count_ = 0;
  std::uint64_t finished_commit_count_ = 0;
};

}  // namespace holdfast
