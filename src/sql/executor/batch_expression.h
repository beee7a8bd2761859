#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <vector>

#include "sql/executor/evaluator.h"

namespace holdfast::sql {

inline constexpr std::size_t kBatchCapacity = 256;

using BatchColumns = boost::container::flat_map<Slot, ValueColumn>;

// Returns the indexes from 0 to `row_count` - 1.
RowIndexes get_first_rows(std::size_t row_count);
void load_batch_row(const BatchColumns& columns, std::size_t row, Value* slots);

// Holds a subset of the rows of a batch.
class RowSelection {
 public:
  // `rows` may be an earlier result. The result is valid until the next call.
  template <typename Predicate>
  RowIndexes select_rows(RowIndexes rows, const Predicate& is_selected) {
    std::size_t count = 0;
    for (const std::uint16_t row : rows) {
      rows_[count] = row;
      count += is_selected(row) ? 1 : 0;
    }
    return {rows_.data(), count};
  }

 private:
  std::array<std::uint16_t, kBatchCapacity> rows_{};
};

// Returns whether `expression` is a valid argument of BatchExpression. That excludes one whose
// results can be too large to hold for a whole batch. Precondition: it is not volatile.
bool can_evaluate_in_batches(const ExpressionPtr& expression);

// Evaluates an expression for many rows at a time. Each subexpression runs for the same rows as in
// Evaluator, which also evaluates the kinds that have no loop here. That overwrites the slots.
class BatchExpression {
 public:
  // `columns` has each slot that `expression` reads.
  BatchExpression(const Expression& expression, const BatchColumns& columns, Evaluator& evaluator);

  // The column does not change, only its values.
  [[nodiscard]] ValueColumn get_column() const { return column_; }
  // These two may suspend.
  ValueColumn evaluate_rows(RowIndexes rows);
  // Returns the rows that pass Evaluator::test_condition(), valid until the next call.
  RowIndexes filter_rows(RowIndexes rows);

 private:
  void evaluate_call(RowIndexes rows);
  void evaluate_connective(RowIndexes rows, bool decisive_value);
  void evaluate_case(RowIndexes rows);

  const Expression& expression_;
  Evaluator& evaluator_;
  std::vector<BatchExpression> arguments_;  // Empty if `evaluator_` evaluates the whole expression.
  BatchColumns read_columns_;               // For that case.
  std::vector<Value> results_;
  ValueColumn column_;
  RowSelection selection_;
};

}  // namespace holdfast::sql
