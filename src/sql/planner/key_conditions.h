#pragma once

// Finds the conditions that can restrict an index scan.

#include <optional>
#include <vector>

#include "sql/binder/expression_analysis.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

// `operand` is compared with a value that reads no column of the table.
struct KeyCondition {
  KeyComparison comparison;  // Without a value, kEqual stands for IS NULL.
  std::size_t condition_index = 0;
  bool is_exact = true;  // Otherwise the condition only implies it, and must still be evaluated.
  // For a row comparison: the comparisons of the later fields, which break ties in this order.
  std::vector<KeyComparison> later_comparisons;
  // Positive if the value is an array with one element for each branch of an OR: the most conjuncts
  // in a branch. The arrays of one OR are parallel, and this many of them are equivalent to it.
  std::size_t tuple_size = 0;
};

inline bool is_lower_bound(ComparisonKind kind) {
  return kind == ComparisonKind::kGreater || kind == ComparisonKind::kGreaterOrEqual;
}
inline bool is_upper_bound(ComparisonKind kind) {
  return kind == ComparisonKind::kLess || kind == ComparisonKind::kLessOrEqual;
}

std::vector<KeyCondition> find_key_conditions(const ExpressionList& conditions,
                                              const SlotSet& table_slots);

// Returns the range that the pattern's fixed prefix implies, if `condition` is `key LIKE pattern`.
std::vector<KeyCondition> find_prefix_range(const Expression& condition,
                                            std::size_t condition_index, const ExpressionPtr& key,
                                            const SlotSet& table_slots);

}  // namespace holdfast::sql
