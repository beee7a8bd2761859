#include "sql/binder/row_security.h"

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

}  // namespace

std::optional<std::vector<RoleId>> find_restricted_roles(const TableDefinition& table,
                                                         bool is_in_view,
                                                         const BindingContext& context) {
  if (!table.has_row_security) return std::nullopt;
  const ExecutionContext& execution = context.execution;
  CatalogReader& catalog = context.catalog;
  catalog.record_row_security(execution);
  const std::string name(is_in_view ? execution.authorizer.get_schema_owner(catalog).name
                                    : execution.user_name);
  RoleDefinition role = execution.authorizer.find_role(catalog, name).value_or(RoleDefinition{});
  if (!is_in_view && role.id != execution.role_id) role = {};  // The session's role was dropped.
  const Authorization authorization = read_authorization(catalog, role);
  if (authorization.bypasses_row_security || (authorization.is_owner && !table.forces_row_security))
    return std::nullopt;
  if (execution.session.get_setting("row_security") != "off") return authorization.role_ids;
  throw_formatted_error(sqlstate::kInsufficientPrivilege,
                        "query would be affected by row-level security policy for table \"{}\"",
                        table.name);
}

bool has_newer_policies(ObjectId table_id, ExecutionContext& context) {
  CatalogReader catalog(context, ReadMode::kLatest);
  const TablePtr latest = catalog.find_table(table_id);
  if (latest == nullptr || !find_restricted_roles(*latest, /*is_in_view=*/false,
                                                  {get_function_registry(), catalog, context}))
    return false;
  const TablePtr old = CatalogReader(context).find_table(table_id);
  const auto is_same_rule = [](const PolicyDefinition& left, const PolicyDefinition& right) {
    return left.id == right.id && left.role_ids == right.role_ids && left.filter == right.filter;
  };
  return old != nullptr &&
         (!old->has_row_security || old->forces_row_security != latest->forces_row_security ||
          !std::ranges::equal(old->policies, latest->policies, is_same_rule));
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
        (!policy.role_ids.empty() &&
         std::ranges::find_first_of(policy.role_ids, row.role_ids) == policy.role_ids.end()))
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
