#include "sql/binder/row_security.h"

#include <array>

#include "sql/binder/expression_builder.h"
#include "sql/binder/expression_lowering.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/standard_functions.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolved/tree_walk.h"
#include "sql/resolved/used_columns.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

ExpressionPtr lower_policy(Scope& scope, const SecuredRow& row, const StoredQuery& stored) {
  const ResolvedQueryPtr query = decode_query(stored);
  std::vector<ObjectId>& open_ids = scope.state.open_policy_table_ids;
  std::size_t query_count = 0;
  visit_nodes(*query, {.visit_query = [&](const ResolvedQuery&) { ++query_count; }});
  if (query_count > 1 && std::ranges::count(open_ids, row.table.id) > 0) {
    throw_formatted_error(sqlstate::kInvalidObjectDefinition,
                          "infinite recursion detected in policy for relation \"{}\"",
                          row.table.name);
  }
  open_ids.push_back(row.table.id);
  if (!scope.state.is_in_view)
    collect_used_columns(*query->where, scope.state.statement.used_columns);
  Scope row_scope = make_row_scope(scope, *query, row.values);
  ExpressionPtr condition = lower_expression(row_scope, query->where);
  open_ids.pop_back();
  return condition;
}

std::optional<std::vector<RoleId>> find_policy_roles(const TableDefinition& table, bool is_in_view,
                                                     CatalogReader& catalog,
                                                     const ExecutionContext& context) {
  if (!table.has_row_security || (context.ignores_policies && !is_in_view)) return std::nullopt;
  const Authorizer& authorizer = context.authorizer;
  const Authorization authorization =
      read_authorization(catalog, is_in_view ? authorizer.get_schema_owner(catalog)
                                             : authorizer.get_current_role(catalog, context));
  if (!authorization.is_restricted_by_policies(table)) return std::nullopt;
  return authorization.role_ids;
}

bool applies_to_any(const PolicyDefinition& policy, const std::vector<RoleId>& role_ids) {
  return policy.role_ids.empty() ||
         std::ranges::find_first_of(policy.role_ids, role_ids) != policy.role_ids.end();
}

// Returns nothing if the table is absent, or if the role may use all its rows.
std::optional<std::vector<PolicyDefinition>> list_applied_policies(
    ObjectId table_id, bool is_in_view, CatalogReader& catalog, const ExecutionContext& context) {
  const TablePtr table = catalog.find_table(table_id);
  const auto role_ids =
      table ? find_policy_roles(*table, is_in_view, catalog, context) : std::nullopt;
  if (!role_ids) return std::nullopt;
  std::vector<PolicyDefinition> policies;
  for (const PolicyDefinition& policy : table->policies) {
    if (applies_to_any(policy, *role_ids)) policies.push_back(policy);
  }
  return policies;
}

}  // namespace

std::optional<std::vector<RoleId>> find_restricted_roles(const TableDefinition& table,
                                                         bool is_in_view,
                                                         const BindingContext& context) {
  if (!table.has_row_security) return std::nullopt;
  const ExecutionContext& execution = context.execution;
  context.catalog.record_row_security(execution);
  auto role_ids = find_policy_roles(table, is_in_view, context.catalog, execution);
  if (!role_ids || execution.session.get_setting("row_security") != "off") return role_ids;
  throw_formatted_error(sqlstate::kInsufficientPrivilege,
                        "query would be affected by row-level security policy for table \"{}\"",
                        table.name);
}

bool has_newer_policies(ObjectId table_id, ExecutionContext& context) {
  CatalogReader latest_catalog(context, ReadMode::kLatest);
  CatalogReader old_catalog(context);
  if (old_catalog.find_table(table_id) == nullptr) return false;
  const auto is_same_rule = [](const PolicyDefinition& left, const PolicyDefinition& right) {
    return left.id == right.id && left.filter == right.filter && left.check == right.check;
  };
  return std::ranges::any_of(std::array{false, true}, [&](bool is_in_view) {
    const auto latest = list_applied_policies(table_id, is_in_view, latest_catalog, context);
    if (!latest) return false;
    const auto old = list_applied_policies(table_id, is_in_view, old_catalog, context);
    return !old || !std::ranges::equal(*old, *latest, is_same_rule);
  });
}

ExpressionPtr lower_policies(Scope& scope, const SecuredRow& row, PolicyCommand command,
                             PolicyClause clause) {
  ExpressionList permissions;
  ExpressionList restrictions;
  for (const PolicyDefinition& policy : row.table.policies) {
    const StoredQuery& query = clause == PolicyClause::kWithCheck && !policy.check.is_empty()
                                   ? policy.check
                                   : policy.filter;
    if (query.is_empty() || (policy.command != command && policy.command != PolicyCommand::kAll) ||
        !applies_to_any(policy, row.role_ids))
      continue;
    (policy.is_restrictive ? restrictions : permissions).push_back(lower_policy(scope, row, query));
  }
  if (permissions.empty()) return make_boolean(false);
  restrictions.push_back(make_or(permissions));
  return make_and(restrictions);
}

Scope make_row_scope(Scope& parent, const ResolvedQuery& query, ExpressionList values) {
  Scope scope = parent.make_child();
  scope.source = &query;
  scope.query = parent.query;
  scope.relations = {{.merged_values = std::move(values)}};
  return scope;
}

ExpressionList make_row_values(const TableDefinition& table, Slot first_slot) {
  ExpressionList values;
  for (const ColumnDefinition& column : table.columns)
    values.push_back(make_slot(first_slot++, column.type_id, column.type_modifier));
  return values;
}

}  // namespace holdfast::sql
