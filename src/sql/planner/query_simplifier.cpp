#include "sql/planner/query_simplifier.h"

#include <algorithm>
#include <span>
#include <utility>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/condition_order.h"
#include "sql/planner/constant_operands.h"
#include "sql/planner/equal_rows.h"
#include "sql/planner/join_removal.h"
#include "sql/planner/key_conditions.h"
#include "sql/planner/prefilters.h"
#include "sql/planner/row_estimates.h"

namespace holdfast::sql {
namespace {

// Substituting larger outputs through nested queries could grow a tree exponentially.
constexpr std::size_t kMaxSubstitutedNodeCount = 64;
// Further subqueries of one WHERE clause remain filters, which keeps the join small.
constexpr int kMaxConvertedSubqueryCount = 16;

bool is_substitutable(const ExpressionPtr& value) {
  return !value->is_volatile() && value->node_count <= kMaxSubstitutedNodeCount;
}

SlotSubstitution make_substitution(const std::vector<Slot>& slots,
                                   std::span<const ExpressionPtr> values) {
  SlotSubstitution substitution;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    substitution[slots[index]] = values[index];
  }
  return substitution;
}

void substitute_in_query(BoundQuery& query, const SlotSubstitution& substitution) {
  visit_expressions(query, [&](ExpressionPtr& expression) {
    expression = substitute_slots(expression, substitution);
  });
}

// Returns whether the query's rows are those of FROM and WHERE, apart from their order and LIMIT.
bool is_plain_selection(const BoundQuery& query) {
  return !query.is_aggregated && query.windows.empty() && query.generator_levels.empty() &&
         query.projections.empty() && query.distinct_keys.empty() && !query.has_locking_clause &&
         query.correlated_ctes.empty() && !query.has_write();
}

bool has_positive_limit(const BoundQuery& query) {
  const Expression& limit = *query.limit;
  require_constant_literals(limit);
  return limit.kind == ExpressionKind::kConstant &&
         (limit.constant.is_null() || limit.constant.get_integer() > 0);
}

// Returns whether merging a derived table of `relation` may replace a column by a fallible value.
bool has_fallible_column(const Relation& relation) {
  check_stack_depth();
  const auto test_input = [](const RelationPtr& input) { return has_fallible_column(*input); };
  return std::visit(
      Overloaded{
          [&](const QueryRelation& node) {
            return test_input(node.query->from) ||
                   std::ranges::any_of(node.query->outputs, [](const ExpressionPtr& output) {
                     return can_fail_on_row(*output);
                   });
          },
          [](const CteRelation&) { return true; },
          [&](const InnerJoin& node) { return std::ranges::any_of(node.inputs, test_input); },
          [&](const OuterJoin& node) { return test_input(node.left) || test_input(node.right); },
          [](const auto&) { return false; },
      },
      relation.node);
}

// Returns whether `node` is a single constant, as in FROM to_tsquery('english', $1).
bool is_constant_function_result(const ValuesNode& node) {
  if (node.rows.size() != 1 || node.slots.size() != 1) return false;
  const ExpressionPtr& value = node.rows[0][0];
  return is_constant_operand(*value) && value->volatility == Volatility::kImmutable &&
         is_substitutable(value) && can_evaluate_in_planner(*value);
}

// `reads_locked_rows`: an enclosing query may lock rows whose columns `query` reads.
void simplify_nested_query(PlannerState& state, BoundQuery& query, bool reads_locked_rows);

class Simplifier {
 public:
  Simplifier(PlannerState& state, BoundQuery& query, bool reads_locked_rows)
      : state_(state),
        query_(query),
        is_rechecked_(reads_locked_rows || has_locked_table(*query.from)) {}

  void run() {
    // Subqueries are converted first, because merging a derived table can duplicate expressions.
    if (std::ranges::any_of(query_.conditions, &Expression::has_subquery)) {
      local_slots_ = get_assigned_slots(*query_.from);
      has_fallible_derived_column_ = has_fallible_column(*query_.from);
      std::erase_if(query_.conditions,
                    [&](const ExpressionPtr& condition) { return convert_to_join(*condition); });
    }
    simplify_relation(*query_.from, false);
    remove_unused_joins(query_);
  }

 private:
  // Returns false if `condition` must remain a filter.
  //
  // The recheck of a locked row runs a filter's subquery again, but of a join it tests only the
  // join conditions, with the row that matched (recheck_builder.h). So in a query with a recheck, a
  // subquery becomes a join only if it reads outer columns nowhere else, and does in PostgreSQL.
  bool convert_to_join(const Expression& condition) {
    if (converted_subquery_count_ == kMaxConvertedSubqueryCount) return false;
    const bool is_negated = condition.kind == ExpressionKind::kNot;
    const Expression& call = is_negated ? *condition.arguments[0] : condition;
    if (call.kind != ExpressionKind::kSubquery || !reads_any_slot(call, local_slots_)) return false;
    if (is_rechecked_ && !std::ranges::includes(local_slots_, get_slots(call))) return false;
    BoundSubquery& subquery = state_.statement.subqueries[call.index];
    BoundQuery& inner = *subquery.query;
    if (subquery.plan.kind == SubqueryKind::kExists) {
      if (inner.is_volatile || !is_plain_selection(inner) || inner.offset != nullptr ||
          (inner.limit != nullptr && !has_positive_limit(inner))) {
        return false;
      }
      simplify_nested_query(state_, inner, is_rechecked_);
      if (is_rechecked_ && (inner.has_with_clause || is_constant_row(*inner.from) ||
                            !get_outer_slots(*inner.from).empty())) {
        return false;
      }
      // The join would evaluate the subquery's parameters, and what they stand for, on hidden rows.
      if (is_condition_barrier(inner) && has_fallible_derived_column_) return false;
      inline_parameters(subquery, call);
      add_join(is_negated ? JoinKind::kAnti : JoinKind::kSemi, inner.from, inner.conditions);
      return true;
    }
    // NOT IN differs from an anti-join on NULLs. It remains a hashed subquery.
    if (subquery.plan.kind != SubqueryKind::kAny || is_negated ||
        (is_rechecked_ && !subquery.parameters.empty()) ||
        std::ranges::any_of(call.arguments, &Expression::is_volatile)) {
      return false;
    }
    inline_parameters(subquery, call);
    ExpressionList conditions;
    append_conjuncts(
        substitute_slots(subquery.plan.test,
                         make_substitution(subquery.plan.operand_slots, call.arguments)),
        conditions);
    add_join(JoinKind::kSemi, make_relation(QueryRelation{subquery.query, subquery.plan.row_slots}),
             std::move(conditions));
    return true;
  }

  static void inline_parameters(BoundSubquery& subquery, const Expression& call) {
    std::vector<Slot> slots;
    slots.reserve(subquery.parameters.size());
    for (const SlotAssignment& parameter : subquery.parameters) slots.push_back(parameter.slot);
    substitute_in_query(*subquery.query,
                        make_substitution(slots, std::span(call.arguments).last(slots.size())));
  }

  void add_join(JoinKind kind, RelationPtr right, ExpressionList conditions) {
    ++converted_subquery_count_;
    query_.from =
        make_relation(OuterJoin{kind, query_.from, std::move(right), std::move(conditions)});
  }

  // `is_nullable`: an outer join may replace the relation's columns with NULL.
  void simplify_relation(Relation& relation, bool is_nullable) {
    check_stack_depth();
    if (const auto* reference = std::get_if<CteRelation>(&relation.node)) {
      BoundCte& cte = *state_.statement.ctes[reference->scan.cte_index];
      if (cte.reference_count != 1 || !cte.is_inlinable) return;
      relation.node = QueryRelation{cte.query, reference->scan.slots};
    }
    if (const auto* inner_join = std::get_if<InnerJoin>(&relation.node)) {
      for (const RelationPtr& input : inner_join->inputs) simplify_relation(*input, is_nullable);
    } else if (const auto* outer_join = std::get_if<OuterJoin>(&relation.node)) {
      const JoinKind kind = outer_join->kind;
      simplify_relation(*outer_join->left, is_nullable || kind == JoinKind::kFull);
      simplify_relation(*outer_join->right, kind == JoinKind::kLeft || kind == JoinKind::kFull);
    } else if (const auto* derived_table = std::get_if<QueryRelation>(&relation.node)) {
      merge_derived_table(relation, *derived_table, is_nullable);
    } else if (const auto* values = std::get_if<ValuesNode>(&relation.node);
               values != nullptr && !is_nullable && is_constant_function_result(*values)) {
      // The conditions on the result can then be estimated. The node stays, because it may fail.
      substitute_in_query(query_, make_substitution(values->slots, values->rows[0]));
    }
  }

  // `node` is a copy, because it is replaced in `relation`.
  // NOLINTNEXTLINE(performance-unnecessary-value-param)
  void merge_derived_table(Relation& relation, QueryRelation node, bool is_nullable) {
    state_.access.check_interrupts();
    BoundQuery& inner = *node.query;
    simplify_nested_query(state_, inner, is_rechecked_ && !get_outer_slots(inner).empty());
    if (!can_flatten_query(inner) || !std::ranges::all_of(inner.outputs, is_substitutable)) return;
    if (is_nullable) {
      // Only a column of the derived table itself becomes NULL with the row.
      const SlotSet inner_slots = get_assigned_slots(*inner.from);
      if (!std::ranges::all_of(inner.outputs, [&](const ExpressionPtr& output) {
            return output->kind == ExpressionKind::kSlot && inner_slots.contains(output->index);
          })) {
        return;
      }
    }
    const SlotSubstitution substitution = make_substitution(node.slots, inner.outputs);
    if (is_condition_barrier(inner)) {
      if (can_join_fail(query_, &relation) || has_fallible_output(substitution)) return;
      query_.has_view_rows = true;
    }
    relation.node = InnerJoin{{inner.from}, inner.conditions};
    substitute_in_query(query_, substitution);
  }

  // Returns whether FROM or WHERE reads an output of `inner` that could fail.
  bool has_fallible_output(const SlotSubstitution& substitution) {
    SlotSet fallible_slots;
    for (const auto& [slot, output] : substitution) {
      if (can_fail_on_row(*output)) fallible_slots.insert(slot);
    }
    bool is_read = false;
    const auto test_expression = [&](ExpressionPtr& expression) {
      is_read |= reads_any_slot(*expression, fallible_slots);
    };
    visit_expressions(*query_.from, test_expression);
    std::ranges::for_each(query_.conditions, test_expression);
    return is_read;
  }

  PlannerState& state_;
  BoundQuery& query_;
  const bool is_rechecked_;
  SlotSet local_slots_;
  bool has_fallible_derived_column_ = false;
  int converted_subquery_count_ = 0;
};

// Moves the HAVING conditions that read only group keys to WHERE.
void move_having_to_where(BoundQuery& query) {
  if (query.group_keys.empty()) return;
  SlotSubstitution substitution;
  SlotSet unavailable_slots = get_aggregate_slots(query);
  for (const auto* values : {&query.group_keys, &query.dependent_values}) {
    for (const SlotAssignment& key : *values) {
      substitution[key.slot] = key.value;
      if (!is_substitutable(key.value)) unavailable_slots.insert(key.slot);
    }
  }
  std::vector<TypedSlot> keys;
  keys.reserve(query.group_keys.size());
  for (const SlotAssignment& key : query.group_keys) keys.push_back({key.slot, key.value->type_id});
  const bool is_barrier = is_condition_barrier(query);
  std::erase_if(query.having, [&](const ExpressionPtr& condition) {
    if (condition->is_volatile() || condition->has_subquery ||
        !treats_equal_rows_alike(*condition, keys) ||
        reads_any_slot(*condition, unavailable_slots)) {
      return false;
    }
    ExpressionPtr row_condition = substitute_slots(condition, substitution);
    if (is_barrier && can_fail_on_row(*row_condition)) {
      append_prefilter(row_condition, query.conditions);
      return false;
    }
    query.conditions.push_back(std::move(row_condition));
    return true;
  });
}

// Returns the LIMIT that `condition` implies if it bounds a row_number() of all rows, or null.
ExpressionPtr find_row_number_limit(const BoundQuery& query, const Expression& condition) {
  if (query.windows.size() != 1 || !query.windows[0].partition_by.empty() ||
      !query.order_by.empty() || !query.distinct_keys.empty())
    return nullptr;
  for (const KeyComparison& comparison : get_key_comparisons(condition)) {
    const auto is_operand = [&](const WindowCall& call) {
      return call.kind == WindowCall::Kind::kRowNumber &&
             comparison.operand->kind == ExpressionKind::kSlot &&
             comparison.operand->index == call.result_slot;
    };
    if ((is_upper_bound(comparison.kind) || comparison.kind == ComparisonKind::kEqual) &&
        !comparison.is_any && !comparison.value->has_slot && !can_fail(*comparison.value) &&
        std::ranges::any_of(query.windows[0].calls, is_operand)) {
      return make_expression(
          ExpressionKind::kGreatest, TypeId::kInt8,
          {comparison.value, make_constant(Value::from_integer(0), TypeId::kInt8)});
    }
  }
  return nullptr;
}

// Returns whether `condition` keeps or drops whole window partitions and DISTINCT ON groups.
bool keeps_partitions_whole(const BoundQuery& query, const Expression& condition) {
  if (query.windows.empty() && !query.is_distinct_on) return true;
  if (query.is_aggregated || can_fail_on_row(condition)) return false;
  SlotSet own_slots = get_assigned_slots(*query.from);
  own_slots.merge(get_window_slots(query));
  return std::ranges::any_of(get_key_comparisons(condition), [&](const KeyComparison& comparison) {
    const auto has_operand = [&](const ExpressionList& keys) {
      return contains_expression(keys, comparison.operand);
    };
    return have_same_family(comparison.operand_type, comparison.operand->type_id) &&
           !reads_any_slot(*comparison.value, own_slots) &&
           (!query.is_distinct_on || has_operand(query.distinct_keys)) &&
           std::ranges::all_of(query.windows, has_operand, &BoundWindow::partition_by);
  });
}

void simplify_nested_query(PlannerState& state, BoundQuery& query, bool reads_locked_rows) {
  if (std::exchange(query.is_simplified, true)) return;
  state.has_view_rows |= query.has_view_rows;
  move_having_to_where(query);
  Simplifier(state, query, reads_locked_rows).run();
}

}  // namespace

void simplify_query(PlannerState& state, BoundQuery& query) {
  simplify_nested_query(state, query, /*reads_locked_rows=*/false);
}

bool can_flatten_query(const BoundQuery& query) {
  return is_plain_selection(query) && !query.has_limit() && query.order_by.empty() &&
         !query.is_volatile;
}

bool is_constant_row(const Relation& relation) {
  check_stack_depth();
  return std::visit(
      Overloaded{
          [](const ValuesNode& node) { return node.rows.size() == 1; },
          [](const QueryRelation& node) {
            return can_flatten_query(*node.query) && is_constant_row(*node.query->from);
          },
          [](const InnerJoin& node) {
            return std::ranges::all_of(
                node.inputs, [](const RelationPtr& input) { return is_constant_row(*input); });
          },
          [](const auto&) { return false; },
      },
      relation.node);
}

BoundQuery push_down_conditions(const BoundQuery& query, const std::vector<Slot>& slots,
                                const ExpressionList& conditions,
                                ExpressionList& remaining_conditions) {
  BoundQuery result = query;
  const bool accepts_conditions =
      !query.has_limit() && query.generator_levels.empty() && !query.is_volatile;
  SlotSet unavailable_slots;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    if (!is_substitutable(query.outputs[index])) unavailable_slots.insert(slots[index]);
  }
  const SlotSubstitution substitution = make_substitution(slots, query.outputs);
  const bool is_barrier = is_condition_barrier(query);
  for (const ExpressionPtr& condition : conditions) {
    ExpressionPtr inner_condition;
    if (accepts_conditions && !condition->is_volatile() &&
        !reads_any_slot(*condition, unavailable_slots)) {
      inner_condition = substitute_slots(condition, substitution);
    }
    ExpressionList& inner_conditions = query.is_aggregated ? result.having : result.conditions;
    if (inner_condition == nullptr || !keeps_partitions_whole(query, *inner_condition)) {
      remaining_conditions.push_back(condition);
      if (inner_condition != nullptr && result.limit == nullptr)
        result.limit = find_row_number_limit(query, *inner_condition);
    } else if (is_barrier && can_fail_on_row(*inner_condition)) {
      remaining_conditions.push_back(condition);
      append_prefilter(inner_condition, inner_conditions);
    } else {
      append_conjuncts(inner_condition, inner_conditions);
    }
  }
  move_having_to_where(result);
  return result;
}

}  // namespace holdfast::sql
