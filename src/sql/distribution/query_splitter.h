#pragma once

// Splits a query that needs rows of several pairs. Each pair runs every *fragment* on its own rows,
// and one pair runs the rest of the query on the union of the results.

#include <cstddef>
#include <optional>
#include <vector>

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

// Selects the part of a split query to plan.
struct QueryPart {
  // Absent: the rest. It has one literal for each fragment: its rows, in types/storage_encoding.h.
  std::optional<std::size_t> fragment_index;
  // Selects instead a variant for the quotas of SplitPlan: see apply_quota() for a fragment, and
  // select_claimed_rows() for the rest.
  bool is_for_quotas = false;
  std::size_t fragment_count = 0;          // These two are outputs.
  std::vector<std::size_t> claim_indexes;  // Of the fragments that need quotas.
};

// Replaces the statement's query with `part`. Equal catalogs give equal parts. Precondition: the
// statement is a query or a plain INSERT, and has no literal parameters.
void select_query_part(BinderState& binder, QueryPart& part);

std::vector<const Function*> list_merge_functions();

}  // namespace holdfast::sql
