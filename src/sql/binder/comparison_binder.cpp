#include "sql/binder/comparison_binder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/binder/cast_recorder.h"
#include "sql/binder/coercion.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/record_fields.h"
#include "sql/binder/subquery_matching.h"
#include "sql/types/datetime.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

bool is_row(const ast::ExpressionPtr& expression) {
  return std::holds_alternative<ast::RowConstructor>(expression->node);
}

// Returns the fields of a row constructor if `expands_row`, else the one value.
ExpressionList bind_fields(Scope& scope, const ast::Expression& expression, bool expands_row) {
  if (expands_row) return bind_row_fields(scope, std::get<ast::RowConstructor>(expression.node));
  return {bind_expression(scope, expression)};
}

ExpressionList bind_shared_fields(Scope& scope, const ast::Expression& expression, bool expands_row,
                                  OperandSharing& sharing) {
  ExpressionList fields = bind_fields(scope, expression, expands_row);
  for (ExpressionPtr& field : fields) field = sharing.share_operand(field);
  return fields;
}

// A literal in several comparisons can be a date in one, and a timestamp with or without time zone
// in another. This makes its resolved text the local time and its offset, which suit all three.
void resolve_shared_literals(BinderState& state, const ExpressionList& fields) {
  BindingRecord* record = state.context.record;
  if (record == nullptr) return;
  for (const ExpressionPtr& field : fields) {
    const auto entry = record->resolved_literals.find(field->location);
    if (field->type_id != TypeId::kUnknown || entry == record->resolved_literals.end() ||
        !parse_in_any_session(TypeId::kDate, entry->second)) {
      continue;
    }
    const ExecutionContext& execution = state.context.execution;
    const FormatSettings settings = execution.get_literal_settings().copy_with_time(
        execution.get_literal_settings().transaction_time.value_or(execution.transaction_time));
    const std::string_view text = field->constant.get_string();
    const Value local_time = parse_text_value(TypeId::kTimestamp, text, settings);
    const Value utc_time = parse_text_value(TypeId::kTimestampTz, text, settings);
    const std::int64_t offset_seconds =
        (local_time.get_integer() - utc_time.get_integer()) / kMicrosecondsPerSecond;
    entry->second = format_text_value(TypeId::kTimestampTz, utc_time,
                                      {.time_zone = make_fixed_time_zone(offset_seconds)});
    // As a date, 24:00 is still the written day.
    const Value date = parse_text_value(TypeId::kDate, text, settings);
    if (is_finite_date(date.get_integer()) &&
        local_time.get_integer() == (date.get_integer() + 1) * kMicrosecondsPerDay) {
      entry->second = format_text_value(TypeId::kDate, date, {}) + " 24:00:00";
      append_zone_offset(entry->second, static_cast<int>(offset_seconds));
    }
  }
}

void check_field_counts(const ExpressionList& left, const ExpressionList& right,
                        ast::Location location) {
  if (left.size() != right.size()) {
    throw_error_at(location, sqlstate::kSyntaxError,
                   "unequal number of entries in row expressions");
  }
  if (left.empty()) {
    throw_error_at(location, sqlstate::kFeatureNotSupported, "cannot compare rows of zero length");
  }
}

ExpressionPtr compare_fields(BinderState& state, std::string_view name, const ExpressionPtr& left,
                             const ExpressionPtr& right, ast::Location location) {
  ExpressionPtr result = make_operator_call(state, name, left, right, location);
  if (result->type_id == TypeId::kBool) return result;
  throw_error_at(location, sqlstate::kDatatypeMismatch,
                 fmt::format("operator {} must yield type boolean, not type {}", name,
                             format_type_name(result->type_id)));
}

// Precondition: the fields may be repeated, or the operator is "=" or "<>".
ExpressionPtr compare_rows(BinderState& state, std::string_view name, const ExpressionList& left,
                           const ExpressionList& right, ast::Location location) {
  check_field_counts(left, right, location);
  const auto compare_at = [&](std::string_view operator_name, std::size_t index) {
    return compare_fields(state, operator_name, left[index], right[index], location);
  };
  if (left.size() == 1 || name == "=" || name == "<>") {
    ExpressionList comparisons;
    for (std::size_t index = 0; index < left.size(); ++index) {
      comparisons.push_back(compare_at(name, index));
    }
    return name == "=" ? make_and(comparisons) : make_or(comparisons);
  }
  if (name != "<" && name != "<=" && name != ">" && name != ">=") {
    throw_error_at(
        location, sqlstate::kFeatureNotSupported,
        fmt::format("could not determine interpretation of row comparison operator {}", name));
  }
  // The first pair that is not equal decides. If it has a NULL, that comparison is NULL.
  ExpressionList branches;
  for (std::size_t index = 0; index + 1 < left.size(); ++index) {
    branches.push_back(make_expression(ExpressionKind::kCoalesce, TypeId::kBool,
                                       {compare_at("<>", index), make_boolean(true)}));
    branches.push_back(compare_at(name, index));
  }
  branches.push_back(compare_at(name, left.size() - 1));
  // The redundant bound on the first field gives keyset pagination an index range.
  return make_and({compare_at(name.front() == '<' ? "<=" : ">=", 0),
                   make_expression(ExpressionKind::kCase, TypeId::kBool, std::move(branches))});
}

bool is_null_constant(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant && expression.constant.is_null();
}

ExpressionPtr make_null_test(BinderState& state, const ExpressionPtr& operand) {
  return make_is_null(resolve_unknown_type(state, operand));
}

ExpressionPtr make_distinct_test(BinderState& state, const ExpressionPtr& left,
                                 const ExpressionPtr& right, ast::Location location) {
  if (is_null_constant(*right)) return make_not(make_null_test(state, left));
  if (is_null_constant(*left)) return make_not(make_null_test(state, right));
  const ResolvedCall equality = call_with_location(location, [&] {
    return state.context.functions.resolve_operator("=", left->type_id, right->type_id);
  });
  const ExpressionPtr first = coerce_implicitly(state, left, equality.argument_types[0]);
  const ExpressionPtr second = coerce_implicitly(state, right, equality.argument_types[1]);
  // The equality is NULL only if an operand is.
  return make_not(make_expression(ExpressionKind::kCoalesce, TypeId::kBool,
                                  {make_call(state, equality, {first, second}),
                                   make_and({make_is_null(first), make_is_null(second)})}));
}

ExpressionPtr make_array_comparison(BinderState& state, std::string_view name, bool is_all,
                                    const ExpressionPtr& left, ExpressionPtr array,
                                    ast::Location location) {
  const bool is_untyped = array->type_id == TypeId::kUnknown;
  if (!is_untyped && !is_array_type(array->type_id)) {
    throw_error_at(location, sqlstate::kWrongObjectType,
                   "op ANY/ALL (array) requires array on right side");
  }
  const TypeId element_type = is_untyped ? TypeId::kUnknown : get_element_type(array->type_id);
  const ResolvedCall call = call_with_location(location, [&] {
    return state.context.functions.resolve_operator(name, left->type_id, element_type);
  });
  if (call.result_type != TypeId::kBool) {
    throw_error_at(location, sqlstate::kWrongObjectType,
                   "op ANY/ALL (array) requires operator to yield boolean");
  }
  if (call.argument_types[1] != element_type) {
    array = coerce_implicitly(state, array, get_array_type(call.argument_types[1]));
  }
  const Function* function = select_locale_variant(*call.function, {left, array});
  return make_expression(
      {.kind = is_all ? ExpressionKind::kAll : ExpressionKind::kAny,
       .type_id = TypeId::kBool,
       .arguments = {coerce_implicitly(state, left, call.argument_types[0]), std::move(array)},
       .function = function,
       .argument_types = call.argument_types});
}

// Moves the elements that read no column into one array. Returns null if they cannot form one.
ExpressionPtr extract_in_list_array(BinderState& state, const Expression& operand,
                                    ExpressionList& elements) {
  const auto has_slot = [](const ExpressionPtr& element) { return element->has_slot; };
  ExpressionList values = elements;
  std::erase_if(values, has_slot);
  if (values.size() < 2) return nullptr;
  std::vector<TypeId> types = get_types(values);
  types.insert(types.begin(), operand.type_id);
  const std::optional<TypeId> common_type = state.context.functions.find_common_type(types);
  if (!common_type || *common_type == TypeId::kRecord) return nullptr;
  const TypeId array_type = find_array_type(*common_type);
  if (array_type == TypeId::kUnspecified) return nullptr;

  std::erase_if(elements, std::not_fn(has_slot));
  for (ExpressionPtr& value : values) {
    state.context.execution.access.check_interrupts();
    value = coerce_implicitly(state, value, *common_type);
  }
  return make_array(array_type, std::move(values));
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
ExpressionList bind_quantified_test(Scope& scope, const ast::Subquery& node,
                                    BoundSubquery& subquery, ast::Location location) {
  BinderState& state = scope.state;
  ExpressionList operands = bind_fields(scope, *node.left, is_row(node.left));
  ExpressionList& outputs = subquery.query->outputs;
  if (operands.size() != outputs.size()) {
    throw_error_at(location, sqlstate::kSyntaxError,
                   fmt::format("subquery has too {} columns",
                               outputs.size() > operands.size() ? "many" : "few"));
  }
  SubqueryPlan& plan = subquery.plan;
  ExpressionList operand_values;
  ExpressionList row_values;
  for (std::size_t index = 0; index < operands.size(); ++index) {
    const ResolvedCall call = call_with_location(location, [&] {
      return scope.get_functions().resolve_operator(node.operator_name, operands[index]->type_id,
                                                    outputs[index]->type_id);
    });
    operands[index] = coerce_implicitly(state, operands[index], call.argument_types[0]);
    outputs[index] = coerce_implicitly(state, outputs[index], call.argument_types[1]);
    plan.operand_slots.push_back(state.statement.allocate_slot());
    plan.row_slots.push_back(
        state.statement.allocate_slot({.name = subquery.query->columns[index].name}));
    operand_values.push_back(make_slot_like(plan.operand_slots.back(), *operands[index]));
    row_values.push_back(make_slot_like(plan.row_slots.back(), *outputs[index]));
  }
  plan.test = compare_rows(state, node.operator_name, operand_values, row_values, location);
  if (node.kind == ast::Subquery::Kind::kAll) plan.test = make_not(plan.test);

  ExpressionList comparisons;
  append_conjuncts(plan.test, comparisons);
  plan.is_hashable = subquery.parameters.empty() &&
                     std::ranges::all_of(comparisons, &Expression::is_hashable_equality);
  return operands;
}

}  // namespace

ExpressionList bind_row_fields(Scope& scope, const ast::RowConstructor& node) {
  ExpressionList fields;
  for (const ast::ExpressionPtr& field : node.fields) {
    const auto* reference = std::get_if<ast::ColumnReference>(&field->node);
    if (reference == nullptr || !reference->is_star) {
      fields.push_back(bind_expression(scope, *field));
      continue;
    }
    for (const ScopeColumn& column : expand_star(scope, *reference, field->location)) {
      fields.push_back(column.value);
    }
  }
  return fields;
}

ExpressionPtr bind_operator(Scope& scope, const ast::OperatorCall& node, ast::Location location) {
  if (node.left == nullptr) {
    ExpressionPtr operand = bind_expression(scope, *node.right);
    const ResolvedCall call = call_with_location(location, [&] {
      return scope.get_functions().resolve_prefix_operator(node.name, operand->type_id);
    });
    return make_call(scope.state, call, {std::move(operand)});
  }
  if (is_row(node.left) && is_row(node.right)) {
    OperandSharing sharing(scope.state);
    const ExpressionList left = bind_shared_fields(scope, *node.left, true, sharing);
    const ExpressionList right = bind_shared_fields(scope, *node.right, true, sharing);
    return sharing.wrap_result(compare_rows(scope.state, node.name, left, right, location));
  }
  if (is_row(node.left) && std::holds_alternative<ast::Subquery>(node.right->node)) {
    throw_unsupported("comparing a row with a scalar subquery");
  }
  ExpressionPtr left = bind_expression(scope, *node.left);
  ExpressionPtr right = bind_expression(scope, *node.right);
  return make_operator_call(scope.state, node.name, std::move(left), std::move(right), location);
}

ExpressionPtr bind_value_test(Scope& scope, const ast::ValueTest& node) {
  using Kind = ast::ValueTest::Kind;
  const auto apply_negation = [&](const ExpressionPtr& test) {
    return node.is_negated ? make_not(test) : test;
  };
  if (node.kind == Kind::kNull) {
    ExpressionList tests;
    for (const ExpressionPtr& field : bind_fields(scope, *node.operand, is_row(node.operand))) {
      if (field->type_id == TypeId::kRecord && !is_row(node.operand)) {
        return make_function_call(scope.state, node.is_negated ? "is_complete_row" : "is_null_row",
                                  {field}, node.operand->location);
      }
      // Unlike other contexts, IS NULL does not determine the type of a parameter.
      const bool is_parameter =
          field->kind == ExpressionKind::kParameter && field->literal_usage == nullptr;
      tests.push_back(
          apply_negation(is_parameter ? make_is_null(field) : make_null_test(scope.state, field)));
    }
    return make_and(tests);
  }
  constexpr std::array kNames = {"NULL", "TRUE", "FALSE", "UNKNOWN"};
  const ExpressionPtr operand =
      bind_boolean(scope, *node.operand,
                   fmt::format("IS {}{}", node.is_negated ? "NOT " : "",
                               kNames.at(static_cast<std::size_t>(node.kind))));
  if (node.kind == Kind::kUnknown) return apply_negation(make_is_null(operand));
  return apply_negation(make_expression(
      ExpressionKind::kCoalesce, TypeId::kBool,
      {node.kind == Kind::kTrue ? operand : make_not(operand), make_boolean(false)}));
}

ExpressionPtr bind_distinct_test(Scope& scope, const ast::DistinctTest& node,
                                 ast::Location location) {
  const bool compares_rows = is_row(node.left) && is_row(node.right);
  OperandSharing sharing(scope.state);
  const ExpressionList left = bind_shared_fields(scope, *node.left, compares_rows, sharing);
  const ExpressionList right = bind_shared_fields(scope, *node.right, compares_rows, sharing);
  check_field_counts(left, right, location);
  ExpressionList tests;
  for (std::size_t index = 0; index < left.size(); ++index) {
    tests.push_back(make_distinct_test(scope.state, left[index], right[index], location));
  }
  const ExpressionPtr result = make_or(tests);
  return sharing.wrap_result(node.is_negated ? make_not(result) : result);
}

ExpressionPtr bind_between_test(Scope& scope, const ast::BetweenTest& node,
                                ast::Location location) {
  const bool compares_rows =
      is_row(node.operand) && is_row(node.lower_bound) && is_row(node.upper_bound);
  OperandSharing sharing(scope.state);
  const auto bind_bound = [&](const ast::Expression& bound) {
    return compares_rows || node.is_symmetric
               ? bind_shared_fields(scope, bound, compares_rows, sharing)
               : bind_fields(scope, bound, false);
  };
  const ExpressionList operand = bind_shared_fields(scope, *node.operand, compares_rows, sharing);
  const ExpressionList lower_bound = bind_bound(*node.lower_bound);
  const ExpressionList upper_bound = bind_bound(*node.upper_bound);
  // The first comparison decides the type of a parameter, and the later ones must see that type.
  const auto compare_with = [&](std::string_view name, const ExpressionList& bound) {
    ExpressionList fields = operand;
    for (ExpressionPtr& field : fields) {
      if (field->kind != ExpressionKind::kParameter || field->type_id != TypeId::kUnknown ||
          field->literal_usage != nullptr)
        continue;
      field = relabel_expression(field, scope.state.parameter_types[field->index]);
    }
    return compare_rows(scope.state, name, fields, bound, location);
  };
  const auto make_range_test = [&](const ExpressionList& lower, const ExpressionList& upper) {
    return make_and({compare_with(">=", lower), compare_with("<=", upper)});
  };
  ExpressionPtr result = make_range_test(lower_bound, upper_bound);
  if (node.is_symmetric) result = make_or({result, make_range_test(upper_bound, lower_bound)});
  resolve_shared_literals(scope.state, operand);
  return sharing.wrap_result(node.is_negated ? make_not(result) : result);
}

ExpressionPtr bind_in_list(Scope& scope, const ast::InList& node, ast::Location location) {
  BinderState& state = scope.state;
  const std::string_view name = node.is_negated ? "<>" : "=";
  const bool compares_rows = is_row(node.operand) && std::ranges::all_of(node.elements, is_row);
  OperandSharing sharing(state);
  const ExpressionList operand = bind_shared_fields(scope, *node.operand, compares_rows, sharing);
  ExpressionList tests;
  if (compares_rows) {
    for (const ast::ExpressionPtr& element : node.elements) {
      tests.push_back(
          compare_rows(state, name, operand, bind_fields(scope, *element, true), location));
    }
  } else {
    ExpressionList elements = bind_expressions(scope, node.elements);
    if (ExpressionPtr array = extract_in_list_array(state, *operand[0], elements)) {
      if (state.cast_recorder != nullptr)
        state.cast_recorder->record_list_type(node, get_element_type(array->type_id));
      tests.push_back(make_array_comparison(state, name, node.is_negated, operand[0],
                                            std::move(array), location));
    }
    for (const ExpressionPtr& element : elements) {
      state.context.execution.access.check_interrupts();
      tests.push_back(compare_fields(state, name, operand[0], element, location));
    }
  }
  resolve_shared_literals(state, operand);
  return sharing.wrap_result(node.is_negated ? make_and(tests) : make_or(tests));
}

ExpressionPtr bind_array_comparison(Scope& scope, const ast::ArrayComparison& node,
                                    ast::Location location) {
  const ExpressionPtr left = bind_expression(scope, *node.left);
  return make_array_comparison(scope.state, node.operator_name, node.is_all, left,
                               bind_expression(scope, *node.array), location);
}

ExpressionPtr bind_subquery(Scope& scope, const ast::Subquery& node, ast::Location location) {
  if (scope.query == nullptr) {
    const std::string_view plural_name = scope.clause.name;
    throw_error_at(
        location, sqlstate::kFeatureNotSupported,
        fmt::format("cannot use subquery in {}", plural_name.substr(0, plural_name.size() - 1)));
  }
  std::deque<BoundSubquery>& subqueries = scope.state.statement.subqueries;
  Expression result{.kind = ExpressionKind::kSubquery,
                    .type_id = TypeId::kBool,
                    .index = static_cast<std::uint32_t>(subqueries.size())};
  const auto first_slot = static_cast<Slot>(scope.state.statement.slots.size());
  BoundSubquery& subquery = subqueries.emplace_back();
  Scope boundary = scope.make_child(nullptr);
  boundary.subquery = &subquery;
  subquery.query = bind_query(boundary, *node.query);
  if (node.kind == ast::Subquery::Kind::kRow) {
    std::vector<ScopeColumn> fields;
    for (const ExpressionPtr& output : subquery.query->outputs) fields.push_back({.value = output});
    subquery.query->outputs = {make_record(scope.state, fields, location)};
    subquery.query->columns = {{"row", TypeId::kRecord}};
    result.record_fields = subquery.query->outputs[0]->record_fields;
  }
  subquery.plan.kind = get_subquery_kind(node.kind);
  subquery.plan.is_correlated = !subquery.parameters.empty();
  result.volatility = subquery.query->is_volatile ? Volatility::kVolatile : Volatility::kStable;

  const ExpressionList& outputs = subquery.query->outputs;
  if (subquery.plan.kind == SubqueryKind::kAny) {
    result.arguments = bind_quantified_test(scope, node, subquery, location);
  } else if (subquery.plan.kind != SubqueryKind::kExists) {
    if (outputs.size() != 1) {
      throw_error_at(location, sqlstate::kSyntaxError, "subquery must return only one column");
    }
    const bool is_array = subquery.plan.kind == SubqueryKind::kArray;
    result.type_id = is_array ? get_array_type(outputs[0]->type_id) : outputs[0]->type_id;
    result.type_modifier = outputs[0]->type_modifier;
    result.collation = outputs[0]->collation;
    scope.state.subquery_names[node.query.get()] = subquery.query->columns[0].name;
  }
  result.subquery_class = scope.matches_subqueries
                              ? classify_subquery(scope.state.statement, result.index, first_slot)
                              : result.index;
  for (const SlotAssignment& parameter : subquery.parameters) {
    result.arguments.push_back(parameter.value);
  }
  ExpressionPtr expression = make_expression(std::move(result));
  return node.kind == ast::Subquery::Kind::kAll ? make_not(expression) : expression;
}

}  // namespace holdfast::sql
