#pragma once

// A *follower* is another use of a claiming query's table whose primary key must equal that of a
// claimed row, as in `FROM jobs WHERE id IN (SELECT id FROM jobs LIMIT 1 FOR UPDATE SKIP LOCKED)`.
// Each pair reads only the rows that it has claimed, instead of locking and waiting for all.

#include <vector>

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

// Precondition: `claiming_query` is the statement's only one, and can_claim_rows().
std::vector<TableRelation*> find_followers(BinderState& binder, const BoundQuery& claiming_query);

}  // namespace holdfast::sql
