#pragma once

// Runs a writing or locking plan on its worker, through a write list. See txn/README.md.

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>

#include "sql/execution_context.h"
#include "sql/statement_result.h"

namespace holdfast::sql {

// Lets a plan whose lists mostly fail, such as the update of a hot row, start on the write thread.
class SpeculationBackoff {
 public:
  // Returns whether the next execution should record a list.
  [[nodiscard]] bool take_permission() {
    if (skip_count_ == 0) return true;
    --skip_count_;
    return false;
  }
  void record_success() { failure_score_ -= std::min(failure_score_, 2U); }
  void record_failure() {
    failure_score_ = std::min(failure_score_ + 1, kFreeFailureCount + kMaxExponent);
    if (failure_score_ > kFreeFailureCount)
      skip_count_ = 1U << (failure_score_ - kFreeFailureCount);
  }

 private:
  static constexpr unsigned kFreeFailureCount = 3;
  static constexpr unsigned kMaxExponent = 6;

  unsigned failure_score_ = 0;
  unsigned skip_count_ = 0;
};

// Calls `run` while `context.access` records a list, and submits that list. If it is applied,
// passes the rows to `sink`, and returns true or throws the SqlException of `run`. Otherwise
// returns false, and nothing is left of the run but the counter values that it has drawn.
[[nodiscard]] bool try_run_speculatively(SpeculationBackoff& backoff, ExecutionContext& context,
                                         RowSink& sink, absl::FunctionRef<void(RowSink&)> run);

}  // namespace holdfast::sql
