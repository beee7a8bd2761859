#pragma once

// The type `record` does not describe its fields, so the binder tracks them in the expression. They
// are known for ROW(...) and for set-returning functions, also through derived tables and views.

#include <span>
#include <string_view>

#include "sql/binder/scope.h"

namespace holdfast::sql {

// If the names are empty, the fields are f1, f2 and so on.
ExpressionPtr make_record(BinderState& state, std::span<const ScopeColumn> fields,
                          ast::Location location);

// Returns `value`, which holds the result of `source`, with the fields of `source`.
ExpressionPtr copy_record_fields(const ExpressionPtr& value, const Expression& source);

// Returns whether all `alternatives` of one value, such as the branches of a UNION, are records
// with the same known field types. A mismatch sets BinderState::record_key_error, because the
// encoded keys of such records would compare without an error.
bool match_record_fields(BinderState& state, const ExpressionList& alternatives);

// Throws 42804 or 0A000 if the sorting or grouping `key` can hold records with different field
// types.
void check_record_key(const BinderState& state, const Expression& key);

// Returns the table or view that `name` stands for if no type has that name, or null.
TablePtr find_row_type(const ast::TypeName& name, CatalogReader& catalog);
// PostgreSQL prints such casts in a view. Throws 0A000 unless `value` is NULL, or is a record with
// the columns of `table`. `location` is that of the type's name.
ExpressionPtr cast_to_row_type(BinderState& state, const ExpressionPtr& value,
                               const TableDefinition& table, ast::Location location);

// Lets a view store such a NULL without a type if another of the `alternatives` of one value gives
// it one. PostgreSQL cannot match a NULL of type record with a table's row.
void record_untyped_nulls(const BinderState& state, const ExpressionList& alternatives);

// Returns `(record).name`. Throws 42809, 42703, or 0A000 if the fields are not known.
ExpressionPtr select_record_field(const ExpressionPtr& record, std::string_view name,
                                  ast::Location location);

}  // namespace holdfast::sql
