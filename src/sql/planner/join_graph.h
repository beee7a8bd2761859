#pragma once

// A join tree flattened into items that can be joined one at a time, in any order that respects
// their dependencies. The right input of an outer join, a semi-join or an anti-join is one item.

#include <boost/dynamic_bitset.hpp>

#include <optional>
#include <vector>

#include "sql/binder/bound_query.h"

namespace holdfast::sql {

inline constexpr std::size_t kMaxJoinItemCount = 256;

using ItemSet = boost::dynamic_bitset<>;

struct JoinItem {
  RelationPtr relation;
  JoinKind kind = JoinKind::kInner;  // kInner, kLeft, kSemi or kAnti.
  SlotSet slots;
  ItemSet lateral_items;            // The items that the relation itself reads.
  ItemSet required_items;           // Those, and the ones that its own join conditions read.
  ExpressionList local_conditions;  // They filter the relation before the join.
};

struct JoinCondition {
  ExpressionPtr expression;
  ItemSet items;
  // The item whose ON clause it is in. Absent for a condition on the joined rows.
  std::optional<std::size_t> owner;
};

struct JoinGraph {
  std::vector<JoinItem> items;
  std::vector<JoinCondition> conditions;
  ExpressionList one_time_conditions;  // They read no item.
  // All conditions that every joined row satisfies, including those in the fields above.
  ExpressionList result_conditions;
  SlotSet slots;

  // Returns whether `value` is the same for all rows of one execution of the join.
  [[nodiscard]] bool is_invariant(const Expression& value) const {
    return !value.is_volatile() && !reads_any_slot(value, slots);
  }
};

// Also reduces outer joins whose NULL rows a condition rejects, and propagates constants through
// equalities. Throws 54001 past kMaxJoinItemCount.
JoinGraph build_join_graph(const RelationPtr& relation, const ExpressionList& conditions);

// Returns `condition` in both directions if it is an equality that can serve as a hash key.
std::vector<KeyComparison> get_hashable_equalities(const Expression& condition);

}  // namespace holdfast::sql
