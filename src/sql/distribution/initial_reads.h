#pragma once

// The part of sequential_write.cpp that the planner calls.

#include "sql/binder/bound_query.h"
#include "sql/distribution/statement_route.h"

namespace holdfast::sql {

// Adds to `route` what the write `statement` may read only once, before its first row, as in a
// subquery or an index bound. If the row phase may change such a setting, a later pair would read
// the changed value, so the write is not sequential.
void find_initial_reads(BoundStatement& statement, StatementRoute& route);

}  // namespace holdfast::sql
