#include "sql/distribution/local_objects.h"

#include <algorithm>
#include <array>

#include "common/fiber.h"
#include "sql/distribution/key_facts.h"

namespace holdfast::sql {
namespace {

constexpr auto kLocalFunctionNames =
    std::to_array<std::string_view>({"holdfast_check_table",
                                     "pg_backend_pid",
                                     "pg_blocking_pids",
                                     "pg_cancel_backend",
                                     "pg_current_wal_lsn",
                                     "pg_current_xact_id",
                                     "pg_current_xact_id_if_assigned",
                                     "pg_database_size",
                                     "pg_indexes_size",
                                     "pg_relation_size",
                                     "pg_reload_conf",
                                     "pg_sequence_last_value",
                                     "pg_stat_statements_reset",
                                     "pg_table_size",
                                     "pg_terminate_backend",
                                     "pg_total_relation_size",
                                     "pg_xact_status",
                                     "txid_current",
                                     "txid_current_if_assigned",
                                     "txid_status"});
constexpr auto kLocalViewNames =
    std::to_array<std::string_view>({"pg_lock_waits", "pg_locks", "pg_prepared_xacts",
                                     "pg_stat_activity", "pg_stat_archiver", "pg_stat_statements"});

}  // namespace

std::string find_local_object(BoundStatement& statement, DataAccess& access) {
  std::string name;
  SlotSet last_value_slots;
  const auto visit_table = [&](const TableRelation& relation, const KeyFacts&) {
    const TableDefinition& table = *relation.table;
    if (table.schema != kCatalogSchema) return;
    if (std::ranges::count(kLocalViewNames, table.name) > 0) name = table.name;
    if (table.name == "pg_sequences") {
      last_value_slots.insert(relation.get_column_slot(table.get_column("last_value").number));
    }
  };
  KeyFactWalker(statement, access, {visit_table}).walk_statement();

  const std::function<void(const ExpressionPtr&)> visit_tree = [&](const ExpressionPtr& node) {
    check_stack_depth();
    if (node->function != nullptr && node->function->volatility != Volatility::kImmutable &&
        std::ranges::count(kLocalFunctionNames, node->function->name) > 0) {
      name = std::string(node->function->name) + "()";
    } else if (node->kind == ExpressionKind::kSlot && last_value_slots.contains(node->index)) {
      name = "pg_sequences.last_value";
    }
    for (const ExpressionPtr& argument : node->arguments) visit_tree(argument);
  };
  visit_expressions(*statement.query, visit_tree);
  for (const BoundCtePtr& cte : statement.ctes) visit_expressions(*cte->query, visit_tree);
  for (const BoundSubquery& subquery : statement.subqueries)
    visit_expressions(*subquery.query, visit_tree);
  return name;
}

}  // namespace holdfast::sql
