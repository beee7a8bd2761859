#include "sql/resolver/comparison_resolver.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "sql/catalog/extensions.h"
#include "sql/catalog/routines.h"
#include "sql/parser/operator_names.h"
#include "sql/resolved/tree_walk.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/expression_resolver.h"
#include "sql/resolver/literals.h"
#include "sql/resolver/query_resolver.h"
#include "sql/resolver/record_types.h"
#include "sql/resolver/routine_resolver.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using enum ast::BooleanOperation::Kind;
using enum resolved::SharedOperands::Syntax;

constexpr std::size_t kMaxRepeatedNodeCount = 16;

// Collects the operands that several comparisons read but that must not be repeated.
class SharedOperandList {
 public:
  // Replaces each of `operands` with an expression that the argument of wrap_result() may repeat.
  void share_operands(ResolvedList& operands) {
    for (ResolvedPtr& operand : operands) {
      if (operand->type.id == TypeId::kUnknown) continue;
      const TreeProperties properties = compute_properties(*operand);
      if (properties.node_count <= kMaxRepeatedNodeCount && !properties.is_volatile &&
          !properties.has_subquery) {
        continue;
      }
      const resolved::Operand node{static_cast<std::uint32_t>(operands_.size())};
      operands_.push_back(std::exchange(operand, make_resolved(node, operand->type)));
    }
  }

  ResolvedPtr wrap_result(resolved::SharedOperands node, ResolvedPtr result) && {
    if (operands_.empty()) return result;
    operands_.push_back(result);
    return make_resolved(node, result->type, std::move(operands_), result->location);
  }

 private:
  ResolvedList operands_;
};

bool is_row(const ast::ExpressionPtr& expression) {
  return std::holds_alternative<ast::RowConstructor>(expression->node);
}

// Returns the fields of a row constructor if `expands_row`, else the one value.
ResolvedList resolve_fields(NameScope& scope, const ast::Expression& expression, bool expands_row) {
  if (!expands_row) return {resolve_expression(scope, expression)};
  return resolve_row_fields(scope, std::get<ast::RowConstructor>(expression.node).fields);
}

void check_field_counts(const ResolvedList& left, const ResolvedList& right,
                        ast::Location location) {
  if (left.size() != right.size()) {
    throw_error_at(location, sqlstate::kSyntaxError,
                   "unequal number of entries in row expressions");
  }
  if (left.empty()) {
    throw_error_at(location, sqlstate::kFeatureNotSupported, "cannot compare rows of zero length");
  }
}

// Returns the call of the operator `name` for each pair of fields.
ResolvedList compare_fields(ResolverState& state, std::string_view name, const ResolvedList& left,
                            const ResolvedList& right, ast::Location location) {
  constexpr auto kRowOperators = std::to_array<std::string_view>({"=", "<>", "<", "<=", ">", ">="});
  check_field_counts(left, right, location);
  if (left.size() > 1 && std::ranges::count(kRowOperators, name) == 0) {
    throw_error_at(
        location, sqlstate::kFeatureNotSupported,
        fmt::format("could not determine interpretation of row comparison operator {}", name));
  }
  ResolvedList comparisons;
  for (std::size_t index = 0; index < left.size(); ++index) {
    state.check_interrupts();
    comparisons.push_back(make_operator_call(state, name, left[index], right[index], location));
    if (comparisons.back()->type.id == TypeId::kBool) continue;
    throw_error_at(location, sqlstate::kDatatypeMismatch,
                   fmt::format("operator {} must yield type boolean, not type {}", name,
                               format_type_name(comparisons.back()->type.id)));
  }
  return comparisons;
}

ResolvedPtr compare_rows(ResolverState& state, std::string_view name, const ResolvedList& left,
                         const ResolvedList& right, ast::Location location) {
  ResolvedList comparisons = compare_fields(state, name, left, right, location);
  if (comparisons.size() == 1 || name == "=" || name == "<>") {
    return make_boolean_operation(name == "=" ? kAnd : kOr, comparisons, location);
  }
  return make_resolved(resolved::RowComparison{}, {TypeId::kBool}, std::move(comparisons),
                       location);
}

ResolvedPtr make_distinct_test(ResolverState& state, const ResolvedPtr& left,
                               const ResolvedPtr& right, ast::Location location) {
  return make_resolved(resolved::DistinctTest{}, {TypeId::kBool},
                       {make_operator_call(state, "=", left, right, location)}, location);
}

ResolvedPtr make_array_comparison(ResolverState& state, std::string_view name, bool is_all,
                                  const ResolvedPtr& left, ResolvedPtr array,
                                  ast::Location location) {
  const bool is_untyped = array->type.id == TypeId::kUnknown;
  if (!is_untyped && !is_array_type(array->type.id)) {
    throw_error_at(location, sqlstate::kWrongObjectType,
                   "op ANY/ALL (array) requires array on right side");
  }
  const TypeId element_type = is_untyped ? TypeId::kUnknown : get_element_type(array->type.id);
  const ResolvedCall call = select_operator(state, name, left->type.id, element_type, location);
  if (call.result_type != TypeId::kBool) {
    throw_error_at(location, sqlstate::kWrongObjectType,
                   "op ANY/ALL (array) requires operator to yield boolean");
  }
  if (call.argument_types[1] != element_type) {
    array = coerce_implicitly(state, array, get_array_type(call.argument_types[1]));
  }
  ResolvedList arguments = {coerce_implicitly(state, left, call.argument_types[0]),
                            std::move(array)};
  const resolved::ArrayComparison node{
      select_locale_variant(*call.function, derive_collation(arguments)), is_all};
  return make_resolved(node, {TypeId::kBool}, std::move(arguments), location);
}

bool is_independent_of_rows(const ResolvedPtr& value) {
  if (value->has_node<resolved::Constant, resolved::Parameter>()) return true;
  const TreeProperties properties = compute_properties(*value);
  return !properties.has_local_column && !properties.has_outer_column &&
         !properties.has_aggregate_or_window;
}

// Moves the elements that read no column into one array. Returns null if they cannot form one.
ResolvedPtr extract_in_list_array(ResolverState& state, TypeId operand_type,
                                  ResolvedList& elements) {
  ResolvedList values;
  ResolvedList other_elements;
  std::ranges::partition_copy(elements, std::back_inserter(values),
                              std::back_inserter(other_elements), is_independent_of_rows);
  if (values.size() < 2) return nullptr;
  std::vector<TypeId> types = get_types(values);
  types.insert(types.begin(), operand_type);
  const std::optional<TypeId> common_type = state.context.functions.find_common_type(types);
  if (!common_type || is_record_type(*common_type)) return nullptr;
  const TypeId array_type = find_array_type(*common_type);
  if (array_type == TypeId::kUnspecified) return nullptr;

  elements = std::move(other_elements);
  for (ResolvedPtr& value : values) {
    state.check_interrupts();
    value = coerce_implicitly(state, value, *common_type);
  }
  ValueType type = coerce_to_common_type(state, values, "IN", ast::kNoLocation);
  type.id = array_type;
  return make_resolved(resolved::ArrayConstructor{}, type, std::move(values));
}

ResolvedPtr replace_domain(const ResolvedPtr& value, ObjectId domain_id) {
  ValueType type = value->type;
  type.domain_id = domain_id;
  return make_resolved(value->node, type, value->arguments, value->location);
}

// Returns the values of an IN list if an operator on a domain applies to any, else nothing.
// `array` is the result of extract_in_list_array(), and `elements` are the other values.
ResolvedList list_domain_operands(const ResolverState& state, std::string_view name,
                                  const ResolvedPtr& operand, const ResolvedPtr& array,
                                  const ResolvedList& elements) {
  const auto has_operator = [&](const ResolvedPtr& value) {
    return find_domain_operator(state, {.name = std::string(name)}, {operand, value}) != nullptr;
  };
  // The elements of `array` keep their domain only if all of them and `operand` have it.
  const auto convert_element = [&](const ResolvedPtr& value) {
    const ObjectId domain_id = operand->type.domain_id;
    return replace_domain(value, array->type.domain_id == domain_id ? domain_id : kNoObject);
  };
  if ((array == nullptr || !has_operator(convert_element(array->arguments[0]))) &&
      std::ranges::none_of(elements, has_operator))
    return {};
  ResolvedList values;
  if (array != nullptr)
    std::ranges::transform(array->arguments, std::back_inserter(values), convert_element);
  values.insert(values.end(), elements.begin(), elements.end());
  return values;
}

// Returns the comparison of `operand` with each of `values`, for an operator on a domain.
ResolvedList compare_with_each_value(ResolverState& state, std::string_view name,
                                     const ResolvedPtr& operand, const ResolvedList& values,
                                     ast::Location location) {
  const bool can_repeat = values.size() == 1 || is_repeatable(*operand, state.context.catalog);
  ResolvedList tests;
  for (const ResolvedPtr& value : values) {
    state.check_interrupts();
    const ResolvedPtr call =
        can_repeat ? try_compare_by_domain_operator(state, name, {operand, value}, location)
                   : nullptr;
    tests.push_back(call != nullptr ? call
                                    : compare_rows(state, name, {operand}, {value}, location));
  }
  return tests;
}

[[noreturn]] void throw_unsupported_operator(std::string_view name, ast::Location location) {
  throw_error_at(
      location, sqlstate::kFeatureNotSupported,
      fmt::format("the user-defined operator {} is not supported in this construct", name));
}

// Returns whether the citext extension is in `name.schema` and has an exact match for the types.
bool is_citext_comparison(const ResolverState& state, const ast::RelationName& name,
                          TypeId left_type, TypeId right_type) {
  constexpr auto kOperators = std::to_array<std::string_view>(
      {"=", "<>", "<", "<=", ">", ">=", "~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*"});
  // An untyped operand gets the type of the other one.
  if (left_type == TypeId::kUnknown) left_type = right_type;
  if (right_type == TypeId::kUnknown) right_type = left_type;
  if (left_type != TypeId::kCitext || right_type != TypeId::kCitext ||
      std::ranges::count(kOperators, name.name) == 0)
    return false;
  const auto extension = state.context.catalog.find_extension(get_owning_extension(left_type));
  return extension && extension->schema.name == name.schema;
}

// Throws 0A000 if the schema of OPERATOR() has a user-defined operator that accepts the types.
void reject_qualified_operator(const ResolverState& state, const ast::RelationName& name,
                               TypeId left_type, TypeId right_type, ast::Location location) {
  if (!name.schema.empty() && name.schema != kCatalogSchema &&
      !is_citext_comparison(state, name, left_type, right_type) &&
      find_declared_operator(state, name, std::array{left_type, right_type}))
    throw_unsupported_operator(name.name, location);
}

// Returns the arguments of an ANY or ALL subquery.
ResolvedList compare_with_outputs(NameScope& scope, const ast::Subquery& node,
                                  const ResolvedQuery& query, ast::Location location) {
  ResolvedList operands = resolve_fields(scope, *node.left, is_row(node.left));
  if (operands.size() != query.outputs.size()) {
    throw_error_at(location, sqlstate::kSyntaxError,
                   fmt::format("subquery has too {} columns",
                               query.outputs.size() > operands.size() ? "many" : "few"));
  }
  ResolvedList columns;
  for (const resolved::OutputColumn& output : query.outputs) {
    columns.push_back(make_resolved(resolved::Operand{static_cast<std::uint32_t>(columns.size())},
                                    make_reference_type(output.value->type)));
  }
  const ast::RelationName name = split_operator_name(node.operator_name);
  for (std::size_t index = 0; index < operands.size(); ++index) {
    const ResolvedList pair = {operands[index], columns[index]};
    if (find_domain_operator(scope.state, name, pair))
      throw_unsupported_operator(name.name, location);
    reject_qualified_operator(scope.state, name, pair[0]->type.id, pair[1]->type.id, location);
    // compare_fields() would find an operator on the domains in another schema.
    if (find_domain_operator(scope.state, {.name = name.name}, pair)) {
      operands[index] = replace_domain(operands[index], kNoObject);
      columns[index] = replace_domain(columns[index], kNoObject);
    }
  }
  return compare_fields(scope.state, name.name, operands, columns, location);
}

ValueType get_subquery_type(ast::Subquery::Kind kind, const ResolvedQuery& query,
                            ast::Location location) {
  using Kind = ast::Subquery::Kind;
  if (kind == Kind::kRow) {
    RowType row_type;
    for (const resolved::OutputColumn& output : query.outputs) {
      append_field(row_type, {}, output.value->type);
    }
    return make_record_type(std::move(row_type));
  }
  if (kind != Kind::kScalar && kind != Kind::kArray) return {TypeId::kBool};
  if (query.outputs.size() != 1) {
    throw_error_at(location, sqlstate::kSyntaxError, "subquery must return only one column");
  }
  ValueType type = make_reference_type(query.outputs[0].value->type);
  if (kind == Kind::kScalar) return type;
  return make_array_type(type);
}

}  // namespace

bool is_repeatable(const ResolvedExpression& value, CatalogReader& catalog) {
  TreeProperties properties = compute_properties(value);
  visit_nodes(value, {[&](const ResolvedExpression& node, EnclosingQueries /*queries*/) {
                if (const auto* call = node.find_node<resolved::RoutineCall>())
                  properties.is_volatile |=
                      get_called_routine(*call, catalog)->volatility == Volatility::kVolatile;
              }});
  return properties.node_count <= kMaxRepeatedNodeCount && !properties.is_volatile &&
         !properties.has_subquery;
}

ResolvedPtr make_boolean_operation(ast::BooleanOperation::Kind kind, const ResolvedList& operands,
                                   ast::Location location) {
  if (kind != kNot && operands.size() == 1) return operands.front();
  ResolvedList arguments;
  arguments.reserve(operands.size());
  for (const ResolvedPtr& operand : operands) {
    const auto* operation = operand->find_node<resolved::BooleanOperation>();
    if (kind != kNot && operation != nullptr && operation->kind == kind) {
      arguments.insert(arguments.end(), operand->arguments.begin(), operand->arguments.end());
    } else {
      arguments.push_back(operand);
    }
  }
  return make_resolved(resolved::BooleanOperation{kind}, {TypeId::kBool}, std::move(arguments),
                       location);
}

ResolvedPtr resolve_operator(NameScope& scope, const ast::OperatorCall& node,
                             ast::Location location) {
  ResolverState& state = scope.state;
  if (node.left == nullptr) {
    ResolvedPtr operand = resolve_expression(scope, *node.right);
    if (ResolvedPtr call = try_call_declared_operator(state, node, {operand}, location))
      return call;
    const ResolvedCall call = call_with_location(location, [&] {
      return state.context.functions.resolve_prefix_operator(node.name, operand->type.id);
    });
    return make_call(state, call, resolved::CallSyntax::kOperator, {std::move(operand)}, location);
  }
  if (is_row(node.left) && is_row(node.right)) {
    const ResolvedList left = resolve_fields(scope, *node.left, /*expands_row=*/true);
    const ResolvedList right = resolve_fields(scope, *node.right, /*expands_row=*/true);
    check_field_counts(left, right, location);
    for (std::size_t index = 0; index < left.size(); ++index) {
      reject_qualified_operator(state, {node.schema, node.name}, left[index]->type.id,
                                right[index]->type.id, location);
    }
    return compare_rows(state, node.name, left, right, location);
  }
  if (is_row(node.left) && std::holds_alternative<ast::Subquery>(node.right->node)) {
    throw_unsupported("comparing a row with a scalar subquery");
  }
  ResolvedPtr left = resolve_expression(scope, *node.left);
  ResolvedPtr right = resolve_expression(scope, *node.right);
  const ast::RelationName name{node.schema, node.name};
  if (!name.schema.empty() && is_citext_comparison(state, name, left->type.id, right->type.id) &&
      !find_domain_operator(state, name, {left, right})) {
    state.context.catalog.check_schema_usage(name.schema);
  } else if (ResolvedPtr call = try_call_declared_operator(state, node, {left, right}, location)) {
    return call;
  }
  // Unlike make_operator_call(), this ignores an operator on a domain outside `node.schema`.
  const ResolvedCall call =
      select_operator(state, node.name, left->type.id, right->type.id, location);
  return make_call(state, call, resolved::CallSyntax::kOperator,
                   {std::move(left), std::move(right)}, location);
}

ResolvedPtr resolve_value_test(NameScope& scope, const ast::ValueTest& node,
                               ast::Location location) {
  ResolvedPtr operand;
  if (node.kind == ast::ValueTest::Kind::kNull) {
    operand = resolve_expression(scope, *node.operand);
  } else {
    constexpr std::array kNames = {"NULL", "TRUE", "FALSE", "UNKNOWN"};
    operand = resolve_boolean(
        scope, *node.operand,
        fmt::format("IS {}{}", node.is_negated ? "NOT " : "", kNames.at(to_integer(node.kind))));
  }
  // Unlike other contexts, IS NULL does not determine the type of a parameter.
  if (!operand->has_node<resolved::Parameter>())
    operand = resolve_unknown_type(scope.state, operand);
  return make_resolved(resolved::ValueTest{node.kind, node.is_negated}, {TypeId::kBool},
                       {std::move(operand)}, location);
}

ResolvedPtr resolve_distinct_test(NameScope& scope, const ast::DistinctTest& node,
                                  ast::Location location) {
  const bool compares_rows = is_row(node.left) && is_row(node.right);
  const ResolvedList left = resolve_fields(scope, *node.left, compares_rows);
  const ResolvedList right = resolve_fields(scope, *node.right, compares_rows);
  check_field_counts(left, right, location);
  // A comparison with a bare NULL needs no equality operator. IS NULL of a record tests its fields.
  for (const auto& [value, other] : {std::pair{left[0], right[0]}, std::pair{right[0], left[0]}}) {
    if (compares_rows || !is_null_constant(*other) || other->type.id != TypeId::kUnknown ||
        is_record_type(value->type.id)) {
      continue;
    }
    return make_resolved(resolved::ValueTest{.is_negated = !node.is_negated}, {TypeId::kBool},
                         {resolve_unknown_type(scope.state, value)}, location);
  }
  ResolvedList tests;
  for (std::size_t index = 0; index < left.size(); ++index) {
    tests.push_back(make_distinct_test(scope.state, left[index], right[index], location));
  }
  ResolvedPtr result = make_boolean_operation(kOr, tests, location);
  return node.is_negated ? make_boolean_operation(kNot, {result}, location) : result;
}

ResolvedPtr resolve_between_test(NameScope& scope, const ast::BetweenTest& node,
                                 ast::Location location) {
  const bool compares_rows =
      is_row(node.operand) && is_row(node.lower_bound) && is_row(node.upper_bound);
  ResolvedList operand = resolve_fields(scope, *node.operand, compares_rows);
  ResolvedList lower_bound = resolve_fields(scope, *node.lower_bound, compares_rows);
  ResolvedList upper_bound = resolve_fields(scope, *node.upper_bound, compares_rows);
  SharedOperandList shared_operands;
  shared_operands.share_operands(operand);
  if (node.is_symmetric) {
    shared_operands.share_operands(lower_bound);
    shared_operands.share_operands(upper_bound);
  }
  const auto compare_with = [&](std::string_view name, const ResolvedList& bound) {
    // The first comparison decides the type of a parameter, and the later ones must see that type.
    for (ResolvedPtr& field : operand) {
      if (const auto* parameter = field->find_node<resolved::Parameter>()) {
        field =
            resolve_parameter(scope.state, static_cast<int>(parameter->index) + 1, field->location);
      }
    }
    return compare_rows(scope.state, name, operand, bound, location);
  };
  const auto make_range_test = [&](const ResolvedList& lower, const ResolvedList& upper) {
    return make_boolean_operation(node.is_negated ? kOr : kAnd,
                                  {compare_with(node.is_negated ? "<" : ">=", lower),
                                   compare_with(node.is_negated ? ">" : "<=", upper)},
                                  location);
  };
  ResolvedList tests = {make_range_test(lower_bound, upper_bound)};
  if (node.is_symmetric) tests.push_back(make_range_test(upper_bound, lower_bound));
  return std::move(shared_operands)
      .wrap_result({node.is_symmetric ? kBetweenSymmetric : kBetween, node.is_negated,
                    static_cast<std::uint32_t>(operand.size())},
                   make_boolean_operation(node.is_negated ? kAnd : kOr, tests, location));
}

ResolvedPtr resolve_in_list(NameScope& scope, const ast::InList& node, ast::Location location) {
  ResolverState& state = scope.state;
  const std::string_view name = node.is_negated ? "<>" : "=";
  const bool compares_rows = is_row(node.operand) && std::ranges::all_of(node.elements, is_row);
  ResolvedList operand = resolve_fields(scope, *node.operand, compares_rows);
  SharedOperandList shared_operands;
  ResolvedList tests;
  if (compares_rows) {
    if (node.elements.size() > 1) shared_operands.share_operands(operand);
    for (const ast::ExpressionPtr& element : node.elements) {
      tests.push_back(compare_rows(state, name, operand,
                                   resolve_fields(scope, *element, compares_rows), location));
    }
  } else {
    ResolvedList elements = resolve_expressions(scope, node.elements);
    const ResolvedPtr array = extract_in_list_array(state, operand[0]->type.id, elements);
    if (const ResolvedList values = list_domain_operands(state, name, operand[0], array, elements);
        !values.empty())
      return make_boolean_operation(
          node.is_negated ? kAnd : kOr,
          compare_with_each_value(state, name, operand[0], values, location), location);
    if (elements.size() + (array != nullptr ? 1 : 0) > 1) shared_operands.share_operands(operand);
    if (array != nullptr) {
      tests.push_back(
          make_array_comparison(state, name, node.is_negated, operand[0], array, location));
    }
    for (const ResolvedPtr& element : elements) {
      tests.push_back(compare_rows(state, name, operand, {element}, location));
    }
  }
  return std::move(shared_operands)
      .wrap_result({kIn, node.is_negated, static_cast<std::uint32_t>(operand.size())},
                   make_boolean_operation(node.is_negated ? kAnd : kOr, tests, location));
}

ResolvedPtr resolve_array_comparison(NameScope& scope, const ast::ArrayComparison& node,
                                     ast::Location location) {
  const ResolvedPtr left = resolve_expression(scope, *node.left);
  const ResolvedPtr array = resolve_expression(scope, *node.array);
  ValueType element_type{.domain_id = array->type.element_domain_id};
  element_type.id =
      is_array_type(array->type.id) ? get_element_type(array->type.id) : array->type.id;
  const ast::RelationName name = split_operator_name(node.operator_name);
  const RoutinePtr routine = find_domain_operator(
      scope.state, name, {left, make_resolved(resolved::Constant{}, element_type)});
  if (!routine) {
    reject_qualified_operator(scope.state, name, left->type.id, element_type.id, location);
    return make_array_comparison(scope.state, name.name, node.is_all, left, array, location);
  }
  const ResolvedList& elements = array->arguments;
  if (!array->has_node<resolved::ArrayConstructor>() || elements.empty() ||
      routine->result_type != TypeId::kBool || routine->returns_set ||
      (elements.size() > 1 && !is_repeatable(*left, scope.state.context.catalog)))
    throw_unsupported_operator(name.name, location);
  const ast::OperatorCall call{.name = name.name, .schema = name.schema};
  ResolvedList tests;
  for (const ResolvedPtr& element : elements) {
    scope.state.check_interrupts();
    const ResolvedPtr value = replace_domain(element, element_type.domain_id);
    const ResolvedPtr test = try_call_declared_operator(scope.state, call, {left, value}, location);
    if (test == nullptr) throw_unsupported_operator(name.name, location);
    tests.push_back(test);
  }
  return make_boolean_operation(node.is_all ? kAnd : kOr, tests, location);
}

ResolvedPtr resolve_subquery(NameScope& scope, const ast::Subquery& node, ast::Location location) {
  if (scope.query == nullptr) {
    const std::string_view plural_name = scope.clause.name;
    throw_error_at(
        location, sqlstate::kFeatureNotSupported,
        fmt::format("cannot use subquery in {}", plural_name.substr(0, plural_name.size() - 1)));
  }
  ResolvedQueryPtr query;
  {
    const ScopedAssignment<std::string_view> guard(scope.nonrecursive_construct, "a subquery");
    query = resolve_nested_query(scope, *node.query);
  }
  const ValueType type = get_subquery_type(node.kind, *query, location);
  if (node.kind == ast::Subquery::Kind::kScalar) {
    scope.state.subquery_names[node.query.get()] = query->outputs[0].name;
  }
  ResolvedList comparisons;
  if (node.left != nullptr) comparisons = compare_with_outputs(scope, node, *query, location);
  return make_resolved(resolved::Subquery{node.kind, query}, type, std::move(comparisons),
                       location);
}

}  // namespace holdfast::sql
