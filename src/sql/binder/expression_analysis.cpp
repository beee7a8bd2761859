#include "sql/binder/expression_analysis.h"

#include <algorithm>
#include <string>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/compared_operands.h"
#include "sql/binder/expression_builder.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

bool is_literal(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant || expression.literal_usage != nullptr;
}

// Unlike compare_values, distinguishes 1.0 from 1.00.
bool are_values_identical(const Value& left, const Value& right) {
  std::string left_bytes;
  std::string right_bytes;
  append_stored_value(left_bytes, left);
  append_stored_value(right_bytes, right);
  return left_bytes == right_bytes;
}

// Compares the shapes of two trees, and collects the pairs of literals that remain to be compared.
class ShapeMatcher {
 public:
  bool match_trees(const Expression& left, const Expression& right) {
    check_stack_depth();
    if (&left == &right) return true;
    if (is_literal(left) && is_literal(right)) {
      if (left.literal_usage == nullptr || left.literal_usage != right.literal_usage) {
        literal_pairs.emplace_back(&left, &right);
      }
      return left.type_id == right.type_id;
    }
    if (left.kind != right.kind || left.node_count != right.node_count) return false;
    if (left.kind == ExpressionKind::kSlot) {
      const auto renamed = let_slots_.find(left.index);
      return (renamed == let_slots_.end() ? left.index : renamed->second) == right.index;
    }
    if (left.kind == ExpressionKind::kLet) {
      let_slots_[left.index] = right.index;
    } else if (left.kind == ExpressionKind::kSubquery) {
      if (left.subquery_class != right.subquery_class) return false;
    } else if (left.index != right.index) {
      return false;
    }
    return (left.type_id == right.type_id || !left.is_type_dependent()) &&
           are_functions_equivalent(left.function, right.function) &&
           left.argument_types == right.argument_types &&
           std::ranges::equal(left.arguments, right.arguments,
                              [&](const ExpressionPtr& first, const ExpressionPtr& second) {
                                return match_trees(*first, *second);
                              });
  }

  std::vector<std::pair<const Expression*, const Expression*>> literal_pairs;

 private:
  std::map<Slot, Slot> let_slots_;  // From the left tree to the right one.
};

bool match_expressions(const Expression& left, const Expression& right,
                       LiteralMatch literal_match) {
  ShapeMatcher matcher;
  if (!matcher.match_trees(left, right)) return false;
  const bool is_equal = std::ranges::all_of(matcher.literal_pairs, [](const auto& pair) {
    return are_values_identical(pair.first->constant, pair.second->constant);
  });
  // Two evaluations of such a tree differ from one.
  const bool requires_constants = is_equal || literal_match == LiteralMatch::kRequireConstants ||
                                  left.is_volatile() ||
                                  (left.function != nullptr && left.function->is_set_returning());
  for (const auto& [first, second] : matcher.literal_pairs) {
    // A comparison with a true constant may be one with an index key, which another literal would
    // match.
    if (requires_constants || first->literal_usage == nullptr || second->literal_usage == nullptr) {
      require_constant_literals(*first);
      require_constant_literals(*second);
    }
  }
  return is_equal;
}

// Returns whether `expression` is NULL whenever all of `slots` are.
bool propagates_null(const Expression& expression, const SlotSet& slots) {
  check_stack_depth();
  if (expression.kind == ExpressionKind::kSlot) return slots.contains(expression.index);
  const bool is_strict =
      expression.kind == ExpressionKind::kNot ||
      (expression.kind == ExpressionKind::kCall && expression.function->is_strict) ||
      (expression.kind == ExpressionKind::kCoalesce && expression.arguments.size() == 1);
  return is_strict && std::ranges::any_of(expression.arguments, [&](const ExpressionPtr& argument) {
           return propagates_null(*argument, slots);
         });
}

ComparisonKind commute_comparison(ComparisonKind kind) {
  switch (kind) {
    case ComparisonKind::kLess:
      return ComparisonKind::kGreater;
    case ComparisonKind::kLessOrEqual:
      return ComparisonKind::kGreaterOrEqual;
    case ComparisonKind::kGreater:
      return ComparisonKind::kLess;
    case ComparisonKind::kGreaterOrEqual:
      return ComparisonKind::kLessOrEqual;
    default:
      return kind;
  }
}

}  // namespace

ExpressionPtr rewrite_expression(const ExpressionPtr& expression,
                                 const ExpressionRewriter& rewriter) {
  check_stack_depth();
  if (ExpressionPtr replacement = rewriter(expression)) return replacement;
  ExpressionList arguments;
  arguments.reserve(expression->arguments.size());
  for (const ExpressionPtr& argument : expression->arguments) {
    arguments.push_back(rewrite_expression(argument, rewriter));
  }
  if (arguments == expression->arguments) return expression;
  return replace_arguments(*expression, std::move(arguments));
}

ExpressionPtr substitute_slots(const ExpressionPtr& expression,
                               const SlotSubstitution& substitution) {
  return rewrite_expression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (!node->has_slot) return node;
    if (node->kind != ExpressionKind::kSlot) return nullptr;
    const auto entry = substitution.find(node->index);
    if (entry == substitution.end()) return node;
    return relabel_expression(entry->second, node->type_id, node->type_modifier);
  });
}

void collect_slots(const Expression& expression, SlotSet& slots) {
  check_stack_depth();
  if (!expression.has_slot) return;
  if (expression.kind == ExpressionKind::kSlot) slots.insert(expression.index);
  const bool is_local =
      expression.kind == ExpressionKind::kLet && !slots.contains(expression.index);
  for (const ExpressionPtr& argument : expression.arguments) collect_slots(*argument, slots);
  if (is_local) slots.erase(expression.index);
}

SlotSet get_slots(const Expression& expression) {
  SlotSet slots;
  collect_slots(expression, slots);
  return slots;
}

bool reads_any_slot(const Expression& expression, const SlotSet& slots) {
  check_stack_depth();
  if (expression.kind == ExpressionKind::kSlot) return slots.contains(expression.index);
  return expression.has_slot &&
         std::ranges::any_of(expression.arguments, [&](const ExpressionPtr& argument) {
           return reads_any_slot(*argument, slots);
         });
}

void append_conjuncts(const ExpressionPtr& condition, ExpressionList& conjuncts) {
  if (condition->kind == ExpressionKind::kAnd) {
    for (const ExpressionPtr& operand : condition->arguments) append_conjuncts(operand, conjuncts);
  } else if (condition->kind != ExpressionKind::kConstant || !condition->constant.is_true()) {
    conjuncts.push_back(condition);
  }
}

const ExpressionPtr& strip_relabeling(const ExpressionPtr& expression) {
  const ExpressionPtr* node = &expression;
  while ((*node)->kind == ExpressionKind::kCoalesce && (*node)->arguments.size() == 1) {
    node = &(*node)->arguments.front();
  }
  return *node;
}

bool are_expressions_equal(const ExpressionPtr& left, const ExpressionPtr& right) {
  return match_expressions(*left, *right, LiteralMatch::kKeepParameters);
}

bool are_keys_equal(const ExpressionPtr& left, const ExpressionPtr& right,
                    LiteralMatch literal_match) {
  const auto get_compared_type = [](TypeId type) {
    return is_array_type(type) ? get_element_type(type) : type;
  };
  return (left->type_id == right->type_id ||
          have_same_family(get_compared_type(left->type_id), get_compared_type(right->type_id))) &&
         match_expressions(*left, *right, literal_match);
}

bool contains_expression(const ExpressionList& list, const ExpressionPtr& expression) {
  return std::ranges::any_of(
      list, [&](const ExpressionPtr& element) { return are_keys_equal(element, expression); });
}

void require_constant_literals(const Expression& expression) {
  check_stack_depth();
  if (expression.literal_usage != nullptr) expression.literal_usage->must_be_constant = true;
  for (const ExpressionPtr& argument : expression.arguments) require_constant_literals(*argument);
}

bool rejects_null_slots(const Expression& condition, const SlotSet& slots) {
  check_stack_depth();
  const auto rejects_nulls = [&](const ExpressionPtr& operand) {
    return rejects_null_slots(*operand, slots);
  };
  switch (condition.kind) {
    case ExpressionKind::kAnd:
      return std::ranges::any_of(condition.arguments, rejects_nulls);
    case ExpressionKind::kOr:
      return std::ranges::all_of(condition.arguments, rejects_nulls);
    case ExpressionKind::kAny:
      return propagates_null(*condition.arguments[0], slots) ||
             propagates_null(*condition.arguments[1], slots);
    case ExpressionKind::kNot:
      if (const Expression& operand = *condition.arguments[0];
          operand.kind == ExpressionKind::kIsNull) {
        return propagates_null(*operand.arguments[0], slots);
      }
      return propagates_null(condition, slots);
    default:
      return propagates_null(condition, slots);
  }
}

std::vector<KeyComparison> get_key_comparisons(const Expression& condition) {
  if (condition.function == nullptr || !condition.function->has_shared_key_encoding ||
      condition.function->comparison_kind == ComparisonKind::kNone) {
    return {};
  }
  const ComparisonKind kind = condition.function->comparison_kind;
  const ExpressionList& operands = condition.arguments;
  if (condition.kind == ExpressionKind::kAny) {
    return {{kind, operands[0], operands[1], condition.argument_types[0], true}};
  }
  if (condition.kind != ExpressionKind::kCall) return {};
  return {{kind, operands[0], operands[1], condition.argument_types[0]},
          {commute_comparison(kind), operands[1], operands[0], condition.argument_types[1]}};
}

bool have_same_family(TypeId left, TypeId right) {
  return get_type_info(left).family == get_type_info(right).family;
}

}  // namespace holdfast::sql
