#pragma once

// Finds the rows that a statement's queries with SKIP LOCKED consume, if no such query can run
// alone. The origin runs the whole statement on the candidates, as a *trace* that writes and
// returns nothing, and the pairs lock the rows that have left those queries. See SplitPlan.

#include <span>

#include "sql/distribution/row_claims.h"

namespace holdfast::sql {

// Returns whether one of `claiming_queries` may consume only a part of its rows.
[[nodiscard]] bool may_stop_early(BinderState& binder,
                                  std::span<BoundQuery* const> claiming_queries);
// Returns whether the trace consumes the same rows as the statement.
[[nodiscard]] bool can_trace_claims(BinderState& binder,
                                    std::span<BoundQuery* const> claiming_queries);

// The remaining functions follow the split. `claims`, from the index `first_index` on, are those of
// `query`.

// For the trace. Makes `query` add each row that it consumes to DistributionContext::consumed_rows.
void record_consumed_rows(BinderState& binder, BoundQuery& query, std::span<const Claim> claims,
                          std::size_t first_index);
// Removes the statement's write, and the volatile calls of its outputs.
void remove_statement_effects(BinderState& binder);

// For the run on the locked rows, which the volatile conditions of `query` have accepted in the
// trace. One that reads only the clock, random numbers and one locked row is not evaluated again.
// Any other is, for its effects, and makes the pairs lock every candidate if it now rejects a row.
// Returns whether there is such a one.
bool confirm_conditions(BinderState& binder, BoundQuery& query, std::span<const Claim> claims);

}  // namespace holdfast::sql
