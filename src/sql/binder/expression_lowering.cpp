#include "sql/binder/expression_lowering.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <ranges>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/call_builder.h"
#include "sql/binder/call_lowering.h"
#include "sql/binder/compared_operands.h"
#include "sql/binder/comparison_lowering.h"
#include "sql/binder/constant_lowering.h"
#include "sql/binder/domain_lowering.h"
#include "sql/binder/enum_lowering.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/grouping_sets.h"
#include "sql/binder/write_lowering.h"
#include "sql/resolved/field_changes.h"
#include "sql/resolved/redundant_casts.h"
#include "sql/resolved/row_types.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

class NodeLowering {
 public:
  NodeLowering(Scope& scope, const ResolvedExpression& expression)
      : scope_(scope), state_(scope.state), expression_(expression) {}

  ExpressionPtr operator()(const resolved::Constant& node) {
    return lower_constant(state_, expression_, node);
  }
  ExpressionPtr operator()(const resolved::Parameter& node) {
    if (state_.folds_parameters)
      return make_constant((*state_.parameter_values)[node.index], expression_.type.id);
    return bind_current_labels(state_, make_expression({.kind = ExpressionKind::kParameter,
                                                        .type_id = expression_.type.id,
                                                        .index = node.index,
                                                        .volatility = Volatility::kStable}));
  }
  ExpressionPtr operator()(const resolved::Column& node) {
    return lower_column(scope_, expression_, node);
  }
  ExpressionPtr operator()(const resolved::WholeRow& node) {
    return lower_whole_row(scope_, expression_, node);
  }
  ExpressionPtr operator()(const resolved::Output& node) {
    return scope_.query->outputs[node.index];
  }
  ExpressionPtr operator()(const resolved::Operand& node) { return scope_.operands[node.index]; }
  ExpressionPtr operator()(const resolved::ColumnDefault& node) {
    return get_column_default(scope_, node.number);
  }
  ExpressionPtr operator()(const resolved::Call& /*node*/) {
    return lower_call(scope_, expression_);
  }
  ExpressionPtr operator()(const resolved::RoutineCall& /*node*/) {
    return lower_call(scope_, expression_);
  }
  ExpressionPtr operator()(const resolved::AggregateCall& node) {
    return lower_call(scope_, expression_, node);
  }
  ExpressionPtr operator()(const resolved::WindowCall& node) {
    return lower_call(scope_, expression_, node);
  }
  ExpressionPtr operator()(const resolved::ValueTest& node) {
    return lower_value_test(scope_, node, expression_.arguments[0]);
  }
  ExpressionPtr operator()(const resolved::DistinctTest& /*node*/) {
    return lower_distinct_test(scope_, *expression_.arguments[0]);
  }
  ExpressionPtr operator()(const resolved::RowComparison& /*node*/) {
    return lower_row_comparison(scope_, expression_.arguments);
  }
  ExpressionPtr operator()(const resolved::Subquery& node) {
    return lower_subquery(scope_, expression_, node);
  }
  ExpressionPtr operator()(const resolved::Cast& node) {
    if (const ResolvedPtr adapted = adapt_to_present_fields(expression_, state_.context.catalog))
      return lower_expression(scope_, adapted);
    if (node.domain_id != kNoObject) {
      ExpressionPtr value = lower_argument(0);
      // The argument of a routine has only the base type.
      const auto modifier = find_domain_modifier(node.domain_id, state_.context.catalog);
      if (modifier && modifier != expression_.type.modifier)
        value = build_cast(state_, value, {value->type_id, *modifier});
      return bind_domain_checks(state_, node.domain_id, std::move(value));
    }
    return build_cast(state_, lower_argument(0), {expression_.type.id, expression_.type.modifier},
                      node);
  }
  ExpressionPtr operator()(const resolved::Collate& /*node*/) { return lower_argument(0); }
  ExpressionPtr operator()(const resolved::ArrayConstructor& /*node*/) {
    return make_array(expression_.type.id, lower_arguments());
  }
  ExpressionPtr operator()(const resolved::RowConstructor& /*node*/) {
    if (const ResolvedPtr adapted = adapt_to_present_fields(expression_, state_.context.catalog))
      return lower_expression(scope_, adapted);
    const ValueType& type = expression_.type;
    ExpressionList values = lower_arguments();
    if (!is_row_type(type.id)) return build_record(state_, std::move(values));
    const std::vector<RecordField> fields =
        list_row_fields(RowType{get_definition_id(type.id)}, state_.context.catalog);
    if (!std::ranges::equal(values, fields, {}, &Expression::type_id, &RecordField::type_id)) {
      throw_unsupported(fmt::format("a stored constructor of type {} whose fields have changed",
                                    format_type_name(type.id)));
    }
    for (std::size_t index = 0; index < fields.size(); ++index)
      values[index] = bind_domain_checks(state_, fields[index].domain_id, values[index]);
    return build_record(state_, std::move(values), fields, type.id);
  }

  ExpressionPtr operator()(const resolved::SharedOperands& /*node*/) {
    OperandSharing sharing(state_);
    ExpressionList operands;
    for (std::size_t index = 0; index + 1 < expression_.arguments.size(); ++index) {
      operands.push_back(sharing.share_operand(lower_argument(index)));
    }
    return sharing.wrap_result(lower_with_operands(scope_, expression_.arguments.back(), operands));
  }

  ExpressionPtr operator()(const resolved::KeywordCall& node) {
    const ValueType& type = expression_.type;
    return build_cast(state_, build_call(state_, get_function(node.function_id), type.id, {}),
                      {type.id, type.modifier}, {.is_explicit = true});
  }

  ExpressionPtr operator()(const resolved::BooleanOperation& node) {
    using Kind = ast::BooleanOperation::Kind;
    if (node.kind == Kind::kNot) return make_not(lower_argument(0));
    return node.kind == Kind::kAnd ? make_and(lower_arguments()) : make_or(lower_arguments());
  }

  ExpressionPtr operator()(const resolved::NullIf& /*node*/) {
    OperandSharing sharing(state_);
    const ExpressionPtr value = sharing.share_operand(lower_argument(0));
    return sharing.wrap_result(make_typed(
        ExpressionKind::kCase, {lower_with_operands(scope_, expression_.arguments[1], {&value, 1}),
                                make_constant({}, value->type_id), value}));
  }

  ExpressionPtr operator()(const resolved::ArrayComparison& node) {
    return make_expression(
        {.kind = node.is_all ? ExpressionKind::kAll : ExpressionKind::kAny,
         .type_id = TypeId::kBool,
         .arguments = lower_operands(scope_, get_function(node.function_id), expression_.arguments),
         .function = &get_function(node.function_id),
         .argument_types = {expression_.arguments[0]->type.id,
                            get_element_type(expression_.arguments[1]->type.id)}});
  }

  ExpressionPtr operator()(const resolved::ConditionalFunction& node) {
    using Kind = ast::ConditionalFunction::Kind;
    return make_typed(node.kind == Kind::kGreatest ? ExpressionKind::kGreatest
                      : node.kind == Kind::kLeast  ? ExpressionKind::kLeast
                                                   : ExpressionKind::kCoalesce,
                      lower_arguments());
  }

  ExpressionPtr operator()(const resolved::Case& node) {
    if (!node.has_operand) return make_typed(ExpressionKind::kCase, lower_arguments());
    OperandSharing sharing(state_);
    const ExpressionPtr operand = sharing.share_operand(lower_argument(0));
    ExpressionList arguments;
    for (const ResolvedPtr& argument : std::span(expression_.arguments).subspan(1)) {
      arguments.push_back(lower_with_operands(scope_, argument, {&operand, 1}));
    }
    return sharing.wrap_result(make_typed(ExpressionKind::kCase, std::move(arguments)));
  }

  ExpressionPtr operator()(const resolved::Subscript& node) {
    const ExpressionPtr operand = lower_argument(0);
    if (node.dimensions.size() > 1) return lower_missing_dimensions(operand, node);
    const resolved::SubscriptDimension& dimension = node.dimensions[0];
    using Limits = std::numeric_limits<std::int32_t>;
    if (dimension.is_slice) {
      return build_function_call(state_, "array_slice",
                                 {operand, lower_array_index(dimension.lower, Limits::min()),
                                  lower_array_index(dimension.upper, Limits::max())});
    }
    const ExpressionPtr index = lower_expression(scope_, dimension.upper);
    if (operand->type_id == TypeId::kJsonb) {
      // The container reads the text as a key or as an index.
      return build_function_call(state_, "jsonb_extract_path",
                                 {operand, build_cast(state_, index, {TypeId::kText})});
    }
    return build_function_call(
        state_, operand->type_id == TypeId::kName ? "name_subscript" : "array_subscript",
        {operand, index});
  }

  ExpressionPtr operator()(const resolved::FieldSelection& node) {
    const std::vector<RecordField> fields =
        list_row_fields(*expression_.arguments[0]->type.row_type, state_.context.catalog);
    const ExpressionPtr record = lower_argument(0);
    const ExpressionPtr field =
        build_field_selection(record, get_field_index(fields, node.number), expression_.type.id);
    return record->has_slot || field->volatility == Volatility::kImmutable
               ? field
               : bind_current_labels(state_, field);
  }

 private:
  ExpressionPtr lower_argument(std::size_t index) {
    return lower_expression(scope_, expression_.arguments[index]);
  }
  ExpressionList lower_arguments() { return lower_expressions(scope_, expression_.arguments); }

  [[nodiscard]] ExpressionPtr make_typed(ExpressionKind kind, ExpressionList arguments) const {
    return make_expression({.kind = kind,
                            .type_id = expression_.type.id,
                            .type_modifier = expression_.type.modifier,
                            .arguments = std::move(arguments)});
  }

  ExpressionPtr lower_array_index(const ResolvedPtr& index, std::int32_t default_index) {
    return index != nullptr ? lower_expression(scope_, index)
                            : make_constant(Value::from_integer(default_index), TypeId::kInt4);
  }

  // An array has one dimension, so several subscripts select no element.
  ExpressionPtr lower_missing_dimensions(const ExpressionPtr& array,
                                         const resolved::Subscript& node) {
    ExpressionList null_tests = {make_is_null(array)};
    for (const resolved::SubscriptDimension& dimension : node.dimensions) {
      null_tests.push_back(make_is_null(lower_array_index(dimension.lower, 1)));
      null_tests.push_back(make_is_null(lower_array_index(dimension.upper, 1)));
    }
    const TypeId type = expression_.type.id;
    return make_typed(ExpressionKind::kCase,
                      {make_or(null_tests), make_constant({}, type),
                       make_constant(is_array_type(type) ? Value::from_array({}) : Value(), type)});
  }

  Scope& scope_;
  BinderState& state_;
  const ResolvedExpression& expression_;
};

}  // namespace

ExpressionPtr lower_expression(Scope& scope, const ResolvedPtr& expression) {
  if (expression == nullptr) return nullptr;
  check_stack_depth();
  scope.state.check_interrupts();
  // The cast from a domain to its base type must not hide an index key or a grouping key.
  if (is_redundant_cast(*expression)) return lower_expression(scope, expression->arguments[0]);
  ExpressionPtr value = std::visit(NodeLowering(scope, *expression), expression->node);
  return scope.grouping_keys.empty() ? value : mark_grouping_key(scope, expression, value);
}

ExpressionList lower_expressions(Scope& scope, const ResolvedList& expressions) {
  ExpressionList result;
  result.reserve(expressions.size());
  for (const ResolvedPtr& expression : expressions) {
    result.push_back(lower_expression(scope, expression));
  }
  return result;
}

ExpressionPtr lower_with_operands(Scope& scope, const ResolvedPtr& expression,
                                  std::span<const ExpressionPtr> operands) {
  const ScopedAssignment guard(scope.operands, operands);
  return lower_expression(scope, expression);
}

void lower_conjuncts(Scope& scope, const ResolvedPtr& condition, ExpressionList& conjuncts) {
  if (condition != nullptr) append_conjuncts(lower_expression(scope, condition), conjuncts);
}

ExpressionPtr OperandSharing::share_operand(const ExpressionPtr& operand) {
  // Repeating a small operand keeps it visible to index matching.
  constexpr std::size_t kMaxRepeatedNodeCount = 16;
  if (operand->node_count <= kMaxRepeatedNodeCount && !operand->is_volatile() &&
      !operand->has_subquery) {
    return operand;
  }
  assignments_.push_back({state_.statement.allocate_slot(), operand});
  return make_slot_like(assignments_.back().slot, *operand);
}

ExpressionPtr OperandSharing::wrap_result(ExpressionPtr result) const {
  for (const SlotAssignment& assignment : std::views::reverse(assignments_)) {
    result = make_let(assignment.slot, assignment.value, std::move(result));
  }
  return result;
}

}  // namespace holdfast::sql
