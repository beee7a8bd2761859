#pragma once

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

// Makes `relation` read the descendants of its table too, and requires their locks.
void add_hierarchy_members(BinderState& state, TableRelation& relation);
// Requires `mode` on the table and on all members of `relation`.
void require_member_locks(BoundStatement& statement, const TableRelation& relation, LockMode mode);
// Returns whether `index` of the relation's table constrains all rows of the scan. It does not
// cover the tables that inherit, nor a partition that lacks its part.
bool covers_all_members(const TableRelation& relation, const IndexDefinition& index);

// Returns a condition that is false if no row of the partition `child_index` of `table` can pass
// `comparison` of the first partition key. It reads only the comparison's value. May return null.
ExpressionPtr make_pruning_condition(const TableDefinition& table, std::size_t child_index,
                                     const KeyComparison& comparison);
// Returns the key of a row of `member` in the scan of a hierarchy.
ExpressionPtr make_member_key(const TableRelation& member);
// Returns ctid or tableoid.
ExpressionPtr make_system_column(const TableRelation& relation, ColumnNumber number);

// The internal functions that those expressions call.
std::vector<const Function*> list_hierarchy_functions();

// Throws 55006 if `member` lacks a column of its ancestor `table`, because an ALTER TABLE that has
// called this statement's routine has yet to change it.
void reject_partly_altered_hierarchy(const TableDefinition& table, const TableDefinition& member,
                                     const ExecutionContext& context);

}  // namespace holdfast::sql
