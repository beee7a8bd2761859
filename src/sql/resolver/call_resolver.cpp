#include "sql/resolver/call_resolver.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/catalog/routines.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/routine_calls.h"
#include "sql/parser/ordered_set_aggregates.h"
#include "sql/resolved/tree_walk.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/expression_resolver.h"
#include "sql/resolver/polymorphic_domains.h"
#include "sql/resolver/record_types.h"
#include "sql/resolver/routine_resolver.h"
#include "sql/types/range.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxArgumentCount = 100;
constexpr std::string_view kAggregateArguments = "aggregate function arguments";
constexpr std::string_view kWindowArguments = "window function arguments";

ResolvedPtr resolve_key(NameScope& scope, const ast::Expression& node, std::string_view operation) {
  ResolvedPtr key = resolve_unknown_type(scope.state, resolve_expression(scope, node));
  check_key_type(scope.state, key->type, operation, get_start_location(node));
  return key;
}

std::vector<resolved::SortKey> resolve_order(NameScope& scope,
                                             const std::vector<ast::SortItem>& items) {
  std::vector<resolved::SortKey> keys;
  keys.reserve(items.size());
  for (const ast::SortItem& item : items) {
    keys.push_back({resolve_key(scope, *item.expression, "ordering"), item.is_descending,
                    item.is_nulls_first});
  }
  return keys;
}

ResolvedPtr resolve_range_offset(NameScope& scope, const ast::Expression& node,
                                 const std::vector<resolved::SortKey>& keys) {
  using enum TypeId;
  if (keys.size() != 1)
    throw_sql_error(sqlstate::kWindowingError,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  const TypeId key_type = keys[0].value->type.id;
  TypeId offset_type = key_type == kNumeric ? kNumeric : kUnspecified;
  if (is_integer_type(key_type)) offset_type = kInt8;
  if (key_type == kFloat4 || key_type == kFloat8) offset_type = kFloat8;
  if (std::ranges::count(std::array{kDate, kTime, kTimestamp, kTimestampTz, kInterval}, key_type) >
      0)
    offset_type = kInterval;
  const ResolvedPtr offset = resolve_in_clause(scope, node, {"RANGE"});
  if (compute_properties(*offset).has_local_column)
    throw_sql_error(sqlstate::kInvalidColumnReference,
                    "argument of RANGE must not contain variables");
  if (ResolvedPtr result =
          offset_type != kUnspecified
              ? try_coerce(scope.state, offset, {offset_type}, CastContext::kImplicit)
              : nullptr)
    return result;
  throw_unsupported(fmt::format("RANGE with column type {} and offset type {}",
                                format_type_name(key_type), format_type_name(offset->type.id)));
}

class CallResolver {
 public:
  CallResolver(NameScope& scope, const ast::FunctionCall& node, ast::Location location)
      : scope_(scope), state_(scope.state), node_(node), location_(location) {}

  ResolvedPtr resolve_call() {
    if (node_.arguments.size() > kMaxArgumentCount) {
      throw_error(
          sqlstate::kTooManyArguments,
          fmt::format("cannot pass more than {} arguments to a function", kMaxArgumentCount));
    }
    if (ResolvedPtr call = try_resolve_range_constructor())
      return check_plain_call(std::move(call));
    if (ResolvedPtr call = try_resolve_routine_call(scope_, node_, location_)) {
      if (!is_declared_aggregate(*call, state_.context.catalog))
        return check_plain_call(std::move(call));
      is_declared_aggregate_ = true;
      return node_.window ? resolve_window_aggregate() : resolve_aggregate();
    }
    const auto* window_function =
        std::ranges::find(kWindowFunctions, node_.name, &WindowFunction::name);
    if (window_function != kWindowFunctions.end()) return resolve_window_call(*window_function);
    const std::span<const Function> overloads = state_.context.functions.find_functions(node_.name);
    if (!overloads.empty() && overloads.front().is_aggregate()) {
      return node_.window ? resolve_window_aggregate() : resolve_aggregate();
    }

    ResolvedList arguments = resolve_expressions(scope_, node_.arguments);
    // JDBC passes a parameter of type void for the result of a call.
    std::erase_if(arguments, [](const ResolvedPtr& argument) {
      return argument->has_node<resolved::Parameter>() && argument->type.id == TypeId::kVoid;
    });
    if (const ValueType actual = arguments.size() == 1 ? arguments[0]->type : ValueType();
        node_.name == "pg_typeof" &&
        (actual.domain_id != kNoObject || actual.element_domain_id != kNoObject)) {
      const Value type = Value::from_integer(to_integer(
          actual.domain_id != kNoObject ? make_row_type(actual.domain_id)
                                        : get_array_type(make_row_type(actual.element_domain_id))));
      return check_plain_call(
          make_resolved(resolved::Constant{type}, {TypeId::kRegtype}, {}, location_));
    }
    if (node_.name == "assign_subscript" && arguments.size() > 2) coerce_assignment(arguments);
    const bool is_set_returning = !overloads.empty() && overloads.front().is_set_returning();
    ResolvedPtr call = is_set_returning
                           ? make_set_returning_call(state_, node_.name, arguments, location_)
                       : overloads.empty() ? make_cast_or_call(arguments)
                                           : make_function_call(arguments);
    return check_plain_call(std::move(call));
  }

 private:
  [[nodiscard]] ResolvedPtr check_plain_call(ResolvedPtr call) const {
    reject_aggregate_syntax();
    if (is_set_returning_call(*call) && !scope_.clause.allows_generators) {
      throw_error(sqlstate::kFeatureNotSupported,
                  fmt::format("set-returning functions are not allowed in {}", scope_.clause.name));
    }
    return call;
  }

  [[noreturn]] void throw_error(SqlState sqlstate, std::string message) const {
    throw_error_at(location_, sqlstate, std::move(message));
  }

  ResolvedPtr make_function_call(const ResolvedList& arguments) {
    using enum resolved::CallSyntax;
    return make_call(state_, select_function(state_, node_.name, arguments, location_),
                     node_.has_special_syntax ? kSpecial : kFunction, arguments, location_);
  }

  void coerce_assignment(ResolvedList& arguments) {
    const TypeId type = arguments[0]->type.id;
    const bool is_array = is_array_type(type);
    if (!is_array && type != TypeId::kJsonb)
      throw_error(sqlstate::kDatatypeMismatch, "cannot subscript type " + format_type_name(type));
    if (is_array && arguments.size() > 3) throw_unsupported("a multidimensional array");
    arguments[1] = coerce_argument(state_, arguments[1], is_array ? get_element_type(type) : type,
                                   "a subscripted assignment", location_);
    for (ResolvedPtr& subscript : std::span(arguments).subspan(2)) {
      if (is_array || subscript->type.id == TypeId::kInt4)
        subscript = coerce_argument(state_, subscript, is_array ? TypeId::kInt4 : TypeId::kText,
                                    "a subscript", location_);
    }
  }

  ResolvedPtr try_resolve_range_constructor() {
    if (node_.arguments.size() < 2 || !state_.context.functions.find_functions(node_.name).empty())
      return nullptr;
    CatalogReader& catalog = state_.context.catalog;
    const std::optional<TypeId> type = find_type(node_.schema, node_.name, catalog);
    const TablePtr domain =
        type && is_row_type(*type) ? catalog.find_table(get_definition_id(*type)) : nullptr;
    if (!domain || domain->kind != RelationKind::kDomain || domain->columns.empty() ||
        !is_anonymous_range_type(domain->columns[0].type_id))
      return nullptr;
    const ResolvedList arguments = resolve_expressions(scope_, node_.arguments);
    return make_call(state_,
                     select_function(state_, get_type_info(domain->columns[0].type_id).name,
                                     arguments, location_),
                     resolved::CallSyntax::kFunction, arguments, location_);
  }

  // As in PostgreSQL, a type's name is also a function that casts to it.
  ResolvedPtr make_cast_or_call(const ResolvedList& arguments) {
    const std::optional<TypeId> type = find_type_by_name(node_.name);
    return type && arguments.size() == 1
               ? coerce_explicitly(state_, arguments[0], {*type}, location_)
               : make_function_call(arguments);
  }

  void reject_aggregate_syntax() const {
    if (node_.window) {
      throw_error(sqlstate::kWrongObjectType,
                  fmt::format("OVER specified, but {} is not a window function nor an aggregate "
                              "function",
                              node_.name));
    }
    std::string syntax;
    if (node_.filter != nullptr) syntax = "FILTER";
    if (!node_.order_by.empty()) syntax = "ORDER BY";
    if (node_.is_distinct) syntax = "DISTINCT";
    if (node_.is_star) syntax = node_.name + "(*)";
    if (syntax.empty()) return;
    throw_error(
        sqlstate::kWrongObjectType,
        fmt::format("{} specified, but {} is not an aggregate function", syntax, node_.name));
  }

  ResolvedPtr make_aggregate_call() {
    if (is_ordered_set_aggregate(node_.name) &&
        (node_.order_by.empty() || node_.order_by[0].expression != node_.arguments.back()))
      throw_error(sqlstate::kWrongObjectType, "WITHIN GROUP is required for " + node_.name);
    // This resolves the arguments of a declared aggregate again, under the rules for an aggregate.
    const ResolvedPtr call = is_declared_aggregate_
                                 ? try_resolve_routine_call(scope_, node_, location_)
                                 : make_function_call(resolve_expressions(scope_, node_.arguments));
    // The key would be evaluated twice.
    if (is_ordered_set_aggregate(node_.name) && compute_properties(*call).is_volatile)
      throw_unsupported("a volatile function in WITHIN GROUP");
    if (node_.arguments.empty() && !node_.is_star) {
      throw_error(
          sqlstate::kWrongObjectType,
          fmt::format("{}(*) must be used to call a parameterless aggregate function", node_.name));
    }
    resolved::AggregateCall aggregate{.is_distinct = node_.is_distinct};
    if (is_declared_aggregate_) {
      const auto& routine_call = std::get<resolved::RoutineCall>(call->node);
      aggregate.routine_id = routine_call.routine_id;
      aggregate.input_domain_ids = routine_call.input_domain_ids;
    }
    aggregate.function_id =
        (is_declared_aggregate_ ? get_aggregate_caller(Volatility::kStable) : get_callee(*call)).id;
    if (node_.filter != nullptr)
      aggregate.filter = resolve_boolean(scope_, *node_.filter, "FILTER");
    aggregate.order_by = resolve_order(scope_, node_.order_by);
    if (node_.window) aggregate.window = resolve_window(scope_, *node_.window);
    return make_resolved(std::move(aggregate), call->type, call->arguments, location_);
  }

  ResolvedPtr resolve_aggregate() {
    const Clause clause = scope_.clause;
    const ScopedAssignment guard(scope_.clause, {kAggregateArguments});
    ResolvedPtr call = make_aggregate_call();
    // Such an aggregate belongs to the outer query.
    if (const TreeProperties properties = compute_properties(*call);
        properties.has_outer_column && !properties.has_local_column) {
      throw_error(sqlstate::kFeatureNotSupported,
                  "an aggregate of only outer-query columns is not supported");
    }
    if (clause.name == kAggregateArguments) {
      throw_error(sqlstate::kGroupingError, "aggregate function calls cannot be nested");
    }
    if (!clause.allows_aggregates) {
      throw_error(sqlstate::kGroupingError,
                  fmt::format("aggregate functions are not allowed in {}", clause.name));
    }
    if (node_.is_distinct) {
      for (const ResolvedPtr& argument : call->arguments) {
        check_key_type(state_, argument->type, "equality", location_);
      }
    }
    if (!scope_.first_aggregate_location) scope_.first_aggregate_location = location_;
    return call;
  }

  // Checks that a window call is valid here, and returns the clause of its arguments.
  [[nodiscard]] Clause enter_window_call() const {
    if (scope_.clause.name == kWindowArguments) {
      throw_error(sqlstate::kWindowingError, "window function calls cannot be nested");
    }
    if (scope_.clause.name == kAggregateArguments) {
      throw_error(sqlstate::kGroupingError,
                  "aggregate function calls cannot contain window function calls");
    }
    if (!scope_.clause.allows_windows) {
      throw_error(sqlstate::kWindowingError,
                  fmt::format("window functions are not allowed in {}", scope_.clause.name));
    }
    if (node_.is_distinct) throw_unsupported("DISTINCT in a window function");
    if (!node_.order_by.empty()) throw_unsupported("aggregate ORDER BY in a window function");
    return {.name = kWindowArguments, .allows_aggregates = true};
  }

  ResolvedPtr resolve_window_aggregate() {
    const ScopedAssignment guard(scope_.clause, enter_window_call());
    return make_aggregate_call();
  }

  ResolvedPtr resolve_window_call(const WindowFunction& function) {
    if (!node_.window) {
      throw_error(sqlstate::kWrongObjectType,
                  fmt::format("window function {} requires an OVER clause", node_.name));
    }
    const ScopedAssignment guard(scope_.clause, enter_window_call());
    if (node_.filter != nullptr) {
      throw_unsupported("FILTER in a window function that is not an aggregate");
    }
    ResolvedList arguments = resolve_expressions(scope_, node_.arguments);
    const ValueType type = coerce_window_arguments(function, arguments);
    return make_resolved(resolved::WindowCall{function.kind, resolve_window(scope_, *node_.window)},
                         type, std::move(arguments), location_);
  }

  // Returns the result type.
  ValueType coerce_window_arguments(const WindowFunction& function, ResolvedList& arguments) {
    const auto throw_undefined_function = [&] {
      std::vector<std::string> type_names;
      for (const TypeId type : get_types(arguments)) type_names.push_back(format_type_name(type));
      throw_error(
          sqlstate::kUndefinedFunction,
          fmt::format("function {}({}) does not exist", node_.name, fmt::join(type_names, ", ")));
    };
    if (arguments.size() < function.min_argument_count ||
        arguments.size() > function.max_argument_count) {
      throw_undefined_function();
    }
    const bool has_value = function.result_type == TypeId::kAnyElement;
    if (const std::size_t index = has_value ? 1 : 0; index < arguments.size()) {
      ResolvedPtr number =
          try_coerce(state_, arguments[index], {TypeId::kInt4}, CastContext::kImplicit);
      if (number == nullptr) throw_undefined_function();
      arguments[index] = std::move(number);
    }
    if (!has_value) return {function.result_type};

    const bool has_default = arguments.size() == 3;
    ResolvedList values = {arguments.front()};
    if (has_default) values.push_back(arguments.back());
    for (ResolvedPtr& value : values) {
      const ValueType& other = (&value == &values.front() ? values.back() : values.front())->type;
      if (other.domain_id == kNoObject || value->type.id != TypeId::kUnknown) continue;
      value = make_domain_cast(coerce_to_parameter(state_, value, other.id, other.domain_id),
                               other.domain_id, value->location);
    }
    ValueType type = coerce_to_common_type(state_, values, node_.name, location_);
    arguments.front() = values.front();
    if (has_default) arguments.back() = values.back();
    type.modifier = kNoTypeModifier;
    return type;
  }

  NameScope& scope_;
  ResolverState& state_;
  const ast::FunctionCall& node_;
  ast::Location location_;
  bool is_declared_aggregate_ = false;  // By CREATE AGGREGATE.
};

}  // namespace

ResolvedPtr resolve_function_call(NameScope& scope, const ast::FunctionCall& node,
                                  ast::Location location) {
  return CallResolver(scope, node, location).resolve_call();
}

ResolvedPtr make_set_returning_call(ResolverState& state, std::string_view name,
                                    ResolvedList arguments, ast::Location location) {
  const ResolvedCall overload = select_function(state, name, arguments, location);
  ResolvedPtr call =
      make_call(state, overload, resolved::CallSyntax::kFunction, std::move(arguments), location);
  if (overload.function->output_columns.size() < 2) return call;
  const InputCollation collation = derive_collation(call->arguments);
  RowType row_type;
  for (const FunctionColumn& column : overload.function->output_columns) {
    const TypeId type = column.type == TypeId::kAnyElement
                            ? get_element_type(overload.argument_types[0])
                            : column.type;
    append_field(row_type, std::string(column.name), make_value_type({type}, collation));
  }
  return make_resolved(call->node, make_record_type(std::move(row_type)), call->arguments,
                       location);
}

ResolvedPtr resolve_keyword_function(const ResolverState& state, const ast::KeywordFunction& node,
                                     ast::Location location) {
  std::string_view name = node.name;
  if (name == "current_timestamp") name = "now";
  if (name == "current_catalog") name = "current_database";
  if (name == "user" || name == "current_role") name = "current_user";
  const ResolvedCall call = select_function(state, name, {}, location);
  const TypeModifier modifier =
      node.precision ? pack_type_modifier(call.result_type, std::span(&*node.precision, 1))
                     : kNoTypeModifier;
  return make_resolved(resolved::KeywordCall{call.function->id, node.name},
                       make_value_type({call.result_type, modifier}), {}, location);
}

resolved::WindowPtr resolve_window(NameScope& scope, const ast::Window& node) {
  resolved::Window window{.name = node.name,
                          .is_rows_frame = node.frame.unit == ast::WindowFrame::Unit::kRows,
                          .is_groups_frame = node.frame.unit == ast::WindowFrame::Unit::kGroups,
                          .exclusion = node.frame.exclusion};
  const auto resolve_bound = [&](const ast::FrameBound& bound) {
    if (bound.offset != nullptr && node.frame.unit == ast::WindowFrame::Unit::kRange)
      return resolved::FrameBound{bound.kind,
                                  resolve_range_offset(scope, *bound.offset, window.order_by)};
    return resolved::FrameBound{bound.kind, resolve_row_count(scope, bound.offset, "ROWS")};
  };
  for (const ast::ExpressionPtr& key : node.partition_by) {
    window.partition_by.push_back(resolve_key(scope, *key, "equality"));
  }
  window.order_by = resolve_order(scope, node.order_by);
  window.frame_start = resolve_bound(node.frame.start);
  window.frame_end = resolve_bound(node.frame.end);
  return std::make_shared<const resolved::Window>(std::move(window));
}

}  // namespace holdfast::sql
