#include "sql/planner/key_conditions.h"

#include <algorithm>
#include <span>
#include <utility>

#include "sql/binder/expression_builder.h"
#include "sql/planner/implied_bounds.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

std::vector<KeyComparison> find_comparisons(const ExpressionPtr& condition,
                                            const SlotSet& table_slots) {
  std::vector<KeyComparison> comparisons = get_key_comparisons(*condition);
  if (condition->kind == ExpressionKind::kIsNull) {
    const ExpressionPtr& operand = condition->arguments[0];
    comparisons.push_back({ComparisonKind::kEqual, operand, nullptr, operand->type_id});
  }
  const bool is_negated = condition->kind == ExpressionKind::kNot;
  if (const ExpressionPtr& flag = is_negated ? condition->arguments[0] : condition;
      flag->kind == ExpressionKind::kSlot) {
    comparisons.push_back({ComparisonKind::kEqual, flag, make_boolean(!is_negated), TypeId::kBool});
  }
  std::erase_if(comparisons, [&](const KeyComparison& comparison) {
    return comparison.kind == ComparisonKind::kNotEqual ||
           (comparison.is_any && comparison.kind != ComparisonKind::kEqual) ||
           !reads_any_slot(*comparison.operand, table_slots) ||
           (comparison.value != nullptr && reads_any_slot(*comparison.value, table_slots));
  });
  return comparisons;
}

// Returns the comparisons with one value among the conjuncts of `condition`.
std::vector<KeyComparison> find_value_comparisons(const ExpressionPtr& condition,
                                                  const SlotSet& table_slots) {
  ExpressionList conjuncts;
  append_conjuncts(condition, conjuncts);
  std::vector<KeyComparison> comparisons;
  for (const ExpressionPtr& conjunct : conjuncts) {
    for (KeyComparison& comparison : find_comparisons(conjunct, table_slots)) {
      if (comparison.value != nullptr && !comparison.is_any) {
        comparisons.push_back(std::move(comparison));
      }
    }
  }
  return comparisons;
}

// Returns one value from each branch that compares the operand of `candidate` in an accepted way,
// or nothing if a branch has none.
ExpressionList find_branch_values(const std::vector<std::vector<KeyComparison>>& branches,
                                  const KeyComparison& candidate,
                                  bool (*is_accepted)(ComparisonKind)) {
  ExpressionList values;
  for (const std::vector<KeyComparison>& branch : branches) {
    const auto match = std::ranges::find_if(branch, [&](const KeyComparison& other) {
      return is_accepted(other.kind) &&
             have_same_family(other.operand_type, candidate.operand_type) &&
             are_expressions_equal(other.operand, candidate.operand);
    });
    if (match == branch.end()) return {};
    values.push_back(match->value);
  }
  return values;
}

// `a = 1 AND b = 2 OR a = 3` implies `a = ANY (ARRAY[1, 3])`, and `a > 1 OR a = 3 AND b > 2`
// implies `a >= least(1, 3)`.
std::vector<KeyComparison> find_disjunction_bounds(const Expression& disjunction,
                                                   const SlotSet& table_slots) {
  using enum ComparisonKind;
  std::vector<std::vector<KeyComparison>> branches;
  for (const ExpressionPtr& branch : disjunction.arguments) {
    branches.push_back(find_value_comparisons(branch, table_slots));
    if (branches.back().empty()) return {};
  }
  // Each candidate searches all branches. An index has at most 32 columns, with two bounds each.
  constexpr std::size_t kMaxCandidateCount = 64;
  const std::span candidates =
      std::span(branches.front()).first(std::min(branches.front().size(), kMaxCandidateCount));
  std::vector<KeyComparison> result;
  for (const KeyComparison& candidate : candidates) {
    const TypeId type = candidate.operand_type;
    const TypeId array_type = find_array_type(type);
    ExpressionList values =
        find_branch_values(branches, candidate, [](ComparisonKind kind) { return kind == kEqual; });
    if (!values.empty() && array_type != TypeId::kUnspecified) {
      result.push_back({kEqual, candidate.operand, make_array(array_type, values), type, true});
      continue;
    }
    values = find_branch_values(branches, candidate,
                                [](ComparisonKind kind) { return !is_upper_bound(kind); });
    if (!values.empty()) {
      result.push_back({kGreaterOrEqual, candidate.operand,
                        make_expression(ExpressionKind::kLeast, type, values), type});
    }
    values = find_branch_values(branches, candidate,
                                [](ComparisonKind kind) { return !is_lower_bound(kind); });
    if (!values.empty()) {
      result.push_back({kLessOrEqual, candidate.operand,
                        make_expression(ExpressionKind::kGreatest, type, values), type});
    }
  }
  return result;
}

std::size_t count_max_conjuncts(const Expression& disjunction) {
  std::size_t count = 0;
  for (const ExpressionPtr& branch : disjunction.arguments) {
    ExpressionList conjuncts;
    append_conjuncts(branch, conjuncts);
    count = std::max(count, conjuncts.size());
  }
  return count;
}

// Returns whether `test` is `coalesce(left <> right, true)` for the operands of `comparison`.
bool is_tie_test(const Expression& test, const Expression& comparison) {
  if (test.kind != ExpressionKind::kCoalesce || test.arguments.size() != 2) return false;
  const Expression& inequality = *test.arguments[0];
  const Expression& fallback = *test.arguments[1];
  return fallback.kind == ExpressionKind::kConstant && fallback.constant.is_true() &&
         inequality.kind == ExpressionKind::kCall &&
         inequality.function->comparison_kind == ComparisonKind::kNotEqual &&
         inequality.argument_types == comparison.argument_types &&
         std::ranges::equal(inequality.arguments, comparison.arguments, are_expressions_equal);
}

// Returns the leading fields of `(a, b) > (1, 2)`, which the binder has turned into a CASE.
std::vector<KeyComparison> find_row_comparison_fields(const Expression& condition,
                                                      const SlotSet& table_slots) {
  std::vector<KeyComparison> fields;
  const ExpressionList& arguments = condition.arguments;
  for (std::size_t index = 0; index < arguments.size(); index += 2) {
    const bool is_last = index + 1 == arguments.size();
    const ExpressionPtr& field = arguments[is_last ? index : index + 1];
    const std::vector<KeyComparison> matches = find_comparisons(field, table_slots);
    if (matches.empty() || matches[0].kind == ComparisonKind::kEqual ||
        (!fields.empty() && matches[0].kind != fields[0].kind) ||
        (!is_last && !is_tie_test(*arguments[index], *field))) {
      break;
    }
    fields.push_back(matches[0]);
  }
  return fields;
}

}  // namespace

std::vector<KeyCondition> find_key_conditions(const ExpressionList& conditions,
                                              const SlotSet& table_slots) {
  std::vector<KeyCondition> result;
  for (std::size_t index = 0; index < conditions.size(); ++index) {
    const ExpressionPtr& condition = conditions[index];
    if (condition->is_volatile()) continue;
    if (condition->kind == ExpressionKind::kCase) {
      const std::vector<KeyComparison> fields = find_row_comparison_fields(*condition, table_slots);
      if (fields.size() < 2) continue;
      KeyCondition& bound = result.emplace_back(
          KeyCondition{fields[0], index, false, {fields.begin() + 1, fields.end()}});
      bound.comparison.kind = is_lower_bound(fields[0].kind) ? ComparisonKind::kGreaterOrEqual
                                                             : ComparisonKind::kLessOrEqual;
      continue;
    }
    const bool is_exact = condition->kind != ExpressionKind::kOr;
    for (KeyComparison& comparison : is_exact ? find_comparisons(condition, table_slots)
                                              : find_disjunction_bounds(*condition, table_slots)) {
      for (KeyComparison& bound : find_time_cast_bounds(comparison)) {
        result.push_back({std::move(bound), index, false});
      }
      const std::size_t tuple_size =
          !is_exact && comparison.is_any ? count_max_conjuncts(*condition) : 0;
      result.push_back({std::move(comparison), index, is_exact, {}, tuple_size});
    }
  }
  return result;
}

std::vector<KeyCondition> find_prefix_range(const Expression& condition,
                                            std::size_t condition_index, const ExpressionPtr& key,
                                            const SlotSet& table_slots) {
  if (condition.kind != ExpressionKind::kCall || condition.function->name != "~~" ||
      condition.argument_types[0] != TypeId::kText ||
      !have_same_family(key->type_id, TypeId::kText) ||
      !are_expressions_equal(strip_relabeling(condition.arguments[0]), strip_relabeling(key))) {
    return {};
  }
  if (reads_any_slot(*condition.arguments[1], table_slots) || condition.is_volatile()) return {};
  std::vector<KeyCondition> range;
  for (KeyComparison& bound : find_pattern_bounds(key, condition.arguments[1])) {
    range.push_back({std::move(bound), condition_index, false});
  }
  return range;
}

}  // namespace holdfast::sql
