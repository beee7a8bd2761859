#include "sql/ddl/truncate.h"
#include "sql/catalog/sequence_bounds.h"

#include <fmt/format.h>

#include "sql/catalog/logged_changes.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/partition_ddl.h"
#include "sql/ddl/pending_checks.h"
#include "sql/ddl/sequence_ddl.h"
#include "sql/ddl/table_data.h"
#include "sql/distribution/distribution_context.h"
#include "sql/executor/trigger_queue.h"

namespace holdfast::sql {

void truncate_tables(CatalogEditor& editor, const ast::Truncate& statement) {
  std::vector<TableDefinition*> tables;
  const auto is_listed = [&](TableDefinition& table) {
    return std::ranges::count(tables, &table) != 0;
  };
  for (const ast::RelationName& name : statement.tables) {
    TableDefinition& root = editor.edit_table(name, LockMode::kAccessExclusive);
    if (name.is_only && root.is_partitioned())
      throw_sql_error(sqlstate::kWrongObjectType, "cannot truncate only a partitioned table");
    if (!is_listed(root)) tables.push_back(&root);
    if (name.is_only) continue;
    for (const TablePtr& member : editor.lock_hierarchy(root.id, LockMode::kAccessExclusive)) {
      TableDefinition& table = editor.edit_table(member->id);
      if (!is_listed(table)) tables.push_back(&table);
    }
  }
  // CASCADE appends to the list during the iteration.
  for (std::size_t index = 0; index < tables.size(); ++index) {
    TableDefinition& table = *tables[index];
    editor.reject_if_in_use(table.id, "TRUNCATE", table.name);
    reject_pending_checks(table, "TRUNCATE", editor.get_access());
    for (const ForeignKeyReference& reference : list_row_references(table, editor.open_reader())) {
      TableDefinition& owner = editor.edit_table(reference.table_id);
      if (is_listed(owner)) continue;
      if (!statement.is_cascade) {
        throw SqlException(
            {.sqlstate = sqlstate::kFeatureNotSupported,
             .message = "cannot truncate a table referenced in a foreign key constraint",
             .detail = fmt::format("Table \"{}\" references \"{}\".", owner.name, table.name),
             .hint =
                 fmt::format("Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                             owner.name)});
      }
      editor.send_notice(fmt::format("truncate cascades to table \"{}\"", owner.name));
      tables.push_back(&owner);
    }
  }
  const auto fire_triggers = [&](TriggerTiming timing) {
    editor.flush_changes();
    for (const TableDefinition* table : tables)
      fire_truncate_triggers(*table, timing, editor.get_context());
  };
  fire_triggers(TriggerTiming::kBefore);
  editor.reload_edited_tables();
  log_truncation(tables, {{}, statement.is_cascade, statement.is_restart_identity},
                 editor.open_reader(), editor.get_access());
  for (TableDefinition* truncated : tables) {
    TableDefinition& table = *truncated;
    replace_trees(editor.get_access(), table);
    if (!statement.is_restart_identity) continue;
    for (const ObjectId sequence_id : table.owned_sequence_ids) {
      SequenceDefinition& sequence = editor.edit_sequence(sequence_id);
      restart_sequence(editor.get_access(), sequence, sequence.start);
      if (DistributionContext* distribution = editor.get_context().distribution) {
        distribution->restarted_counter_ids.push_back(sequence.counter_id);
        replace_bound_counter(sequence, editor.get_access());
        reset_sequence_bound(sequence, sequence.start, editor.get_access());
      }
    }
  }
  fire_triggers(TriggerTiming::kAfter);
}

}  // namespace holdfast::sql
