#include "sql/binder/expression_binder.h"

#include <fmt/format.h>

#include <ranges>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/cast_recorder.h"
#include "sql/binder/coercion.h"
#include "sql/binder/comparison_binder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/function_binder.h"
#include "sql/binder/record_fields.h"
#include "sql/binder/text_upgrader.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Repeating a small operand keeps it visible to index matching.
constexpr std::size_t kMaxRepeatedNodeCount = 16;

class NodeBinder {
 public:
  NodeBinder(Scope& scope, ast::Location location)
      : scope_(scope), state_(scope.state), location_(location) {}

  ExpressionPtr operator()(const ast::Literal& node) {
    return bind_literal(state_, node, location_);
  }
  ExpressionPtr operator()(const ast::Parameter& node) {
    return bind_parameter(state_, node.number, location_);
  }
  ExpressionPtr operator()(const ast::OperatorCall& node) {
    return bind_operator(scope_, node, location_);
  }
  ExpressionPtr operator()(const ast::ValueTest& node) { return bind_value_test(scope_, node); }
  ExpressionPtr operator()(const ast::DistinctTest& node) {
    return bind_distinct_test(scope_, node, location_);
  }
  ExpressionPtr operator()(const ast::BetweenTest& node) {
    return bind_between_test(scope_, node, location_);
  }
  ExpressionPtr operator()(const ast::InList& node) {
    return bind_in_list(scope_, node, location_);
  }
  ExpressionPtr operator()(const ast::ArrayComparison& node) {
    return bind_array_comparison(scope_, node, location_);
  }
  ExpressionPtr operator()(const ast::Subquery& node) {
    return bind_subquery(scope_, node, location_);
  }
  ExpressionPtr operator()(const ast::FunctionCall& node) {
    return bind_function_call(scope_, node, location_);
  }
  ExpressionPtr operator()(const ast::KeywordFunction& node) {
    return bind_keyword_function(state_, node, location_);
  }

  ExpressionPtr operator()(const ast::ColumnReference& node) {
    if (scope_.query == nullptr && scope_.relations.empty() &&
        scope_.clause.name.starts_with("DEFAULT")) {
      throw_error_at(location_, sqlstate::kFeatureNotSupported,
                     "cannot use column reference in DEFAULT expression");
    }
    return resolve_column(scope_, node, location_);
  }

  ExpressionPtr operator()(const ast::BooleanOperation& node) {
    using Kind = ast::BooleanOperation::Kind;
    if (node.kind == Kind::kNot) return make_not(bind_boolean(scope_, *node.operands[0], "NOT"));
    const bool is_and = node.kind == Kind::kAnd;
    ExpressionList operands;
    for (const ast::ExpressionPtr& operand : node.operands) {
      operands.push_back(bind_boolean(scope_, *operand, is_and ? "AND" : "OR"));
    }
    return is_and ? make_and(operands) : make_or(operands);
  }

  ExpressionPtr operator()(const ast::ConditionalFunction& node) {
    using Kind = ast::ConditionalFunction::Kind;
    switch (node.kind) {
      case Kind::kNullIf:
        return bind_null_if(node);
      case Kind::kCoalesce: {
        const ScopedAssignment guard(scope_.clause, make_conditional_clause("COALESCE"));
        return bind_variadic(ExpressionKind::kCoalesce, "COALESCE", node);
      }
      case Kind::kGreatest:
        return bind_variadic(ExpressionKind::kGreatest, "GREATEST", node);
      case Kind::kLeast:
        break;
    }
    return bind_variadic(ExpressionKind::kLeast, "LEAST", node);
  }

  ExpressionPtr operator()(const ast::Case& node) {
    const ScopedAssignment guard(scope_.clause, make_conditional_clause("CASE"));
    OperandSharing sharing(state_);
    const ExpressionPtr operand = node.operand == nullptr
                                      ? nullptr
                                      : sharing.share_operand(resolve_unknown_type(
                                            state_, bind_expression(scope_, *node.operand)));
    ExpressionList conditions;
    // The default result is first, because it has priority in choosing the common type.
    ExpressionList results(1);
    for (const ast::CaseBranch& branch : node.branches) {
      const ast::Location location = get_start_location(*branch.condition);
      ExpressionPtr condition = bind_expression(scope_, *branch.condition);
      if (operand != nullptr) {
        condition = make_operator_call(state_, "=", operand, condition, location);
      }
      conditions.push_back(
          coerce_argument(state_, condition, TypeId::kBool, "CASE/WHEN", location));
      results.push_back(bind_expression(scope_, *branch.result));
    }
    results[0] = node.default_result == nullptr ? make_constant({}, TypeId::kUnknown)
                                                : bind_expression(scope_, *node.default_result);
    const ResolvedType type = coerce_to_common_type(state_, results, "CASE", location_);

    ExpressionList arguments;
    for (std::size_t index = 0; index < conditions.size(); ++index) {
      arguments.push_back(conditions[index]);
      arguments.push_back(results[index + 1]);
    }
    arguments.push_back(results[0]);
    return sharing.wrap_result(make_typed(ExpressionKind::kCase, type, std::move(arguments)));
  }

  ExpressionPtr operator()(const ast::Cast& node) {
    if (const TablePtr table = find_row_type(node.type, state_.context.catalog)) {
      return cast_to_row_type(state_, bind_expression(scope_, *node.operand), *table,
                              node.type.location);
    }
    const ResolvedType target = resolve_type_name(node.type, state_.context.catalog);
    check_value_type(target.type_id);
    if (state_.text_upgrader != nullptr)
      state_.text_upgrader->upgrade_text_operand(*node.operand, target.type_id);
    if (state_.context.record != nullptr && is_user_type(target.type_id)) {
      state_.context.record->user_types[node.type.location] =
          node.type.is_array ? get_element_type(target.type_id) : target.type_id;
    }
    const auto* array = std::get_if<ast::ArrayConstructor>(&node.operand->node);
    if (array == nullptr || !is_array_type(target.type_id)) {
      return coerce_explicitly(state_, bind_expression(scope_, *node.operand), target, location_);
    }
    ExpressionList elements = bind_array_elements(*array);
    const TypeId element_type = get_element_type(target.type_id);
    for (ExpressionPtr& element : elements) {
      if (element->type_id != element_type)
        element = coerce_explicitly(state_, element, {element_type}, location_);
      // With the modifier on each element, the tree equals that of ddl/shorthand_expansion.h.
      element = coerce_explicitly(state_, element, {element_type, target.type_modifier}, location_);
    }
    return relabel_expression(make_array(target.type_id, std::move(elements)), target.type_id,
                              target.type_modifier);
  }

  ExpressionPtr operator()(const ast::Collate& node) {
    const ExpressionPtr operand = bind_expression(scope_, *node.operand);
    call_with_location(location_, [&] { check_collatable(operand->type_id); });
    return apply_collation(operand, ast::is_ascii_collation(node.collation)
                                        ? Collation::kExplicitAscii
                                        : Collation::kExplicitUnicode);
  }

  ExpressionPtr operator()(const ast::ArrayConstructor& node) {
    if (node.elements.empty()) {
      throw_error_at(location_, sqlstate::kIndeterminateDatatype,
                     "cannot determine type of empty array",
                     "Explicitly cast to the desired type, for example ARRAY[]::integer[].");
    }
    ExpressionList elements = bind_array_elements(node);
    const ResolvedType type = coerce_to_common_type(state_, elements, "ARRAY", location_);
    return make_array(get_array_type(type.type_id), std::move(elements));
  }

  ExpressionPtr operator()(const ast::RowConstructor& node) {
    std::vector<ScopeColumn> fields;
    for (const ExpressionPtr& value : bind_row_fields(scope_, node)) {
      fields.push_back({"", resolve_unknown_type(state_, value)});
    }
    return make_record(state_, fields, location_);
  }

  ExpressionPtr operator()(const ast::FieldSelection& node) {
    const ExpressionPtr record = bind_expression(scope_, *node.operand);
    record_field_use(scope_, node.name);
    return select_record_field(record, node.name, location_);
  }

  ExpressionPtr operator()(const ast::Subscript& node) {
    std::vector<const ast::Subscript*> dimensions = {&node};
    while (dimensions.front()->is_next_dimension) {
      dimensions.insert(dimensions.begin(),
                        &std::get<ast::Subscript>(dimensions.front()->operand->node));
    }
    ExpressionPtr result = bind_expression(scope_, *dimensions.front()->operand);
    if (dimensions.size() > 1 && is_array_type(result->type_id)) {
      return bind_missing_dimensions(result, dimensions);
    }
    for (const ast::Subscript* subscript : dimensions) result = bind_subscript(result, *subscript);
    return result;
  }

  ExpressionPtr operator()(const ast::DefaultValue& /*node*/) {
    throw_error_at(location_, sqlstate::kSyntaxError, "DEFAULT is not allowed in this context");
  }

 private:
  static ExpressionPtr make_typed(ExpressionKind kind, ResolvedType type,
                                  ExpressionList arguments) {
    return make_expression({.kind = kind,
                            .type_id = type.type_id,
                            .type_modifier = type.type_modifier,
                            .arguments = std::move(arguments)});
  }

  // A set-returning function runs before its enclosing expression, so no branch could skip it.
  [[nodiscard]] Clause make_conditional_clause(std::string_view name) const {
    Clause clause = scope_.clause;
    if (clause.allows_generators) clause.name = name;
    clause.allows_generators = false;
    return clause;
  }

  ExpressionPtr bind_variadic(ExpressionKind kind, std::string_view name,
                              const ast::ConditionalFunction& node) {
    ExpressionList arguments = bind_expressions(scope_, node.arguments);
    const ResolvedType type = coerce_to_common_type(state_, arguments, name, location_);
    if (kind != ExpressionKind::kCoalesce)
      check_comparable(scope_.state, *arguments[0], "ordering", location_);
    return make_typed(kind, type, std::move(arguments));
  }

  ExpressionPtr bind_null_if(const ast::ConditionalFunction& node) {
    const ExpressionList arguments = bind_expressions(scope_, node.arguments);
    const ResolvedCall equality = call_with_location(location_, [&] {
      return scope_.get_functions().resolve_operator("=", arguments[0]->type_id,
                                                     arguments[1]->type_id);
    });
    OperandSharing sharing(state_);
    // PostgreSQL has an operator for each two of these types, so it converts neither.
    const bool keeps_type =
        get_type_info(arguments[0]->type_id).category == TypeCategory::kDateTime &&
        equality.argument_types[0] != TypeId::kInterval &&
        (state_.text_upgrader == nullptr ||
         !state_.text_upgrader->upgrade_null_if(location_, arguments[0]->type_id,
                                                equality.argument_types[0]));
    const ExpressionPtr value = sharing.share_operand(
        keeps_type ? arguments[0]
                   : coerce_implicitly(state_, arguments[0], equality.argument_types[0]));
    return sharing.wrap_result(make_typed(ExpressionKind::kCase,
                                          {value->type_id, value->type_modifier},
                                          {make_call(state_, equality, {value, arguments[1]}),
                                           make_constant({}, value->type_id), value}));
  }

  ExpressionList bind_array_elements(const ast::ArrayConstructor& node) {
    ExpressionList elements = bind_expressions(scope_, node.elements);
    for (const ExpressionPtr& element : elements) {
      if (is_array_type(element->type_id)) throw_unsupported("a multidimensional array");
    }
    return elements;
  }

  // An array has one dimension, so several subscripts select no element.
  ExpressionPtr bind_missing_dimensions(const ExpressionPtr& array,
                                        std::span<const ast::Subscript* const> dimensions) {
    ExpressionList null_tests;
    const auto add_null_test = [&](const ExpressionPtr& operand) {
      null_tests.push_back(make_expression(ExpressionKind::kIsNull, TypeId::kBool, {operand}));
    };
    add_null_test(array);
    for (const ast::Subscript* subscript : dimensions) {
      add_null_test(bind_array_index(subscript->lower, 1));
      add_null_test(bind_array_index(subscript->upper, 1));
    }
    const bool is_slice = std::ranges::any_of(dimensions, &ast::Subscript::is_slice);
    const TypeId type = is_slice ? array->type_id : get_element_type(array->type_id);
    return make_typed(ExpressionKind::kCase, {type},
                      {make_or(null_tests), make_constant({}, type),
                       make_constant(is_slice ? Value::from_array({}) : Value(), type)});
  }

  ExpressionPtr bind_subscript(ExpressionPtr operand, const ast::Subscript& node) {
    if (operand->type_id == TypeId::kJsonb && !node.is_slice) {
      return make_function_call(state_, "jsonb_extract_path",
                                {operand, bind_jsonb_subscript(*node.upper)}, location_);
    }
    if (operand->type_id == TypeId::kName && !node.is_slice) {
      return make_function_call(state_, "name_subscript",
                                {operand, bind_array_index(node.upper, 0)}, location_);
    }
    if (!is_array_type(operand->type_id)) {
      throw_error_at(get_start_location(*node.operand), sqlstate::kDatatypeMismatch,
                     fmt::format("cannot subscript type {} because it does not support "
                                 "subscripting",
                                 format_type_name(operand->type_id)));
    }
    if (node.is_slice && is_vector_type(operand->type_id))
      operand =
          coerce_implicitly(state_, operand, get_array_type(get_element_type(operand->type_id)));
    using Limits = std::numeric_limits<std::int32_t>;
    ExpressionList arguments = {std::move(operand)};
    if (node.is_slice) arguments.push_back(bind_array_index(node.lower, Limits::min()));
    arguments.push_back(bind_array_index(node.upper, Limits::max()));
    return make_function_call(state_, node.is_slice ? "array_slice" : "array_subscript",
                              std::move(arguments), location_);
  }

  // Returns text, which the container reads as a key or as an index.
  ExpressionPtr bind_jsonb_subscript(const ast::Expression& node) {
    const ExpressionPtr subscript = bind_expression(scope_, node);
    for (const TypeId type : {TypeId::kText, TypeId::kInt4}) {
      if (const ExpressionPtr step =
              try_coerce(state_, subscript, {type}, CastContext::kImplicit)) {
        return coerce_implicitly(state_, step, TypeId::kText);
      }
    }
    throw_error_at(
        get_start_location(node), sqlstate::kDatatypeMismatch,
        fmt::format("subscript type {} is not supported", format_type_name(subscript->type_id)));
  }

  ExpressionPtr bind_array_index(const ast::ExpressionPtr& index, std::int32_t default_index) {
    if (index == nullptr) return make_constant(Value::from_integer(default_index), TypeId::kInt4);
    ExpressionPtr result = try_coerce(state_, bind_expression(scope_, *index), {TypeId::kInt4},
                                      CastContext::kAssignment);
    if (result != nullptr) return result;
    throw_error_at(get_start_location(*index), sqlstate::kDatatypeMismatch,
                   "array subscript must have type integer");
  }

  Scope& scope_;
  BinderState& state_;
  ast::Location location_;
};

}  // namespace

ExpressionPtr bind_expression(Scope& scope, const ast::Expression& expression) {
  check_stack_depth();
  scope.state.context.execution.access.check_interrupts();
  if (scope.state.text_upgrader != nullptr) scope.state.text_upgrader->upgrade_patterns(expression);
  ExpressionPtr value = std::visit(NodeBinder(scope, expression.location), expression.node);
  if (scope.state.cast_recorder == nullptr) return value;
  return scope.state.cast_recorder->track_node(expression, *value);
}

ExpressionList bind_expressions(Scope& scope, const ast::ExpressionList& expressions) {
  ExpressionList result;
  result.reserve(expressions.size());
  for (const ast::ExpressionPtr& expression : expressions) {
    result.push_back(bind_expression(scope, *expression));
  }
  return result;
}

ExpressionPtr bind_in_clause(Scope& scope, const ast::Expression& expression, Clause clause) {
  const ScopedAssignment guard(scope.clause, clause);
  return bind_expression(scope, expression);
}

ExpressionPtr bind_boolean(Scope& scope, const ast::Expression& expression,
                           std::string_view construct) {
  return coerce_argument(scope.state, bind_expression(scope, expression), TypeId::kBool, construct,
                         get_start_location(expression));
}

ExpressionPtr bind_row_count(Scope& scope, const ast::Expression& expression,
                             std::string_view construct) {
  const ast::Location location = get_start_location(expression);
  ExpressionPtr count = coerce_argument(scope.state, bind_in_clause(scope, expression, {construct}),
                                        TypeId::kInt8, construct, location);
  if (count->has_slot && reads_any_slot(*count, get_assigned_slots(*scope.query->from))) {
    throw_error_at(location, sqlstate::kInvalidColumnReference,
                   fmt::format("argument of {} must not contain variables", construct));
  }
  return count;
}

void bind_conjuncts(Scope& scope, const ast::ExpressionPtr& condition, Clause clause,
                    ExpressionList& conjuncts) {
  if (condition == nullptr) return;
  const ScopedAssignment guard(scope.clause, clause);
  const std::string_view construct = clause.name.starts_with("JOIN") ? "JOIN/ON" : clause.name;
  append_conjuncts(bind_boolean(scope, *condition, construct), conjuncts);
}

ExpressionPtr OperandSharing::share_operand(const ExpressionPtr& operand) {
  if (operand->node_count <= kMaxRepeatedNodeCount && !operand->is_volatile() &&
      !operand->has_subquery) {
    return operand;
  }
  assignments_.push_back({state_.statement.allocate_slot(), operand});
  ExpressionPtr slot = make_slot_like(assignments_.back().slot, *operand);
  if (state_.cast_recorder != nullptr) state_.cast_recorder->track_substitute(operand, slot);
  return slot;
}

ExpressionPtr OperandSharing::wrap_result(ExpressionPtr result) const {
  for (const SlotAssignment& assignment : std::views::reverse(assignments_)) {
    result = make_let(assignment.slot, assignment.value, std::move(result));
  }
  return result;
}

}  // namespace holdfast::sql
