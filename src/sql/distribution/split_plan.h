#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "sql/cache/plan_cache.h"

namespace holdfast::sql {

// Collects rows in types/storage_encoding.h, up to kMaxTransferSize.
class EncodingSink final : public RowSink {
 public:
  explicit EncodingSink(ExecutionContext& context) : runtime_(context) {}

  void start_result(const std::shared_ptr<const StatementDescription>& /*description*/) override {}
  bool write_row(std::span<const Value> row) override;
  std::string take_rows() { return std::exchange(rows_, {}); }

 private:
  StatementRuntime runtime_;
  std::string rows_;
};

// The plans of the parts of one query; see query_splitter.h.
//
// With SKIP LOCKED and LIMIT, a pair must not keep rows locked that the query does not return. So
// each first sends its candidates without keeping their locks. The origin finds which of them the
// query would consume, and the pairs then lock these *quotas*. A pair that can apply the LIMIT
// itself locks that many of its first rows, and any other the rows with those keys.
struct SplitPlan {
  std::string text;  // They hold its literals as constants.
  PreparedPlanPtr merge_plan;
  std::vector<PreparedPlanPtr> fragment_plans;
  std::map<std::size_t, PreparedPlanPtr> quota_fragment_plans;  // By the index of their fragment.
  PreparedPlanPtr quota_merge_plan;                             // Null unless there is one.

  // Returns this pair's encoded rows of each fragment. Precondition: the query's tables are locked.
  [[nodiscard]] std::vector<std::string> run_fragments(std::span<const Value> parameters,
                                                       ExecutionContext& context) const;
  // `rows` has those of all pairs. Throws kRowsRequired unless they are the final ones.
  void require_locked_rows(std::span<const Value> parameters, std::span<const Value> rows,
                           ExecutionContext& context) const;
};

// `whole_plan`, which serves `statement`, keeps the latest result. May suspend.
std::shared_ptr<const SplitPlan> get_split_plan(const StatementData& statement,
                                                PreparedPlan& whole_plan,
                                                std::span<const Value> parameters,
                                                SampleCache& samples, ExecutionContext& context);

}  // namespace holdfast::sql
