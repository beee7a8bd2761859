#pragma once

// The READ COMMITTED recheck: what a joined row must still satisfy after the latest versions of its
// locked rows were loaded. As in PostgreSQL, the other relations keep the rows that they had, and
// conditions, expression subqueries and computed columns are evaluated again.

#include <vector>

#include "sql/planner/join_graph.h"

namespace holdfast::sql {

struct Recheck {
  ExpressionPtr condition;  // May be null. It also updates the slots that depend on locked rows.
  SlotSet modified_slots;   // Those, and the slots of the locked tables.

  // Repeats `assignments` for a row that passes.
  void add_assignments(const std::vector<SlotAssignment>& assignments);
};

// Returns nullptr unless `item` is a table whose rows the query locks.
const TableRelation* get_locked_table(const JoinItem& item);

Recheck build_recheck(const JoinGraph& graph);

}  // namespace holdfast::sql
