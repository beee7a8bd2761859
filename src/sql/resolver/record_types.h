#pragma once

// The type `record` does not describe its fields, so ValueType::row_type tracks them. They are
// known for ROW(...), whole rows and set-returning functions, also through derived tables and
// views.

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/resolved/resolved_query.h"
#include "sql/resolver/resolver_state.h"

namespace holdfast::sql {

// An empty `name` stands for f1, f2 and so on.
void append_field(RowType& row_type, std::string name, const ValueType& type);
ValueType make_record_type(RowType row_type);

// Returns the row type of the `alternatives` of one value, such as the branches of a UNION, and
// gives it to those that are NULL constants. Returns null unless the others have the same known
// field types. A mismatch sets ResolverState::record_key_error, because the encoded keys of such
// records would compare without an error.
std::shared_ptr<const RowType> unify_row_types(ResolverState& state, ResolvedList& alternatives);

// Throws 42804 or 0A000 if a sorting or grouping key of `type` can hold records with different
// field types.
void check_record_key(const ResolverState& state, const ValueType& type);

// Converts `record`, whose type is `record`, field by field. Throws 42846.
ResolvedPtr cast_to_row_type(ResolverState& state, const ResolvedPtr& record, TypeId row_type,
                             const resolved::Cast& cast);

// Returns the columns of `(record).*`.
std::vector<resolved::OutputColumn> expand_record(const ResolverState& state,
                                                  const ResolvedPtr& record,
                                                  ast::Location location);

// Returns `(record).name`. Throws 42809, 42703, or 0A000 if the fields are not known.
ResolvedPtr select_record_field(const ResolverState& state, const ResolvedPtr& record,
                                std::string_view name, ast::Location location);

}  // namespace holdfast::sql
