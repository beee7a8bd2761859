#include "sql/distribution/claim_tracing.h"

#include <algorithm>
#include <array>
#include <set>

#include "common/fiber.h"
#include "sql/binder/call_builder.h"
#include "sql/binder/expression_builder.h"
#include "sql/distribution/key_facts.h"
#include "sql/functions/routine_calls.h"

namespace holdfast::sql {
namespace {

// The arguments are the index of a Claim, a pair and a key.
Value record_row(Arguments arguments, const CallContext& context) {
  context.execution->distribution->consumed_rows.insert(
      {static_cast<std::size_t>(arguments[0].get_integer()),
       static_cast<PairIndex>(arguments[1].get_integer()), std::string(arguments[2].get_string())});
  return Value::from_bool(true);
}

Value confirm_condition(Arguments arguments, const CallContext& context) {
  DistributionContext& distribution = *context.execution->distribution;
  if (arguments[0].is_true() || !distribution.can_require_rows_again()) return arguments[0];
  context.execution->access.abandon_write_list();
  distribution.require_all_candidates(*context.execution);
}

// No plan that calls these can pause, so none is encoded, and the registry need not know them.
struct TracingFunctions {
  Function row_record =
      make_internal_function("record of a consumed row",
                             {.name = "record_consumed_row",
                              .parameter_types = {TypeId::kInt4, TypeId::kInt4, TypeId::kBytea},
                              .result_type = TypeId::kBool,
                              .evaluate = record_row,
                              .volatility = Volatility::kVolatile});
  Function confirmation =
      make_internal_function("confirmation of a condition", {.name = "confirm_condition",
                                                             .parameter_types = {TypeId::kBool},
                                                             .result_type = TypeId::kBool,
                                                             .evaluate = confirm_condition,
                                                             .volatility = Volatility::kVolatile,
                                                             .is_strict = false});
};

const TracingFunctions& get_functions() {
  static const TracingFunctions kFunctions;
  return kFunctions;
}

// Ignores the functions that `is_ignored`, and the queries of subqueries.
bool has_volatile_call(const Expression& expression,
                       bool (*is_ignored)(const Function&) = nullptr) {
  if (!expression.is_volatile()) return false;
  check_stack_depth();
  if (const Function* function = expression.function;
      function != nullptr && function->volatility == Volatility::kVolatile &&
      (is_ignored == nullptr || !is_ignored(*function)))
    return true;
  return std::ranges::any_of(expression.arguments, [&](const ExpressionPtr& argument) {
    return has_volatile_call(*argument, is_ignored);
  });
}

bool is_free_of_effects(const Function& function) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"clock_timestamp", "timeofday", "random", "random_normal", "gen_random_uuid"});
  return !is_routine_caller(function) && std::ranges::count(kNames, function.name) > 0;
}

void walk_queries(BinderState& binder, BoundQuery* root,
                  const std::function<void(BoundQuery&)>& visit) {
  KeyFactWalker walker(binder.statement, binder.context.execution.access,
                       {.visit_table = [](const TableRelation&, const KeyFacts&) {},
                        .visit_query = [&](BoundQuery& query, const KeyFacts&) { visit(query); }});
  root != nullptr ? walker.walk_query(*root, {}) : walker.walk_statement();
}

// Returns the volatile expressions that cannot change which queries run, or with which values.
std::set<const Expression*> list_harmless_expressions(
    BinderState& binder, std::span<BoundQuery* const> claiming_queries) {
  ExpressionList expressions = binder.statement.query->outputs;
  if (auto* insert = std::get_if<InsertNode>(&binder.statement.query->write))
    visit_expressions(*insert, [&](ExpressionPtr& value) { expressions.push_back(value); });
  for (BoundQuery* claiming_query : claiming_queries) {
    std::ranges::copy(claiming_query->conditions, std::back_inserter(expressions));
    walk_queries(binder, claiming_query, [&](BoundQuery& query) {
      // The locked rows are valid in any order, unless a LIMIT below the locks selects them.
      if (&query != claiming_query && !passes_each_row(query)) return;
      for (const SortExpression& key : query.order_by) expressions.push_back(key.expression);
      for (const SlotAssignment& key : query.projections) expressions.push_back(key.value);
    });
  }
  std::set<const Expression*> harmless;
  for (const ExpressionPtr& expression : expressions) {
    ExpressionList conjuncts;
    append_conjuncts(expression, conjuncts);
    if (std::ranges::none_of(conjuncts, [](const ExpressionPtr& conjunct) {
          return conjunct->has_subquery && has_volatile_call(*conjunct);
        }))
      harmless.insert(expression.get());
  }
  return harmless;
}

// The trace has no RETURNING and no ON CONFLICT.
bool has_subquery_after_write(BoundQuery& query) {
  const auto* insert = std::get_if<InsertNode>(&query.write);
  if (insert == nullptr) return false;
  InsertNode clauses{.on_conflict = insert->on_conflict};
  bool has_subquery = std::ranges::any_of(query.outputs, &Expression::has_subquery);
  visit_expressions(clauses, [&](ExpressionPtr& value) { has_subquery |= value->has_subquery; });
  return has_subquery;
}

}  // namespace

bool may_stop_early(BinderState& binder, std::span<BoundQuery* const> claiming_queries) {
  bool has_limit = false;
  const auto test_subtree = [&](BoundQuery& root) {
    walk_queries(binder, &root, [&](BoundQuery& query) {
      has_limit |= std::ranges::count(claiming_queries, &query) > 0;
    });
  };
  walk_queries(binder, nullptr, [&](BoundQuery& query) {
    if (query.limit && !query.is_aggregated) test_subtree(query);
  });
  for (const BoundSubquery& subquery : binder.statement.subqueries) {
    if (subquery.plan.kind == SubqueryKind::kExists && subquery.query)
      test_subtree(*subquery.query);
  }
  return has_limit;
}

bool can_trace_claims(BinderState& binder, std::span<BoundQuery* const> claiming_queries) {
  if (has_subquery_after_write(*binder.statement.query)) return false;
  const std::set<const Expression*> harmless = list_harmless_expressions(binder, claiming_queries);
  bool is_repeatable = true;
  walk_queries(binder, nullptr, [&](BoundQuery& query) {
    visit_expressions(query, [&](ExpressionPtr& value) {
      is_repeatable &= harmless.contains(value.get()) || !has_volatile_call(*value);
    });
  });
  return is_repeatable;
}

// The rows that OFFSET skips are consumed too, so that clause moves above the record.
void record_consumed_rows(BinderState& binder, BoundQuery& query, std::span<const Claim> claims,
                          std::size_t first_index) {
  QueryRelation rows{std::make_shared<BoundQuery>(std::move(query))};
  BoundQuery& inner = *rows.query;
  query = {.offset = inner.offset, .columns = inner.columns, .is_volatile = true};
  if (inner.limit) inner.limit = make_consumed_row_count(binder, inner);
  inner.offset = nullptr;
  inner.has_locking_clause = true;  // The planner must not merge the two queries.
  const auto add_slot = [&](const Expression& value) {
    return make_slot_like(rows.slots.emplace_back(binder.statement.allocate_slot()), value);
  };
  for (const ExpressionPtr& output : inner.outputs) query.outputs.push_back(add_slot(*output));
  for (std::size_t index = first_index; index < claims.size(); ++index) {
    ExpressionList arguments{
        make_constant(Value::from_integer(static_cast<std::int64_t>(index)), TypeId::kInt4)};
    for (const ExpressionPtr& value : {claims[index].pair, claims[index].key}) {
      inner.outputs.push_back(value);
      inner.columns.push_back({{}, value->type_id});
      arguments.push_back(add_slot(*value));
    }
    query.conditions.push_back(
        build_call(binder, get_functions().row_record, TypeId::kBool, std::move(arguments)));
  }
  query.from = make_relation(std::move(rows));
}

void remove_statement_effects(BinderState& binder) {
  BoundQuery& query = *binder.statement.query;
  const auto* insert = std::get_if<InsertNode>(&query.write);
  ExpressionList outputs;
  for (const ExpressionPtr& output : insert != nullptr ? insert->values : query.outputs) {
    if (!has_volatile_call(*output)) {
      outputs.push_back(output);
      continue;
    }
    // A column of a derived table may have a subquery, which runs only if the column is read.
    const SlotSet slots = get_slots(*output);
    rewrite_expression(output, [&](const ExpressionPtr& part) -> ExpressionPtr {
      if (part->kind == ExpressionKind::kSlot && slots.contains(part->index))
        outputs.push_back(part);
      return nullptr;
    });
  }
  query.outputs = std::move(outputs);
  query.columns.clear();
  for (const ExpressionPtr& output : query.outputs) query.columns.push_back({{}, output->type_id});
  query.write = {};
  query.written_row_check = nullptr;
}

bool confirm_conditions(BinderState& binder, BoundQuery& query, std::span<const Claim> claims) {
  bool has_confirmation = false;
  std::erase_if(query.conditions, [&](const ExpressionPtr& condition) {
    return has_volatile_call(*condition) && !has_volatile_call(*condition, is_free_of_effects) &&
           std::ranges::any_of(claims, [&](const Claim& claim) {
             return std::ranges::includes(claim.slots, get_slots(*condition));
           });
  });
  for (ExpressionPtr& condition : query.conditions) {
    if (!has_volatile_call(*condition)) continue;
    condition = build_call(binder, get_functions().confirmation, TypeId::kBool, {condition});
    has_confirmation = true;
  }
  return has_confirmation;
}

}  // namespace holdfast::sql
