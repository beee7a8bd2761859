#include "sql/distribution/pair_repair.h"

#include <fmt/core.h>

#include "common/scoped_assignment.h"
#include "sql/catalog/partitions.h"
#include "sql/distribution/distributed_tables.h"
#include "sql/distribution/map_changes.h"
#include "sql/distribution/pair_fence.h"
#include "sql/distribution/row_forwarding.h"
#include "sql/distribution/shared_state.h"
#include "sql/executor/foreign_key_enforcer.h"
#include "sql/executor/table_scanner.h"
#include "sql/types/key_encoding.h"

namespace holdfast::sql {
namespace {

// Waits for the writers of each table, which may still be prepared.
std::vector<TablePtr> lock_all_tables(LockMode mode, ExecutionContext& context) {
  std::vector<TablePtr> tables = CatalogReader(context.access, ReadMode::kLocking).list_tables();
  std::erase_if(tables, [](const TablePtr& table) {
    return table->kind != RelationKind::kTable || table->tree_id < kFirstUserTree;
  });
  for (const TablePtr& table : tables) lock_table(context.access, table->id, mode);
  return tables;
}

void delete_all_rows(const TableDefinition& table, ExecutionContext& context) {
  const ScopedAssignment applying(context.is_applying_rows, true);
  StatementRuntime runtime(context);
  TableWriter writer(open_written_table(table.id, context), runtime, nullptr);
  for (TableScanner scanner(table, context.access, ReadMode::kLatest); scanner.read_next();)
    writer.delete_row(scanner.get_key(), scanner.get_row());
}

// This pair may have numbered rows in the commits that it has lost.
void advance_row_counter(const TableDefinition& table, ExecutionContext& context) {
  const std::int64_t first_id = make_row_id(table, 0, context);
  const auto make_key = [&](std::int64_t row_number) {
    std::string key;
    append_key_value(key, TypeId::kInt8, Value::from_integer(first_id + row_number));
    return key;
  };
  Scanner scanner(context.access.get_reader(), table.tree_id,
                  {make_key(context.access.get_reader().get_counter(table.tree_id).value_or(0)),
                   make_key(kMaxRowNumber)},
                  ScanDirection::kBackward, ReadMode::kLatest);
  const Entry* entry = scanner.read_next();
  if (entry == nullptr) return;
  std::string_view key = entry->key;
  const Value row_id = read_key_value(key, TypeId::kInt8);
  context.access.get_writer().set_counter(table.tree_id, row_id.get_integer() - first_id);
}

// The lost commits may have deleted a copied row together with the rows that referenced it here.
void validate_references(const TableDefinition& table, CatalogReader& catalog,
                         ExecutionContext& context) {
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    const TablePtr referenced_table = catalog.find_table(key.referenced_table_id);
    if (!key.is_validated || referenced_table->shard_column != 0) continue;
    StatementRuntime runtime(context);
    ForeignKeyEnforcer(runtime).validate_table(table, key, *referenced_table);
  }
}

// Returns whether the last table of `copy` has no further rows.
bool take_rows(RepairCopy& copy, ExecutionContext& context, std::string& changes) {
  const TablePtr table = CatalogReader(context).find_table(copy.table_ids.back());
  Scanner scanner(context.access.get_reader(), table->tree_id, {std::exchange(copy.next_key, {})},
                  ScanDirection::kForward, ReadMode::kLatest);
  while (const Entry* entry = scanner.read_next()) {
    if (is_round_full(changes, *entry)) {
      copy.next_key = entry->key;
      return false;
    }
    append_encoded(changes, RowChange{table->id, std::nullopt, entry->key, entry->value});
  }
  return true;
}

bool is_writing_action(ReferentialAction action) {
  return action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict;
}

// Adds the copied `table`, and those that foreign key actions may write after a write of it.
void add_written_copies(const TablePtr& table, CatalogReader& catalog,
                        std::map<ObjectId, TablePtr>& copies) {
  if (!is_copied_table(*table) || !copies.emplace(table->id, table).second) return;
  for (const ForeignKeyReference& reference : list_row_references(*table, catalog)) {
    const TablePtr referencing_table = catalog.find_table(reference.table_id);
    const ForeignKeyDefinition* key =
        referencing_table ? referencing_table->find_foreign_key(reference.constraint_id) : nullptr;
    if (key == nullptr || !(is_writing_action(key->on_update) || is_writing_action(key->on_delete)))
      continue;
    for (const TablePtr& member : list_hierarchy(referencing_table, catalog))
      add_written_copies(member, catalog, copies);
  }
}

}  // namespace

void start_pair_repair(PairIndex pair, PairIndex source, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  const auto check_pairs = [&](const ShardMap& map) {
    if (pair == source || !map.has_state(source, PairState::kActive) ||
        !map.has_state(pair, PairState::kActive)) {
      throw_invalid_map_change(fmt::format("pairs {} and {} are not two active pairs",
                                           to_integer(pair) + 1, to_integer(source) + 1));
    }
  };
  check_pairs(distribution.get_step_map(context));
  distribution.require_pair(source);
  RepairStart start{source, is_pair_verified(context.access), lock_shard_map(context), {}};
  check_pairs(start.map);
  for (const TablePtr& table : CatalogReader(context).list_tables()) {
    if (!is_copied_table(*table)) continue;
    lock_table(context.access, table->id, LockMode::kShare);
    start.tables[table->id] = {hash_definition(*table, context.access),
                               hash_rows(*table, context.access)};
  }
  distribution.add_operation(pair, std::move(start));
}

void run_operation(const RepairStart& start, ExecutionContext& context) {
  DataAccess& access = context.access;
  const PairIndex own_pair = context.distribution->get_own_pair();
  // It would become equal to the source, which could then serve beside pairs that differ.
  if (!start.is_source_verified && is_pair_verified(access)) {
    throw_invalid_map_change(fmt::format(
        "pair {} may have lost changes, and cannot be the source for pair {}, which has not",
        to_integer(start.source) + 1, to_integer(own_pair) + 1));
  }
  if (lock_shard_map(context).version > start.map.version) {
    throw_invalid_map_change(fmt::format("pair {} has a later shard map than pair {}",
                                         to_integer(own_pair) + 1, to_integer(start.source) + 1));
  }
  if (start.map.version > 0) replace_shard_map(start.map, context);
  RepairCopy copy{own_pair, {}, {}};
  for (const TablePtr& table : lock_all_tables(LockMode::kAccessExclusive, context)) {
    if (table->shard_column != 0) {
      delete_foreign_rows(*table, start.map, context);
      continue;
    }
    const auto hashes = start.tables.find(table->id);
    if (hashes == start.tables.end() ||
        hashes->second.definition_hash != hash_definition(*table, access) ||
        hashes->second.row_hash == hash_rows(*table, access))
      continue;
    delete_all_rows(*table, context);
    copy.table_ids.push_back(table->id);
  }
  if (!copy.table_ids.empty()) context.distribution->add_operation(start.source, std::move(copy));
}

void run_operation(RepairCopy copy, ExecutionContext& context) {
  RepairedRows rows;
  while (!copy.table_ids.empty() && take_rows(copy, context, rows.changes))
    copy.table_ids.pop_back();
  rows.is_last = copy.table_ids.empty();
  context.distribution->add_operation(copy.pair, std::move(rows));
  if (!copy.table_ids.empty()) context.distribution->set_continuation(std::move(copy));
}

void run_operation(const RepairedRows& rows, ExecutionContext& context) {
  StatementRuntime runtime(context);
  TableWriters writers(runtime, nullptr);
  for (Decoder decoder(rows.changes); !decoder.is_at_end(); runtime.check_interrupts()) {
    const auto change = decoder.read_value<RowChange>();
    TableWriter& writer = writers.get_writer(change.table_id);
    writer.insert_completed_row(*change.new_key, decode_new_row(change, writer));
  }
  if (!rows.is_last) return;
  context.access.advance_command();
  CatalogReader catalog(context);
  for (const TablePtr& table : catalog.list_tables()) {
    if (is_copied_table(*table) && table->find_primary_key() == nullptr)
      advance_row_counter(*table, context);
    if (table->shard_column != 0 && !table->is_partitioned())
      validate_references(*table, catalog, context);
  }
}

void compare_read_copies(std::span<const TableLock> locks, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  if (!distribution.is_origin() || distribution.is_committing || locks.empty() ||
      (distribution.is_known_verified() && locks.size() == 1) || !is_comparison_disabled(context))
    return;
  std::map<ObjectId, TablePtr> copies;
  std::map<ObjectId, TablePtr> written_copies;
  bool has_distributed_table = false;
  CatalogReader catalog(context);
  for (const TableLock& lock : locks) {
    const TablePtr table = catalog.find_table(lock.table_id);
    has_distributed_table |= table && table->shard_column != 0;
    if (!table || !is_copied_table(*table)) continue;
    if (lock.mode == LockMode::kAccessShare) copies.emplace(table->id, table);
    // A write sends whole rows of this pair's copy to the others.
    if (lock.mode == LockMode::kRowExclusive && !is_pair_verified(context.access))
      add_written_copies(table, catalog, written_copies);
  }
  copies.merge(written_copies);
  if (copies.empty() || (!has_distributed_table && is_pair_verified(context.access))) return;
  if (context.concurrency_mode != ConcurrencyMode::kTwoPhaseLocking &&
      !distribution.has_global_snapshot)
    distribution.require_locks();
  TableComparison comparison;
  for (const auto& [table_id, table] : copies) {
    comparison.layout_hashes[table_id] = hash_unverified_layout(*table, context).value();
    comparison.row_hashes[table_id] = hash_rows(*table, context.access);
  }
  distribution.add_operation(std::move(comparison), context);
}

void run_operation(const TableComparison& comparison, ExecutionContext& context) {
  for (const auto& [table_id, hash] : comparison.layout_hashes) {
    const TablePtr table = CatalogReader(context).find_table(table_id);
    check_layout(table ? *table : TableDefinition{.name = std::to_string(to_integer(table_id))},
                 hash);
    const auto row_hash = comparison.row_hashes.find(table_id);
    if (row_hash == comparison.row_hashes.end() ||
        row_hash->second == hash_rows(*table, context.access))
      continue;
    throw SqlException(
        {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
         .message = fmt::format("the copies of table \"{}\" have different rows", table->name),
         .hint = "Call holdfast_repair_pair() first, or connect to each pair by its name."});
  }
}

}  // namespace holdfast::sql
