#pragma once

// Plans one item of a join graph.

#include <optional>
#include <vector>

#include "sql/planner/join_graph.h"
#include "sql/planner/planner_state.h"

namespace holdfast::sql {

// Returns the alternatives for reading the item with its local conditions. There is at least one.
std::vector<Path> plan_item(PlannerState& state, const JoinItem& item, const OrderRequest& order);

// Returns a plan that applies `join_conditions` too and reads only a part of the item for each
// outer row, or nothing if they restrict no index. `full_cost` is that of the best plan_item().
std::optional<Path> plan_item_lookup(PlannerState& state, const JoinItem& item,
                                     const ExpressionList& join_conditions, double full_cost);

// Fills the keys and the condition of `join`. An inner key reads, of `inner_slots` and
// `outer_slots`, only the former, and an outer key only the latter.
void split_hash_conditions(const ExpressionList& conditions, const SlotSet& inner_slots,
                           const SlotSet& outer_slots, HashJoinNode& join);

// Returns those of the ON `conditions` that read no column, or null. They precede the keys of a
// scan or hash table, which they may keep from failing, as in `$1 <> '' AND id = $1::int`.
ExpressionPtr find_constant_guard(const ExpressionList& conditions);

// Makes each of `keys` NULL, without evaluating it, unless `guard` is true. `guard` may be null.
void guard_hash_keys(const ExpressionPtr& guard, ExpressionList& keys);

// Returns `slots` without `excluded_slots`.
SlotSet subtract_slots(SlotSet slots, const SlotSet& excluded_slots);

}  // namespace holdfast::sql
