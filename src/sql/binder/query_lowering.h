#pragma once

#include <vector>

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Lowers a query or a DML statement that no other encloses. It allocates slots, expands views and
// records the required locks and privileges in state.statement. May suspend.
BoundQueryPtr lower_query(BinderState& state, const ResolvedQuery& source);
// Lowers `source` in a new child of `parent`.
BoundQueryPtr lower_query(Scope& parent, const ResolvedQuery& source);

// Returns the names and the types of the outputs.
std::vector<ResultColumn> describe_outputs(const ResolvedQuery& query);

}  // namespace holdfast::sql
