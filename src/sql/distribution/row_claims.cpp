#include "sql/distribution/row_claims.h"

#include <algorithm>
#include <limits>

#include "common/fiber.h"
#include "sql/binder/call_builder.h"
#include "sql/binder/expression_builder.h"
#include "sql/distribution/derived_tables.h"
#include "sql/distribution/key_facts.h"

namespace holdfast::sql {
namespace {

bool is_skipping_locked(const TableRelation& table) {
  return table.table->shard_column != 0 && table.lock &&
         table.lock->wait_action == ast::LockingClause::WaitAction::kSkipLocked;
}

// Enters derived tables, but no subquery.
bool has_skipping_table(const Relation& relation) {
  check_stack_depth();
  const auto test_input = [](const RelationPtr& input) { return has_skipping_table(*input); };
  if (const auto* table = std::get_if<TableRelation>(&relation.node))
    return is_skipping_locked(*table);
  if (const auto* derived = std::get_if<QueryRelation>(&relation.node))
    return test_input(derived->query->from);
  if (const auto* join = std::get_if<OuterJoin>(&relation.node))
    return test_input(join->left) || test_input(join->right);
  const auto* join = std::get_if<InnerJoin>(&relation.node);
  return join != nullptr && std::ranges::any_of(join->inputs, test_input);
}

}  // namespace

const TableRelation* find_skipping_table(const Relation& relation) {
  check_stack_depth();
  if (const auto* table = std::get_if<TableRelation>(&relation.node))
    return is_skipping_locked(*table) ? table : nullptr;
  if (const BoundQuery* query = find_plain_derived_query(relation))
    return find_skipping_table(*query->from);
  if (const auto* join = std::get_if<OuterJoin>(&relation.node))
    return join->kind != JoinKind::kFull ? find_skipping_table(*join->left) : nullptr;
  if (const auto* join = std::get_if<InnerJoin>(&relation.node)) {
    for (const RelationPtr& input : join->inputs) {
      if (const TableRelation* table = find_skipping_table(*input)) return table;
    }
  }
  return nullptr;
}

std::vector<BoundQuery*> list_claiming_queries(BinderState& binder) {
  std::vector<BoundQuery*> queries;
  const auto visit_query = [&](BoundQuery& query, const KeyFacts&) {
    if (query.has_locking_clause && has_skipping_table(*query.from)) queries.push_back(&query);
  };
  KeyFactWalker(binder.statement, binder.context.execution.access,
                {[](const TableRelation&, const KeyFacts&) {}, visit_query})
      .walk_statement();
  return queries;
}

bool is_in_subquery(BinderState& binder, const BoundQuery& query) {
  bool is_found = false;
  KeyFactWalker walker(binder.statement, binder.context.execution.access,
                       {[](const TableRelation&, const KeyFacts&) {},
                        [&](BoundQuery& part, const KeyFacts&) { is_found |= &part == &query; }});
  for (const BoundSubquery& subquery : binder.statement.subqueries) {
    if (subquery.query) walker.walk_query(*subquery.query, {});
  }
  return is_found;
}

bool is_below_limit(BinderState& binder, const BoundQuery& query) {
  const auto ignore_table = [](const TableRelation&, const KeyFacts&) {};
  const bool is_cte = std::ranges::any_of(
      binder.statement.ctes, [&](const BoundCtePtr& cte) { return cte->query.get() == &query; });
  bool is_found = false;
  const auto visit_outer_query = [&](BoundQuery& outer_query, const KeyFacts&) {
    if (&outer_query == &query || !outer_query.limit || outer_query.is_aggregated) return;
    KeyFactWalker(
        binder.statement, binder.context.execution.access,
        {ignore_table, [&](BoundQuery& part, const KeyFacts&) { is_found |= &part == &query; },
         [&] { is_found |= is_cte; }})
        .walk_query(outer_query, {});
  };
  KeyFactWalker(binder.statement, binder.context.execution.access,
                {ignore_table, visit_outer_query})
      .walk_statement();
  return is_found;
}

ExpressionPtr make_literal_reference(const BinderState& binder, std::size_t index, TypeId type) {
  return make_expression(
      {.kind = ExpressionKind::kParameter,
       .type_id = type,
       .index = static_cast<std::uint32_t>(binder.parameter_types.size() + index),
       .volatility = Volatility::kStable});
}

bool passes_each_row(const BoundQuery& query) {
  return !query.has_limit() && !query.is_aggregated && query.windows.empty() &&
         query.generator_levels.empty() && query.distinct_keys.empty();
}

bool can_claim_rows(BinderState& binder, BoundQuery& query) {
  BoundStatement& statement = binder.statement;
  if (!query.has_locking_clause || !query.generator_levels.empty() || query.has_write() ||
      !query.correlated_ctes.empty() || !get_outer_slots(query).empty())
    return false;
  // A volatile condition could reject the locked rows in the last run. Any order of them is valid.
  BoundQuery input{.from = query.from,
                   .conditions = query.conditions,
                   .limit = query.limit,
                   .offset = query.offset};
  bool is_repeatable = true;
  visit_expressions(input, [&](ExpressionPtr& value) { is_repeatable &= !value->is_volatile(); });
  if (&query == statement.query.get()) {
    return is_repeatable && std::ranges::none_of(statement.ctes, [](const BoundCtePtr& cte) {
             return cte->query->is_volatile;
           });
  }
  const KeyFactWalker::Visitor visitor{.visit_table = [](const TableRelation&, const KeyFacts&) {},
                                       .visit_cte = [&] { is_repeatable = false; }};
  KeyFactWalker(statement, binder.context.execution.access, visitor).walk_query(query, {});
  return is_repeatable;
}

ExpressionPtr make_consumed_row_count(BinderState& binder, const BoundQuery& query) {
  if (!query.offset) return query.limit;
  const auto make_count = [](std::int64_t count) {
    return make_constant(Value::from_integer(count), TypeId::kInt8);
  };
  // No sum overflows. NULL means no limit, and no offset. The query itself refuses a negative one.
  const ExpressionPtr max_count = make_count(std::numeric_limits<std::int64_t>::max() / 2);
  const auto clamp_count = [&](ExpressionPtr count) {
    return make_expression(ExpressionKind::kLeast, TypeId::kInt8, {std::move(count), max_count});
  };
  const ExpressionPtr sum =
      build_operator_call(binder, "+", clamp_count(query.limit),
                          clamp_count(make_expression(ExpressionKind::kGreatest, TypeId::kInt8,
                                                      {query.offset, make_count(0)})));
  const ExpressionPtr is_zero = build_operator_call(binder, "=", query.limit, make_count(0));
  return make_expression(ExpressionKind::kCase, TypeId::kInt8, {is_zero, make_count(0), sum});
}

void apply_quota(BinderState& binder, BoundQuery& fragment, bool is_traced) {
  binder.literals.resize(1, {.type_id = TypeId::kInt8});
  binder.literals.resize(2, {.type_id = TypeId::kByteaArray});
  if (fragment.limit && !is_traced) {
    fragment.limit = make_literal_reference(binder, 0, TypeId::kInt8);
    return;
  }
  // A join may have several rows for each key, and ties among them.
  const auto* join = std::get_if<InnerJoin>(&fragment.from->node);
  if (join == nullptr || join->inputs.size() > 1 ||
      !std::holds_alternative<TableRelation>(join->inputs[0]->node))
    fragment.limit = nullptr;
  const ExpressionPtr& key = fragment.outputs.back();
  fragment.conditions.push_back(
      make_expression({.kind = ExpressionKind::kAny,
                       .type_id = TypeId::kBool,
                       .arguments = {key, make_literal_reference(binder, 1, TypeId::kByteaArray)},
                       .function = build_operator_call(binder, "=", key, key)->function,
                       .argument_types = {TypeId::kBytea, TypeId::kBytea}}));
}

void select_claimed_rows(BinderState& binder, const BoundQuery& query,
                         std::span<const Claim> claims) {
  auto selection = std::make_shared<BoundQuery>(query);
  if (query.limit) selection->limit = make_consumed_row_count(binder, query);
  selection->offset = nullptr;
  selection->outputs.clear();
  selection->columns.clear();
  for (const Claim& claim : claims) {
    for (const ExpressionPtr& value : {claim.pair, claim.key}) {
      selection->outputs.push_back(value);
      selection->columns.push_back({{}, value->type_id});
    }
  }
  // Either may own `query`.
  if (&query != binder.statement.query.get()) binder.statement.ctes.clear();
  binder.statement.query = std::move(selection);
}

}  // namespace holdfast::sql
