#pragma once

#include <cstddef>
#include <optional>

#include "sql/binder/bound_query.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

struct ValueDistribution {
  double distinct_count = 1;
  double null_fraction = 0;
  // From 0 for values that are unrelated to the table's order, to 1 if they follow it.
  double order_correlation = 0;
};

inline constexpr double kNullSize = -1;

struct SampleMatches {
  double match_count = 0;
  double sample_size = 0;  // Positive.
};

// Without samples, the functions that need one have no answer.
enum class Sampling : std::uint8_t { kDisabled, kEnabled };

// What the planner of one statement can ask about the data. sql/statistics implements it.
//
// The functions may suspend. Those with an optional result return nothing if an expression reads a
// parameter without a value or fails, or if the statement has made too many requests.
// Precondition: each expression passes can_evaluate_in_planner() (row_estimates.h).
class StatisticsSource {
 public:
  virtual ~StatisticsSource() = default;

  // Discards what an earlier pass over the statement has assumed.
  virtual void start_planning(Sampling sampling) = 0;

  // The plan stays valid only for values with which these three have similar results.

  // Returns the number of entries in the key ranges of `scan`, whose key conditions read no slot.
  virtual std::optional<double> count_range_entries(const ScanNode& scan) = 0;
  virtual std::optional<SampleMatches> count_sample_matches(const TableRelation& table,
                                                            const ExpressionPtr& condition) = 0;
  // Returns an integer's value, an array's length or the row count of a call of unnest or of a
  // series of integers or timestamps. Returns kNullSize for NULL.
  virtual std::optional<double> measure_size(const ExpressionPtr& value) = 0;

  // Describes the combinations of `values` over the rows of `table`.
  virtual std::optional<ValueDistribution> describe_values(const TableRelation& table,
                                                           const ExpressionList& values) = 0;
  // Returns a lower estimate of the distinct combinations of the first `key_count` keys.
  virtual double count_distinct_keys(const TableDefinition& table, const IndexDefinition& index,
                                     std::size_t key_count) = 0;
};

}  // namespace holdfast::sql
