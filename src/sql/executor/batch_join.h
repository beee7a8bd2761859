#pragma once

#include "sql/executor/batch_source.h"
#include "sql/executor/join_table.h"

namespace holdfast::sql {

// Returns whether `node` can probe its table in batches, provided that it needs at most one inner
// row for each outer row.
bool can_join_in_batches(const HashJoinNode& node);
// Like the functions of batch_source.h. Precondition: the above holds, and `table` is complete.
BatchSourcePtr open_join_source(const HashJoinNode& node, Operator& outer, JoinTable& table,
                                SlotSet slots, Evaluator& evaluator);

}  // namespace holdfast::sql
