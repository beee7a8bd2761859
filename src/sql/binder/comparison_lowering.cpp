#include "sql/binder/comparison_lowering.h"

#include <algorithm>
#include <utility>

#include "sql/binder/call_builder.h"
#include "sql/binder/compared_operands.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/expression_lowering.h"
#include "sql/binder/query_lowering.h"
#include "sql/binder/subquery_matching.h"
#include "sql/resolved/field_changes.h"
#include "sql/types/user_type.h"

namespace holdfast::sql {
namespace {

// Applies the operators of `comparisons` to the pairs of `left` and `right`.
// Precondition: those fields may be repeated.
ExpressionPtr compare_rows(BinderState& state, const ResolvedList& comparisons,
                           const ExpressionList& left, const ExpressionList& right) {
  ExpressionList results;
  for (std::size_t index = 0; index < comparisons.size(); ++index) {
    results.push_back(build_call(state, get_callee(*comparisons[index]), TypeId::kBool,
                                 {left[index], right[index]}));
  }
  const std::string_view name = get_callee(*comparisons[0]).name;
  if (results.size() == 1 || name == "=") return make_and(results);
  if (name == "<>") return make_or(results);
  // The first pair that is not equal decides. If it has a NULL, that comparison is NULL.
  ExpressionList branches;
  for (std::size_t index = 0; index + 1 < results.size(); ++index) {
    branches.push_back(make_expression(
        ExpressionKind::kCoalesce, TypeId::kBool,
        {build_operator_call(state, "<>", left[index], right[index]), make_boolean(true)}));
    branches.push_back(results[index]);
  }
  branches.push_back(results.back());
  // The redundant bound on the first field gives keyset pagination an index range.
  return make_and({build_operator_call(state, name.front() == '<' ? "<=" : ">=", left[0], right[0]),
                   make_expression(ExpressionKind::kCase, TypeId::kBool, std::move(branches))});
}

bool is_null_constant(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant && expression.constant.is_null();
}

SubqueryKind get_subquery_kind(ast::Subquery::Kind kind) {
  switch (kind) {
    case ast::Subquery::Kind::kScalar:
    case ast::Subquery::Kind::kRow:
      return SubqueryKind::kScalar;
    case ast::Subquery::Kind::kExists:
      return SubqueryKind::kExists;
    case ast::Subquery::Kind::kArray:
      return SubqueryKind::kArray;
    default:
      return SubqueryKind::kAny;
  }
}

// Builds the test of ANY or ALL, and returns its operands.
ExpressionList lower_quantified_test(Scope& scope, ast::Subquery::Kind kind,
                                     const ResolvedList& comparisons, BoundSubquery& subquery) {
  BoundStatement& statement = scope.state.statement;
  ExpressionList operands;
  for (const ResolvedPtr& comparison : comparisons) {
    operands.push_back(lower_operand(scope, get_callee(*comparison), comparison->arguments[0]));
  }
  ExpressionList& outputs = subquery.query->outputs;
  SubqueryPlan& plan = subquery.plan;
  ExpressionList operand_values;
  ExpressionList row_values;
  for (std::size_t index = 0; index < operands.size(); ++index) {
    const ScopedAssignment<std::span<const ExpressionPtr>> guard(scope.operands, outputs);
    outputs[index] =
        lower_operand(scope, get_callee(*comparisons[index]), comparisons[index]->arguments[1]);
    plan.operand_slots.push_back(statement.allocate_slot());
    plan.row_slots.push_back(
        statement.allocate_slot({.name = subquery.query->columns[index].name}));
    operand_values.push_back(make_slot_like(plan.operand_slots.back(), *operands[index]));
    row_values.push_back(make_slot_like(plan.row_slots.back(), *outputs[index]));
  }
  plan.test = compare_rows(scope.state, comparisons, operand_values, row_values);
  if (kind == ast::Subquery::Kind::kAll) plan.test = make_not(plan.test);

  ExpressionList conjuncts;
  append_conjuncts(plan.test, conjuncts);
  plan.is_hashable = subquery.parameters.empty() &&
                     std::ranges::all_of(conjuncts, &Expression::is_hashable_equality);
  return operands;
}

}  // namespace

ExpressionPtr lower_value_test(Scope& scope, const resolved::ValueTest& node,
                               const ResolvedPtr& operand) {
  using Kind = ast::ValueTest::Kind;
  const auto apply_negation = [&](const ExpressionPtr& test) {
    return node.is_negated ? make_not(test) : test;
  };
  if (const ResolvedPtr adapted = adapt_to_present_fields(*operand, scope.state.context.catalog))
    return lower_value_test(scope, node, adapted);
  if (operand->has_node<resolved::RowConstructor>()) {
    ExpressionList tests = lower_expressions(scope, operand->arguments);
    for (ExpressionPtr& test : tests) test = apply_negation(make_is_null(test));
    return make_and(tests);
  }
  const ExpressionPtr value = lower_expression(scope, operand);
  if (is_record_type(value->type_id)) {
    return build_function_call(scope.state, node.is_negated ? "is_complete_row" : "is_null_row",
                               {value});
  }
  if (node.kind == Kind::kNull || node.kind == Kind::kUnknown) {
    return apply_negation(make_is_null(value));
  }
  return apply_negation(
      make_expression(ExpressionKind::kCoalesce, TypeId::kBool,
                      {node.kind == Kind::kTrue ? value : make_not(value), make_boolean(false)}));
}

ExpressionPtr lower_distinct_test(Scope& scope, const ResolvedExpression& equality) {
  const ExpressionList operands = lower_operands(scope, get_callee(equality), equality.arguments);
  if (is_null_constant(*operands[1])) return make_not(make_is_null(operands[0]));
  if (is_null_constant(*operands[0])) return make_not(make_is_null(operands[1]));
  OperandSharing sharing(scope.state);
  const ExpressionPtr left = sharing.share_operand(operands[0]);
  const ExpressionPtr right = sharing.share_operand(operands[1]);
  // The equality is NULL only if an operand is.
  return make_not(sharing.wrap_result(
      make_expression(ExpressionKind::kCoalesce, TypeId::kBool,
                      {build_call(scope.state, get_callee(equality), TypeId::kBool, {left, right}),
                       make_and({make_is_null(left), make_is_null(right)})})));
}

ExpressionPtr lower_row_comparison(Scope& scope, const ResolvedList& comparisons) {
  OperandSharing sharing(scope.state);
  const auto lower_row = [&](std::size_t argument_index) {
    ExpressionList fields;
    for (const ResolvedPtr& comparison : comparisons) {
      fields.push_back(sharing.share_operand(
          lower_operand(scope, get_callee(*comparison), comparison->arguments[argument_index])));
    }
    return fields;
  };
  const ExpressionList left = lower_row(0);
  const ExpressionList right = lower_row(1);
  return sharing.wrap_result(compare_rows(scope.state, comparisons, left, right));
}

ExpressionPtr lower_subquery(Scope& scope, const ResolvedExpression& expression,
                             const resolved::Subquery& node) {
  BoundStatement& statement = scope.state.statement;
  Expression result{.kind = ExpressionKind::kSubquery,
                    .type_id = expression.type.id,
                    .type_modifier = expression.type.modifier,
                    .index = static_cast<std::uint32_t>(statement.subqueries.size())};
  const auto first_slot = static_cast<Slot>(statement.slots.size());
  BoundSubquery& subquery = statement.subqueries.emplace_back();
  Scope boundary = scope.make_child();
  boundary.subquery = &subquery;
  subquery.query = lower_query(boundary, *node.query);
  if (node.kind == ast::Subquery::Kind::kRow) {
    subquery.query->outputs = {build_record(scope.state, subquery.query->outputs)};
    subquery.query->columns = {{"row", TypeId::kRecord}};
  }
  subquery.plan.kind = get_subquery_kind(node.kind);
  subquery.plan.is_correlated = !subquery.parameters.empty();
  result.volatility = subquery.query->is_volatile ? Volatility::kVolatile : Volatility::kStable;
  if (subquery.plan.kind == SubqueryKind::kAny) {
    result.arguments = lower_quantified_test(scope, node.kind, expression.arguments, subquery);
  }
  result.subquery_class = scope.matches_subqueries
                              ? classify_subquery(statement, result.index, first_slot)
                              : result.index;
  for (const SlotAssignment& parameter : subquery.parameters) {
    result.arguments.push_back(parameter.value);
  }
  ExpressionPtr value = make_expression(std::move(result));
  return node.kind == ast::Subquery::Kind::kAll ? make_not(value) : value;
}

}  // namespace holdfast::sql
