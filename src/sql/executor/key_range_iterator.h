#pragma once

#include <string>
#include <vector>

#include "sql/executor/evaluator.h"
#include "sql/planner/plan.h"
#include "sql/types/key_encoding.h"
#include "txn/key_range.h"

namespace holdfast::sql {

// Turns the key conditions of a scan into disjoint key ranges, in scan order. There is one range
// for each combination of the values of the equalities, or for each row that a search finds.
class KeyRangeIterator {
 public:
  KeyRangeIterator(const ScanNode& scan, Evaluator& evaluator);

  // Evaluates the conditions, and moves before the first range. The values that depend on settings
  // are stored in `kept_values`, if that is not null, and with `is_resumed` they are taken from it.
  void start_ranges(std::string* kept_values, bool is_resumed);
  // Like start_ranges(), with the given result of the scan's search, if it has one.
  void start_without_search(std::optional<std::vector<std::string>> found_row_keys) {
    evaluate_conditions();
    next_found_index_ = 0;
    found_row_keys_ = std::move(found_row_keys);
  }
  std::optional<std::vector<std::string>> take_found_row_keys() {
    return std::exchange(found_row_keys_, std::nullopt);
  }
  // For KeyEquality::Kind::kEach, whose ranges start only here. Moves before the first range for
  // the first column of `key`, and returns the encoding of that column.
  const std::string& start_first_value(std::string_view key);
  // May omit the ranges before `key`.
  void skip_found_rows(const std::string& key);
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

  void search_index();
  void evaluate_conditions();
  const Value& evaluate_key_value(const ExpressionPtr& expression, Value& temporary);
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
  std::string* new_kept_values_ = nullptr;
  std::string_view unread_kept_values_;
  bool is_before_first_ = false;
  bool is_finished_ = true;
  bool can_match_ = false;  // No condition excludes all keys.
  std::optional<std::vector<std::string>> found_row_keys_;
  std::size_t next_found_index_ = 0;
  std::string prefix_;
  std::string begin_suffix_;
  std::string end_suffix_;
};

}  // namespace holdfast::sql
