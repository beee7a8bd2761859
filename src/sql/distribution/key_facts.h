#pragma once

// Follows equalities through a bound statement, to the shard keys of its tables.

#include <functional>
#include <map>
#include <set>

#include "sql/distribution/statement_route.h"

namespace holdfast::sql {

// Each slot is the key or NULL in every row that can affect the result. A key without a value
// stands for whichever key the same row has.
using KeyFacts = std::map<Slot, KeyExpression>;

// Returns the key that `value` equals, if any.
std::optional<KeyExpression> find_key(const ExpressionPtr& value, const KeyFacts& facts);

// Returns whether `table` is copied, or its shard key is the one without a value.
bool has_key_of_row(const TableRelation& table, const KeyFacts& facts);

class KeyFactWalker {
 public:
  struct Visitor {
    std::function<void(const TableRelation&, const KeyFacts&)> visit_table;
    std::function<void(BoundQuery&, const KeyFacts&)> visit_query;  // May be empty.
    std::function<void()> visit_cte;  // For each reference to one. May be empty.
  };

  KeyFactWalker(BoundStatement& statement, DataAccess& access, Visitor visitor)
      : statement_(statement), access_(access), visitor_(std::move(visitor)) {}

  // Also takes keys from IN subqueries, CTEs, OR and lists of rows. Such a fact can displace a
  // narrower one, so it suits only a statement that has no keys otherwise.
  void enable_indirect_facts() { has_indirect_facts_ = true; }
  // For the visitor. Returns whether the walk is within a subquery of an expression.
  [[nodiscard]] bool is_in_subquery() const { return subquery_depth_ > 0; }

  // Visits every table and query of the statement. `facts` hold for its outermost query.
  void walk_statement(const KeyFacts& facts = {});
  // These two do not enter the queries of CTEs.
  void walk_query(BoundQuery& query, KeyFacts facts);
  void walk_subqueries(const Expression& expression, const KeyFacts& facts);

 private:
  void walk_relation(Relation& relation, const KeyFacts& facts);
  void walk_derived_query(BoundQuery& query, std::span<const Slot> slots, KeyFacts facts);
  void add_conditions(const ExpressionList& conditions, KeyFacts& facts);
  void add_indirect_facts(const Expression& condition, KeyFacts& facts);
  // Adds the constant keys of the outputs of `query`, which `slots` receive.
  void add_output_facts(const BoundQuery& query, std::span<const Slot> slots, KeyFacts& facts);
  // These two add what holds for each row that their argument produces.
  void add_row_facts(const Relation& relation, KeyFacts& facts);
  void add_row_facts(const BoundQuery& query, KeyFacts& facts);

  BoundStatement& statement_;
  DataAccess& access_;
  Visitor visitor_;
  std::set<std::uint32_t> visited_subquery_indexes_;
  int subquery_depth_ = 0;
  bool has_indirect_facts_ = false;
  std::map<const BoundQuery*, KeyFacts> facts_by_query_;  // A cache of add_output_facts().
};

}  // namespace holdfast::sql
