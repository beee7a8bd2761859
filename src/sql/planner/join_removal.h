#pragma once

#include "sql/binder/bound_query.h"

namespace holdfast::sql {

// Removes each left join that matches at most one row, if nothing else reads its columns.
void remove_unused_joins(BoundQuery& query);

}  // namespace holdfast::sql
