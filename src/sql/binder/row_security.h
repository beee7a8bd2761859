#pragma once

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Row-level security. A plan that has consulted it serves only the statement's role.

// Returns the roles whose policies apply to `table`, or nothing if none do. A view reads its tables
// as the owner. Throws 42501 if policies apply although the setting row_security is off.
std::optional<std::vector<RoleId>> find_restricted_roles(const TableDefinition& table,
                                                         bool is_in_view,
                                                         const BindingContext& context);

// Returns whether the latest policies of a table restrict the statement's role or the owner of
// views, and are not those that apply in its snapshot.
bool has_newer_policies(ObjectId table_id, ExecutionContext& context);

// A row that policies test. `values` is parallel to the table's columns.
struct SecuredRow {
  const TableDefinition& table;
  const std::vector<RoleId>& role_ids;
  ExpressionList values;
};

enum class PolicyClause : std::uint8_t { kUsing, kWithCheck };

// Returns whether the policies for `command` admit `row`.
ExpressionPtr lower_policies(Scope& scope, const SecuredRow& row, PolicyCommand command,
                             PolicyClause clause);

// Returns a scope in which the only relation of `query`, that of a view or a policy, has `values`.
Scope make_row_scope(Scope& parent, const ResolvedQuery& query, ExpressionList values);

// Returns a reference to each slot of a row of `table`.
ExpressionList make_row_values(const TableDefinition& table, Slot first_slot);

}  // namespace holdfast::sql
