#pragma once

// The plans with which a query with SKIP LOCKED, a *claiming query* of its statement,
// locks only the rows that it consumes. See SplitPlan.

#include <cstddef>
#include <span>
#include <vector>

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

// A fragment of the claiming query that locks rows. Its last output is the key of such a row.
struct Claim {
  std::size_t fragment_index = 0;
  ExpressionPtr pair;  // These two identify that row within the claiming query.
  ExpressionPtr key;
  SlotSet slots;  // Those that the fragment's rows assign.
};

ExpressionPtr make_literal_reference(const BinderState& binder, std::size_t index, TypeId type);

// Returns a distributed table with SKIP LOCKED of which each row of `relation` has exactly one row.
const TableRelation* find_skipping_table(const Relation& relation);
// Returns the queries with a locking clause that applies SKIP LOCKED to a distributed table.
std::vector<BoundQuery*> list_claiming_queries(BinderState& binder);
// Returns whether `query` is, or is a part of, a subquery of an expression.
[[nodiscard]] bool is_in_subquery(BinderState& binder, const BoundQuery& query);
// Returns whether another query with a LIMIT may read `query`, and so stop before its last row.
[[nodiscard]] bool is_below_limit(BinderState& binder, const BoundQuery& query);

// Returns whether `query` has a locking clause, and can run alone and repeatedly.
[[nodiscard]] bool can_claim_rows(BinderState& binder, BoundQuery& query);
// Returns whether `query` returns one row for each of its input that meets its conditions.
[[nodiscard]] bool passes_each_row(const BoundQuery& query);

// Returns the sum of the LIMIT and the OFFSET, or 0 for LIMIT 0. Precondition: `query` has a LIMIT.
ExpressionPtr make_consumed_row_count(BinderState& binder, const BoundQuery& query);

// Makes the `fragment` of a Claim lock only a quota, which is given by two literals: a row count,
// for a fragment with a LIMIT unless `is_traced`, and an array of keys, for any other.
void apply_quota(BinderState& binder, BoundQuery& fragment, bool is_traced);

// Replaces the statement's query with one that returns the pair and the key of each Claim, for each
// row that the split `query` consumes.
void select_claimed_rows(BinderState& binder, const BoundQuery& query,
                         std::span<const Claim> claims);

}  // namespace holdfast::sql
