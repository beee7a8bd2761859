#include "sql/binder/implication.h"

#include <algorithm>
#include <span>

#include "sql/binder/condition_normalization.h"
#include "sql/binder/expression_analysis.h"
#include "sql/binder/expression_builder.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"

namespace holdfast::sql {
namespace {

// Returns whether `x known a` implies `x required b`, where `order` compares a with b.
bool is_comparison_implied(ComparisonKind known, int order, ComparisonKind required) {
  using enum ComparisonKind;
  const bool is_at_most = known == kEqual || known == kLess || known == kLessOrEqual;
  const bool is_at_least = known == kEqual || known == kGreater || known == kGreaterOrEqual;
  const bool is_less = is_at_most && (order < 0 || (order == 0 && known == kLess));
  const bool is_greater = is_at_least && (order > 0 || (order == 0 && known == kGreater));
  switch (required) {
    case kEqual:
      return known == kEqual && order == 0;
    case kNotEqual:
      return is_less || is_greater || (known == kNotEqual && order == 0);
    case kLess:
      return is_less;
    case kLessOrEqual:
      return is_at_most && order <= 0;
    case kGreater:
      return is_greater;
    case kGreaterOrEqual:
      return is_at_least && order >= 0;
    case kNone:
      break;
  }
  return false;
}

bool has_constant_value(const KeyComparison& comparison) {
  return comparison.value->kind == ExpressionKind::kConstant &&
         !comparison.value->constant.is_null();
}

// Compares `operand` with each of `values`, and holds if one result is true, or with `is_all` each.
struct ConstantComparison {
  ComparisonKind kind;
  ExpressionPtr operand;
  TypeId value_type;
  std::span<const Value> values;
  bool is_all;
};

// The cast of a date to a timestamp keeps the order, so its comparison is one of the date.
ExpressionPtr remove_date_cast(const ExpressionPtr& operand) {
  const bool is_date_cast =
      operand->kind == ExpressionKind::kCall && operand->type_id == TypeId::kTimestamp &&
      operand->function->name == "cast" && operand->arguments[0]->type_id == TypeId::kDate;
  return is_date_cast ? operand->arguments[0] : operand;
}

std::vector<ConstantComparison> get_constant_comparisons(const Expression& condition) {
  const bool is_all = condition.kind == ExpressionKind::kAll;
  const auto get_any_comparisons = [&] {
    Expression any_condition = condition;
    any_condition.kind = ExpressionKind::kAny;
    return get_key_comparisons(any_condition);
  };
  std::vector<ConstantComparison> comparisons;
  for (const KeyComparison& comparison :
       is_all ? get_any_comparisons() : get_key_comparisons(condition)) {
    if (!has_constant_value(comparison)) continue;
    const Value& value = comparison.value->constant;
    comparisons.push_back(
        {comparison.kind, remove_date_cast(comparison.operand), comparison.operand_type,
         comparison.is_any ? value.get_elements() : std::span(&value, 1), is_all});
  }
  return comparisons;
}

int compare_date_with_timestamp(std::int64_t date, std::int64_t timestamp) {
  if (!is_finite_timestamp(timestamp)) {
    if (!is_finite_date(date) && (date < 0) == (timestamp < 0)) return 0;
    return timestamp < 0 ? 1 : -1;
  }
  const Int128 difference = Int128{date} * kMicrosecondsPerDay - timestamp;
  return static_cast<int>(difference > 0) - static_cast<int>(difference < 0);
}

int compare_constants(TypeId left_type, const Value& left, TypeId right_type, const Value& right) {
  if (left_type == TypeId::kDate && right_type == TypeId::kTimestamp)
    return compare_date_with_timestamp(left.get_integer(), right.get_integer());
  if (left_type == TypeId::kTimestamp && right_type == TypeId::kDate)
    return -compare_date_with_timestamp(right.get_integer(), left.get_integer());
  return compare_values(left_type, left, right);
}

bool is_comparison_implied(const ConstantComparison& known, const ConstantComparison& required) {
  if (!have_same_family(known.value_type, required.value_type) ||
      !are_expressions_equal(known.operand, required.operand)) {
    return false;
  }
  const auto is_pair_implied = [&](const Value& known_value, const Value& required_value) {
    if (known_value.is_null() || required_value.is_null()) return known_value.is_null();
    const int order =
        compare_constants(known.value_type, known_value, required.value_type, required_value);
    return is_comparison_implied(known.kind, order, required.kind);
  };
  if (known.is_all) {
    const auto is_value_implied = [&](const Value& required_value) {
      return std::ranges::any_of(
          known.values, [&](const Value& value) { return is_pair_implied(value, required_value); });
    };
    return required.is_all ? std::ranges::all_of(required.values, is_value_implied)
                           : std::ranges::any_of(required.values, is_value_implied);
  }
  return std::ranges::all_of(known.values, [&](const Value& known_value) {
    const auto is_value_implied = [&](const Value& value) {
      return is_pair_implied(known_value, value);
    };
    return known_value.is_null() ||
           (required.is_all ? std::ranges::all_of(required.values, is_value_implied)
                            : std::ranges::any_of(required.values, is_value_implied));
  });
}

// Turns `x = true` into `x`, and `x = false` into `NOT x`.
ExpressionPtr simplify_boolean_equality(const ExpressionPtr& condition) {
  for (const KeyComparison& comparison : get_key_comparisons(*condition)) {
    if (comparison.operand_type == TypeId::kBool && comparison.kind == ComparisonKind::kEqual &&
        !comparison.is_any && has_constant_value(comparison)) {
      return comparison.value->constant.get_bool() ? comparison.operand
                                                   : make_not(comparison.operand);
    }
  }
  return condition;
}

bool is_atom_implied(const ExpressionPtr& condition, const ExpressionPtr& predicate) {
  if (are_expressions_equal(simplify_boolean_equality(condition),
                            simplify_boolean_equality(predicate))) {
    return true;
  }
  if (predicate->kind == ExpressionKind::kNot &&
      predicate->arguments[0]->kind == ExpressionKind::kIsNull) {
    const Expression& operand = *predicate->arguments[0]->arguments[0];
    return operand.kind == ExpressionKind::kSlot && rejects_null_slots(*condition, {operand.index});
  }
  for (const ConstantComparison& known : get_constant_comparisons(*condition)) {
    for (const ConstantComparison& required : get_constant_comparisons(*predicate)) {
      if (is_comparison_implied(known, required)) return true;
    }
  }
  return false;
}

// Nested ANDs and ORs on both sides multiply the work, so deeper ones must be equal to match.
constexpr int kMaxProofDepth = 6;

// A proof is quadratic in operands and list elements, and fails beyond this many steps.
constexpr std::int64_t kMaxProofStepCount = 2'000'000;

std::int64_t count_values(const Expression& expression) {
  auto count = static_cast<std::int64_t>(expression.node_count);
  if ((expression.kind == ExpressionKind::kAny || expression.kind == ExpressionKind::kAll) &&
      expression.arguments[1]->kind == ExpressionKind::kConstant &&
      !expression.arguments[1]->constant.is_null()) {
    count += std::ssize(expression.arguments[1]->constant.get_elements());
  }
  return count;
}

bool is_implied(const ExpressionPtr& condition, const ExpressionPtr& predicate, int depth,
                std::int64_t& remaining_step_count) {
  if (--remaining_step_count < 0) return false;
  const auto compare_atoms = [&] {
    const bool is_equal = are_expressions_equal(condition, predicate);
    remaining_step_count -= count_values(*condition) * (is_equal ? 1 : count_values(*predicate));
    return is_equal || (remaining_step_count >= 0 && is_atom_implied(condition, predicate));
  };
  if (depth == kMaxProofDepth) return compare_atoms();
  const auto implies_operand = [&](const ExpressionPtr& operand) {
    return is_implied(condition, operand, depth + 1, remaining_step_count);
  };
  const auto is_implied_by_operand = [&](const ExpressionPtr& operand) {
    return is_implied(operand, predicate, depth + 1, remaining_step_count);
  };
  if (predicate->kind == ExpressionKind::kAnd) {
    return std::ranges::all_of(predicate->arguments, implies_operand);
  }
  if (condition->kind == ExpressionKind::kOr) {
    return std::ranges::all_of(condition->arguments, is_implied_by_operand);
  }
  if (condition->kind == ExpressionKind::kAnd &&
      std::ranges::any_of(condition->arguments, is_implied_by_operand)) {
    return true;
  }
  if (predicate->kind == ExpressionKind::kOr) {
    return std::ranges::any_of(predicate->arguments, implies_operand);
  }
  return compare_atoms();
}

bool prove_implication(const ExpressionPtr& condition, const ExpressionPtr& predicate) {
  std::int64_t remaining_step_count = kMaxProofStepCount;
  return are_expressions_equal(condition, predicate) ||
         is_implied(condition, predicate, 0, remaining_step_count);
}

}  // namespace

bool is_predicate_implied(const ExpressionPtr& predicate, const ExpressionList& conditions) {
  const SlotSet predicate_slots = get_slots(*predicate);
  ExpressionList relevant_conditions;
  for (const ExpressionPtr& condition : conditions) {
    if (!reads_any_slot(*condition, predicate_slots)) continue;
    require_constant_literals(*condition);
    relevant_conditions.push_back(condition);
  }
  return prove_implication(make_and(relevant_conditions), predicate);
}

bool is_arbiter_predicate_implied(const ExpressionPtr& predicate,
                                  const ExpressionList& conditions) {
  return is_predicate_implied(predicate, conditions) ||
         prove_implication(normalize_condition(make_and(conditions)),
                           normalize_condition(predicate));
}

}  // namespace holdfast::sql
