#include "sql/catalog/replica_routines.h"

#include <set>
#include <vector>

#include "sql/catalog/partitions.h"
#include "sql/catalog/routines.h"
#include "sql/resolved/dependencies.h"

namespace holdfast::sql {
namespace {

constexpr std::uint8_t kInsert = to_integer(TriggerEvent::kInsert);
constexpr std::uint8_t kUpdate = to_integer(TriggerEvent::kUpdate);
constexpr std::uint8_t kDelete = to_integer(TriggerEvent::kDelete);

struct RoutineCall {
  ObjectId routine_id;
  std::uint8_t events;
  const TriggerDefinition* trigger = nullptr;  // Null in a default or a check.
};

using CallVisitor = absl::FunctionRef<void(const RoutineCall&)>;

// Adds the domain of `column`, and the relation that defines its row type or that of its elements.
void add_type_ids(const ColumnDefinition& column, std::vector<ObjectId>& type_ids) {
  if (column.domain_id != kNoObject) type_ids.push_back(column.domain_id);
  if (!column.is_dropped && has_row_elements(column.type_id))
    type_ids.push_back(get_definition_id(column.type_id));
}

// `table` may also be a domain. Skips `visited_ids`, because a domain's check may cast to itself.
void visit_calls(const TableDefinition& table, CatalogReader& catalog,
                 std::set<ObjectId>& visited_ids, CallVisitor visit) {
  if (!visited_ids.insert(table.id).second) return;
  std::vector<ObjectId> type_ids;
  const auto visit_expression = [&](const StoredExpression& expression, std::uint8_t events) {
    const TreeDependencies dependencies = collect_dependencies(expression, table.id);
    for (const ObjectId id : dependencies.routine_ids) visit({id, events});
    for (const ObjectId id : dependencies.relation_ids) type_ids.push_back(id);
  };
  for (const TriggerDefinition& trigger : table.triggers) {
    if (!is_trigger_enabled(trigger.state, ReplicationRole::kSubscription)) continue;
    // An update that moves a row to another partition fires the other two kinds.
    const std::uint8_t events = trigger.events | (table.is_partition ? kUpdate : 0);
    visit({trigger.routine_id, events, &trigger});
    visit_expression(trigger.condition, events);
  }
  for (const CheckDefinition& check : table.checks)
    visit_expression(check.expression, kInsert | kUpdate);
  for (const ColumnDefinition& column : table.columns) {
    visit_expression(column.default_expression, kInsert | (column.is_generated() ? kUpdate : 0));
    add_type_ids(column, type_ids);
  }
  // Of a row type, only the domains of the fields apply.
  for (std::set<ObjectId> visited_type_ids; !type_ids.empty();) {
    const ObjectId id = type_ids.back();
    type_ids.pop_back();
    const TablePtr relation = visited_type_ids.insert(id).second ? catalog.find_table(id) : nullptr;
    if (!relation) continue;
    if (relation->kind == RelationKind::kDomain) {
      visit_calls(*relation, catalog, visited_ids, visit);
    } else {
      for (const ColumnDefinition& field : relation->columns) add_type_ids(field, type_ids);
    }
  }
}

// Returns the events of `call` whose changes may share a statement.
std::uint8_t get_batchable_events(const RoutineCall& call, CatalogReader& catalog) {
  RoutinePtr routine = find_routine(call.routine_id, catalog);
  // An operator has the volatility of its function.
  if (routine && routine->kind == RoutineKind::kOperator)
    routine = find_routine(routine->function_id, catalog);
  if (!routine) return 0;
  if (call.trigger == nullptr)
    return routine->volatility == Volatility::kImmutable ? call.events : 0;
  // An INSERT keeps the order of its rows, and a volatile BEFORE trigger sees the earlier ones.
  return call.trigger->timing == TriggerTiming::kBefore &&
                 routine->volatility == Volatility::kVolatile
             ? kInsert
             : 0;
}

}  // namespace

bool calls_replica_routines(const TablePtr& table, CatalogReader& catalog) {
  bool has_call = false;
  std::set<ObjectId> visited_ids;
  for (const TablePtr& member : list_hierarchy(table, catalog))
    visit_calls(*member, catalog, visited_ids, [&](const RoutineCall&) { has_call = true; });
  return has_call;
}

std::uint8_t compute_batchable_events(const TablePtr& table, CatalogReader& catalog) {
  std::uint8_t events = kInsert | kUpdate | kDelete;
  std::set<ObjectId> visited_ids;
  for (const TablePtr& member : list_hierarchy(table, catalog)) {
    visit_calls(*member, catalog, visited_ids, [&](const RoutineCall& call) {
      events &= ~call.events | get_batchable_events(call, catalog);
    });
  }
  return events;
}

}  // namespace holdfast::sql
