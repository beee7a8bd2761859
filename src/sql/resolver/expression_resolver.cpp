#include "sql/resolver/expression_resolver.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "common/fiber.h"
#include "sql/resolved/tree_walk.h"
#include "sql/resolver/call_resolver.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/comparison_resolver.h"
#include "sql/resolver/literals.h"
#include "sql/resolver/record_types.h"
#include "sql/resolver/released_text_rules.h"
#include "sql/resolver/routine_resolver.h"
#include "sql/resolver/variable_resolver.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Returns `value` in an explicit cast to its base type if it has a domain or an element domain.
ResolvedPtr cast_to_base_type(const ResolvedPtr& value) {
  ValueType type = value->type;
  type.domain_id = type.element_domain_id = kNoObject;
  // COLLATE stays outermost.
  if (value->has_node<resolved::Collate>()) {
    return make_resolved(value->node, type, {cast_to_base_type(value->arguments[0])},
                         value->location);
  }
  if (value->type.domain_id == kNoObject && value->type.element_domain_id == kNoObject)
    return value;
  return make_resolved(resolved::Cast{.is_explicit = true}, type, {value}, value->location);
}

// Returns whether an operator `=` is declared for two operands with the domain of `type`.
bool has_domain_equality(const ResolverState& state, const ValueType& type) {
  if (type.domain_id == kNoObject) return false;
  const ResolvedPtr operand = make_resolved(resolved::Operand{}, type);
  return find_domain_operator(state, {.name = "="}, {operand, operand}) != nullptr;
}

class NodeResolver {
 public:
  NodeResolver(NameScope& scope, ast::Location location)
      : scope_(scope), state_(scope.state), location_(location) {}

  ResolvedPtr operator()(const ast::Literal& node) const {
    return resolve_literal(node, location_);
  }
  ResolvedPtr operator()(const ast::Parameter& node) {
    if (ResolvedPtr variable =
            try_resolve_variable(scope_, {{fmt::format("${}", node.number)}}, location_))
      return variable;
    // In a routine, the parameters stand for variables.
    if (state_.context.execution.variables != nullptr)
      throw_error_at(location_, sqlstate::kUndefinedParameter,
                     fmt::format("there is no parameter ${}", node.number));
    return resolve_parameter(state_, node.number, location_);
  }
  ResolvedPtr operator()(const ast::OperatorCall& node) {
    return resolve_operator(scope_, node, location_);
  }
  ResolvedPtr operator()(const ast::ValueTest& node) {
    return resolve_value_test(scope_, node, location_);
  }
  ResolvedPtr operator()(const ast::DistinctTest& node) {
    return resolve_distinct_test(scope_, node, location_);
  }
  ResolvedPtr operator()(const ast::BetweenTest& node) {
    return resolve_between_test(scope_, node, location_);
  }
  ResolvedPtr operator()(const ast::InList& node) {
    return resolve_in_list(scope_, node, location_);
  }
  ResolvedPtr operator()(const ast::ArrayComparison& node) {
    return resolve_array_comparison(scope_, node, location_);
  }
  ResolvedPtr operator()(const ast::Subquery& node) {
    return resolve_subquery(scope_, node, location_);
  }
  ResolvedPtr operator()(const ast::FunctionCall& node) {
    return resolve_function_call(scope_, node, location_);
  }
  ResolvedPtr operator()(const ast::KeywordFunction& node) {
    return resolve_keyword_function(state_, node, location_);
  }

  ResolvedPtr operator()(const ast::ColumnReference& node) {
    if (scope_.query == nullptr && scope_.clause.name.starts_with("DEFAULT")) {
      throw_error_at(location_, sqlstate::kFeatureNotSupported,
                     "cannot use column reference in DEFAULT expression");
    }
    if (ResolvedPtr variable = try_resolve_variable(scope_, node, location_)) return variable;
    return resolve_column(scope_, node, location_);
  }

  ResolvedPtr operator()(const ast::BooleanOperation& node) {
    constexpr std::array kNames = {"AND", "OR", "NOT"};
    ResolvedList operands;
    operands.reserve(node.operands.size());
    for (const ast::ExpressionPtr& operand : node.operands) {
      operands.push_back(resolve_boolean(scope_, *operand, kNames.at(to_integer(node.kind))));
    }
    return make_boolean_operation(node.kind, operands, location_);
  }

  ResolvedPtr operator()(const ast::ConditionalFunction& node) {
    using Kind = ast::ConditionalFunction::Kind;
    if (node.kind == Kind::kNullIf) return resolve_null_if(node);
    const bool is_coalesce = node.kind == Kind::kCoalesce;
    const char* name = is_coalesce                    ? "COALESCE"
                       : node.kind == Kind::kGreatest ? "GREATEST"
                                                      : "LEAST";
    const ScopedAssignment guard(scope_.clause,
                                 is_coalesce ? make_conditional_clause(name) : scope_.clause);
    ResolvedList arguments = resolve_expressions(scope_, node.arguments);
    const ValueType type = coerce_to_common_type(state_, arguments, name, location_);
    if (!is_coalesce) {
      check_comparable(state_, arguments[0]->type, "ordering", location_);
      check_collation_determinate(type.collation, "string comparison");
    }
    return make_node(resolved::ConditionalFunction{node.kind}, type, std::move(arguments));
  }

  ResolvedPtr operator()(const ast::Case& node) {
    const ScopedAssignment guard(scope_.clause, make_conditional_clause("CASE"));
    ResolvedList arguments;
    ResolvedPtr operand;
    if (node.operand != nullptr) {
      arguments.push_back(resolve_unknown_type(state_, resolve_expression(scope_, *node.operand)));
      operand = make_resolved(resolved::Operand{}, make_reference_type(arguments[0]->type));
    }
    ResolvedList conditions;
    // The default result is first, because it has priority in choosing the common type.
    ResolvedList results(1);
    // An operator on a domain cannot read an Operand, so each condition then has its own copy.
    const bool repeats_operand = operand != nullptr && has_domain_equality(state_, operand->type) &&
                                 is_repeatable(*arguments[0], state_.context.catalog);
    if (repeats_operand) operand = std::exchange(arguments, {}).front();
    for (const ast::CaseBranch& branch : node.branches) {
      const ast::Location location = get_start_location(*branch.condition);
      ResolvedPtr condition = resolve_expression(scope_, *branch.condition);
      if (operand != nullptr) {
        const ResolvedPtr call = repeats_operand ? try_compare_by_domain_operator(
                                                       state_, "=", {operand, condition}, location)
                                                 : nullptr;
        condition =
            call != nullptr ? call : make_operator_call(state_, "=", operand, condition, location);
      }
      conditions.push_back(
          coerce_argument(state_, condition, TypeId::kBool, "CASE/WHEN", location));
      results.push_back(resolve_expression(scope_, *branch.result));
    }
    results[0] = node.default_result == nullptr ? make_null_constant()
                                                : resolve_expression(scope_, *node.default_result);
    const ValueType type = coerce_to_common_type(state_, results, "CASE", location_);

    for (std::size_t index = 0; index < conditions.size(); ++index) {
      arguments.push_back(conditions[index]);
      arguments.push_back(results[index + 1]);
    }
    arguments.push_back(results[0]);
    return make_node(resolved::Case{.has_operand = operand != nullptr && !repeats_operand}, type,
                     std::move(arguments));
  }

  ResolvedPtr operator()(const ast::Cast& node) {
    const ResolvedType target = resolve_type_or_domain(node.type, state_.context.catalog);
    ResolvedPtr value = resolve_cast(node, target);
    if (keeps_domain_casts() && target.domain_id == kNoObject) return cast_to_base_type(value);
    if (target.domain_id == value->type.domain_id && value->type.element_domain_id == kNoObject)
      return value;
    if (target.domain_id != kNoObject) return make_domain_cast(value, target.domain_id, location_);
    ValueType type = value->type;
    type.domain_id = type.element_domain_id = kNoObject;
    return make_resolved(value->node, type, value->arguments, value->location);
  }

  ResolvedPtr resolve_cast(const ast::Cast& node, ResolvedType target) {
    check_value_type(target.type_id);
    const auto* array = std::get_if<ast::ArrayConstructor>(&node.operand->node);
    if (array != nullptr && is_array_type(target.type_id))
      return resolve_array_cast(*array, {target.type_id, target.type_modifier});
    if (const auto* row = std::get_if<ast::RowConstructor>(&node.operand->node);
        row != nullptr && is_row_type(target.type_id)) {
      // The fields keep their unknown types.
      return cast_to_row_type(state_,
                              make_node(resolved::RowConstructor{}, {TypeId::kRecord},
                                        resolve_row_fields(scope_, row->fields)),
                              target.type_id, {.is_explicit = true});
    }
    const ResolvedPtr operand = resolve_expression(scope_, *node.operand);
    // The releases stored a reference to a relation as `16390::regclass`.
    if (state_.is_released_text() && target.type_id == TypeId::kRegclass &&
        operand->type.id == TypeId::kInt4 && operand->has_node<resolved::Constant>()) {
      return make_node(operand->node, {TypeId::kRegclass}, {});
    }
    return coerce_explicitly(state_, operand, target, location_);
  }

  ResolvedPtr operator()(const ast::Collate& node) {
    const ResolvedPtr operand = resolve_expression(scope_, *node.operand);
    call_with_location(location_, [&] { check_collatable(operand->type.id); });
    ValueType type = operand->type;
    type.collation = {.collation = find_collation(node.collation).value(), .is_explicit = true};
    return make_node(resolved::Collate{}, type, {operand});
  }

  ResolvedPtr operator()(const ast::ArrayConstructor& node) {
    if (node.elements.empty()) {
      throw_error_at(location_, sqlstate::kIndeterminateDatatype,
                     "cannot determine type of empty array",
                     "Explicitly cast to the desired type, for example ARRAY[]::integer[].");
    }
    return make_array(resolve_array_elements(node));
  }

  ResolvedPtr operator()(const ast::RowConstructor& node) {
    ResolvedList fields = resolve_row_fields(scope_, node.fields);
    RowType row_type;
    for (ResolvedPtr& field : fields) {
      const auto* parameter = field->find_node<resolved::Parameter>();
      const auto untyped_index = parameter != nullptr && field->type.id == TypeId::kUnknown
                                     ? std::optional(parameter->index)
                                     : std::nullopt;
      field = resolve_unknown_type(state_, field);
      if (untyped_index) state_.untyped_row_fields.emplace(*untyped_index, field);
      append_field(row_type, {}, field->type);
    }
    return make_node(resolved::RowConstructor{}, make_record_type(std::move(row_type)),
                     std::move(fields));
  }

  ResolvedPtr operator()(const ast::FieldSelection& node) {
    if (node.name.empty()) throw_unsupported("row expansion via \"*\" in this context");
    return select_record_field(state_, resolve_expression(scope_, *node.operand), node.name,
                               location_);
  }

  ResolvedPtr operator()(const ast::Subscript& node) {
    std::vector<const ast::Subscript*> dimensions = {&node};
    while (dimensions.front()->is_next_dimension) {
      dimensions.insert(dimensions.begin(),
                        &std::get<ast::Subscript>(dimensions.front()->operand->node));
    }
    ResolvedPtr result = resolve_expression(scope_, *dimensions.front()->operand);
    if (is_array_type(result->type.id)) return resolve_array_subscript(result, dimensions);
    for (const ast::Subscript* dimension : dimensions)
      result = resolve_subscript(result, *dimension);
    return result;
  }

  ResolvedPtr operator()(const ast::DefaultValue& /*node*/) const {
    throw_error_at(location_, sqlstate::kSyntaxError, "DEFAULT is not allowed in this context");
  }

 private:
  [[nodiscard]] ResolvedPtr make_node(resolved::ExpressionNode node, ValueType type,
                                      ResolvedList arguments) const {
    return make_resolved(std::move(node), std::move(type), std::move(arguments), location_);
  }

  [[nodiscard]] bool keeps_domain_casts() const {
    return state_.is_stored_query && !state_.is_released_text();
  }

  // A set-returning function runs before its enclosing expression, so no branch could skip it.
  [[nodiscard]] Clause make_conditional_clause(std::string_view name) const {
    Clause clause = scope_.clause;
    if (clause.allows_generators) clause.name = name;
    clause.allows_generators = false;
    return clause;
  }

  ResolvedPtr resolve_null_if(const ast::ConditionalFunction& node) {
    const ResolvedList arguments = resolve_expressions(scope_, node.arguments);
    ResolvedPtr value = arguments[0];
    if (find_domain_operator(state_, {.name = "="}, arguments) &&
        value->type.id != TypeId::kUnknown && is_repeatable(*value, state_.context.catalog)) {
      const ResolvedPtr call = try_compare_by_domain_operator(state_, "=", arguments, location_);
      return make_node(
          resolved::Case{}, value->type,
          {call, coerce_implicitly(state_, make_null_constant(), value->type.id), value});
    }
    reject_domain_operator(state_, "=", arguments, location_);
    const ResolvedCall equality =
        select_operator(state_, "=", value->type.id, arguments[1]->type.id, location_);
    const TypeId compared_type = equality.argument_types[0];
    // PostgreSQL has an operator for each two of these types, so it converts neither.
    const bool keeps_type =
        get_type_info(value->type.id).category == TypeCategory::kDateTime &&
        compared_type != TypeId::kInterval &&
        !(state_.is_released_text() && state_.context.released_text_rules->converts_null_if_result(
                                           location_, value->type.id, compared_type));
    if (!keeps_type) {
      // Only an explicit cast reproduces the result type that a release gave such a call.
      value = get_type_info(value->type.id).category == TypeCategory::kDateTime
                  ? coerce_explicitly(state_, value, {compared_type}, location_)
                  : coerce_implicitly(state_, value, compared_type);
    }
    const ResolvedPtr comparison =
        make_call(state_, equality, resolved::CallSyntax::kOperator,
                  {make_resolved(resolved::Operand{}, value->type), arguments[1]}, location_);
    return make_node(resolved::NullIf{},
                     make_value_type({value->type.id, value->type.modifier},
                                     derive_collation(comparison->arguments)),
                     {value, comparison});
  }

  ResolvedList resolve_array_elements(const ast::ArrayConstructor& node) {
    ResolvedList elements = resolve_expressions(scope_, node.elements);
    for (const ResolvedPtr& element : elements) {
      if (is_array_type(element->type.id)) throw_unsupported("a multidimensional array");
    }
    return elements;
  }

  ResolvedPtr make_array(ResolvedList elements) {
    const ValueType type = coerce_to_common_type(state_, elements, "ARRAY", location_);
    return make_node(resolved::ArrayConstructor{}, make_array_type(type), std::move(elements));
  }

  ResolvedPtr resolve_array_cast(const ast::ArrayConstructor& node, ResolvedType target) {
    ResolvedList elements = resolve_array_elements(node);
    const TypeId element_type = get_element_type(target.type_id);
    const TypeId source_type = elements.empty() ? TypeId::kUnknown : elements[0]->type.id;
    // The implicit cast of an array, as in an IN list of varchar values, is printed in this form.
    if (source_type != TypeId::kUnknown && source_type != element_type &&
        target.type_modifier == kNoTypeModifier && !is_vector_type(target.type_id) &&
        std::ranges::count(get_types(elements), source_type) == std::ssize(elements) &&
        state_.context.functions.find_cast(source_type, element_type, CastContext::kImplicit)) {
      return coerce_explicitly(state_, make_array(std::move(elements)), target, location_);
    }
    for (ResolvedPtr& element : elements) {
      // The modifier of an array does not select the unit of an interval literal.
      if (element->type.id == TypeId::kUnknown) {
        element = coerce_implicitly(state_, element, element_type);
      }
      element = coerce_explicitly(state_, element, {element_type, target.type_modifier}, location_);
      if (keeps_domain_casts()) element = cast_to_base_type(element);
    }
    const ValueType type = make_value_type(target, derive_collation(elements));
    return make_node(resolved::ArrayConstructor{}, type, std::move(elements));
  }

  ResolvedPtr resolve_array_subscript(ResolvedPtr array,
                                      std::span<const ast::Subscript* const> dimensions) {
    resolved::Subscript node;
    for (const ast::Subscript* dimension : dimensions) {
      node.dimensions.push_back({dimension->is_slice, resolve_array_index(dimension->lower),
                                 resolve_array_index(dimension->upper)});
    }
    const ObjectId domain_id = array->type.element_domain_id;
    ResolvedType type{get_element_type(array->type.id), array->type.modifier, domain_id};
    if (std::ranges::any_of(dimensions, &ast::Subscript::is_slice)) {
      // The slice of a vector is an array.
      type = {get_array_type(type.type_id), type.type_modifier, kNoObject, domain_id};
      array = coerce_implicitly(state_, array, type.type_id);
    }
    return make_node(std::move(node), make_value_type(type, array->type.collation), {array});
  }

  ResolvedPtr resolve_subscript(const ResolvedPtr& operand, const ast::Subscript& node) {
    const bool is_jsonb = operand->type.id == TypeId::kJsonb;
    if (node.is_slice || (!is_jsonb && operand->type.id != TypeId::kName)) {
      throw_error_at(get_start_location(*node.operand), sqlstate::kDatatypeMismatch,
                     fmt::format("cannot subscript type {} because it does not support "
                                 "subscripting",
                                 format_type_name(operand->type.id)));
    }
    const resolved::SubscriptDimension dimension{
        .upper = is_jsonb ? resolve_jsonb_subscript(*node.upper) : resolve_array_index(node.upper)};
    return make_node(resolved::Subscript{{dimension}}, {is_jsonb ? TypeId::kJsonb : TypeId::kChar},
                     {operand});
  }

  ResolvedPtr resolve_jsonb_subscript(const ast::Expression& node) {
    const ResolvedPtr subscript = resolve_expression(scope_, node);
    for (const TypeId type : {TypeId::kText, TypeId::kInt4}) {
      if (ResolvedPtr step = try_coerce(state_, subscript, {type}, CastContext::kImplicit)) {
        return step;
      }
    }
    throw_error_at(
        get_start_location(node), sqlstate::kDatatypeMismatch,
        fmt::format("subscript type {} is not supported", format_type_name(subscript->type.id)));
  }

  ResolvedPtr resolve_array_index(const ast::ExpressionPtr& index) {
    if (index == nullptr) return nullptr;
    ResolvedPtr result = try_coerce(state_, resolve_expression(scope_, *index), {TypeId::kInt4},
                                    CastContext::kAssignment);
    if (result != nullptr) return result;
    throw_error_at(get_start_location(*index), sqlstate::kDatatypeMismatch,
                   "array subscript must have type integer");
  }

  NameScope& scope_;
  ResolverState& state_;
  ast::Location location_;
};

}  // namespace

ResolvedPtr resolve_expression(NameScope& scope, const ast::Expression& expression) {
  check_stack_depth();
  scope.state.check_interrupts();
  if (scope.state.is_released_text()) {
    if (const ast::ExpressionPtr replacement =
            scope.state.context.released_text_rules->replace_expression(expression)) {
      return std::visit(NodeResolver(scope, expression.location), replacement->node);
    }
  }
  return std::visit(NodeResolver(scope, expression.location), expression.node);
}

ResolvedList resolve_expressions(NameScope& scope, const ast::ExpressionList& expressions) {
  ResolvedList result;
  result.reserve(expressions.size());
  for (const ast::ExpressionPtr& expression : expressions) {
    result.push_back(resolve_expression(scope, *expression));
  }
  return result;
}

std::optional<std::vector<resolved::OutputColumn>> try_expand_star(
    NameScope& scope, const ast::Expression& expression) {
  if (const ast::ColumnReference* star = find_star(expression)) {
    const ResolvedPtr variable = try_resolve_variable(scope, *star, expression.location);
    return variable ? expand_record(scope.state, variable, expression.location)
                    : expand_star(scope, *star, expression.location);
  }
  const auto* selection = std::get_if<ast::FieldSelection>(&expression.node);
  if (selection == nullptr || !selection->name.empty()) return std::nullopt;
  auto columns = expand_record(scope.state, resolve_expression(scope, *selection->operand),
                               expression.location);
  scope.state.size.count_expanded_columns(columns.size());
  return columns;
}

ResolvedList resolve_row_fields(NameScope& scope, const ast::ExpressionList& fields) {
  ResolvedList result;
  result.reserve(fields.size());
  for (const ast::ExpressionPtr& field : fields) {
    auto columns = try_expand_star(scope, *field);
    if (!columns) {
      result.push_back(resolve_expression(scope, *field));
      continue;
    }
    for (resolved::OutputColumn& column : *columns) {
      result.push_back(std::move(column.value));
    }
  }
  return result;
}

ResolvedPtr resolve_in_clause(NameScope& scope, const ast::Expression& expression, Clause clause) {
  const ScopedAssignment guard(scope.clause, clause);
  return resolve_expression(scope, expression);
}

ResolvedPtr resolve_boolean(NameScope& scope, const ast::Expression& expression,
                            std::string_view construct) {
  ResolvedPtr value = resolve_expression(scope, expression);
  if (value->type.id == TypeId::kBool) return value;
  return coerce_argument(scope.state, value, TypeId::kBool, construct,
                         get_start_location(expression));
}

ResolvedPtr resolve_condition(NameScope& scope, const ast::ExpressionPtr& expression,
                              Clause clause) {
  if (expression == nullptr) return nullptr;
  const ScopedAssignment guard(scope.clause, clause);
  return resolve_boolean(scope, *expression,
                         clause.name.starts_with("JOIN") ? "JOIN/ON" : clause.name);
}

ResolvedPtr resolve_row_count(NameScope& scope, const ast::ExpressionPtr& expression,
                              std::string_view construct) {
  if (expression == nullptr) return nullptr;
  const ast::Location location = get_start_location(*expression);
  ResolvedPtr count =
      coerce_argument(scope.state, resolve_in_clause(scope, *expression, {construct}),
                      TypeId::kInt8, construct, location);
  if (compute_properties(*count).has_local_column) {
    throw_error_at(location, sqlstate::kInvalidColumnReference,
                   fmt::format("argument of {} must not contain variables", construct));
  }
  return count;
}

}  // namespace holdfast::sql
