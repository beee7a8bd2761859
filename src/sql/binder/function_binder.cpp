#include "sql/binder/function_binder.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "sql/binder/coercion.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/record_fields.h"
#include "sql/binder/volatile_calls.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxArgumentCount = 100;
constexpr std::size_t kMaxWindowCount = 256;  // Each adds levels to the plan.

struct WindowFunction {
  std::string_view name;
  WindowCall::Kind kind;
  TypeId result_type;  // kAnyElement: that of the first argument.
  std::size_t min_argument_count = 0;
  std::size_t max_argument_count = 0;
};

constexpr std::array<WindowFunction, 11> kWindowFunctions = {{
    {"row_number", WindowCall::Kind::kRowNumber, TypeId::kInt8},
    {"rank", WindowCall::Kind::kRank, TypeId::kInt8},
    {"dense_rank", WindowCall::Kind::kDenseRank, TypeId::kInt8},
    {"percent_rank", WindowCall::Kind::kPercentRank, TypeId::kFloat8},
    {"cume_dist", WindowCall::Kind::kCumulativeDistribution, TypeId::kFloat8},
    {"ntile", WindowCall::Kind::kNtile, TypeId::kInt4, 1, 1},
    {"lag", WindowCall::Kind::kLag, TypeId::kAnyElement, 1, 3},
    {"lead", WindowCall::Kind::kLead, TypeId::kAnyElement, 1, 3},
    {"first_value", WindowCall::Kind::kFirstValue, TypeId::kAnyElement, 1, 1},
    {"last_value", WindowCall::Kind::kLastValue, TypeId::kAnyElement, 1, 1},
    {"nth_value", WindowCall::Kind::kNthValue, TypeId::kAnyElement, 2, 2},
}};

const WindowFunction* find_window_function(std::string_view name) {
  const auto* entry = std::ranges::find(kWindowFunctions, name, &WindowFunction::name);
  return entry == kWindowFunctions.end() ? nullptr : entry;
}

bool are_optional_expressions_equal(const ExpressionPtr& left, const ExpressionPtr& right) {
  return left == nullptr || right == nullptr ? left == right : are_expressions_equal(left, right);
}

bool are_orders_equal(const std::vector<SortExpression>& left,
                      const std::vector<SortExpression>& right) {
  return std::ranges::equal(left, right, [](const auto& first, const auto& second) {
    return first.is_descending == second.is_descending &&
           first.is_nulls_first == second.is_nulls_first &&
           are_keys_equal(first.expression, second.expression);
  });
}

bool are_frame_bounds_equal(const WindowFrameBound& left, const WindowFrameBound& right) {
  return left.kind == right.kind && are_optional_expressions_equal(left.offset, right.offset);
}

bool are_window_calls_equal(const WindowCall& left, const WindowCall& right) {
  return left.kind == right.kind && left.is_rows_frame == right.is_rows_frame &&
         std::ranges::equal(left.arguments, right.arguments, are_expressions_equal) &&
         are_optional_expressions_equal(left.aggregate, right.aggregate) &&
         are_optional_expressions_equal(left.filter, right.filter) &&
         are_frame_bounds_equal(left.frame_start, right.frame_start) &&
         are_frame_bounds_equal(left.frame_end, right.frame_end);
}

class CallBinder {
 public:
  CallBinder(Scope& scope, const ast::FunctionCall& node, ast::Location location)
      : scope_(scope), state_(scope.state), node_(node), location_(location) {}

  ExpressionPtr bind_call() {
    if (node_.arguments.size() > kMaxArgumentCount) {
      throw_error(
          sqlstate::kTooManyArguments,
          fmt::format("cannot pass more than {} arguments to a function", kMaxArgumentCount));
    }
    const std::span<const Function> overloads = scope_.get_functions().find_functions(node_.name);
    const bool is_aggregate = !overloads.empty() && overloads.front().is_aggregate();
    const WindowFunction* window_function = find_window_function(node_.name);
    if (window_function != nullptr && !node_.window) {
      throw_error(sqlstate::kWrongObjectType,
                  fmt::format("window function {} requires an OVER clause", node_.name));
    }
    if (node_.window && (is_aggregate || window_function != nullptr)) {
      return bind_window_call(window_function);
    }
    if (is_aggregate) return bind_aggregate();

    ExpressionList arguments = bind_expressions(scope_, node_.arguments);
    // JDBC passes a parameter of type void for the result of a call.
    std::erase_if(arguments, [](const ExpressionPtr& argument) {
      return argument->kind == ExpressionKind::kParameter && argument->type_id == TypeId::kVoid;
    });
    // As in PostgreSQL, a type's name is also a function that casts to it.
    const std::optional<TypeId> cast_type = find_type_by_name(node_.name);
    ExpressionPtr call = overloads.empty() && cast_type && arguments.size() == 1
                             ? coerce_explicitly(state_, arguments[0], {*cast_type}, location_)
                             : make_function_call(state_, node_.name, arguments, location_);
    reject_aggregate_syntax();
    const bool is_generator = !overloads.empty() && overloads.front().is_set_returning();
    return is_generator ? add_generator(call) : call;
  }

 private:
  [[noreturn]] void throw_error(SqlState sqlstate, std::string message) const {
    throw_error_at(location_, sqlstate, std::move(message));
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

  ExpressionPtr bind_key(const ast::Expression& expression, std::string_view operation) {
    const auto first_slot = static_cast<Slot>(state_.statement.slots.size());
    ExpressionPtr key = resolve_unknown_type(state_, bind_expression(scope_, expression));
    if (scope_.query != nullptr) key = match_repeated_calls(*scope_.query, key, first_slot);
    check_comparable(state_, *key, operation, get_start_location(expression));
    return key;
  }

  std::vector<SortExpression> bind_order(const std::vector<ast::SortItem>& items) {
    std::vector<SortExpression> order;
    order.reserve(items.size());
    for (const ast::SortItem& item : items) {
      order.push_back(
          {bind_key(*item.expression, "ordering"), item.is_descending, item.is_nulls_first});
    }
    return order;
  }

  ExpressionPtr bind_filter() {
    return node_.filter == nullptr ? nullptr : bind_boolean(scope_, *node_.filter, "FILTER");
  }

  ExpressionPtr bind_aggregate_function() {
    ExpressionPtr call = make_function_call(state_, node_.name,
                                            bind_expressions(scope_, node_.arguments), location_);
    if (node_.arguments.empty() && !node_.is_star) {
      throw_error(
          sqlstate::kWrongObjectType,
          fmt::format("{}(*) must be used to call a parameterless aggregate function", node_.name));
    }
    return call;
  }

  void prepare_distinct_aggregate(AggregateCall& aggregate) {
    for (const ExpressionPtr& argument : aggregate.call->arguments) {
      check_comparable(state_, *argument, "equality", location_);
    }
    for (const SortExpression& key : aggregate.order_by) {
      const bool is_argument =
          std::ranges::any_of(aggregate.call->arguments, [&](const ExpressionPtr& argument) {
            return are_expressions_equal(strip_relabeling(argument), key.expression);
          });
      if (is_argument) continue;
      throw_error(sqlstate::kInvalidColumnReference,
                  "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument "
                  "list");
    }
    if (aggregate.order_by.empty() && node_.name.ends_with("_agg")) {
      aggregate.order_by.push_back({aggregate.call->arguments.front()});
    }
  }

  // An aggregate of only outer columns belongs to the outer query.
  void reject_outer_aggregate(AggregateCall& aggregate) const {
    if (scope_.parent == nullptr || scope_.parent->parent == nullptr) return;
    SlotSet slots;
    visit_expressions(aggregate, [&](ExpressionPtr& value) { collect_slots(*value, slots); });
    if (slots.empty()) return;
    SlotSet local_slots;
    for (const ScopeRelation& relation : scope_.relations) {
      for (const ScopeColumn& column : relation.columns) collect_slots(*column.value, local_slots);
    }
    if (std::ranges::any_of(slots, [&](Slot slot) { return local_slots.contains(slot); })) return;
    throw_error(sqlstate::kFeatureNotSupported,
                "an aggregate of only outer-query columns is not supported");
  }

  ExpressionPtr bind_aggregate() {
    constexpr std::string_view kArgumentClause = "aggregate function arguments";
    const Clause clause = scope_.clause;
    const ScopedAssignment guard(scope_.clause, {kArgumentClause});
    AggregateCall aggregate{.call = bind_aggregate_function(),
                            .filter = bind_filter(),
                            .is_distinct = node_.is_distinct,
                            .order_by = bind_order(node_.order_by)};
    reject_outer_aggregate(aggregate);
    if (clause.name == kArgumentClause) {
      throw_error(sqlstate::kGroupingError, "aggregate function calls cannot be nested");
    }
    if (!clause.allows_aggregates) {
      throw_error(sqlstate::kGroupingError,
                  fmt::format("aggregate functions are not allowed in {}", clause.name));
    }
    if (aggregate.is_distinct) prepare_distinct_aggregate(aggregate);

    check_interrupts();
    const std::vector<AggregateCall>& calls = scope_.query->aggregates;
    const auto equal_call = std::ranges::find_if(calls, [&](const AggregateCall& other) {
      return other.is_distinct == aggregate.is_distinct &&
             are_expressions_equal(other.call, aggregate.call) &&
             are_optional_expressions_equal(other.filter, aggregate.filter) &&
             are_orders_equal(other.order_by, aggregate.order_by);
    });
    if (equal_call != calls.end() && !is_call_volatile(aggregate)) {
      return make_slot_like(equal_call->result_slot, *equal_call->call);
    }
    aggregate.result_slot = state_.statement.allocate_slot({.name = node_.name});
    if (equal_call != calls.end()) {
      record_repeated_call(*scope_.query, aggregate.result_slot, equal_call->result_slot);
    }
    scope_.query->aggregates.push_back(aggregate);
    return make_slot_like(aggregate.result_slot, *aggregate.call);
  }

  WindowFrameBound bind_frame_bound(const ast::FrameBound& bound) {
    WindowFrameBound result{.kind = static_cast<WindowFrameBound::Kind>(bound.kind)};
    if (bound.offset == nullptr) return result;
    result.offset = bind_frame_offset(scope_, node_.window->frame, *bound.offset);
    return result;
  }

  // Returns the result type.
  TypeId bind_window_arguments(const WindowFunction& function, ExpressionList& arguments) {
    arguments = bind_expressions(scope_, node_.arguments);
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
      ExpressionPtr number =
          try_coerce(state_, arguments[index], {TypeId::kInt4}, CastContext::kImplicit);
      if (number == nullptr) throw_undefined_function();
      arguments[index] = std::move(number);
    }
    if (!has_value) return function.result_type;

    ExpressionList values = {
        arguments[0], arguments.size() > 2 ? arguments[2] : make_constant({}, TypeId::kUnknown)};
    coerce_to_common_type(state_, values, node_.name, location_);
    arguments[0] = values[0];
    if (function.max_argument_count == 3) {
      arguments.resize(3, make_constant(Value::from_integer(1), TypeId::kInt4));
      arguments[2] = values[1];
    }
    return values[0]->type_id;
  }

  ExpressionPtr bind_window_call(const WindowFunction* function) {
    constexpr std::string_view kArgumentClause = "window function arguments";
    if (scope_.clause.name == kArgumentClause) {
      throw_error(sqlstate::kWindowingError, "window function calls cannot be nested");
    }
    if (scope_.clause.name == "aggregate function arguments") {
      throw_error(sqlstate::kGroupingError,
                  "aggregate function calls cannot contain window function calls");
    }
    if (!scope_.clause.allows_windows) {
      throw_error(sqlstate::kWindowingError,
                  fmt::format("window functions are not allowed in {}", scope_.clause.name));
    }
    if (node_.is_distinct) throw_unsupported("DISTINCT in a window function");
    if (!node_.order_by.empty()) throw_unsupported("aggregate ORDER BY in a window function");
    if (function != nullptr && node_.filter != nullptr) {
      throw_unsupported("FILTER in a window function that is not an aggregate");
    }

    const ScopedAssignment guard(scope_.clause,
                                 {.name = kArgumentClause, .allows_aggregates = true});
    const ast::WindowFrame& frame = node_.window->frame;
    WindowCall call{.filter = bind_filter(),
                    .is_rows_frame = frame.unit == ast::WindowFrame::Unit::kRows,
                    .frame_start = bind_frame_bound(frame.start),
                    .frame_end = bind_frame_bound(frame.end)};
    TypeId result_type = TypeId::kUnspecified;
    if (function == nullptr) {
      call.aggregate = bind_aggregate_function();
      result_type = call.aggregate->type_id;
    } else {
      call.kind = function->kind;
      result_type = bind_window_arguments(*function, call.arguments);
    }
    const auto make_result = [&](Slot slot) {
      return apply_collation(make_slot(slot, result_type), call.aggregate
                                                               ? call.aggregate->collation
                                                               : derive_collation(call.arguments));
    };
    std::vector<WindowCall>& calls = find_or_add_window().calls;
    const auto find_equal_call = [&](const auto& get_form) {
      const WindowCall& form = get_form(call);
      return std::ranges::find_if(calls, [&](const WindowCall& other) {
        return are_window_calls_equal(get_form(other), form);
      });
    };
    check_interrupts();
    auto equal_call = find_equal_call(std::identity());
    if (equal_call != calls.end() && !is_call_volatile(call))
      return make_result(equal_call->result_slot);
    if (equal_call == calls.end() && !scope_.query->repeated_calls.empty()) {
      equal_call = find_equal_call([this](WindowCall form) {
        visit_expressions(form, [this](ExpressionPtr& value) {
          value = replace_repeated_calls(*scope_.query, value);
        });
        return form;
      });
    }
    call.result_slot = state_.statement.allocate_slot({.name = node_.name});
    if (equal_call != calls.end()) {
      record_repeated_call(*scope_.query, call.result_slot, equal_call->result_slot);
    }
    calls.push_back(call);
    return make_result(call.result_slot);
  }

  BoundWindow& find_or_add_window() {
    BoundWindow window;
    for (const ast::ExpressionPtr& key : node_.window->partition_by) {
      window.partition_by.push_back(bind_key(*key, "equality"));
    }
    window.order_by = bind_order(node_.window->order_by);
    for (BoundWindow& other : scope_.query->windows) {
      if (std::ranges::equal(
              other.partition_by, window.partition_by,
              [](const auto& left, const auto& right) { return are_keys_equal(left, right); }) &&
          are_orders_equal(other.order_by, window.order_by)) {
        return other;
      }
    }
    if (scope_.query->windows.size() == kMaxWindowCount) {
      throw_error(sqlstate::kStatementTooComplex,
                  fmt::format("a query can have at most {} different windows", kMaxWindowCount));
    }
    return scope_.query->windows.emplace_back(std::move(window));
  }

  ExpressionPtr add_generator(const ExpressionPtr& call) {
    if (!scope_.clause.allows_generators) {
      throw_error(sqlstate::kFeatureNotSupported,
                  fmt::format("set-returning functions are not allowed in {}", scope_.clause.name));
    }
    std::vector<std::vector<GeneratorCall>>& levels = scope_.query->generator_levels;
    std::size_t level = 0;
    std::optional<Slot> repeated_slot;
    const ExpressionPtr plain_call = replace_repeated_calls(*scope_.query, call);
    check_interrupts();
    for (std::size_t index = 0; index < levels.size(); ++index) {
      for (const GeneratorCall& other : levels[index]) {
        const std::vector<Slot>& slots = other.result_slots;
        if (slots.size() == 1 && !repeated_slot &&
            are_expressions_equal(replace_repeated_calls(*scope_.query, other.call), plain_call)) {
          if (!call->is_volatile() && are_expressions_equal(other.call, call))
            return make_slot_like(slots[0], *call);
          repeated_slot = slots[0];
        }
        if (reads_any_slot(*call, {slots.begin(), slots.end()})) level = index + 1;
      }
    }
    if (level == levels.size()) levels.emplace_back();
    std::vector<ScopeColumn> columns;
    levels[level].push_back(make_generator_call(state_.statement, call, node_.name, columns));
    if (repeated_slot) {
      record_repeated_call(*scope_.query, levels[level].back().result_slots[0], *repeated_slot);
    }
    return columns.size() == 1 ? columns[0].value : make_record(state_, columns, location_);
  }

  // Each call is compared with all earlier ones.
  void check_interrupts() { state_.context.execution.access.check_interrupts(); }

  Scope& scope_;
  BinderState& state_;
  const ast::FunctionCall& node_;
  ast::Location location_;
};

}  // namespace

ExpressionPtr bind_function_call(Scope& scope, const ast::FunctionCall& node,
                                 ast::Location location) {
  return CallBinder(scope, node, location).bind_call();
}

ExpressionPtr bind_frame_offset(Scope& scope, const ast::WindowFrame& frame,
                                const ast::Expression& offset) {
  if (frame.unit != ast::WindowFrame::Unit::kRows) {
    throw_unsupported("an offset in a RANGE or GROUPS window frame");
  }
  return bind_row_count(scope, offset, "ROWS");
}

ExpressionPtr bind_keyword_function(BinderState& state, const ast::KeywordFunction& node,
                                    ast::Location location) {
  std::string_view name = node.name;
  if (name == "current_time") throw_unsupported("CURRENT_TIME, of type time with time zone,");
  if (name == "current_timestamp") name = "now";
  if (name == "current_catalog") name = "current_database";
  if (name == "user" || name == "current_role") name = "current_user";
  ExpressionPtr call = make_function_call(state, name, {}, location);
  if (!node.precision) return call;
  const TypeModifier modifier = pack_type_modifier(call->type_id, std::span(&*node.precision, 1));
  return coerce_explicitly(state, call, {call->type_id, modifier}, location);
}

GeneratorCall make_generator_call(BoundStatement& statement, const ExpressionPtr& call,
                                  std::string_view default_name,
                                  std::vector<ScopeColumn>& columns) {
  std::vector<FunctionColumn> output_columns = call->function->output_columns;
  if (output_columns.empty()) output_columns.push_back({default_name, call->type_id});
  GeneratorCall result{.call = call};
  for (const FunctionColumn& column : output_columns) {
    const std::string name(column.name);
    result.result_slots.push_back(statement.allocate_slot({.name = name}));
    const TypeId type = column.type == TypeId::kAnyElement
                            ? get_element_type(call->argument_types[0])
                            : column.type;
    columns.push_back({name, apply_collation(make_slot(result.result_slots.back(), type),
                                             derive_collation(call->arguments))});
  }
  return result;
}

}  // namespace holdfast::sql
