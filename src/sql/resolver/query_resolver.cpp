#include "sql/resolver/query_resolver.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/parser/sql_text.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/cte_resolver.h"
#include "sql/resolver/expression_resolver.h"
#include "sql/resolver/select_resolver.h"
#include "sql/resolver/write_resolver.h"

namespace holdfast::sql {
namespace {

// Adds a column of the query's only relation, both as an output and as a name for ORDER BY.
void add_body_column(NameScope& scope, FromEntry& body, std::string name, const ValueType& type) {
  const ColumnEntry& column = body.columns.emplace_back(
      ColumnEntry{std::move(name), 0, static_cast<ColumnNumber>(body.columns.size() + 1),
                  make_reference_type(type)});
  scope.query->outputs.push_back({column.name, column.make_reference()});
}

void resolve_values(NameScope& scope, const ast::Values& node) {
  const ScopedAssignment guard(scope.clause, {"VALUES"});
  resolved::Values values;
  for (const ast::ExpressionList& row : node.rows) {
    values.rows.push_back({resolve_row_fields(scope, row)});
    check_row_length(row, values.rows.back().values.size(), values.rows.front().values.size());
  }
  const std::size_t column_count = values.rows.front().values.size();
  check_output_count(column_count);
  FromEntry body{.name = "*VALUES*"};  // PostgreSQL's text of a view uses this name in ORDER BY.
  for (std::size_t index = 0; index < column_count; ++index) {
    ResolvedList column;
    for (const resolved::ValuesRow& row : values.rows) column.push_back(row.values[index]);
    const ValueType type =
        coerce_to_common_type(scope.state, column, "VALUES", get_start_location(*column.back()));
    for (std::size_t row = 0; row < column.size(); ++row) {
      values.rows[row].values[index] = std::move(column[row]);
    }
    add_body_column(scope, body, fmt::format("column{}", index + 1), type);
  }
  scope.query->from = {add_relation(scope, {std::move(values)})};
  scope.relations.push_back(std::move(body));
}

// `cte` is the WITH query that `node` defines, or null.
void resolve_set_operation(NameScope& scope, const ast::SetOperation& node, CteEntry* cte) {
  using Kind = ast::SetOperation::Kind;
  constexpr std::array kNames = {"UNION", "INTERSECT", "EXCEPT"};
  const std::string_view name = kNames.at(to_integer(node.kind));
  const bool is_union = node.kind == Kind::kUnion;
  for (const ast::QueryPtr& input : {node.left, node.right}) {
    if (input->locking_clauses.empty()) continue;
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    fmt::format("{} is not allowed with UNION/INTERSECT/EXCEPT",
                                get_row_lock_name(input->locking_clauses[0].mode)));
  }
  if (!is_union && node.is_all) scope.nonrecursive_construct = name;
  const auto left = resolve_nested_query(scope, *node.left, UnknownOutputs::kKeep);
  if (cte != nullptr && is_union) begin_recursive_term(*cte, *left);
  if (node.kind == Kind::kExcept) scope.nonrecursive_construct = name;
  const auto right = resolve_nested_query(scope, *node.right, UnknownOutputs::kKeep);

  if (left->outputs.size() != right->outputs.size()) {
    throw_sql_error(sqlstate::kSyntaxError,
                    fmt::format("each {} query must have the same number of columns", name));
  }
  FromEntry body;
  for (std::size_t index = 0; index < left->outputs.size(); ++index) {
    ResolvedPtr& left_value = left->outputs[index].value;
    ResolvedPtr& right_value = right->outputs[index].value;
    const ast::Location location = right_value->location;
    ResolvedList values = {left_value, right_value};
    const ValueType type = coerce_to_common_type(scope.state, values, name, location);
    // A typed output may be a key of its query, and so is cast only after that query.
    if (left_value->type.id == TypeId::kUnknown) left_value = values[0];
    if (right_value->type.id == TypeId::kUnknown) right_value = values[1];
    if (!is_union || !node.is_all) check_key_type(scope.state, type, "equality", location);
    add_body_column(scope, body, left->outputs[index].name, type);
  }
  scope.query->from = {
      add_relation(scope, {resolved::SetOperation{node.kind, node.is_all, left, right}})};
  scope.relations.push_back(std::move(body));
}

std::shared_ptr<ResolvedQuery> resolve_query_level(NameScope& parent, const ast::Query& node,
                                                   UnknownOutputs unknown_outputs, CteEntry* cte) {
  check_stack_depth();
  auto query = std::make_shared<ResolvedQuery>();
  NameScope scope{.state = parent.state, .parent = &parent, .query = query.get()};
  resolve_with_clause(scope, node);
  std::visit(Overloaded{
                 [&](const ast::Select& select) { resolve_select(scope, node, select); },
                 [&](const ast::Values& values) {
                   resolve_values(scope, values);
                   resolve_result_clauses(scope, node);
                 },
                 [&](const ast::SetOperation& operation) {
                   resolve_set_operation(scope, operation, cte);
                   resolve_result_clauses(scope, node);
                 },
                 [&](const auto& statement) { resolve_write(scope, statement); },
             },
             node.body);
  resolve_locking_clauses(scope, node);
  if (scope.has_recursive_reference && scope.first_aggregate_location) {
    throw_error_at(*scope.first_aggregate_location, sqlstate::kInvalidRecursion,
                   "aggregate functions are not allowed in a recursive query's recursive term");
  }
  if (unknown_outputs == UnknownOutputs::kResolveAsText) {
    for (resolved::OutputColumn& output : query->outputs) {
      output.value = resolve_unknown_type(scope.state, output.value);
    }
  }
  return query;
}

}  // namespace

std::shared_ptr<ResolvedQuery> resolve_nested_query(NameScope& parent, const ast::Query& node,
                                                    UnknownOutputs unknown_outputs) {
  return resolve_query_level(parent, node, unknown_outputs, nullptr);
}

ResolvedQueryPtr resolve_cte_query(NameScope& parent, CteEntry& cte) {
  return resolve_query_level(parent, *cte.node->query, UnknownOutputs::kResolveAsText, &cte);
}

void check_row_length(const ast::ExpressionList& row, std::size_t value_count,
                      std::size_t first_value_count) {
  if (value_count == first_value_count) return;
  throw_error_at(get_start_location(*row[0]), sqlstate::kSyntaxError,
                 "VALUES lists must all be the same length");
}

}  // namespace holdfast::sql
