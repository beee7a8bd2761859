#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/planner/statistics_source.h"
#include "sql/statistics/plan_assumptions.h"

namespace holdfast::sql {

// Measures the data for the planner with the values of one execution, and records what the plan
// then assumes.
class PlanningStatistics final : public StatisticsSource {
 public:
  // `parameters` is empty if the statement is only described.
  PlanningStatistics(ExecutionContext& context, SampleCache& samples,
                     std::span<const Value> parameters)
      : context_(context), samples_(samples), parameters_(parameters) {}

  void start_planning(Sampling sampling) override;
  std::optional<double> count_range_entries(const ScanNode& scan) override;
  std::optional<SampleMatches> count_sample_matches(const TableRelation& table,
                                                    const ExpressionPtr& condition) override;
  std::optional<double> measure_size(const ExpressionPtr& value) override;
  std::optional<ValueDistribution> describe_values(const TableRelation& table,
                                                   const ExpressionList& values) override;
  double count_distinct_keys(const TableDefinition& table, const IndexDefinition& index,
                             std::size_t key_count) override;

  [[nodiscard]] bool was_used() const { return was_used_; }
  // Omits the assumptions whose test costs much of the plan's own time. Returns null if none is
  // left. `plan` must outlive the result.
  [[nodiscard]] std::unique_ptr<PlanAssumptions> take_assumptions(const StatementPlan& plan);

 private:
  struct Evaluation;
  struct RecordedAssumption {
    PlanAssumption assumption;
    double test_cost = 0;
  };

  // Returns null if a parameter of `expressions` has no value. Null elements are ignored.
  std::unique_ptr<Evaluation> prepare_evaluation(const ExpressionList& expressions);
  std::optional<double> record_assumption(PlanAssumption assumption,
                                          const ExpressionList& expressions);
  // Returns whether the statement may evaluate an expression on the sample of `table`.
  bool start_sample_pass(const TableRelation& table);

  ExecutionContext& context_;
  SampleCache& samples_;
  std::span<const Value> parameters_;
  std::vector<RecordedAssumption> assumptions_;
  Sampling sampling_ = Sampling::kEnabled;
  int sample_pass_count_ = 0;
  bool was_used_ = false;
};

}  // namespace holdfast::sql
