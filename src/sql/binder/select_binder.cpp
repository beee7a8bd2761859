#include "sql/binder/select_binder.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "sql/binder/coercion.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/from_binder.h"
#include "sql/binder/function_binder.h"
#include "sql/binder/grouping.h"
#include "sql/binder/volatile_calls.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxOutputCount = 1664;

constexpr Clause make_output_clause(std::string_view name) { return {name, true, true, true}; }

void add_output(Scope& scope, std::string name, ExpressionPtr value, bool is_column) {
  BoundQuery& query = *scope.query;
  check_output_count(query.outputs.size() + 1);
  ResultColumn column{.name = std::move(name)};
  if (is_column && value->kind == ExpressionKind::kSlot) {
    const SlotDescription& description = scope.state.statement.slots[value->index];
    column.table_oid = description.table_oid;
    column.column_number = description.column_number;
  }
  query.columns.push_back(std::move(column));
  query.outputs.push_back(std::move(value));
}

std::optional<std::size_t> find_output_by_name(const BoundQuery& query, const std::string& name,
                                               std::string_view clause, ast::Location location) {
  std::optional<std::size_t> match;
  for (std::size_t index = 0; index < query.columns.size(); ++index) {
    if (query.columns[index].name != name) continue;
    if (!match) {
      match = index;
    } else if (!are_keys_equal(replace_repeated_calls(query, query.outputs[*match]),
                               replace_repeated_calls(query, query.outputs[index]))) {
      throw_error_at(location, sqlstate::kAmbiguousColumn,
                     fmt::format("{} \"{}\" is ambiguous", clause, name));
    }
  }
  return match;
}

// Returns the output that `key` names by its alias or its ordinal number.
std::optional<std::size_t> find_named_output(const Scope& scope, const ast::Expression& key,
                                             std::string_view clause) {
  if (const auto* reference = std::get_if<ast::ColumnReference>(&key.node)) {
    if (reference->is_star || reference->names.size() != 1 ||
        (clause == "GROUP BY" && has_local_column(scope, reference->names[0]))) {
      return std::nullopt;
    }
    return find_output_by_name(*scope.query, reference->names[0], clause, key.location);
  }
  const auto* literal = std::get_if<ast::Literal>(&key.node);
  if (literal == nullptr) return std::nullopt;
  if (literal->kind != ast::Literal::Kind::kInteger) {
    throw_error_at(key.location, sqlstate::kSyntaxError,
                   fmt::format("non-integer constant in {}", clause));
  }
  std::size_t ordinal = 0;
  if (!absl::SimpleAtoi(literal->text, &ordinal) || ordinal < 1 ||
      ordinal > scope.query->outputs.size()) {
    throw_error_at(key.location, sqlstate::kInvalidColumnReference,
                   fmt::format("{} position {} is not in select list", clause, literal->text));
  }
  return ordinal - 1;
}

// Prepares an output for use as a key, and returns it.
ExpressionPtr use_output_as_key(Scope& scope, std::size_t index) {
  ExpressionPtr& output = scope.query->outputs[index];
  output = resolve_unknown_type(scope.state, output);
  return output;
}

// Binds an item of ORDER BY, GROUP BY or DISTINCT ON.
ExpressionPtr bind_key(Scope& scope, const ast::Expression& node, Clause clause) {
  const std::optional<std::size_t> output_index = find_named_output(scope, node, clause.name);
  const auto first_slot = static_cast<Slot>(scope.state.statement.slots.size());
  scope.state.context.execution.access.check_interrupts();
  ExpressionPtr key = output_index
                          ? use_output_as_key(scope, *output_index)
                          : resolve_unknown_type(scope.state, bind_in_clause(scope, node, clause));
  if (!output_index) key = match_repeated_calls(*scope.query, key, first_slot);
  check_comparable(scope.state, *key, clause.name == "ORDER BY" ? "ordering" : "equality",
                   get_start_location(node));
  return key;
}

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

void bind_order_by(Scope& scope, const ast::Query& node) {
  check_key_count(scope, node.order_by.size());
  for (const ast::SortItem& item : node.order_by) {
    scope.query->order_by.push_back(
        {bind_key(scope, *item.expression, make_output_clause("ORDER BY")), item.is_descending,
         item.is_nulls_first});
  }
}

void bind_limit(Scope& scope, const ast::Query& node) {
  if (node.offset != nullptr) scope.query->offset = bind_row_count(scope, *node.offset, "OFFSET");
  if (node.limit != nullptr) scope.query->limit = bind_row_count(scope, *node.limit, "LIMIT");
}

void bind_group_by(Scope& scope, const ast::ExpressionList& keys) {
  BoundQuery& query = *scope.query;
  for (const ast::ExpressionPtr& node : keys) {
    add_group_key(scope.state.statement, query,
                  bind_key(scope, *node, {.name = "GROUP BY", .allows_generators = true}));
    check_key_count(scope, query.group_keys.size());
  }
}

// Appends a window without calls for each definition, so that an unused one is checked too.
void bind_named_windows(Scope& scope, const std::vector<ast::Window>& definitions) {
  const auto bind_window_key = [&](const ast::Expression& node, std::string_view operation) {
    const Clause clause{.name = "window definitions", .allows_aggregates = true};
    const auto first_slot = static_cast<Slot>(scope.state.statement.slots.size());
    ExpressionPtr key = resolve_unknown_type(scope.state, bind_in_clause(scope, node, clause));
    key = match_repeated_calls(*scope.query, key, first_slot);
    check_comparable(scope.state, *key, operation, get_start_location(node));
    return key;
  };
  for (const ast::Window& definition : definitions) {
    BoundWindow window;
    for (const ast::ExpressionPtr& key : definition.partition_by) {
      window.partition_by.push_back(bind_window_key(*key, "equality"));
    }
    for (const ast::SortItem& item : definition.order_by) {
      window.order_by.push_back({.expression = bind_window_key(*item.expression, "ordering")});
    }
    const ast::WindowFrame& frame = definition.frame;
    for (const ast::ExpressionPtr& offset : {frame.start.offset, frame.end.offset}) {
      if (offset != nullptr) bind_frame_offset(scope, frame, *offset);
    }
    scope.query->windows.push_back(std::move(window));
  }
}

void bind_distinct(Scope& scope, const ast::Query& node) {
  BoundQuery& query = *scope.query;
  for (std::size_t index = 0; index < query.outputs.size(); ++index) {
    query.distinct_keys.push_back(use_output_as_key(scope, index));
    check_comparable(scope.state, *query.distinct_keys.back(), "equality",
                     query.outputs[index]->location);
  }
  for (std::size_t index = 0; index < query.order_by.size(); ++index) {
    if (contains_key(scope, query.distinct_keys, query.order_by[index].expression)) continue;
    throw_error_at(get_start_location(*node.order_by[index].expression),
                   sqlstate::kInvalidColumnReference,
                   "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
}

// Afterwards, unless ORDER BY is absent, the DISTINCT ON keys are a prefix of it.
void bind_distinct_on(Scope& scope, const ast::ExpressionList& keys) {
  BoundQuery& query = *scope.query;
  check_key_count(scope, keys.size());
  query.is_distinct_on = true;
  for (const ast::ExpressionPtr& node : keys) {
    query.distinct_keys.push_back(bind_key(scope, *node, make_output_clause("DISTINCT ON")));
  }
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

}  // namespace

void check_output_count(std::size_t count) {
  if (count <= kMaxOutputCount) return;
  throw_sql_error(sqlstate::kTooManyColumns,
                  fmt::format("target lists can have at most {} entries", kMaxOutputCount));
}

// Precondition: `node` is the last output so far, and has no alias.
void record_type_named_column(const Scope& scope, const ast::Expression& node) {
  BindingRecord* record = scope.state.context.record;
  const auto* cast = std::get_if<ast::Cast>(&node.node);
  if (record != nullptr && cast != nullptr && cast->type.name == scope.query->columns.back().name) {
    record->type_named_columns[cast->type.location] = cast->type.name;
  }
}

void bind_outputs(Scope& scope, const std::vector<ast::SelectItem>& items, Clause clause) {
  for (const ast::SelectItem& item : items) {
    const ast::Expression& node = *item.expression;
    const auto* reference = std::get_if<ast::ColumnReference>(&node.node);
    if (reference != nullptr && reference->is_star) {
      for (ScopeColumn& column : expand_star(scope, *reference, node.location)) {
        add_output(scope, std::move(column.name), std::move(column.value), true);
      }
    } else {
      const auto first_slot = static_cast<Slot>(scope.state.statement.slots.size());
      ExpressionPtr value =
          match_window_keys(*scope.query, bind_in_clause(scope, node, clause), first_slot);
      add_output(
          scope,
          item.alias.empty() ? derive_column_name(node, scope.state.subquery_names) : item.alias,
          std::move(value), reference != nullptr);
      if (item.alias.empty()) record_type_named_column(scope, node);
    }
  }
}

void bind_select(Scope& scope, const ast::Query& node, const ast::Select& select) {
  BoundQuery& query = *scope.query;
  scope.matches_subqueries |= select.is_distinct || !select.group_by.empty();
  if (!select.from.empty()) {
    query.from = make_relation(InnerJoin{.inputs = bind_from_items(scope, select.from)});
  }
  bind_outputs(scope, select.items, make_output_clause("SELECT"));
  bind_conjuncts(scope, select.where, {"WHERE"}, query.conditions);
  bind_conjuncts(scope, select.having, {.name = "HAVING", .allows_aggregates = true}, query.having);
  bind_order_by(scope, node);
  bind_group_by(scope, select.group_by);
  if (!select.distinct_on.empty()) {
    bind_distinct_on(scope, select.distinct_on);
  } else if (select.is_distinct) {
    bind_distinct(scope, node);
  }
  bind_limit(scope, node);
  project_volatile_outputs(scope.state, query);
  bind_named_windows(scope, select.named_windows);
  query.is_aggregated =
      !query.group_keys.empty() || !query.aggregates.empty() || select.having != nullptr;
  if (query.is_aggregated) {
    match_grouped_generators(query);
    apply_grouping(scope.state, query);
  }
  std::erase_if(query.windows, [](const BoundWindow& window) { return window.calls.empty(); });
}

void bind_result_clauses(Scope& scope, const ast::Query& node) {
  BoundQuery& query = *scope.query;
  bind_order_by(scope, node);
  const bool is_set_operation = std::holds_alternative<ast::SetOperation>(node.body);
  for (std::size_t index = 0; index < query.order_by.size(); ++index) {
    const ExpressionPtr& key = query.order_by[index].expression;
    const bool has_call =
        !query.aggregates.empty() || !query.windows.empty() || !query.generator_levels.empty();
    if (has_call || (is_set_operation && !contains_expression(query.outputs, key))) {
      throw_error_at(get_start_location(*node.order_by[index].expression),
                     sqlstate::kFeatureNotSupported,
                     fmt::format("invalid {} ORDER BY clause",
                                 is_set_operation ? "UNION/INTERSECT/EXCEPT" : "VALUES"));
    }
  }
  bind_limit(scope, node);
}

}  // namespace holdfast::sql
