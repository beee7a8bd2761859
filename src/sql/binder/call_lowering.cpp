#include "sql/binder/call_lowering.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "sql/binder/call_builder.h"
#include "sql/binder/compared_operands.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/expression_lowering.h"
#include "sql/binder/function_lowering.h"
#include "sql/binder/range_frames.h"
#include "sql/binder/volatile_calls.h"
#include "sql/catalog/routines.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxWindowCount = 256;  // Each adds levels to the plan.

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
         left.is_groups_frame == right.is_groups_frame && left.exclusion == right.exclusion &&
         std::ranges::equal(left.arguments, right.arguments, are_expressions_equal) &&
         are_optional_expressions_equal(left.aggregate, right.aggregate) &&
         are_optional_expressions_equal(left.filter, right.filter) &&
         are_frame_bounds_equal(left.frame_start, right.frame_start) &&
         are_frame_bounds_equal(left.frame_end, right.frame_end);
}

std::vector<SortExpression> lower_order(Scope& scope, const std::vector<resolved::SortKey>& keys) {
  std::vector<SortExpression> order;
  order.reserve(keys.size());
  for (const resolved::SortKey& key : keys) {
    order.push_back({lower_key(scope, key.value), key.is_descending, key.is_nulls_first});
  }
  return order;
}

// Floats round, and intervals can overflow, at each addition.
bool is_order_sensitive(const Function& aggregate) {
  return aggregate.name.ends_with("_agg") ||
         (aggregate.name != "min" && aggregate.name != "max" &&
          std::ranges::any_of(aggregate.parameter_types, [](TypeId type) {
            return type == TypeId::kFloat4 || type == TypeId::kFloat8 || type == TypeId::kInterval;
          }));
}

void prepare_distinct_aggregate(AggregateCall& aggregate, ast::Location location) {
  const auto is_key_of = [](const SortExpression& key, const ExpressionPtr& argument) {
    return are_expressions_equal(strip_relabeling(argument), key.expression);
  };
  const ExpressionList& arguments = aggregate.call->arguments;
  for (const SortExpression& key : aggregate.order_by) {
    if (std::ranges::any_of(arguments, [&](const auto& value) { return is_key_of(key, value); }))
      continue;
    throw_error_at(
        location, sqlstate::kInvalidColumnReference,
        "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
  }
  if (!is_order_sensitive(*aggregate.call->function)) return;
  for (const ExpressionPtr& argument : arguments) {
    if (std::ranges::none_of(aggregate.order_by,
                             [&](const auto& key) { return is_key_of(key, argument); }))
      aggregate.order_by.push_back({argument});
  }
}

// Adds `aggregate` to scope.query unless it has an equal call, and returns the result slot.
Slot add_aggregate(Scope& scope, AggregateCall aggregate) {
  scope.state.check_interrupts();
  std::vector<AggregateCall>& calls = scope.query->aggregates;
  const auto equal_call = std::ranges::find_if(calls, [&](const AggregateCall& other) {
    return other.is_distinct == aggregate.is_distinct &&
           are_expressions_equal(other.call, aggregate.call) &&
           are_optional_expressions_equal(other.filter, aggregate.filter) &&
           are_orders_equal(other.order_by, aggregate.order_by);
  });
  if (equal_call != calls.end() && !is_call_volatile(aggregate)) return equal_call->result_slot;
  aggregate.result_slot =
      scope.state.statement.allocate_slot({.name = std::string(aggregate.call->function->name)});
  if (equal_call != calls.end()) {
    record_repeated_call(*scope.query, aggregate.result_slot, equal_call->result_slot);
  }
  return calls.emplace_back(std::move(aggregate)).result_slot;
}

BoundWindow& find_or_add_window(BoundQuery& query, BoundWindow window, ast::Location location) {
  for (BoundWindow& other : query.windows) {
    if (std::ranges::equal(
            other.partition_by, window.partition_by,
            [](const auto& left, const auto& right) { return are_keys_equal(left, right); }) &&
        are_orders_equal(other.order_by, window.order_by)) {
      return other;
    }
  }
  if (query.windows.size() == kMaxWindowCount) {
    throw_error_at(location, sqlstate::kStatementTooComplex,
                   fmt::format("a query can have at most {} different windows", kMaxWindowCount));
  }
  return query.windows.emplace_back(std::move(window));
}

// Like add_aggregate(). Sets the frame of `call`.
Slot add_window_call(Scope& scope, std::string_view function_name, WindowCall call,
                     const resolved::Window& window, ast::Location location) {
  BoundQuery& query = *scope.query;
  const auto lower_bound = [&](const resolved::FrameBound& bound) {
    WindowFrameBound result{static_cast<WindowFrameBound::Kind>(bound.kind),
                            lower_expression(scope, bound.offset)};
    if (!result.offset || window.is_rows_frame || window.is_groups_frame) return result;
    return bind_range_bound(scope.state, std::move(result),
                            lower_order(scope, window.order_by).at(0));
  };
  call.is_rows_frame = window.is_rows_frame;
  call.is_groups_frame = window.is_groups_frame;
  call.exclusion = window.exclusion;
  call.frame_start = lower_bound(window.frame_start);
  call.frame_end = lower_bound(window.frame_end);
  std::vector<WindowCall>& calls =
      find_or_add_window(query, lower_window_keys(scope, window), location).calls;
  const auto find_equal_call = [&](const auto& get_form) {
    const WindowCall& form = get_form(call);
    return std::ranges::find_if(calls, [&](const WindowCall& other) {
      return are_window_calls_equal(get_form(other), form);
    });
  };
  scope.state.check_interrupts();
  auto equal_call = find_equal_call(std::identity());
  if (equal_call != calls.end() && !is_call_volatile(call)) return equal_call->result_slot;
  if (equal_call == calls.end() && !query.repeated_calls.empty()) {
    equal_call = find_equal_call([&](WindowCall form) {
      visit_expressions(
          form, [&](ExpressionPtr& value) { value = replace_repeated_calls(query, value); });
      return form;
    });
  }
  call.result_slot = scope.state.statement.allocate_slot({.name = std::string(function_name)});
  if (equal_call != calls.end())
    record_repeated_call(query, call.result_slot, equal_call->result_slot);
  return calls.emplace_back(std::move(call)).result_slot;
}

// Adds the set-returning `call` to scope.query, and returns its result, which has `type`.
ExpressionPtr add_generator(Scope& scope, const ExpressionPtr& call, const ValueType& type) {
  BoundQuery& query = *scope.query;
  std::vector<std::vector<GeneratorCall>>& levels = query.generator_levels;
  std::size_t level = 0;
  std::optional<Slot> repeated_slot;
  const ExpressionPtr plain_call = replace_repeated_calls(query, call);
  scope.state.check_interrupts();
  for (std::size_t index = 0; index < levels.size(); ++index) {
    for (const GeneratorCall& other : levels[index]) {
      const std::vector<Slot>& slots = other.result_slots;
      if (slots.size() == 1 && !repeated_slot &&
          are_expressions_equal(replace_repeated_calls(query, other.call), plain_call)) {
        if (!call->is_volatile() && are_expressions_equal(other.call, call))
          return make_slot_like(slots[0], *call);
        repeated_slot = slots[0];
      }
      if (reads_any_slot(*call, {slots.begin(), slots.end()})) level = index + 1;
    }
  }
  if (level == levels.size()) levels.emplace_back();
  std::vector<Slot>& slots = levels[level].emplace_back(GeneratorCall{call}).result_slots;
  const auto add_column = [&](std::string_view name, TypeId type_id) {
    slots.push_back(scope.state.statement.allocate_slot({.name = std::string(name)}));
    return make_slot(slots.back(), type_id);
  };
  if (call->function->output_columns.size() < 2) {
    ExpressionPtr result = add_column(call->function->name, type.id);
    if (repeated_slot) record_repeated_call(query, slots[0], *repeated_slot);
    return result;
  }
  ExpressionList values;
  for (const RecordField& field : type.row_type->fields) {
    values.push_back(add_column(field.name, field.type_id));
  }
  return build_record(scope.state, std::move(values), type.row_type->fields);
}

}  // namespace

ExpressionPtr lower_call(Scope& scope, const ResolvedExpression& expression) {
  ExpressionPtr call = build_resolved_call(
      scope.state, expression,
      expression.has_node<resolved::Call>()
          ? lower_operands(scope, get_callee(expression), expression.arguments)
          : lower_expressions(scope, list_call_inputs(expression, scope.state.context.catalog)));
  return is_set_returning_call(expression) ? add_generator(scope, call, expression.type) : call;
}

ExpressionPtr lower_call(Scope& scope, const ResolvedExpression& expression,
                         const resolved::AggregateCall& node) {
  const Function& function = get_function(node.function_id);
  const RoutinePtr routine =
      node.routine_id != kNoObject
          ? get_called_routine({node.routine_id}, scope.state.context.catalog)
          : nullptr;
  const ExpressionList inputs = lower_expressions(scope, expression.arguments);
  AggregateCall aggregate{
      .call = routine ? build_accumulation(scope.state, *routine, inputs, node.input_domain_ids)
                      : build_call(scope.state, function, expression.type.id, inputs),
      .filter = lower_expression(scope, node.filter),
      .is_distinct = node.is_distinct,
      .order_by = lower_order(scope, node.order_by)};
  if (aggregate.is_distinct) prepare_distinct_aggregate(aggregate, expression.location);
  if (routine && aggregate.is_distinct) {
    for (const ExpressionPtr& input : inputs) aggregate.order_by.push_back({input});
  }
  const ExpressionPtr call = aggregate.call;
  const Slot slot = node.window == nullptr
                        ? add_aggregate(scope, std::move(aggregate))
                        : add_window_call(scope, function.name,
                                          {.aggregate = aggregate.call, .filter = aggregate.filter},
                                          *node.window, expression.location);
  const ExpressionPtr result = make_slot(slot, call->type_id);
  return routine ? build_final_value(scope.state, *routine, *call, result, expression.type.id,
                                     node.input_domain_ids)
                 : result;
}

ExpressionPtr lower_call(Scope& scope, const ResolvedExpression& expression,
                         const resolved::WindowCall& node) {
  const WindowFunction& function = get_window_function(node.kind);
  WindowCall call{.kind = node.kind, .arguments = lower_expressions(scope, expression.arguments)};
  if (node.kind == WindowFunctionKind::kLag || node.kind == WindowFunctionKind::kLead) {
    if (call.arguments.size() == 1) {
      call.arguments.push_back(make_constant(Value::from_integer(1), TypeId::kInt4));
    }
    if (call.arguments.size() == 2) call.arguments.push_back(make_constant({}, expression.type.id));
  }
  return make_slot(
      add_window_call(scope, function.name, std::move(call), *node.window, expression.location),
      expression.type.id);
}

BoundWindow lower_window_keys(Scope& scope, const resolved::Window& window) {
  BoundWindow result;
  for (const ResolvedPtr& key : window.partition_by) {
    result.partition_by.push_back(lower_key(scope, key));
  }
  result.order_by = lower_order(scope, window.order_by);
  return result;
}

ExpressionPtr lower_key(Scope& scope, const ResolvedPtr& key) {
  const auto first_slot = static_cast<Slot>(scope.state.statement.slots.size());
  ExpressionPtr value = lower_expression(scope, key);
  if (key->has_node<resolved::Output>()) return value;
  return match_repeated_calls(*scope.query, value, first_slot);
}

}  // namespace holdfast::sql
