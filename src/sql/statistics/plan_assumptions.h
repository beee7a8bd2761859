#pragma once

// A cached plan was chosen for certain row counts. Each execution measures them again with its own
// values, and uses the plan only if they are similar.

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/executor/key_range_iterator.h"
#include "sql/executor/row_format.h"
#include "sql/statistics/table_sample.h"

namespace holdfast::sql {

struct PlanAssumption {
  enum class Kind : std::uint8_t {
    kRangeEntries,   // Of the key conditions of `scan`.
    kSampleMatches,  // Of `expression`, over the columns of scan.target.
    kSize,           // Of `expression`. See StatisticsSource::measure_size().
  };
  Kind kind = Kind::kSize;
  ScanNode scan;
  ExpressionPtr expression;
  std::optional<double> count;  // Absent if an expression failed.
};

// Measures the count of one assumption with the parameters of `evaluator`.
class AssumptionProbe {
 public:
  AssumptionProbe(const PlanAssumption& assumption, Evaluator& evaluator);

  // May suspend. Returns nothing if an expression fails.
  std::optional<double> measure_count(SampleCache& samples);
  // Tests the rows of `sample` until `max_match_count` have matched. Throws if the condition fails.
  SampleMatches count_matches(const TableSample& sample, double max_match_count);

  // measure_count() extrapolates from this many matches.
  static constexpr double kSufficientMatchCount = 8;

 private:
  double count_range_entries();
  double measure_size();

  const PlanAssumption& assumption_;
  Evaluator& evaluator_;
  KeyRangeIterator ranges_;
  RowDecoder decoder_;
};

class PlanAssumptions {
 public:
  PlanAssumptions(std::vector<PlanAssumption> assumptions, const StatementPlan& plan);
  ~PlanAssumptions();

  // Returns whether all assumptions hold for the given values. May suspend.
  bool test_values(std::span<const Value> parameters, std::span<const Value> literals,
                   SampleCache& samples, ExecutionContext& context);

 private:
  struct Probes;

  const std::vector<PlanAssumption> assumptions_;
  const StatementPlan& plan_;
  std::unique_ptr<Probes> idle_probes_;
};

}  // namespace holdfast::sql
