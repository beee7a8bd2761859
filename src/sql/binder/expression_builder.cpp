#include "sql/binder/expression_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/sql_error.h"

namespace holdfast::sql {
namespace {

ExpressionPtr make_connective(ExpressionKind kind, const ExpressionList& operands) {
  if (operands.empty()) return make_boolean(kind == ExpressionKind::kAnd);
  if (operands.size() == 1) return operands.front();
  ExpressionList arguments;
  for (const ExpressionPtr& operand : operands) {
    if (operand->kind == kind) {
      arguments.insert(arguments.end(), operand->arguments.begin(), operand->arguments.end());
    } else {
      arguments.push_back(operand);
    }
  }
  return make_expression(kind, TypeId::kBool, std::move(arguments));
}

}  // namespace

ExpressionPtr make_expression(Expression expression) {
  expression.has_slot =
      expression.kind == ExpressionKind::kSlot || expression.kind == ExpressionKind::kLet;
  expression.has_subquery = expression.kind == ExpressionKind::kSubquery;
  expression.node_count = 1;
  expression.depth = 1;
  if (expression.function != nullptr) {
    expression.volatility = std::max(expression.volatility, expression.function->volatility);
  }
  for (const ExpressionPtr& argument : expression.arguments) {
    expression.volatility = std::max(expression.volatility, argument->volatility);
    expression.has_slot |= argument->has_slot;
    expression.has_subquery |= argument->has_subquery;
    expression.node_count += argument->node_count;
    expression.depth = std::max(expression.depth, argument->depth + 1);
  }
  if (expression.depth > kMaxExpressionDepth) {
    throw_sql_error(
        sqlstate::kStatementTooComplex,
        fmt::format("an expression can be nested at most {} levels deep", kMaxExpressionDepth));
  }
  // A shared argument counts each time, as it does for every walk of the tree.
  constexpr std::size_t kMaxNodeCount = std::size_t{1} << 23;
  if (expression.node_count > kMaxNodeCount) {
    throw_sql_error(sqlstate::kStatementTooComplex,
                    fmt::format("an expression can expand to at most {} nodes", kMaxNodeCount));
  }
  return std::make_shared<const Expression>(std::move(expression));
}

ExpressionPtr make_expression(ExpressionKind kind, TypeId type_id, ExpressionList arguments) {
  return make_expression({.kind = kind, .type_id = type_id, .arguments = std::move(arguments)});
}

ExpressionPtr make_constant(Value value, TypeId type_id, TypeModifier modifier) {
  return make_expression(
      {.type_id = type_id, .type_modifier = modifier, .constant = std::move(value)});
}

ExpressionPtr make_boolean(bool value) {
  return make_constant(Value::from_bool(value), TypeId::kBool);
}

ExpressionPtr make_slot(Slot slot, TypeId type_id, TypeModifier modifier) {
  return make_expression({.kind = ExpressionKind::kSlot,
                          .type_id = type_id,
                          .type_modifier = modifier,
                          .index = slot});
}

ExpressionPtr make_slot_like(Slot slot, const Expression& value) {
  return make_slot(slot, value.type_id, value.type_modifier);
}

ExpressionPtr make_let(Slot slot, ExpressionPtr value, ExpressionPtr body) {
  return make_expression({.kind = ExpressionKind::kLet,
                          .type_id = body->type_id,
                          .type_modifier = body->type_modifier,
                          .index = slot,
                          .arguments = {std::move(value), std::move(body)}});
}

ExpressionPtr make_not(ExpressionPtr operand) {
  if (operand->kind == ExpressionKind::kNot) return operand->arguments.front();
  return make_expression(ExpressionKind::kNot, TypeId::kBool, {std::move(operand)});
}

ExpressionPtr make_is_null(ExpressionPtr operand) {
  return make_expression(ExpressionKind::kIsNull, TypeId::kBool, {std::move(operand)});
}

ExpressionPtr make_and(const ExpressionList& operands) {
  return make_connective(ExpressionKind::kAnd, operands);
}

ExpressionPtr make_or(const ExpressionList& operands) {
  return make_connective(ExpressionKind::kOr, operands);
}

ExpressionPtr make_condition(const ExpressionList& conjuncts) {
  return conjuncts.empty() ? nullptr : make_and(conjuncts);
}

ExpressionPtr make_array(TypeId array_type, ExpressionList elements) {
  std::vector<Value> values;
  for (const ExpressionPtr& element : elements) {
    if (element->kind != ExpressionKind::kConstant) {
      return make_expression(ExpressionKind::kArray, array_type, std::move(elements));
    }
    values.push_back(element->constant);
  }
  return make_constant(Value::from_array(std::move(values)), array_type);
}

ExpressionPtr relabel_expression(const ExpressionPtr& expression, TypeId type_id,
                                 TypeModifier modifier) {
  if (expression->type_id == type_id && expression->type_modifier == modifier) return expression;
  Expression result = expression->is_type_dependent() && expression->type_id != type_id
                          ? Expression{.kind = ExpressionKind::kCoalesce, .arguments = {expression}}
                          : *expression;
  result.type_id = type_id;
  result.type_modifier = modifier;
  return make_expression(std::move(result));
}

ExpressionPtr replace_arguments(const Expression& expression, ExpressionList arguments) {
  Expression result = expression;
  result.arguments = std::move(arguments);
  return make_expression(std::move(result));
}

}  // namespace holdfast::sql
