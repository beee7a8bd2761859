#include "sql/distribution/row_forwarding.h"

#include <fmt/core.h>

#include <map>

#include "common/scoped_assignment.h"
#include "sql/catalog/index_versions.h"
#include "sql/catalog/standard_functions.h"
#include "sql/ddl/index_rebuild.h"
#include "sql/executor/foreign_key_enforcer.h"
#include "sql/executor/table_writer.h"

namespace holdfast::sql {
namespace {

PairIndex find_row_owner(const TableDefinition& table, std::span<const Value> row,
                         const DistributionContext& distribution) {
  return distribution.find_owner(row[get_column_index(table.shard_column)]);
}

WritePlanPtr open_table(ObjectId table_id, ExecutionContext& context) {
  // The origin's lock on its own copy of the table excludes DDL, which may still be prepared here.
  lock_table(context.access, table_id, LockMode::kRowExclusive);
  const TablePtr table = CatalogReader(context).find_table(table_id);
  if (!table) throw_concurrent_change("a table of the statement");
  if (has_outdated_object(*table)) rebuild_outdated_indexes({&table_id, 1}, context);
  CatalogReader catalog(context);
  return bind_write_plan(catalog.find_table(table_id), {get_function_registry(), catalog, context});
}

void apply_change(const RowChange& change, TableWriter& writer, DataAccess& access) {
  const TableDefinition& table = writer.get_table();
  Row new_row(table.columns.size());
  if (change.new_key)
    writer.get_row_format().decode_row(*change.new_key, change.new_value, new_row);
  if (!change.old_key) return writer.insert_completed_row(*change.new_key, new_row);

  access.get_locks().lock_key(table.tree_id, *change.old_key,
                              change.new_key ? LockMode::kForNoKeyUpdate : LockMode::kForUpdate);
  const std::optional<Entry> entry =
      access.get_reader().read_entry(table.tree_id, *change.old_key, ReadMode::kCurrent);
  if (!entry) {
    throw_sql_error(sqlstate::kDataCorrupted,
                    fmt::format("the copies of table \"{}\" have different rows", table.name));
  }
  Row old_row(table.columns.size());
  writer.get_row_format().decode_row(*change.old_key, entry->value, old_row);
  if (change.new_key) {
    writer.update_row(*change.old_key, old_row, new_row, {});
  } else {
    writer.delete_row(*change.old_key, old_row);
  }
}

}  // namespace

bool route_insertion(const TableDefinition& table, std::span<const Value> row,
                     const RowChange& change, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  if (table.shard_column != 0 && !distribution.is_in_ddl() && distribution.is_origin()) {
    const PairIndex owner = find_row_owner(table, row, distribution);
    if (owner == distribution.get_own_pair()) return true;
    if (distribution.subtransaction_depth > 0) distribution.require_pair(owner);
    context.access.abandon_write_list();
    distribution.add_row_change(owner, change);
    return false;
  }
  forward_change(table, row, change, context);
  return true;
}

void require_row_owner(const TableDefinition& table, std::span<const Value> row,
                       ExecutionContext& context) {
  if (table.shard_column == 0) return;
  context.distribution->require_pair(find_row_owner(table, row, *context.distribution));
}

void forward_change(const TableDefinition& table, std::span<const Value> new_row,
                    const RowChange& change, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  if (table.shard_column != 0) {
    if (new_row.empty() ||
        find_row_owner(table, new_row, distribution) == distribution.get_own_pair())
      return;
    throw_not_distributable(
        fmt::format("changing the shard key of a row of table \"{}\"", table.name),
        "Delete the row, and insert it with the new key.");
  }
  // Each pair runs DDL itself.
  if (distribution.is_in_ddl())
    return distribution.add_copied_value(change.new_key.value_or(""), change.new_value);
  if (context.is_applying_rows) return;
  if (!distribution.is_origin()) {
    throw_not_distributable("a write to a copied table by a statement without a shard key");
  }
  if (distribution.subtransaction_depth > 0 && change.old_key &&
      !table.referencing_foreign_keys.empty()) {
    throw_not_distributable("changing a referenced copied table in a block with EXCEPTION");
  }
  // One pair numbers the rows of a table that has no primary key.
  if (!change.old_key && table.find_primary_key() == nullptr) distribution.require_pair(kFirstPair);
  context.access.abandon_write_list();
  distribution.add_row_change(std::nullopt, change);
}

void apply_row_batch(const RowBatch& batch, ExecutionContext& context) {
  const ScopedAssignment applying(context.is_applying_rows, true);
  StatementRuntime runtime(context);
  ForeignKeyEnforcer foreign_keys(runtime);
  std::map<ObjectId, std::optional<TableWriter>> writers;
  for (Decoder decoder(batch.changes); !decoder.is_at_end(); runtime.check_interrupts()) {
    const auto change = decoder.read_value<RowChange>();
    std::optional<TableWriter>& writer = writers[change.table_id];
    if (!writer) writer.emplace(open_table(change.table_id, context), runtime, &foreign_keys);
    apply_change(change, *writer, context.access);
  }
  foreign_keys.finish_statement();
}

}  // namespace holdfast::sql
