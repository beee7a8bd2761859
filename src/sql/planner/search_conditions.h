#pragma once

#include <set>

#include "sql/planner/key_conditions.h"

namespace holdfast::sql {

struct MatchedSearch {
  IndexSearch search;
  std::set<std::size_t> condition_indexes;  // Of the conditions that it uses.
};

// Finds the `conditions` that the unordered `index` can search for. `key_conditions` is their
// find_key_conditions().
MatchedSearch match_index_search(const BoundIndex& index, const ExpressionList& conditions,
                                 const std::vector<KeyCondition>& key_conditions,
                                 const SlotSet& table_slots);

}  // namespace holdfast::sql
