#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "sql/cache/plan_cache.h"
#include "sql/distribution/fragment_settings.h"

namespace holdfast::sql {

// Collects rows in types/storage_encoding.h, up to kMaxTransferSize. It is full from `page_size`
// on.
class EncodingSink final : public RowSink {
 public:
  explicit EncodingSink(ExecutionContext& context, std::size_t page_size = SIZE_MAX)
      : runtime_(context), page_size_(page_size) {}

  void start_result(const std::shared_ptr<const StatementDescription>& /*description*/) override {}
  bool write_row(std::span<const Value> row) override;
  std::string take_rows() { return std::exchange(rows_, {}); }

 private:
  StatementRuntime runtime_;
  std::size_t page_size_;
  std::string rows_;
};

// The plans of the parts of one query; see query_splitter.h.
//
// With SKIP LOCKED, a pair must not keep rows locked that the query does not return. So
// each first sends its candidates without keeping their locks. The origin finds which of them the
// query would consume, and the pairs then lock these *quotas*. A pair that can apply the LIMIT
// itself locks that many of its first rows, and any other the rows with those keys.
//
// A *traced* statement always locks by keys, and verifies that those rows are unchanged.
struct SplitPlan {
  std::string text;  // They hold its literals as constants.
  PreparedPlanPtr merge_plan;
  std::vector<PreparedPlanPtr> fragment_plans;
  std::map<std::size_t, PreparedPlanPtr> quota_fragment_plans;  // By the index of their fragment.
  PreparedPlanPtr quota_merge_plan;                             // Null unless there is one.
  PreparedPlanPtr traced_merge_plan;  // Null unless it is traced. It reads the locked quotas.
  bool has_confirmation = false;      // See QueryPart for the remaining fields.
  bool claims_all_rows = false;
  bool reads_settings = false;
  SettingNames setting_names;
  SettingNames implicit_setting_names;
  std::vector<std::size_t> claim_indexes;
  std::vector<std::size_t> follower_indexes;

  // Returns this pair's encoded rows of each fragment. Precondition: the query's tables are locked.
  [[nodiscard]] std::vector<std::string> run_fragments(std::span<const Value> parameters,
                                                       ExecutionContext& context) const;
  // Returns the plan that merges `rows`, those of all pairs. Throws kRowsRequired unless they are
  // the final ones.
  [[nodiscard]] PreparedPlanPtr require_locked_rows(std::span<const Value> parameters,
                                                    std::span<const Value> rows,
                                                    ExecutionContext& context) const;
};

// `whole_plan`, which serves `statement`, keeps the latest result. May suspend.
std::shared_ptr<const SplitPlan> get_split_plan(const StatementData& statement,
                                                PreparedPlan& whole_plan,
                                                std::span<const Value> parameters,
                                                SampleCache& samples, ExecutionContext& context);

}  // namespace holdfast::sql
