#include "sql/binder/implication.h"

#include <algorithm>
#include <span>

#include "sql/binder/expression_analysis.h"
#include "sql/binder/expression_builder.h"
#include "sql/types/comparison.h"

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

std::span<const Value> get_constant_values(const KeyComparison& comparison) {
  const Value& value = comparison.value->constant;
  return comparison.is_any ? value.get_elements() : std::span(&value, 1);
}

bool is_comparison_implied(const KeyComparison& known, const KeyComparison& required) {
  if (!has_constant_value(known) || !has_constant_value(required) ||
      !have_same_family(known.operand_type, required.operand_type) ||
      !are_expressions_equal(known.operand, required.operand)) {
    return false;
  }
  return std::ranges::all_of(get_constant_values(known), [&](const Value& known_value) {
    return known_value.is_null() ||
           std::ranges::any_of(get_constant_values(required), [&](const Value& required_value) {
             return !required_value.is_null() &&
                    is_comparison_implied(
                        known.kind, compare_values(known.operand_type, known_value, required_value),
                        required.kind);
           });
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
  for (const KeyComparison& known : get_key_comparisons(*condition)) {
    for (const KeyComparison& required : get_key_comparisons(*predicate)) {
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
  if (expression.kind == ExpressionKind::kAny &&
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

}  // namespace

bool is_predicate_implied(const ExpressionPtr& predicate, const ExpressionList& conditions) {
  const SlotSet predicate_slots = get_slots(*predicate);
  ExpressionList relevant_conditions;
  for (const ExpressionPtr& condition : conditions) {
    if (!reads_any_slot(*condition, predicate_slots)) continue;
    require_constant_literals(*condition);
    relevant_conditions.push_back(condition);
  }
  const ExpressionPtr condition = make_and(relevant_conditions);
  std::int64_t remaining_step_count = kMaxProofStepCount;
  return are_expressions_equal(condition, predicate) ||
         is_implied(condition, predicate, 0, remaining_step_count);
}

}  // namespace holdfast::sql
