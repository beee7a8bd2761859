#include "sql/distribution/row_forwarding.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/scoped_assignment.h"
#include "sql/catalog/index_versions.h"
#include "sql/catalog/standard_functions.h"
#include "sql/ddl/index_rebuild.h"
#include "sql/distribution/pair_fence.h"
#include "sql/executor/foreign_key_enforcer.h"
#include "sql/executor/index_catch_up.h"

namespace holdfast::sql {
namespace {

ShardNumber find_row_shard(const TableDefinition& table, std::span<const Value> row) {
  return hash_shard_key(row[get_column_index(table.shard_column)]);
}

// Returns the map that decides where the step writes the rows of `shard`.
const ShardMap& lock_shard_if_owned(ShardNumber shard, const ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  if (!distribution.is_origin()) return distribution.lock_shard(shard, context);
  const ShardMap& map = distribution.get_step_map(context);
  return map.get_owner(shard) == distribution.get_own_pair()
             ? distribution.lock_shard(shard, context)
             : map;
}

// The rows of a copied `table` without a primary key are in the order of their insertion if one
// pair numbers them. That yields to a shard key which has selected another pair.
void keep_insertion_order(const TableDefinition& table, DistributionContext& distribution) {
  if (table.find_primary_key() == nullptr && distribution.is_origin() && !distribution.is_copying &&
      !distribution.is_redirected())
    distribution.require_pair(kFirstPair);
}

void apply_copied_change(const RowChange& change, const Row& new_row, TableWriter& writer,
                         DataAccess& access) {
  const TableDefinition& table = writer.get_table();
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
    writer.update_completed_row(*change.old_key, old_row, new_row);
  } else {
    writer.delete_row(*change.old_key, old_row);
  }
}

void send_change(std::optional<PairIndex> pair, const TableDefinition& table, RowChange change,
                 ExecutionContext& context) {
  change.layout_hash = hash_unverified_layout(table, context);
  if (context.caller == nullptr) change.line_number = context.distribution->copy_line_number;
  context.distribution->add_row_change(pair, change, context);
}

}  // namespace

void route_copy_piece(const TableDefinition& table, bool is_last, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  distribution.has_later_rows = !is_last;
  distribution.copy_table_id = table.id;
  if (table.shard_column == 0) keep_insertion_order(table, distribution);
}

bool route_insertion(const TableDefinition& table, std::span<const Value> row,
                     const RowChange& change, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  if (table.shard_column != 0 && !distribution.is_in_ddl()) {
    const ShardNumber shard = find_row_shard(table, row);
    const ShardMap& map = lock_shard_if_owned(shard, context);
    const PairIndex owner = map.get_owner(shard);
    if (owner == distribution.get_own_pair()) return true;
    if (distribution.subtransaction_depth > 0 || !distribution.is_origin())
      distribution.require_owner(shard, map);
    context.access.abandon_write_list();
    send_change(owner, table, change, context);
    return false;
  }
  forward_change(table, row, change, context);
  return true;
}

// Each pair has its own range of ids, so that no two rows have the same ctid. DDL fills each copy
// of a copied table separately, with equal ids.
std::int64_t make_row_id(const TableDefinition& table, std::int64_t row_number,
                         const ExecutionContext& context) {
  const DistributionContext& distribution = *context.distribution;
  if (table.shard_column == 0 && distribution.is_in_ddl()) return row_number;
  return to_integer(distribution.get_own_pair()) * (kMaxRowNumber + 1) + row_number;
}

void require_row_owner(const TableDefinition& table, std::span<const Value> row,
                       ExecutionContext& context) {
  if (table.shard_column == 0) return;
  const ShardNumber shard = find_row_shard(table, row);
  context.distribution->require_owner(shard, lock_shard_if_owned(shard, context));
}

void forward_change(const TableDefinition& table, std::span<const Value> new_row,
                    const RowChange& change, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  if (table.shard_column != 0) {
    if (new_row.empty()) return;
    const ShardNumber shard = find_row_shard(table, new_row);
    if (distribution.lock_shard(shard, context).get_owner(shard) == distribution.get_own_pair())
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
  if (!change.old_key) keep_insertion_order(table, distribution);
  context.access.abandon_write_list();
  if (distribution.lock_pair_list(context)) send_change(std::nullopt, table, change, context);
}

bool forwards_copied_changes(const ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  return !context.is_applying_rows && distribution.is_origin() && !distribution.is_in_ddl() &&
         distribution.lock_pair_list(context);
}

void forward_action_progress(const ActionProgress& progress, const ExecutionContext& context) {
  const std::string value = encode_value(progress);
  context.distribution->add_row_change(std::nullopt, {.table_id = kNoObject, .new_value = value},
                                       context);
}

WritePlanPtr open_written_table(ObjectId table_id, ExecutionContext& context) {
  // The origin's lock on its own copy of the table excludes DDL, which may still be prepared here.
  lock_table(context.access, table_id, LockMode::kRowExclusive);
  const TablePtr table = CatalogReader(context).find_table(table_id);
  if (!table) throw_concurrent_change("a table of the statement");
  if (has_outdated_object(*table)) rebuild_outdated_indexes({&table_id, 1}, context);
  CatalogReader catalog(context);
  WritePlanPtr plan =
      bind_write_plan(catalog.find_table(table_id), {get_function_registry(), catalog, context});
  catch_up_new_indexes(context);
  return plan;
}

TableWriter& TableWriters::get_writer(ObjectId table_id) {
  std::optional<TableWriter>& writer = writers_[table_id];
  if (!writer)
    writer.emplace(open_written_table(table_id, runtime_.get_context()), runtime_, foreign_keys_);
  return *writer;
}

Row decode_new_row(const RowChange& change, const TableWriter& writer) {
  check_layout(writer.get_table(), change.layout_hash);
  Row row(writer.get_table().columns.size());
  if (change.new_key) writer.get_row_format().decode_row(*change.new_key, change.new_value, row);
  return row;
}

void check_origin_has_fired_triggers(const WritePlan& plan, TriggerEvent event) {
  const auto has_event = [&](const BoundTrigger& trigger) {
    return trigger.definition->has_event(event);
  };
  if (plan.table->shard_column == 0 || event == TriggerEvent::kInsert ||
      std::ranges::none_of(plan.triggers, has_event))
    return;
  throw_not_distributable(
      fmt::format("a foreign key action of a copied table that fires a trigger of table \"{}\"",
                  plan.table->name),
      "Change the referencing rows first.");
}

struct RowBatchApplier::OpenStatement {
  explicit OpenStatement(ExecutionContext& context) : runtime(context) {}

  StatementRuntime runtime;
  ForeignKeyEnforcer foreign_keys{runtime};
  TableWriters writers{runtime, &foreign_keys};
  std::set<TreeId> used_ids;
};

RowBatchApplier::RowBatchApplier(ExecutionContext& context, OperationResult& result)
    : context_(context), result_(result) {}

RowBatchApplier::~RowBatchApplier() = default;

void RowBatchApplier::apply_batch(const RowBatch& batch) {
  const ScopedAssignment applying(context_.is_applying_rows, true);
  const ScopedAssignment role(context_.role_id, batch.role_id);
  const ScopedAssignment user_name(context_.user_name, std::string_view(batch.user_name));
  context_.distribution->copy_table_id = batch.copy_table_id;
  std::unique_ptr<OpenStatement>& statement = statements_by_depth_[batch.nesting_depth];
  if (!statement) statement = std::make_unique<OpenStatement>(context_);
  if (batch.defers_self_references) statement->foreign_keys.defer_self_references();
  RowBatch returned_batch{
      .role_id = batch.role_id, .user_name = batch.user_name, .copy_table_id = batch.copy_table_id};
  const TablePtr copy_table = batch.copy_table_id != kNoObject
                                  ? CatalogReader(context_).find_table(batch.copy_table_id)
                                  : nullptr;
  for (Decoder decoder(batch.changes); !decoder.is_at_end();
       statement->runtime.check_interrupts()) {
    const auto change = decoder.read_value<RowChange>();
    if (change.table_id == kNoObject) {
      const std::vector<TreeId> used_ids =
          statement->foreign_keys.apply_progress(decode_value<ActionProgress>(change.new_value));
      statement->used_ids.insert(used_ids.begin(), used_ids.end());
      continue;
    }
    try {
      apply_change(change, statement->writers.get_writer(change.table_id), returned_batch);
    } catch (SqlException& exception) {
      if (change.line_number > 0 && copy_table) {
        exception.get_error().context =
            fmt::format("COPY {}, line {}", copy_table->name, change.line_number);
      }
      throw;
    }
  }
  if (!returned_batch.changes.empty())
    result_.returned_operations.emplace_back(std::move(returned_batch));
  if (batch.ends_statement) finish_statement(batch.nesting_depth);
}

void RowBatchApplier::apply_change(const RowChange& change, TableWriter& writer,
                                   RowBatch& returned_batch) {
  DistributionContext& distribution = *context_.distribution;
  const Row row = decode_new_row(change, writer);
  if (writer.get_table().shard_column == 0) {
    DistributionContext::lock_any_shard(context_);  // For its foreign key actions.
    return apply_copied_change(change, row, writer, context_.access);
  }
  const ShardNumber shard = find_row_shard(writer.get_table(), row);
  const ShardMap& map = distribution.lock_shard(shard, context_);
  if (const PairIndex owner = map.get_owner(shard); owner == distribution.get_own_pair()) {
    writer.insert_completed_row({}, row);  // Each pair numbers its rows without a primary key.
  } else if (distribution.is_origin()) {
    distribution.add_row_change(owner, change, context_);
  } else {
    append_encoded(returned_batch.changes, change);
    result_.map_version = map.version;
  }
}

std::vector<TreeId> RowBatchApplier::list_used_objects() const {
  std::vector<TreeId> ids;
  for (const auto& [depth, statement] : statements_by_depth_)
    ids.insert(ids.end(), statement->used_ids.begin(), statement->used_ids.end());
  return ids;
}

void RowBatchApplier::finish_statements() {
  while (!statements_by_depth_.empty()) finish_statement(statements_by_depth_.rbegin()->first);
}

void RowBatchApplier::finish_statement(std::uint32_t nesting_depth) {
  const ScopedAssignment applying(context_.is_applying_rows, true);
  statements_by_depth_.extract(nesting_depth).mapped()->foreign_keys.finish_statement();
}

}  // namespace holdfast::sql
