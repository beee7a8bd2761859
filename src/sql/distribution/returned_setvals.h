#pragma once

// The setval calls of a participant, as in a trigger of an UPDATE without a shard key. It returns
// one SequenceAssignment for each sequence, and the origin sets every pair to the furthest of them.
// That is the result of running the rows of that pair last.

#include <span>
#include <vector>

#include "sql/distribution/distribution_context.h"

namespace holdfast::sql {

// For a participant. Runs an assignment of the origin, unless an own one is further.
void merge_assignment(const SequenceAssignment& assignment, ExecutionContext& context);

// For a participant. Takes its operations, whose assignments then include its later nextval calls.
std::vector<RemoteOperation> take_returned_operations(ExecutionContext& context);

// For the origin. Runs the assignments among `operations`, and adds them for the other pairs.
void run_returned_assignments(std::span<const RemoteOperation> operations,
                              ExecutionContext& context);

}  // namespace holdfast::sql
