#include "sql/binder/select_lowering.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "common/scoped_assignment.h"
#include "sql/binder/call_lowering.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/expression_lowering.h"
#include "sql/binder/from_lowering.h"
#include "sql/binder/grouping.h"
#include "sql/binder/grouping_sets.h"
#include "sql/binder/query_lowering.h"
#include "sql/binder/volatile_calls.h"

namespace holdfast::sql {
namespace {

// An earlier release may have stored a view with more keys.
void check_key_count(const Scope& scope, std::size_t count) {
  if (!scope.state.is_in_view) check_output_count(count);
}

// An earlier release may have stored a view whose keys differ by a cast such as `x::bpchar`.
bool contains_key(const Scope& scope, const ExpressionList& keys, const ExpressionPtr& key) {
  if (!scope.state.is_in_view) return contains_expression(keys, key);
  return std::ranges::any_of(
      keys, [&](const ExpressionPtr& other) { return are_expressions_equal(other, key); });
}

void lower_order_by(Scope& scope) {
  check_key_count(scope, scope.source->order_by.size());
  for (const resolved::SortKey& key : scope.source->order_by) {
    scope.query->order_by.push_back(
        {lower_key(scope, key.value), key.is_descending, key.is_nulls_first});
  }
}

void lower_limit(Scope& scope) {
  const ScopedAssignment reads_no_row(scope.grouping_keys, {});
  scope.query->offset = lower_expression(scope, scope.source->offset);
  scope.query->limit = lower_expression(scope, scope.source->limit);
}

ExpressionList lower_group_by(Scope& scope) {
  ExpressionList keys;
  for (const ResolvedPtr& key : scope.source->group_by) {
    add_group_key(scope.state.statement, *scope.query, keys.emplace_back(lower_key(scope, key)));
    check_key_count(scope, scope.query->group_keys.size());
  }
  return keys;
}

void lower_distinct(Scope& scope) {
  BoundQuery& query = *scope.query;
  query.distinct_keys = query.outputs;
  for (std::size_t index = 0; index < query.order_by.size(); ++index) {
    if (contains_key(scope, query.distinct_keys, query.order_by[index].expression)) continue;
    throw_error_at(get_start_location(*scope.source->order_by[index].value),
                   sqlstate::kInvalidColumnReference,
                   "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
}

// Afterwards, unless ORDER BY is absent, the DISTINCT ON keys are a prefix of it.
void lower_distinct_on(Scope& scope) {
  const ResolvedList& keys = scope.source->distinct_on;
  BoundQuery& query = *scope.query;
  check_key_count(scope, keys.size());
  query.is_distinct_on = true;
  for (const ResolvedPtr& key : keys) query.distinct_keys.push_back(lower_key(scope, key));
  if (query.order_by.empty()) return;
  ExpressionList leading_keys;
  for (const SortExpression& key : query.order_by) {
    if (!contains_key(scope, query.distinct_keys, key.expression)) break;
    leading_keys.push_back(key.expression);
  }
  const bool has_other_sort_key = leading_keys.size() < query.order_by.size();
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (contains_key(scope, leading_keys, query.distinct_keys[index])) continue;
    if (has_other_sort_key) {
      throw_error_at(get_start_location(*keys[index]), sqlstate::kInvalidColumnReference,
                     "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    query.order_by.push_back({query.distinct_keys[index]});
  }
}

// An output that is also a key must have the key's value, so a volatile one is computed once.
void project_volatile_outputs(BinderState& state, BoundQuery& query) {
  std::vector<ExpressionPtr*> keys;
  keys.reserve(query.order_by.size() + query.distinct_keys.size());
  for (SortExpression& key : query.order_by) keys.push_back(&key.expression);
  for (ExpressionPtr& key : query.distinct_keys) keys.push_back(&key);
  if (std::ranges::none_of(query.outputs, &Expression::is_volatile)) return;
  const std::set outputs(query.outputs.begin(), query.outputs.end());
  for (ExpressionPtr& output : query.outputs) {
    if (!output->is_volatile()) continue;
    state.context.execution.access.check_interrupts();
    ExpressionPtr projected_value;
    for (ExpressionPtr* key : keys) {
      const bool is_other_output = *key != output && outputs.contains(*key);
      if (is_other_output || !are_keys_equal(*key, output)) continue;
      if (projected_value == nullptr) {
        query.projections.push_back({state.statement.allocate_slot(), output});
        projected_value = make_slot_like(query.projections.back().slot, *output);
      }
      *key = projected_value;
    }
    if (projected_value != nullptr) output = projected_value;
  }
}

// Lowers VALUES or a set operation.
void lower_body_query(Scope& scope) {
  BoundQuery& query = *scope.query;
  query.from = lower_relation(scope, 0);
  lower_outputs(scope);
  lower_order_by(scope);
  const bool is_set_operation = scope.source->find_body<resolved::SetOperation>() != nullptr;
  const bool has_call =
      !query.aggregates.empty() || !query.windows.empty() || !query.generator_levels.empty();
  for (std::size_t index = 0; index < query.order_by.size(); ++index) {
    const ExpressionPtr& key = query.order_by[index].expression;
    if (has_call || (is_set_operation && !contains_expression(query.outputs, key))) {
      throw_error_at(get_start_location(*scope.source->order_by[index].value),
                     sqlstate::kFeatureNotSupported,
                     fmt::format("invalid {} ORDER BY clause",
                                 is_set_operation ? "UNION/INTERSECT/EXCEPT" : "VALUES"));
    }
  }
  lower_limit(scope);
}

}  // namespace

void lower_outputs(Scope& scope) {
  BoundQuery& query = *scope.query;
  const BoundStatement& statement = scope.state.statement;
  query.columns = describe_outputs(*scope.source);
  query.outputs.reserve(query.columns.size());
  for (const resolved::OutputColumn& output : scope.source->outputs) {
    const auto first_slot = static_cast<Slot>(statement.slots.size());
    ExpressionPtr value =
        match_window_keys(query, lower_expression(scope, output.value), first_slot);
    if (output.value->has_node<resolved::Column>() && value->kind == ExpressionKind::kSlot) {
      ResultColumn& column = query.columns[query.outputs.size()];
      column.table_oid = statement.slots[value->index].table_oid;
      column.column_number = statement.slots[value->index].column_number;
    }
    query.outputs.push_back(std::move(value));
  }
}

void lower_select(Scope& scope) {
  const ResolvedQuery& source = *scope.source;
  if (source.find_body<resolved::Values>() != nullptr ||
      source.find_body<resolved::SetOperation>() != nullptr) {
    return lower_body_query(scope);
  }
  BoundQuery& query = *scope.query;
  scope.matches_subqueries |= source.is_distinct || !source.group_by.empty();
  lower_from_items(scope);
  scope.grouping_keys = list_grouping_keys(source);
  lower_outputs(scope);
  separate_grouped_outputs(scope.state, source, query);
  {
    const ScopedAssignment precedes_grouping(scope.grouping_keys, {});
    lower_conjuncts(scope, source.where, query.conditions);
  }
  lower_conjuncts(scope, source.having, query.having);
  lower_order_by(scope);
  const ExpressionList group_keys = lower_group_by(scope);
  if (!source.distinct_on.empty()) {
    lower_distinct_on(scope);
  } else if (source.is_distinct) {
    lower_distinct(scope);
  }
  lower_limit(scope);
  project_volatile_outputs(scope.state, query);
  // The keys of an unused definition must also agree with the grouping.
  for (const resolved::WindowPtr& window : source.windows) {
    query.windows.push_back(lower_window_keys(scope, *window));
  }
  query.is_aggregated = !query.group_keys.empty() || !query.aggregates.empty() ||
                        source.having != nullptr || !source.grouping_sets.empty();
  if (query.is_aggregated) {
    match_grouped_generators(query);
    apply_grouping(scope.state, source, query);
    apply_grouping_sets(scope.state, source, group_keys, query);
  }
  std::erase_if(query.windows, [](const BoundWindow& window) { return window.calls.empty(); });
}

}  // namespace holdfast::sql
