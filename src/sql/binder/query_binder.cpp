#include "sql/binder/query_binder.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/binder/coercion.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/from_binder.h"
#include "sql/binder/locking_binder.h"
#include "sql/binder/record_fields.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/write_binder.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// The CTE whose own query is being bound, in WITH RECURSIVE.
struct RecursionTarget {
  ScopeCte* entry = nullptr;
  const ast::CommonTableExpression* node = nullptr;
};

BoundQueryPtr bind_query_level(Scope& parent, const ast::Query& node,
                               UnknownOutputs unknown_outputs, RecursionTarget recursion);

void set_cte_columns(ScopeCte& entry, const ast::CommonTableExpression& node,
                     const BoundQuery& query) {
  if (node.column_names.size() > query.columns.size()) {
    throw_error_at(
        node.location, sqlstate::kInvalidColumnReference,
        fmt::format("WITH query \"{}\" has {} columns available but {} columns specified",
                    node.name, query.columns.size(), node.column_names.size()));
  }
  entry.columns = query.columns;
  for (std::size_t index = 0; index < node.column_names.size(); ++index) {
    entry.columns[index].name = node.column_names[index];
  }
}

ScopeCte declare_cte(Scope& scope, const ast::CommonTableExpression& node) {
  if (std::ranges::any_of(scope.ctes,
                          [&](const ScopeCte& other) { return other.cte->name == node.name; })) {
    throw_error_at(node.location, sqlstate::kDuplicateAlias,
                   fmt::format("WITH query name \"{}\" specified more than once", node.name));
  }
  count_relation(scope.state);
  BoundStatement& statement = scope.state.statement;
  statement.ctes.push_back(std::make_shared<BoundCte>(
      BoundCte{.index = static_cast<std::uint32_t>(statement.ctes.size()),
               .name = node.name,
               .dependency_slot = statement.allocate_slot()}));
  return {.cte = statement.ctes.back(), .state = ScopeCte::State::kPending};
}

void bind_cte(Scope& scope, const ast::CommonTableExpression& node, ScopeCte& entry) {
  BoundCte& cte = *entry.cte;
  entry.state = ScopeCte::State::kInInitialTerm;
  {
    PrivilegesByRelation& privileges = scope.state.statement.required_privileges;
    const ScopedAssignment privilege_guard(privileges, {});
    const ScopedAssignment cte_guard(scope.state.open_cte, &cte);
    cte.query =
        bind_query_level(scope, *node.query, UnknownOutputs::kResolveAsText, {&entry, &node});
    cte.required_privileges = std::move(privileges);
  }
  entry.state = ScopeCte::State::kBound;
  set_cte_columns(entry, node, *cte.query);
  if (cte.query->has_write()) {
    if (scope.parent->parent != nullptr) {
      throw_error_at(node.location, sqlstate::kFeatureNotSupported,
                     "WITH clause containing a data-modifying statement must be at the top level");
    }
    require_cte_privileges(scope.state, cte.index);
    return;
  }
  cte.is_correlated = !get_outer_slots(*cte.query).empty();
  cte.is_inlinable = !cte.is_correlated && !cte.query->is_volatile &&
                     !cte.query->has_locking_clause && entry.work_table_reference_count == 0 &&
                     !node.is_materialized.value_or(false);
  if (cte.is_correlated) scope.query->correlated_ctes.push_back(entry.cte);
}

void bind_with_clause(Scope& scope, const ast::Query& node) {
  scope.query->has_with_clause = !node.ctes.empty();
  if (node.is_recursive) {
    for (const ast::CommonTableExpression& cte : node.ctes) {
      scope.ctes.push_back(declare_cte(scope, cte));
    }
    for (std::size_t index = 0; index < node.ctes.size(); ++index) {
      bind_cte(scope, node.ctes[index], scope.ctes[index]);
    }
    return;
  }
  for (const ast::CommonTableExpression& cte : node.ctes) {
    ScopeCte entry = declare_cte(scope, cte);
    bind_cte(scope, cte, entry);
    scope.ctes.push_back(std::move(entry));
  }
}

// Makes `columns` both the outputs of the query and the names that its ORDER BY can use.
void expose_columns(Scope& scope, std::vector<ScopeColumn> columns) {
  for (const ScopeColumn& column : columns) {
    scope.query->outputs.push_back(column.value);
    scope.query->columns.push_back({.name = column.name});
  }
  scope.relations.push_back({.columns = std::move(columns)});
}

// Gives `column` the collation and the record fields of the `alternatives` that it can hold.
void inherit_properties(BinderState& state, ScopeColumn& column,
                        const ExpressionList& alternatives) {
  column.value = apply_collation(column.value, derive_collation(alternatives));
  if (match_record_fields(state, alternatives)) {
    column.value = copy_record_fields(column.value, *alternatives.front());
  }
}

void bind_values(Scope& scope, const ast::Values& node) {
  const ScopedAssignment guard(scope.clause, {"VALUES"});
  const std::vector<std::vector<RowItem>> rows = expand_values(scope, node);
  check_output_count(rows[0].size());
  ValuesNode values;
  for (const std::vector<RowItem>& row : rows) {
    ExpressionList& bound_row = values.rows.emplace_back();
    for (const RowItem& item : row) bound_row.push_back(item.bind_value(scope));
  }
  std::vector<ResultColumn> columns;
  std::vector<ExpressionList> column_values(rows[0].size());
  for (std::size_t index = 0; index < rows[0].size(); ++index) {
    ExpressionList& column = column_values[index];
    for (const ExpressionList& row : values.rows) column.push_back(row[index]);
    const ResolvedType type = coerce_to_common_type(scope.state, column, "VALUES",
                                                    get_start_location(*rows.back()[index].node));
    for (std::size_t row = 0; row < column.size(); ++row) values.rows[row][index] = column[row];
    columns.push_back({fmt::format("column{}", index + 1), type.type_id, type.type_modifier});
  }
  std::vector<ScopeColumn> results =
      allocate_columns(scope.state.statement, {}, columns, values.slots);
  for (std::size_t index = 0; index < results.size(); ++index) {
    inherit_properties(scope.state, results[index], column_values[index]);
  }
  expose_columns(scope, std::move(results));
  scope.relations.back().name = "*VALUES*";  // PostgreSQL's text of a view uses it in ORDER BY.
  scope.query->from = make_relation(std::move(values));
}

void check_recursive_union(const SetRelation& operation, const std::vector<ResultColumn>& columns,
                           const RecursionTarget& recursion, bool is_in_view) {
  const std::string& name = recursion.node->name;
  if (operation.right->is_aggregated) {
    throw_sql_error(sqlstate::kInvalidRecursion,
                    "aggregate functions are not allowed in a recursive query's recursive term");
  }
  for (std::size_t index = 0; index < operation.slots.size(); ++index) {
    const ResultColumn& initial = recursion.entry->columns[index];
    const ResultColumn& column = columns[index];
    // Earlier releases stored views without comparing the modifiers.
    if (initial.type_id == column.type_id &&
        (is_in_view || initial.type_modifier == column.type_modifier))
      continue;
    throw_sql_error(
        sqlstate::kDatatypeMismatch,
        fmt::format("recursive query \"{}\" column {} has type {} in non-recursive "
                    "term but type {} overall",
                    name, index + 1, format_type_name(initial.type_id, initial.type_modifier),
                    format_type_name(column.type_id, column.type_modifier)));
  }
  const ast::Query& query = *recursion.node->query;
  if (!query.order_by.empty() || query.limit != nullptr || query.offset != nullptr) {
    throw_unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
  }
}

void bind_set_operation(Scope& scope, const ast::SetOperation& node, RecursionTarget recursion) {
  constexpr std::array kNames = {"UNION", "INTERSECT", "EXCEPT"};
  const std::string_view name = kNames.at(static_cast<std::size_t>(node.kind));
  const bool is_union = node.kind == ast::SetOperation::Kind::kUnion;
  SetRelation operation{.kind = node.kind, .is_all = node.is_all};
  operation.left = bind_query(scope, *node.left, UnknownOutputs::kKeep);
  if (recursion.entry != nullptr && is_union) {
    set_cte_columns(*recursion.entry, *recursion.node, *operation.left);
    for (ResultColumn& column : recursion.entry->columns) {
      if (column.type_id == TypeId::kUnknown) column.type_id = TypeId::kText;
    }
    recursion.entry->state = ScopeCte::State::kInRecursiveTerm;
  }
  operation.right = bind_query(scope, *node.right, UnknownOutputs::kKeep);

  ExpressionList& left_outputs = operation.left->outputs;
  ExpressionList& right_outputs = operation.right->outputs;
  if (left_outputs.size() != right_outputs.size()) {
    throw_sql_error(sqlstate::kSyntaxError,
                    fmt::format("each {} query must have the same number of columns", name));
  }
  std::vector<ResultColumn> columns;
  std::vector<ast::Location> locations;
  for (std::size_t index = 0; index < left_outputs.size(); ++index) {
    ExpressionList pair = {left_outputs[index], right_outputs[index]};
    const ast::Location location = locations.emplace_back(pair[1]->location);
    const ResolvedType type = coerce_to_common_type(scope.state, pair, name, location);
    left_outputs[index] = pair[0];
    right_outputs[index] = pair[1];
    columns.push_back({operation.left->columns[index].name, type.type_id, type.type_modifier});
  }
  std::vector<Slot> slots;
  std::vector<ScopeColumn> results = allocate_columns(scope.state.statement, {}, columns, slots);
  for (std::size_t index = 0; index < slots.size(); ++index) {
    operation.slots.push_back({slots[index], columns[index].type_id});
    inherit_properties(scope.state, results[index], {left_outputs[index], right_outputs[index]});
    if (is_union && node.is_all) continue;
    check_comparable(scope.state, *results[index].value, "equality", locations[index]);
  }
  expose_columns(scope, std::move(results));
  if (recursion.entry != nullptr && recursion.entry->work_table_reference_count > 0) {
    check_recursive_union(operation, columns, recursion, scope.state.is_in_view);
    operation.recursive_cte = recursion.entry->cte.get();
  }
  scope.query->from = make_relation(std::move(operation));
}

BoundQueryPtr bind_query_level(Scope& parent, const ast::Query& node,
                               UnknownOutputs unknown_outputs, RecursionTarget recursion) {
  check_stack_depth();
  BinderState& state = parent.state;
  const std::size_t initial_volatile_call_count = state.volatile_call_count;
  auto query = std::make_shared<BoundQuery>();
  query->from = make_single_row_relation();
  query->has_view_rows = parent.view != nullptr;
  Scope scope = parent.make_child(query.get());
  bind_with_clause(scope, node);
  std::visit(Overloaded{
                 [&](const ast::Select& select) { bind_select(scope, node, select); },
                 [&](const ast::Values& values) {
                   bind_values(scope, values);
                   bind_result_clauses(scope, node);
                 },
                 [&](const ast::SetOperation& operation) {
                   bind_set_operation(scope, operation, recursion);
                   bind_result_clauses(scope, node);
                 },
                 [&](const auto& statement) { bind_write(scope, statement); },
             },
             node.body);
  bind_locking_clauses(scope, node);

  for (std::size_t index = 0; index < query->outputs.size(); ++index) {
    ExpressionPtr& output = query->outputs[index];
    if (unknown_outputs == UnknownOutputs::kResolveAsText) {
      output = resolve_unknown_type(state, output);
    }
    query->columns[index].type_id = output->type_id;
    query->columns[index].type_modifier = output->type_modifier;
  }
  query->is_volatile = state.volatile_call_count != initial_volatile_call_count;
  return query;
}

}  // namespace

BoundQueryPtr bind_query(Scope& parent, const ast::Query& node, UnknownOutputs unknown_outputs) {
  return bind_query_level(parent, node, unknown_outputs, {});
}

ExpressionPtr RowItem::bind_value(Scope& scope) const {
  return value != nullptr ? value : bind_expression(scope, *node);
}

std::vector<RowItem> expand_row(Scope& scope, const ast::ExpressionList& row) {
  std::vector<RowItem> items;
  items.reserve(row.size());
  for (const ast::ExpressionPtr& node : row) {
    const auto* reference = std::get_if<ast::ColumnReference>(&node->node);
    if (reference == nullptr || !reference->is_star) {
      items.push_back({node.get()});
      continue;
    }
    for (const ScopeColumn& column : expand_star(scope, *reference, node->location)) {
      items.push_back({node.get(), column.value});
    }
  }
  return items;
}

std::vector<std::vector<RowItem>> expand_values(Scope& scope, const ast::Values& values) {
  std::vector<std::vector<RowItem>> rows;
  for (const ast::ExpressionList& row : values.rows) {
    scope.state.context.execution.access.check_interrupts();
    rows.push_back(expand_row(scope, row));
    if (rows.back().size() == rows.front().size()) continue;
    throw_error_at(get_start_location(*row[0]), sqlstate::kSyntaxError,
                   "VALUES lists must all be the same length");
  }
  return rows;
}

}  // namespace holdfast::sql
