#pragma once

#include "sql/binder/bound_query.h"

namespace holdfast::sql {

// The tables of a view start with HiddenRows::kUnknown. This refines that for the query of a view
// that the statement itself names, if it is a selection from one table.
void classify_hidden_rows(BoundQuery& view_query);

}  // namespace holdfast::sql
