#pragma once

#include <string_view>
#include <vector>

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Binds FROM or USING, and adds its names to `scope`. Returns the relation of each item.
std::vector<RelationPtr> bind_from_items(Scope& scope, const std::vector<ast::FromItemPtr>& items);

// Returns the scope entry of a new TableRelation. `alias` may be empty.
ScopeRelation bind_table(Scope& scope, const TablePtr& table, std::string_view alias);

// Looks up a table or a view, and records that the statement locks it in at least `mode` and
// needs `privileges`.
TablePtr resolve_table(Scope& scope, const ast::RelationName& name, LockMode mode,
                       PrivilegeSet privileges);
void require_table_lock(BoundStatement& statement, ObjectId table_id, LockMode mode);

// Allocates a slot for each of `columns`, appends it to `slots` and returns the references to them.
std::vector<ScopeColumn> allocate_columns(BoundStatement& statement, std::string_view relation_name,
                                          const std::vector<ResultColumn>& columns,
                                          std::vector<Slot>& slots);

}  // namespace holdfast::sql
