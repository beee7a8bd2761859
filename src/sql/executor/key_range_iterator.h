#pragma once

#include <string>
#include <vector>

#include "sql/executor/evaluator.h"
#include "sql/planner/plan.h"
#include "sql/types/key_encoding.h"
#include "txn/key_range.h"

namespace holdfast::sql {

// Turns the key conditions of a scan into disjoint key ranges, in scan order. There is one range
// for each combination of the values of the equalities.
class KeyRangeIterator {
 public:
  KeyRangeIterator(const ScanNode& scan, Evaluator& evaluator);

  // Evaluates the conditions, and moves before the first range.
  void start_ranges();
  // Returns false at the end.
  bool advance_range();

  // The encoded values of the equalities. For a unique lookup, that is the whole key.
  [[nodiscard]] const std::string& get_prefix() const { return prefix_; }
  [[nodiscard]] KeyRange make_range() const;

  void clear_values();

 private:
  struct KeyColumn {
    TypeId type;
    KeyOrder order;
    // The encoded value of an equality other than kAnyOf.
    std::string single_value;
    // The rest is for kAnyOf. Each row of `sorted_values` is an encoded element of `array`. Its
    // sort key starts with the corresponding elements of the earlier columns that it is paired
    // with.
    Value array;
    std::vector<std::size_t> tuple_column_indexes;  // This column and all that are paired with it.
    std::unique_ptr<RowSorter> sorted_values;
    std::size_t value_index = 0;  // In scan order.
  };

  bool evaluate_equality(const KeyEquality& equality, KeyColumn& column);
  bool sort_array_elements(std::size_t column_index);
  bool apply_bounds(const std::vector<KeyBound>& bounds, bool is_lower);
  [[nodiscard]] std::size_t get_sorted_index(const KeyColumn& column,
                                             std::size_t value_index) const;
  [[nodiscard]] std::string_view get_sort_key(const KeyColumn& column,
                                              std::size_t value_index) const;
  [[nodiscard]] std::string_view get_paired_sort_key(std::size_t column_index) const;
  void rewind_column(std::size_t column_index);
  bool advance_column(std::size_t column_index);

  const ScanNode& scan_;
  Evaluator& evaluator_;
  std::vector<KeyColumn> equality_columns_;
  std::optional<KeyColumn> bounded_column_;
  bool is_before_first_ = false;
  bool is_finished_ = true;
  std::string prefix_;
  std::string begin_suffix_;
  std::string end_suffix_;
};

}  // namespace holdfast::sql
