#include "sql/executor/foreign_key_enforcer.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/encoding.h"
#include "sql/catalog/harmless_changes.h"
#include "sql/catalog/standard_functions.h"
#include "sql/distribution/distribution_context.h"
#include "sql/executor/constraint_errors.h"
#include "sql/executor/exclusion_check.h"
#include "sql/executor/fixed_snapshot.h"
#include "sql/executor/foreign_key_lookup.h"
#include "sql/executor/index_catch_up.h"
#include "sql/executor/object_use_scope.h"
#include "sql/executor/row_locking.h"
#include "sql/executor/table_scanner.h"
#include "sql/executor/table_writer.h"
#include "sql/types/comparison.h"
#include "sql/types/type_modifier.h"

namespace holdfast::sql {
namespace {

// Beyond this many queued checks, a reference is checked at once and queued only if that fails.
// That bounds the memory of a bulk load. It is safe because the statement's own removal of the
// referenced row is checked from the other side.
constexpr std::size_t kMaxQueuedCheckCount = 1024;

// Some of the keys that a validation has looked up, in bounded memory.
class FoundKeySet {
 public:
  // Returns false only if `columns` of `row` were added before.
  bool add_key(std::span<const Value> row, std::span<const ColumnNumber> columns) {
    bytes_.clear();
    for (const ColumnNumber number : columns)
      append_stored_value(bytes_, row[get_column_index(number)]);
    if (bytes_.size() > kMaxEncodedSize) return true;
    return keys_.size() < kMaxKeyCount ? keys_.insert(bytes_).second : !keys_.contains(bytes_);
  }

 private:
  static constexpr std::size_t kMaxEncodedSize = 64;
  static constexpr std::size_t kMaxKeyCount = 100'000;

  std::string bytes_;
  absl::flat_hash_set<std::string> keys_;
};

std::size_t count_nulls(std::span<const Value> key) {
  return static_cast<std::size_t>(std::ranges::count_if(key, &Value::is_null));
}

bool needs_referenced_row(const ForeignKeyDefinition& foreign_key, std::span<const Value> key) {
  return foreign_key.is_match_full ? count_nulls(key) < key.size() : count_nulls(key) == 0;
}

bool are_columns_equal(const TableDefinition& table, std::span<const ColumnNumber> columns,
                       std::span<const Value> left_row, std::span<const Value> right_row) {
  return std::ranges::all_of(columns, [&](ColumnNumber number) {
    const std::size_t index = get_column_index(number);
    return compare_values(table.columns[index].type_id, left_row[index], right_row[index]) == 0;
  });
}

// Unlike are_columns_equal, tells 5 from 5.00.
bool are_columns_identical(std::span<const ColumnNumber> columns, std::span<const Value> left_row,
                           std::span<const Value> right_row) {
  return std::ranges::all_of(columns, [&](ColumnNumber number) {
    std::string left_bytes;
    std::string right_bytes;
    append_stored_value(left_bytes, left_row[get_column_index(number)]);
    append_stored_value(right_bytes, right_row[get_column_index(number)]);
    return left_bytes == right_bytes;
  });
}

Row read_key(std::string_view& subject, const ForeignKeyDefinition& foreign_key) {
  Row key(foreign_key.columns.size());
  for (Value& value : key) read_stored_value(subject, value);
  return key;
}

Value cast_for_assignment(const Value& value, TypeId source_type, const ColumnDefinition& column,
                          ExecutionContext& context) {
  if (value.is_null()) return value;
  const std::optional<Cast> cast =
      get_function_registry().find_cast(source_type, column.type_id, CastContext::kAssignment);
  const Value cast_value =
      cast && cast->function != nullptr
          ? cast->function->evaluate({&value, 1}, {{&source_type, 1}, column.type_id, &context})
          : value;
  return apply_type_modifier(column.type_id, column.type_modifier, cast_value);
}

// An action writes by the latest definition, and its transaction reads by that of its snapshot.
void check_snapshot_definition(ObjectId table_id, const ExecutionContext& context) {
  CatalogReader catalog(context.access, ReadMode::kSnapshot);
  const TablePtr table = catalog.find_table(table_id);
  const TablePtr latest_table =
      CatalogReader(context.access, ReadMode::kLatest).find_table(table_id);
  // An action maintains only the latest indexes, but later queries read those of the snapshot.
  const auto is_dropped = [&](const IndexDefinition& index) {
    return latest_table->find_index(index.id) == nullptr;
  };
  if (!table || std::ranges::any_of(table->indexes, is_dropped) ||
      !has_only_harmless_changes(catalog.get_read_set(), context, [](ObjectId) { return true; }))
    throw_concurrent_definition_change();
}

[[noreturn]] void throw_missing_referenced_row(const TableDefinition& table,
                                               const ForeignKeyDefinition& foreign_key,
                                               const TableDefinition& referenced_table,
                                               std::span<const Value> key,
                                               const ExecutionContext& context) {
  throw_table_error(
      table,
      {.sqlstate = sqlstate::kForeignKeyViolation,
       .message =
           fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                       table.name, foreign_key.name),
       .detail = count_nulls(key) > 0
                     ? "MATCH FULL does not allow mixing of null and nonnull key values."
                     : fmt::format("{} is not present in table \"{}\".",
                                   describe_column_key(table, foreign_key.columns, key, context),
                                   referenced_table.name),
       .constraint_name = foreign_key.name});
}

}  // namespace

// The latest definition of a table. It is kept between statements and revalidated in each.
struct ForeignKeyEnforcer::OpenTable {
  TablePtr definition;
  RowFormat format;
  CatalogReadSet read_set;
  WritePlanPtr write_plan;  // These two are for referential actions.
  std::unique_ptr<TableWriter> writer;
  std::uint64_t locked_statement_number = 0;
  bool has_caught_up = false;  // In that statement.
  LockMode lock_mode = LockMode::kAccessShare;
  PartitionSelector selector{*definition};
};

struct ForeignKeyEnforcer::Constraint {
  std::shared_ptr<OpenTable> referencing;
  std::shared_ptr<OpenTable> referenced;
  const TableDefinition& table;
  const TableDefinition& referenced_table;
  const ForeignKeyDefinition& foreign_key;
};

ForeignKeyEnforcer::ForeignKeyEnforcer(StatementRuntime& runtime)
    : runtime_(runtime), pending_actions_(runtime), pending_checks_(runtime) {}

ForeignKeyEnforcer::~ForeignKeyEnforcer() = default;

void ForeignKeyEnforcer::record_write(const WritePlan& plan, std::span<const Value> old_row,
                                      std::string_view new_key, std::span<const Value> new_row,
                                      bool checks_all_references) {
  if (runtime_.get_context().session.get_replication_role() != ReplicationRole::kOrigin) return;
  const std::size_t previous_action_count = pending_actions_.get_row_count();
  if (!old_row.empty()) {
    for (const BoundForeignKey& foreign_key : plan.referencing_foreign_keys) {
      // The origin has checked the rows of a copied table, and sends what its actions change.
      if (runtime_.get_context().is_applying_rows &&
          foreign_key.referencing_table->shard_column == 0)
        continue;
      record_removed_key(foreign_key, old_row, new_row);
    }
  }
  for (const BoundForeignKey& foreign_key : plan.foreign_keys) {
    if (new_row.empty()) break;
    if (old_row.empty() || checks_all_references ||
        !are_columns_equal(*plan.table, foreign_key.definition->columns, old_row, new_row)) {
      record_reference(foreign_key, new_key, new_row,
                       old_row.empty() ? pending_actions_ : pending_checks_);
    }
  }
  triggers_.record_actions(previous_action_count, pending_actions_.get_row_count());
}

void ForeignKeyEnforcer::record_reference(const BoundForeignKey& foreign_key, std::string_view key,
                                          std::span<const Value> row, RowBuffer& queue) {
  const ForeignKeyDefinition& definition = *foreign_key.definition;
  const Row referenced_key = extract_columns(row, definition.columns);
  if (!needs_referenced_row(definition, referenced_key)) return;
  if (queue.get_row_count() >= kMaxQueuedCheckCount && count_nulls(referenced_key) == 0 &&
      !is_constraint_deferred(definition, runtime_.get_access())) {
    const std::shared_ptr<OpenTable> referenced =
        open_table(definition.referenced_table_id, LockMode::kRowShare);
    if (referenced && lock_reference(*referenced->definition, definition, referenced_key)) {
      return;
    }
  }
  schedule_check(definition,
                 {.table_id = foreign_key.referencing_table->id,
                  .constraint_id = definition.id,
                  .kind = ForeignKeyCheck::Kind::kReferencingRow,
                  .tree_id = foreign_key.referencing_table->tree_id,
                  .subject = std::string(key)},
                 queue);
}

void ForeignKeyEnforcer::record_removed_key(const BoundForeignKey& foreign_key,
                                            std::span<const Value> old_row,
                                            std::span<const Value> new_row) {
  const ForeignKeyDefinition& definition = *foreign_key.definition;
  const bool is_update = !new_row.empty();
  if (is_update && are_columns_identical(definition.referenced_columns, old_row, new_row)) return;
  // has_changed_since_snapshot() would abandon the list only after all rows were written.
  if (runtime_.get_concurrency_mode() == ConcurrencyMode::kTransactionSnapshot)
    runtime_.get_access().abandon_write_list();
  ForeignKeyCheck check{
      .table_id = foreign_key.referencing_table->id,
      .constraint_id = definition.id,
      .kind = is_update ? ForeignKeyCheck::Kind::kUpdatedKey : ForeignKeyCheck::Kind::kDeletedKey};
  for (const ColumnNumber number : definition.referenced_columns) {
    if (old_row[get_column_index(number)].is_null()) return;
    append_stored_value(check.subject, old_row[get_column_index(number)]);
  }
  for (const ColumnNumber number : definition.referenced_columns) {
    if (is_update) append_stored_value(check.subject, new_row[get_column_index(number)]);
  }
  if ((is_update ? definition.on_update : definition.on_delete) == ReferentialAction::kNoAction) {
    schedule_check(definition, check, pending_actions_);
  } else {
    pending_actions_.append_row(encode_value(check));
  }
}

void ForeignKeyEnforcer::schedule_check(const ForeignKeyDefinition& foreign_key,
                                        const ForeignKeyCheck& check, RowBuffer& queue) {
  if (is_constraint_deferred(foreign_key, runtime_.get_access()) ||
      (defers_self_references_ && check.table_id == foreign_key.referenced_table_id)) {
    store_deferred_check(check, runtime_.get_access());
  } else {
    queue.append_row(encode_value(check));
  }
}

void ForeignKeyEnforcer::record_possible_conflict(const TableDefinition& table,
                                                  const IndexDefinition& index,
                                                  std::string_view entry_key) {
  const ForeignKeyCheck check{table.id, index.constraint_id, ForeignKeyCheck::Kind::kIndexEntry,
                              index.tree_id, std::string(entry_key)};
  if (is_constraint_deferred(index, runtime_.get_access())) {
    store_deferred_check(check, runtime_.get_access());
  } else {
    pending_checks_.append_row(encode_value(check));
  }
}

void ForeignKeyEnforcer::check_index_entry(const ForeignKeyCheck& check) {
  const std::shared_ptr<OpenTable> table = open_table(check.table_id, LockMode::kRowShare);
  if (!table) return;
  // An index with another tree has been rebuilt, which has checked all of its entries.
  for (const IndexDefinition& index : table->definition->indexes) {
    if (index.tree_id == check.tree_id && runtime_.get_access().get_reader().read_entry(
                                              check.tree_id, check.subject, ReadMode::kCurrent)) {
      check_exclusion(*table->definition, index, check.subject, runtime_.get_context(),
                      EntryState::kStored);
    }
  }
}

void ForeignKeyEnforcer::finish_statement() {
  // The queued events and actions hold rows and keys of the tables that earlier actions wrote.
  ObjectUseScope written_tables(runtime_.get_context());
  triggers_.queue_statement_events();
  if (pending_actions_.get_row_count() + pending_checks_.get_row_count() > 0) {
    runtime_.get_access().advance_command();
    // An action may queue further actions.
    for (std::size_t index = 0; index < pending_actions_.get_row_count(); ++index) {
      // A trigger may have changed the definition of an open table.
      if (triggers_.fire_events(index)) {
        ++statement_number_;
        runtime_.get_access().advance_command();
      }
      run_action(decode_value<ForeignKeyCheck>(pending_actions_.get_row(index)), written_tables);
      triggers_.queue_statement_events();
    }
    for (std::size_t index = 0; index < pending_checks_.get_row_count(); ++index) {
      run_check(decode_value<ForeignKeyCheck>(pending_checks_.get_row(index)));
    }
    pending_actions_.clear();
    pending_checks_.clear();
    revalidated_constraint_ids_.clear();
  }
  ++statement_number_;
  if (const ExecutionContext& context = runtime_.get_context(); context.distribution != nullptr)
    context.distribution->end_statement(context);
  triggers_.finish_statement();
}

std::shared_ptr<ForeignKeyEnforcer::OpenTable> ForeignKeyEnforcer::open_table(ObjectId table_id,
                                                                              LockMode mode) {
  std::shared_ptr<OpenTable>& table = open_tables_[table_id];
  if (table && table->locked_statement_number == statement_number_ &&
      is_at_least(table->lock_mode, mode)) {
    return table;
  }
  DataAccess& access = runtime_.get_access();
  lock_table(access, table_id, mode);
  if (!table || !table->read_set.is_current(access, ReadMode::kLatest)) {
    table.reset();
    CatalogReader reader(runtime_.get_context(), ReadMode::kLatest);
    const TablePtr definition = reader.find_table(table_id);
    if (!definition) return nullptr;
    table = std::make_shared<OpenTable>(
        OpenTable{definition, RowFormat(*definition), reader.get_read_set()});
  }
  table->locked_statement_number = statement_number_;
  table->lock_mode = mode;
  table->has_caught_up = false;
  return table;
}

std::optional<ForeignKeyEnforcer::Constraint> ForeignKeyEnforcer::open_constraint(
    const ForeignKeyCheck& check, LockMode mode) {
  const std::shared_ptr<OpenTable> table = open_table(check.table_id, mode);
  const ForeignKeyDefinition* foreign_key =
      table ? table->definition->find_foreign_key(check.constraint_id) : nullptr;
  if (foreign_key == nullptr) return std::nullopt;
  const std::shared_ptr<OpenTable> referenced =
      open_table(foreign_key->referenced_table_id, LockMode::kRowShare);
  if (!referenced) return std::nullopt;
  if (!std::exchange(table->has_caught_up, true)) catch_up_new_indexes(runtime_.get_context());
  return Constraint{table, referenced, *table->definition, *referenced->definition, *foreign_key};
}

TableWriter& ForeignKeyEnforcer::get_writer(OpenTable& table) {
  if (!table.writer) {
    CatalogReader reader(runtime_.get_access(), ReadMode::kLatest);
    table.write_plan = bind_write_plan(table.definition,
                                       {get_function_registry(), reader, runtime_.get_context()});
    table.writer = std::make_unique<TableWriter>(table.write_plan, runtime_, this);
    table.read_set.merge_entries(reader.get_read_set());
  }
  return *table.writer;
}

bool ForeignKeyEnforcer::find_referenced_row(const TableDefinition& table,
                                             const ForeignKeyDefinition& foreign_key,
                                             std::span<const Value> key, RowLookup look_up) {
  if (!table.is_partitioned()) return look_up(table, foreign_key);
  Row key_values;
  for (const IndexKey& partition_key : table.partition_keys) {
    const auto& columns = foreign_key.referenced_columns;
    key_values.push_back(
        key[std::ranges::find(columns, partition_key.column_number) - columns.begin()]);
  }
  const std::optional<std::size_t> index =
      open_table(table.id, LockMode::kRowShare)->selector.select_partition(key_values);
  if (!index) return false;
  const TablePtr partition = open_table(table.children[*index].id, LockMode::kRowShare)->definition;
  ForeignKeyDefinition partition_key = foreign_key;
  partition_key.referenced_index_id =
      find_attached_index(*partition, foreign_key.referenced_index_id)->id;
  for (ColumnNumber& number : partition_key.referenced_columns)
    number = partition->get_column(table.get_column(number).name).number;
  return find_referenced_row(*partition, partition_key, key, look_up);
}

bool ForeignKeyEnforcer::lock_reference(const TableDefinition& table,
                                        const ForeignKeyDefinition& foreign_key,
                                        std::span<const Value> key) {
  return find_referenced_row(table, foreign_key, key,
                             [&](const auto& stored_table, const auto& definition) {
                               return lock_referenced_row(stored_table, definition, key, runtime_);
                             });
}

void ForeignKeyEnforcer::run_action(const ForeignKeyCheck& check, ObjectUseScope& written_tables) {
  if (check.kind == ForeignKeyCheck::Kind::kReferencingRow) return run_check(check);
  std::optional<Constraint> constraint = open_constraint(check, LockMode::kRowShare);
  if (!constraint) return;
  const bool is_update = check.kind == ForeignKeyCheck::Kind::kUpdatedKey;
  const ReferentialAction action =
      is_update ? constraint->foreign_key.on_update : constraint->foreign_key.on_delete;
  if (action == ReferentialAction::kNoAction) return run_check(check);
  if (action == ReferentialAction::kRestrict) return check_removed_key(*constraint, check);

  const std::optional<Constraint> writable = open_constraint(check, LockMode::kRowExclusive);
  if (!writable) return;
  const ForeignKeyDefinition& foreign_key = writable->foreign_key;
  std::string_view subject = check.subject;
  const Row old_key = read_key(subject, foreign_key);
  const Row new_key = is_update ? read_key(subject, foreign_key) : Row();
  const bool deletes_rows = action == ReferentialAction::kCascade && !is_update;
  TableWriter& writer = get_writer(*writable->referencing);
  written_tables.add_written_tables(*writable->referencing->write_plan);
  const auto compute_new_value = [&](std::size_t index) -> Value {
    if (action == ReferentialAction::kSetNull) return {};
    const ColumnNumber number = foreign_key.columns[index];
    if (action == ReferentialAction::kSetDefault) return writer.evaluate_default(number);
    return cast_for_assignment(
        new_key[index],
        writable->referenced_table.get_column(foreign_key.referenced_columns[index]).type_id,
        writable->table.get_column(number), runtime_.get_context());
  };

  writer.start_statement(deletes_rows ? TriggerEvent::kDelete : TriggerEvent::kUpdate,
                         foreign_key.columns);
  ReferencingRowScanner scanner(writable->table, writer.get_row_format(), foreign_key, old_key,
                                deletes_rows ? LockMode::kForUpdate : LockMode::kForNoKeyUpdate,
                                runtime_);
  bool has_written = false;
  for (; scanner.read_next(); has_written = true) {
    if (runtime_.get_concurrency_mode() == ConcurrencyMode::kTransactionSnapshot) {
      DataAccess& access = runtime_.get_access();
      if (access.get_reader().has_changed_since_snapshot(writable->table.tree_id,
                                                         scanner.get_row_key()))
        throw_concurrent_row_change(false);
      if (!has_written && !writable->referencing->read_set.is_current(access, ReadMode::kSnapshot))
        check_snapshot_definition(writable->table.id, runtime_.get_context());
    }
    if (deletes_rows) {
      if (writer.prepare_write(scanner.get_row_key(), scanner.get_row(), {}))
        writer.delete_row(scanner.get_row_key(), scanner.get_row());
      continue;
    }
    Row new_row = scanner.get_row();
    for (std::size_t index = 0; index < foreign_key.columns.size(); ++index) {
      new_row[get_column_index(foreign_key.columns[index])] = compute_new_value(index);
    }
    if (writer.prepare_write(scanner.get_row_key(), scanner.get_row(), new_row,
                             foreign_key.columns))
      writer.update_row(scanner.get_row_key(), scanner.get_row(), new_row, foreign_key.columns);
  }
  if (!has_written) return;
  writer.clear_values();
  runtime_.get_access().advance_command();
  // The default may be the removed key itself.
  if (action == ReferentialAction::kSetDefault) run_check(check);
}

void ForeignKeyEnforcer::run_check(const ForeignKeyCheck& check) {
  if (check.kind == ForeignKeyCheck::Kind::kIndexEntry) return check_index_entry(check);
  const std::optional<Constraint> constraint = open_constraint(check, LockMode::kRowShare);
  if (!constraint) return;
  if (check.kind == ForeignKeyCheck::Kind::kReferencingRow) {
    return check_referencing_row(*constraint, check);
  }
  // Unlike RESTRICT, NO ACTION accepts another row that has taken over the key.
  std::string_view subject = check.subject;
  const Row key = read_key(subject, constraint->foreign_key);
  const TableDefinition& referenced_table = constraint->referenced_table;
  if (find_referenced_row(referenced_table, constraint->foreign_key, key,
                          [&](const auto& stored_table, const auto& definition) {
                            return has_referenced_row(stored_table, definition, key,
                                                      runtime_.get_access(), ReadMode::kLatest);
                          })) {
    return;
  }
  check_removed_key(*constraint, check);
}

void ForeignKeyEnforcer::check_referencing_row(const Constraint& constraint,
                                               const ForeignKeyCheck& check) {
  const auto check_row = [&](std::span<const Value> row) {
    const Row key = extract_columns(row, constraint.foreign_key.columns);
    if (!needs_referenced_row(constraint.foreign_key, key)) return;
    if (count_nulls(key) > 0 ||
        !lock_reference(constraint.referenced_table, constraint.foreign_key, key)) {
      throw_missing_referenced_row(constraint.table, constraint.foreign_key,
                                   constraint.referenced_table, key, runtime_.get_context());
    }
  };
  DataAccess& access = runtime_.get_access();
  if (check.tree_id != constraint.table.tree_id) {
    // The table was rewritten since the check was deferred, so the row's key is unknown.
    if (!revalidated_constraint_ids_.insert(check.constraint_id).second) return;
    for (TableScanner scanner(constraint.table, access, ReadMode::kLatest); scanner.read_next();) {
      check_row(scanner.get_row());
    }
    return;
  }
  const std::optional<Entry> entry =
      access.get_reader().read_entry(check.tree_id, check.subject, ReadMode::kLatest);
  if (!entry) return;
  Row row(constraint.table.columns.size());
  constraint.referencing->format.decode_row(check.subject, entry->value, row);
  check_row(row);
}

void ForeignKeyEnforcer::check_removed_key(const Constraint& constraint,
                                           const ForeignKeyCheck& check) {
  const ForeignKeyDefinition& foreign_key = constraint.foreign_key;
  std::string_view subject = check.subject;
  const Row key = read_key(subject, foreign_key);
  const LockMode mode = runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking
                            ? LockMode::kForShare
                            : LockMode::kForKeyShare;
  ReferencingRowScanner scanner(constraint.table, constraint.referencing->format, foreign_key, key,
                                mode, runtime_);
  if (!scanner.read_next()) return;
  throw_table_error(
      constraint.table,
      {.sqlstate = sqlstate::kForeignKeyViolation,
       .message = fmt::format(
           R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
           constraint.referenced_table.name, foreign_key.name, constraint.table.name),
       .detail = fmt::format(
           "{} is still referenced from table \"{}\".",
           describe_column_key(constraint.referenced_table, foreign_key.referenced_columns, key,
                               runtime_.get_context()),
           constraint.table.name),
       .constraint_name = foreign_key.name});
}

void ForeignKeyEnforcer::validate_table(const TableDefinition& table,
                                        const ForeignKeyDefinition& foreign_key,
                                        const TableDefinition& referenced_table) {
  DataAccess& access = runtime_.get_access();
  // VALIDATE CONSTRAINT admits writers, so both tables are read as of one snapshot. That of a
  // transaction may have a referenced row that was deleted before the key was added.
  access.get_reader().keep_snapshot();
  access.get_reader().refresh_snapshot();
  const bool has_old_snapshot = has_fixed_snapshot(runtime_.get_context());
  const ReadMode mode = has_old_snapshot ? ReadMode::kLatest : ReadMode::kSnapshot;
  std::vector<RowDecoder::Target> targets;
  for (const ColumnNumber number : std::set(foreign_key.columns.begin(), foreign_key.columns.end()))
    targets.push_back({number, static_cast<std::uint32_t>(get_column_index(number))});
  const RowDecoder decoder(table, targets);
  Row row(table.columns.size());
  FoundKeySet found_keys;
  Scanner scanner(access.get_reader(), table.tree_id, {}, ScanDirection::kForward,
                  ReadMode::kSnapshot);
  while (const Entry* stored_row = scanner.read_next()) {
    decoder.decode_row(stored_row->key, stored_row->value, row.data());
    if (!found_keys.add_key(row, foreign_key.columns)) continue;
    const std::string row_key(stored_row->key);
    const Row key = extract_columns(row, foreign_key.columns);
    if (!needs_referenced_row(foreign_key, key) ||
        (count_nulls(key) == 0 &&
         find_referenced_row(referenced_table, foreign_key, key,
                             [&](const auto& stored_table, const auto& definition) {
                               return has_referenced_row(stored_table, definition, key, access,
                                                         mode);
                             }))) {
      continue;
    }
    const auto entry = access.get_reader().read_entry(table.tree_id, row_key, mode);
    if (has_old_snapshot && (!entry || entry->is_newer_than_snapshot)) {
      throw_concurrent_change(fmt::format("table \"{}\"", table.name));
    }
    throw_missing_referenced_row(table, foreign_key, referenced_table, key, runtime_.get_context());
  }
}

}  // namespace holdfast::sql
