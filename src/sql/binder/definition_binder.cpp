#include "sql/binder/definition_binder.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/domain_lowering.h"
#include "sql/binder/query_lowering.h"
#include "sql/binder/stored_expressions.h"
#include "sql/catalog/standard_functions.h"
#include "sql/functions/routine_calls.h"
#include "sql/parser/ast_ddl.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolved/tree_walk.h"
#include "sql/resolver/resolver.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

std::vector<QueryColumn> describe_columns(const ResolvedQuery& query, CatalogReader& catalog) {
  std::vector<QueryColumn> columns;
  for (const resolved::OutputColumn& output : query.outputs) {
    const ValueType& type = output.value->type;
    if (type.collation.is_indeterminate()) {
      throw_error_at(
          ast::kNoLocation, sqlstate::kIndeterminateCollation,
          fmt::format("could not determine which collation to use for column \"{}\"", output.name),
          "Use the COLLATE clause to set the collation explicitly.");
    }
    const TypeModifier modifier =
        find_domain_modifier(type.domain_id, catalog).value_or(type.modifier);
    columns.push_back({output.name,
                       {type.id, modifier, type.domain_id, type.element_domain_id},
                       type.collation.collation});
  }
  return columns;
}

// Returns whether `condition` is true, or nothing if it is not a constant.
std::optional<bool> fold_condition(const ResolvedPtr& condition, const BindingContext& context) {
  bool has_other_input = false;
  visit_nodes(*condition, {[&](const ResolvedExpression& node, EnclosingQueries /*queries*/) {
    has_other_input |= !node.has_node<resolved::Constant, resolved::Call, resolved::Cast,
                                      resolved::BooleanOperation, resolved::ValueTest>();
  }});
  if (has_other_input) return std::nullopt;
  const ExpressionPtr value = lower_standalone_expression(condition, {}, context).expression;
  if (value->kind != ExpressionKind::kConstant) return std::nullopt;
  return !value->constant.is_null() && value->constant.get_bool();
}

// Returns the result that the constant conditions of a searched CASE select, or else `value`.
ResolvedPtr fold_case(const ResolvedPtr& value, const BindingContext& context) {
  const auto* node = value->find_node<resolved::Case>();
  if (node == nullptr || node->has_operand) return value;
  check_stack_depth();
  const ResolvedList& arguments = value->arguments;
  for (std::size_t index = 0; index + 1 < arguments.size(); index += 2) {
    const std::optional<bool> is_true = fold_condition(arguments[index], context);
    if (!is_true) return value;
    if (*is_true) return fold_case(arguments[index + 1], context);
  }
  return fold_case(arguments.back(), context);
}

}  // namespace

StoredExpression define_expression(const ast::Expression& expression,
                                   const ExpressionOptions& options,
                                   const BindingContext& context) {
  StoredExpression stored =
      encode_expression(resolve_standalone_expression(expression, options, context));
  // Fails now if the tree is too deep for a later statement to decode and lower.
  lower_standalone_expression(decode_expression(stored), options, context);
  return stored;
}

StoredExpression make_nextval_expression(ObjectId sequence_id) {
  const ResolvedCall call =
      get_function_registry().resolve_function("nextval", std::array{TypeId::kRegclass});
  const ResolvedPtr sequence = make_resolved(
      resolved::Constant{Value::from_integer(to_integer(sequence_id))}, {TypeId::kRegclass});
  return encode_expression(
      make_resolved(resolved::Call{call.function->id}, {call.result_type}, {sequence}));
}

StoredExpression apply_ascii_locale(const StoredExpression& expression) {
  if (expression.is_empty() || expression.refusal) return expression;
  return encode_expression(apply_ascii_locale(decode_expression(expression)));
}

StandaloneExpression bind_stored_expression(const StoredExpression& expression,
                                            const ExpressionOptions& options,
                                            const BindingContext& context) {
  return lower_standalone_expression(decode_with_cast(expression, options, context), options,
                                     context);
}

ViewQuery define_view_query(const ast::Query& query, const BindingContext& context) {
  auto tree = std::make_shared<ResolvedQuery>(*resolve_stored_query(query, context));
  const auto reject_transition_table = [](const ResolvedExpression& node,
                                          EnclosingQueries /*queries*/) {
    const auto* call = node.find_node<resolved::Call>();
    if (call != nullptr && call->function_id == get_transition_generator().id)
      throw_unsupported("a transition table in a stored query");
  };
  if (context.execution.trigger != nullptr) visit_nodes(*tree, {reject_transition_table});
  // The views that a released view reads may not have been migrated yet.
  const bool is_released = context.released_text_rules != nullptr;
  BinderState state{.context = context,
                    .is_in_view = is_released,
                    .expands_views = !is_released,
                    .reads_rows = false};
  lower_query(state, *tree);
  decode_query(encode_query(tree));  // Fails now if the tree is too deep.
  tree->primary_key_table_ids.assign(state.primary_key_table_ids.begin(),
                                     state.primary_key_table_ids.end());
  return {encode_query(tree), describe_columns(*tree, context.catalog)};
}

QueryDescription describe_query(const ast::CreateTableAs& statement,
                                const BindingContext& context) {
  auto tree = std::make_shared<ResolvedQuery>(*resolve_query(*statement.query, {}, context).query);
  BinderState state{.context = context, .reads_rows = false};
  lower_query(state, *tree);
  // PostgreSQL takes the collations of a filled table from the plan, in which constants are folded.
  for (resolved::OutputColumn& output : tree->outputs) {
    if (!statement.has_data || statement.is_materialized_view ||
        !is_collatable_type(output.value->type.id))
      continue;
    ValueType type = output.value->type;
    type.collation = fold_case(output.value, context)->type.collation;
    output.value = make_resolved(output.value->node, type, output.value->arguments);
  }
  QueryDescription description{describe_columns(*tree, context.catalog)};
  for (const TableLock& lock : state.statement.table_locks) {
    description.relation_ids.push_back(lock.table_id);
  }
  return description;
}

}  // namespace holdfast::sql
