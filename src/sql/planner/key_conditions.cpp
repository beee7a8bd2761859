#include "sql/planner/key_conditions.h"

#include <algorithm>
#include <string>
#include <utility>

#include "sql/binder/expression_builder.h"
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

// Returns the equalities with one value among the conjuncts of `condition`.
std::vector<KeyComparison> find_value_equalities(const ExpressionPtr& condition,
                                                 const SlotSet& table_slots) {
  ExpressionList conjuncts;
  append_conjuncts(condition, conjuncts);
  std::vector<KeyComparison> equalities;
  for (const ExpressionPtr& conjunct : conjuncts) {
    for (KeyComparison& comparison : find_comparisons(conjunct, table_slots)) {
      if (comparison.kind == ComparisonKind::kEqual && comparison.value != nullptr &&
          !comparison.is_any) {
        equalities.push_back(std::move(comparison));
      }
    }
  }
  return equalities;
}

// `a = 1 AND b = 2 OR a = 3` implies `a = ANY (ARRAY[1, 3])`.
std::vector<KeyComparison> find_implied_lists(const Expression& disjunction,
                                              const SlotSet& table_slots) {
  std::vector<std::vector<KeyComparison>> branches;
  for (const ExpressionPtr& branch : disjunction.arguments) {
    branches.push_back(find_value_equalities(branch, table_slots));
    if (branches.back().empty()) return {};
  }
  std::vector<KeyComparison> lists;
  for (const KeyComparison& candidate : branches.front()) {
    ExpressionList values;
    for (const std::vector<KeyComparison>& branch : branches) {
      const auto match = std::ranges::find_if(branch, [&](const KeyComparison& other) {
        return have_same_family(other.operand_type, candidate.operand_type) &&
               are_expressions_equal(other.operand, candidate.operand);
      });
      if (match == branch.end()) break;
      values.push_back(match->value);
    }
    const TypeId array_type = get_type_info(candidate.operand_type).array_type;
    if (values.size() < branches.size() || array_type == TypeId::kUnspecified) continue;
    lists.push_back({ComparisonKind::kEqual, candidate.operand,
                     make_array(array_type, std::move(values)), candidate.operand_type, true});
  }
  return lists;
}

std::string get_like_prefix(std::string_view pattern) {
  std::string prefix;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] == '%' || pattern[index] == '_') break;
    if (pattern[index] == '\\') ++index;
    if (index == pattern.size()) break;
    prefix.push_back(pattern[index]);
  }
  return prefix;
}

// Returns a valid UTF-8 string above all that start with `prefix`, or "" if it finds none.
std::string get_prefix_successor(std::string prefix) {
  constexpr unsigned char kLastAscii = 0x7F;
  constexpr unsigned char kLastContinuationByte = 0xBF;
  while (!prefix.empty()) {
    const auto last_byte = static_cast<unsigned char>(prefix.back());
    if (last_byte != kLastAscii && last_byte != kLastContinuationByte) {
      ++prefix.back();
      break;
    }
    // Removes the last character, whose leading byte is not a continuation byte.
    while ((static_cast<unsigned char>(prefix.back()) & 0xC0) == 0x80) prefix.pop_back();
    prefix.pop_back();
  }
  return prefix;
}

}  // namespace

std::vector<KeyCondition> find_key_conditions(const ExpressionList& conditions,
                                              const SlotSet& table_slots) {
  std::vector<KeyCondition> result;
  for (std::size_t index = 0; index < conditions.size(); ++index) {
    const ExpressionPtr& condition = conditions[index];
    if (condition->is_volatile()) continue;
    const bool is_exact = condition->kind != ExpressionKind::kOr;
    for (KeyComparison& comparison : is_exact ? find_comparisons(condition, table_slots)
                                              : find_implied_lists(*condition, table_slots)) {
      result.push_back({std::move(comparison), index, is_exact});
    }
  }
  return result;
}

std::vector<KeyCondition> find_prefix_range(const Expression& condition,
                                            std::size_t condition_index, const ExpressionPtr& key) {
  if (condition.kind != ExpressionKind::kCall || condition.function->name != "~~" ||
      condition.argument_types[0] != TypeId::kText ||
      !have_same_family(key->type_id, TypeId::kText) ||
      !are_expressions_equal(strip_relabeling(condition.arguments[0]), strip_relabeling(key))) {
    return {};
  }
  const Expression& pattern = *condition.arguments[1];
  require_constant_literals(pattern);
  if (pattern.kind != ExpressionKind::kConstant || pattern.constant.is_null()) return {};
  std::vector<KeyCondition> range;
  const auto add_bound = [&](ComparisonKind kind, const std::string& text) {
    if (text.empty()) return;
    const ExpressionPtr value = make_constant(Value::from_string(text), TypeId::kText);
    range.push_back({{kind, key, value, TypeId::kText}, condition_index, false});
  };
  const std::string prefix = get_like_prefix(pattern.constant.get_string());
  add_bound(ComparisonKind::kGreaterOrEqual, prefix);
  add_bound(ComparisonKind::kLess, get_prefix_successor(prefix));
  return range;
}

}  // namespace holdfast::sql
