#include "sql/distribution/statement_route.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "common/fiber.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/distribution/initial_reads.h"
#include "sql/distribution/key_facts.h"
#include "sql/distribution/local_objects.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/row_format.h"
#include "sql/planner/plan.h"
#include "sql/planner/plan_encoding.h"
#include "sql/planner/planner.h"
#include "sql/routing_refusal.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

const TableDefinition* find_written_table(const BoundQuery& query) {
  const auto get_table = [](const auto& node) -> const TableDefinition* {
    if constexpr (requires { node.write_plan; }) return node.write_plan->table.get();
    return nullptr;
  };
  return std::visit(get_table, query.write);
}

ExpressionPtr find_inserted_key(const BoundQuery& query, const InsertNode& insert, KeyFacts facts) {
  const Relation* source = query.from.get();
  if (const auto* derived = std::get_if<QueryRelation>(&source->node)) {
    source = derived->query->from.get();
  }
  if (const auto* values = std::get_if<ValuesNode>(&source->node)) {
    for (std::size_t index = 0; index < values->slots.size(); ++index) {
      if (const auto key = find_key(values->rows[0][index], {})) facts[values->slots[index]] = *key;
    }
  }
  const auto key =
      find_key(insert.values[get_column_index(insert.write_plan->table->shard_column)], facts);
  return key && !key->is_array ? key->value : nullptr;
}

bool has_writing_cte(const BoundStatement& statement) {
  return std::ranges::any_of(statement.ctes,
                             [](const BoundCtePtr& cte) { return cte->query->has_write(); });
}

bool is_plain_scan(const BoundStatement& statement) {
  const BoundQuery& query = *statement.query;
  const auto* join = std::get_if<InnerJoin>(&query.from->node);
  return join != nullptr && join->inputs.size() == 1 &&
         std::holds_alternative<TableRelation>(join->inputs[0]->node) && statement.ctes.empty() &&
         statement.subqueries.empty() && !query.has_write() && !query.is_volatile &&
         !query.is_aggregated && !query.has_limit() && query.windows.empty() &&
         query.distinct_keys.empty() && query.order_by.empty();
}

// Each pair would fire a statement trigger, and have only its own part of a transition table.
bool has_statement_trigger(const TableDefinition& table, TriggerEvent event) {
  return std::ranges::any_of(table.triggers, [&](const TriggerDefinition& trigger) {
    return (!trigger.is_row_level || trigger.has_transition_table()) && trigger.has_event(event);
  });
}

// Follows the foreign key actions of a write.
class CascadeWalker {
 public:
  using Columns = std::optional<std::vector<ColumnNumber>>;  // Absent for a deletion.

  explicit CascadeWalker(ExecutionContext& context) : catalog_(context) {}

  bool reaches_statement_trigger(const TableDefinition& table, const Columns& columns) {
    check_stack_depth();
    if (!visited_writes_.emplace(table.id, columns).second) return false;
    return std::ranges::any_of(table.referencing_foreign_keys, [&](ForeignKeyReference reference) {
      const TablePtr child = catalog_.find_table(reference.table_id);
      return child && std::ranges::any_of(child->foreign_keys, [&](const auto& key) {
               return key.id == reference.constraint_id && follow_key(*child, key, columns);
             });
    });
  }

 private:
  bool follow_key(const TableDefinition& child, const ForeignKeyDefinition& key,
                  const Columns& columns) {
    const ReferentialAction action = columns ? key.on_update : key.on_delete;
    if (action == ReferentialAction::kNoAction || action == ReferentialAction::kRestrict ||
        (columns && std::ranges::find_first_of(*columns, key.referenced_columns) == columns->end()))
      return false;
    const bool is_deletion = !columns && action == ReferentialAction::kCascade;
    return has_statement_trigger(child,
                                 is_deletion ? TriggerEvent::kDelete : TriggerEvent::kUpdate) ||
           reaches_statement_trigger(child, is_deletion ? Columns() : Columns(key.columns));
  }

  CatalogReader catalog_;
  std::set<std::pair<ObjectId, Columns>> visited_writes_;
};

// Returns whether every row that decides about a written row has the key of that row.
bool is_partitionable_write(BoundStatement& statement, DataAccess& access) {
  const BoundQuery& query = *statement.query;
  const auto* update = std::get_if<UpdateNode>(&query.write);
  const auto* deletion = std::get_if<DeleteNode>(&query.write);
  if ((update == nullptr && deletion == nullptr) || !query.outputs.empty() || query.is_volatile ||
      find_written_table(query)->shard_column == 0 || has_writing_cte(statement)) {
    return false;
  }
  if (has_statement_trigger(*find_written_table(query),
                            update != nullptr ? TriggerEvent::kUpdate : TriggerEvent::kDelete))
    return false;
  bool has_only_own_keys = true;
  const auto visit_table = [&](const TableRelation& relation, const KeyFacts& facts) {
    has_only_own_keys &= has_key_of_row(relation, facts);
  };
  const Slot key_slot = (update != nullptr ? update->old_row_slot : deletion->old_row_slot) +
                        static_cast<Slot>(find_written_table(query)->shard_column - 1);
  KeyFactWalker(statement, access, {visit_table}).walk_statement({{key_slot, KeyExpression{}}});
  return has_only_own_keys;
}

class KeyEvaluator {
 public:
  KeyEvaluator(const StatementPlan& plan, std::span<const Value> parameters,
               std::span<const Value> literals, ExecutionContext& context)
      : plan_(plan), parameters_(parameters), literals_(literals), context_(context) {}

  // An invalid conditional key is NULL. It gives the statement no row either, but at most an error.
  [[nodiscard]] Value evaluate_key(const KeyExpression& key) const {
    try {
      return evaluate_value(*key.value);
    } catch (const SqlException& exception) {
      if (!key.is_conditional || !is_data_error(exception) ||
          is_routing_refusal(exception.get_error()))
        throw;
    }
    return {};
  }

 private:
  [[nodiscard]] Value evaluate_value(const Expression& key) const {
    if (key.kind == ExpressionKind::kConstant) return key.constant;
    if (key.kind == ExpressionKind::kParameter) {
      return key.index < parameters_.size() ? parameters_[key.index]
                                            : literals_[key.index - parameters_.size()];
    }
    StatementRuntime runtime(context_);
    Evaluator evaluator(runtime, plan_.slot_count, parameters_.size() + literals_.size());
    std::ranges::copy(literals_,
                      std::ranges::copy(parameters_, evaluator.get_parameters().begin()).out);
    return evaluator.evaluate_expression(key);
  }

  const StatementPlan& plan_;
  std::span<const Value> parameters_;
  std::span<const Value> literals_;
  ExecutionContext& context_;
};

// Returns nothing if the shards of `keys` have several owners.
std::optional<ShardList> find_key_shards(std::span<const KeyExpression> keys,
                                         const KeyEvaluator& evaluator, const ShardMap& map) {
  ShardList shards;
  for (const KeyExpression& key : keys) {
    const Value value = evaluator.evaluate_key(key);
    if (value.is_null()) continue;
    for (const Value& element : key.is_array ? value.get_elements() : std::span(&value, 1)) {
      if (element.is_null()) continue;
      const ShardNumber shard = hash_shard_key(element);
      if (!shards.empty() && shard == shards.back()) continue;
      if (!shards.empty() && map.get_owner(shard) != map.get_owner(shards.back()))
        return std::nullopt;
      shards.push_back(shard);
    }
  }
  return shards;
}

bool is_computed(const KeyExpression& key) {
  return key.value->kind != ExpressionKind::kConstant &&
         key.value->kind != ExpressionKind::kParameter;
}

bool may_depend_on_setting(const KeyExpression& key) {
  return is_computed(key) && !is_immutable(key.value);
}

// Returns a function that throws 0A000 unless all `keys` are on this pair.
std::function<void(ExecutionContext&)> make_key_check(std::vector<KeyExpression> keys,
                                                      const StatementPlan& plan,
                                                      std::span<const Value> parameters,
                                                      std::span<const Value> literals) {
  // A setting may lack a valid value for a moment.
  for (KeyExpression& key : keys) key.is_conditional = true;
  return [&plan, keys = std::move(keys), parameters = Row(parameters.begin(), parameters.end()),
          literals = Row(literals.begin(), literals.end())](ExecutionContext& context) {
    DistributionContext& distribution = *context.distribution;
    const auto is_own_shard = [&](ShardNumber shard) {
      return distribution.lock_shard(shard, context).get_owner(shard) ==
             distribution.get_own_pair();
    };
    const std::optional<ShardList> shards =
        find_key_shards(keys, KeyEvaluator(plan, parameters, literals, context),
                        distribution.get_step_map(context));
    if (shards && std::ranges::all_of(*shards, is_own_shard)) return;
    throw_not_distributable("changing a setting on which a shard key of the statement depends",
                            "Change the setting before the statement starts.");
  };
}

// Replaces the keys of `route` if every table has one by KeyFactWalker::enable_indirect_facts().
void find_indirect_keys(BoundStatement& statement, DataAccess& access, StatementRoute& route) {
  std::vector<KeyExpression> keys;
  bool has_all_keys = true;
  KeyFactWalker walker(
      statement, access, {[&](const TableRelation& relation, const KeyFacts& facts) {
        if (relation.table->shard_column == 0) return;
        const auto fact = facts.find(relation.get_column_slot(relation.table->shard_column));
        has_all_keys &= fact != facts.end();
        if (has_all_keys) keys.emplace_back(fact->second).is_conditional = walker.is_in_subquery();
      }});
  walker.enable_indirect_facts();
  walker.walk_statement();
  if (!has_all_keys) return;
  route.keys = std::move(keys);
  route.keyless_table = nullptr;
}

}  // namespace

StatementRoute analyze_route(BoundStatement& statement, DataAccess& access) {
  StatementRoute route{.local_object_name = find_local_object(statement, access),
                       .is_volatile = statement.query->is_volatile};
  std::optional<KeyFactWalker> walker;
  const auto visit_table = [&](const TableRelation& relation, const KeyFacts& facts) {
    const TablePtr& table = relation.table;
    route.locks_copied_rows |= table->shard_column == 0 && relation.lock;
    using enum ast::LockingClause::WaitAction;
    const auto wait_action = relation.lock ? relation.lock->wait_action : kWait;
    if (wait_action == kSkipLocked) route.conflict_action = LockConflictAction::kSkip;
    if (wait_action == kNoWait && !route.conflict_action)
      route.conflict_action = LockConflictAction::kFail;
    if (table->shard_column == 0) return;
    if (!route.first_table) route.first_table = table;
    const auto fact = facts.find(relation.get_column_slot(table->shard_column));
    if (fact != facts.end()) {
      route.keys.emplace_back(fact->second).is_conditional = walker->is_in_subquery();
    } else if (!route.keyless_table) {
      route.keyless_table = table;
    }
  };
  bool has_locking_clause = false;
  const auto visit_query = [&](const BoundQuery& query, const KeyFacts& facts) {
    has_locking_clause |= query.has_locking_clause;
    const TableDefinition* table = find_written_table(query);
    if (table == nullptr) return;
    route.writes_copied_table |= table->shard_column == 0;
    const auto* insert = std::get_if<InsertNode>(&query.write);
    if (insert != nullptr && table->shard_column != 0 && !route.inserted_key) {
      route.inserted_key = find_inserted_key(query, *insert, facts);
    }
  };
  walker.emplace(statement, access, KeyFactWalker::Visitor{visit_table, visit_query})
      .walk_statement();
  if (route.keyless_table) find_indirect_keys(statement, access, route);
  route.locks_copied_rows &= has_locking_clause;  // A write locks every copy.
  route.is_plain_insert =
      std::holds_alternative<InsertNode>(statement.query->write) && !has_writing_cte(statement);
  route.is_plain_scan = is_plain_scan(statement);
  route.is_partitionable_write = is_partitionable_write(statement, access);
  if (route.is_partitionable_write) find_initial_reads(statement, route);
  if (const auto* deletion = std::get_if<DeleteNode>(&statement.query->write))
    route.written_table = deletion->write_plan->table;
  if (const auto* update = std::get_if<UpdateNode>(&statement.query->write)) {
    route.written_table = update->write_plan->table;
    route.assigned_columns.emplace();
    for (const ColumnAssignment& assignment : update->assignments)
      route.assigned_columns->push_back(assignment.column_number);
  }
  return route;
}

std::optional<KeyParameter> find_key_parameter(const StatementRoute& route,
                                               const StatementPlan& plan) {
  const ExpressionPtr& key = route.keys.empty() ? route.inserted_key : route.keys.front().value;
  if (route.keyless_table || !key || key->kind != ExpressionKind::kParameter ||
      key->index >= plan.parameter_types.size()) {
    return std::nullopt;
  }
  const auto kind = find_shard_key_kind(key->type_id);
  return kind ? std::optional(KeyParameter{key->index, *kind}) : std::nullopt;
}

std::optional<ShardList> require_key_owner(const StatementRoute& route, const StatementPlan& plan,
                                           std::span<const Value> parameters,
                                           std::span<const Value> literals,
                                           ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  if (distribution.is_only_pair(context)) return ShardList();
  // Locks on different copies of a row would not conflict.
  if (route.locks_copied_rows) {
    if (route.first_table) {
      throw_not_distributable("locking rows of a copied table while reading a distributed table",
                              "Use FOR UPDATE OF, or a separate statement.");
    }
    distribution.require_pair(kFirstPair);
    return ShardList();
  }
  if (route.keyless_table) return std::nullopt;
  // The key of a view may call functions, whose errors and notices the role must not see.
  const KeyExpression inserted_key{.value = route.inserted_key, .is_conditional = true};
  if (std::ranges::any_of(route.keys, is_computed) ||
      (inserted_key.value && is_computed(inserted_key)))
    check_all_privileges(context, plan.required_privileges);
  const KeyEvaluator evaluator(plan, parameters, literals, context);
  const ShardMap& map = distribution.get_step_map(context);
  std::optional<ShardList> shards = find_key_shards(route.keys, evaluator, map);
  if (!shards) return std::nullopt;
  // The statement evaluates its keys again, perhaps after a function has changed a setting.
  if (std::ranges::any_of(route.keys, may_depend_on_setting))
    distribution.set_key_check(plan, context,
                               make_key_check(route.keys, plan, parameters, literals));
  if (!shards->empty()) {
    distribution.require_owner(shards->front(), map);
  } else if (context.caller == nullptr) {
    // These choices only save work, so they yield to a function that needs another pair.
    const Value key = route.inserted_key ? evaluator.evaluate_key(inserted_key) : Value();
    if (!key.is_null()) {
      const ShardNumber shard = hash_shard_key(key);
      if (!distribution.is_redirected() || distribution.is_route_older(map))
        distribution.require_owner(shard, map);
      // If the shard is leaving, the statement follows it, so that its triggers fire there.
      if (map.get_owner(shard) == distribution.get_own_pair()) shards->push_back(shard);
    } else if (route.writes_copied_table && !distribution.is_redirected()) {
      // Two writers of one row then queue there, and cannot deadlock.
      distribution.require_pair(kFirstPair);
    }
  }
  return shards;
}

// The keys are the outputs of a plan without operators.
std::string encode_stable_keys(const StatementRoute& route, const StatementPlan& plan) {
  if (route.keyless_table || std::ranges::none_of(route.keys, may_depend_on_setting)) return {};
  StatementPlan key_plan{.slot_count = plan.slot_count, .can_pause = true};
  for (const KeyExpression& key : route.keys) {
    if (may_depend_on_setting(key)) key_plan.root.outputs.push_back(key.value);
  }
  return encode_plan(key_plan, [] {});
}

void check_stable_keys(std::string_view encoded_keys, const StatementPlan& plan,
                       std::span<const Value> parameters, std::span<const Value> literals,
                       ExecutionContext& context) {
  const StatementPlanPtr key_plan = decode_plan(encoded_keys, [] {});
  std::vector<KeyExpression> keys;
  for (const ExpressionPtr& value : key_plan->root.outputs)
    keys.push_back({.value = value, .is_array = is_array_type(value->type_id)});
  auto check_keys = make_key_check(std::move(keys), plan, parameters, literals);
  check_keys(context);
  context.distribution->set_key_check(plan, context, std::move(check_keys));
}

bool has_cascaded_statement_trigger(const StatementRoute& route, ExecutionContext& context) {
  return CascadeWalker(context).reaches_statement_trigger(*route.written_table,
                                                          route.assigned_columns);
}

void throw_missing_key(const StatementRoute& route) {
  const TableDefinition& table = *(route.keyless_table ? route.keyless_table : route.first_table);
  const std::string& column_name = table.get_column(table.shard_column).name;
  throw_routing_refusal(
      {.message =
           route.keyless_table
               ? fmt::format(R"(statement needs an equality on shard key "{}" of table "{}")",
                             column_name, table.name)
               : "the shard keys of the statement belong to different pairs",
       .detail = "A statement of this form must find all of its rows on one pair.",
       .hint = "Run one statement for each key, in one transaction.",
       .schema_name = table.schema,
       .table_name = table.name,
       .column_name = column_name});
}

}  // namespace holdfast::sql
