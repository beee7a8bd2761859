#include "sql/executor/foreign_key_enforcer.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/encoding.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/harmless_changes.h"
#include "sql/catalog/standard_functions.h"
#include "sql/distribution/distribution_context.h"
#include "sql/distribution/row_forwarding.h"
#include "sql/executor/constraint_errors.h"
#include "sql/executor/exclusion_check.h"
#include "sql/executor/fixed_snapshot.h"
#include "sql/executor/foreign_key_lookup.h"
#include "sql/executor/index_catch_up.h"
#include "sql/executor/object_use_scope.h"
#include "sql/executor/role_scope.h"
#include "sql/executor/row_locking.h"
#include "sql/executor/table_scanner.h"
#include "sql/executor/table_writer.h"
#include "sql/types/comparison.h"
#include "sql/types/type_modifier.h"

namespace holdfast::sql {
namespace {

// Beyond this many queued checks, a reference is checked at once and queued only if that fails.
// That bounds the memory of a bulk load. It is safe because the statement's own removal of the
// referenced row is checked from the other side. That of a routine sees only the earlier rows.
constexpr std::size_t kMaxQueuedCheckCount = 1024;

// Beyond this many rows that actions have updated, any row is assumed to be one of them.
constexpr std::size_t kMaxActionUpdateCount = 1024;

// The kind of an entry of the action queue that only occupies a position. See ActionProgress.
constexpr ForeignKeyCheck::Kind kPlaceholderKind = ForeignKeyCheck::Kind::kTriggerEvent;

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

ReferentialAction get_action(const ForeignKeyDefinition& foreign_key,
                             const ForeignKeyCheck& check) {
  return check.kind == ForeignKeyCheck::Kind::kUpdatedKey ? foreign_key.on_update
                                                          : foreign_key.on_delete;
}

// Returns whether an action can evaluate anything that depends on the role.
bool has_user_code(const WritePlan& plan) {
  const auto has_expression_key = [](const std::vector<IndexKey>& keys) {
    return std::ranges::count(keys, 0, &IndexKey::column_number) > 0;
  };
  const auto has_index_expression = [&](const IndexDefinition& index) {
    return !index.predicate.is_empty() || has_expression_key(index.keys);
  };
  const auto has_key_expression = [&](const auto& entry) {
    return has_expression_key(entry.second.table->partition_keys);
  };
  const auto sets_default = [](const ForeignKeyDefinition& key) {
    return key.on_delete == ReferentialAction::kSetDefault ||
           key.on_update == ReferentialAction::kSetDefault;
  };
  return plan.has_triggers || !plan.checks.empty() || !plan.domain_checks.empty() ||
         !plan.generations.empty() ||
         std::ranges::any_of(plan.table->indexes, has_index_expression) ||
         std::ranges::any_of(plan.partitionings, has_key_expression) ||
         std::ranges::any_of(plan.table->foreign_keys, sets_default) ||
         std::ranges::any_of(plan.member_plans,
                             [](const auto& entry) { return has_user_code(*entry.second); });
}

// Returns whether a write can fire a trigger or queue an action.
bool may_queue_further_work(const WritePlan& plan) {
  return plan.has_triggers || !plan.referencing_foreign_keys.empty() ||
         plan.table->is_partitioned();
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
  WritePlanPtr write_plan;  // These three are for referential actions.
  std::unique_ptr<TableWriter> writer;
  std::shared_ptr<const RoleDefinition> owner;  // Null if the actions keep the statement's role.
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

// Applies the action for one removed key. The writer is that of the constraint's table, which
// passes rows on to its partitions.
class ForeignKeyEnforcer::ActionWriter {
 public:
  ActionWriter(const Constraint& constraint, const ForeignKeyCheck& check,
               StatementRuntime& runtime)
      : constraint_(constraint),
        writer_(*constraint.referencing->writer),
        runtime_(runtime),
        action_(get_action(constraint.foreign_key, check)),
        deletes_rows_(action_ == ReferentialAction::kCascade &&
                      check.kind == ForeignKeyCheck::Kind::kDeletedKey) {
    std::string_view subject = check.subject;
    old_key_ = read_key(subject, constraint.foreign_key);
    if (!subject.empty()) new_key_ = read_key(subject, constraint.foreign_key);
  }

  void start_statement() {
    writer_.start_statement(deletes_rows_ ? TriggerEvent::kDelete : TriggerEvent::kUpdate,
                            constraint_.foreign_key.columns);
  }

  // `stored` is the constraint itself, or its copy in a partition. Returns whether it had rows.
  bool write_rows(const Constraint& stored) {
    ReferencingRowScanner scanner(
        stored.table, stored.referencing->format, stored.foreign_key, old_key_,
        deletes_rows_ ? LockMode::kForUpdate : LockMode::kForNoKeyUpdate, runtime_);
    ColumnMap columns;
    bool has_written = false;
    for (; scanner.read_next(); has_written = true) {
      if (runtime_.get_concurrency_mode() == ConcurrencyMode::kTransactionSnapshot) {
        DataAccess& access = runtime_.get_access();
        if (access.get_reader().has_changed_since_snapshot(stored.table.tree_id,
                                                           scanner.get_row_key()))
          throw_concurrent_row_change(false);
        if (!has_written &&
            !constraint_.referencing->read_set.is_current(access, ReadMode::kSnapshot))
          check_snapshot_definition(stored.table.id, runtime_.get_context());
      }
      if (!constraint_.table.is_partitioned()) {
        write_row(scanner.get_row_key(), scanner.get_row());
        continue;
      }
      if (!has_written) columns = map_columns(constraint_.table, stored.table);
      Row row(constraint_.table.columns.size());
      copy_to_source(columns, row, scanner.get_row());
      write_row(make_member_prefix(stored.table.id) + scanner.get_row_key(), row);
    }
    return has_written;
  }

 private:
  void write_row(std::string_view key, const Row& row) {
    if (deletes_rows_) {
      if (writer_.prepare_write(key, row, {})) writer_.delete_row(key, row);
      return;
    }
    const std::vector<ColumnNumber>& columns = constraint_.foreign_key.columns;
    Row new_row = row;
    for (std::size_t index = 0; index < columns.size(); ++index)
      new_row[get_column_index(columns[index])] = compute_new_value(index);
    if (writer_.prepare_write(key, row, new_row, columns))
      writer_.update_row(key, row, new_row, columns);
  }

  Value compute_new_value(std::size_t index) {
    if (action_ == ReferentialAction::kSetNull) return {};
    const ForeignKeyDefinition& foreign_key = constraint_.foreign_key;
    const ColumnNumber number = foreign_key.columns[index];
    if (action_ == ReferentialAction::kSetDefault) return writer_.evaluate_default(number);
    return cast_for_assignment(
        new_key_[index],
        constraint_.referenced_table.get_column(foreign_key.referenced_columns[index]).type_id,
        constraint_.table.get_column(number), runtime_.get_context());
  }

  const Constraint& constraint_;
  TableWriter& writer_;
  StatementRuntime& runtime_;
  ReferentialAction action_;
  bool deletes_rows_;
  Row old_key_;
  Row new_key_;  // Empty for a deleted key.
};

ForeignKeyEnforcer::ForeignKeyEnforcer(StatementRuntime& runtime)
    : runtime_(runtime), pending_actions_(runtime), pending_checks_(runtime) {}

ForeignKeyEnforcer::~ForeignKeyEnforcer() = default;

void ForeignKeyEnforcer::record_write(const WritePlan& plan, std::span<const Value> old_row,
                                      std::string_view new_key, std::span<const Value> new_row,
                                      bool checks_all_references) {
  if (runtime_.get_context().session.get_replication_role() != ReplicationRole::kOrigin)
    return queue_row_conflicts(pending_checks_);
  const std::size_t previous_action_count = pending_actions_.get_row_count();
  if (!old_row.empty()) {
    for (const BoundForeignKey& foreign_key : plan.referencing_foreign_keys)
      record_removed_key(*plan.table, foreign_key, old_row, new_row);
  }
  // Only a trigger can observe the turn.
  RowBuffer& queue = plan.has_triggers ? pending_actions_ : pending_checks_;
  if (plan.has_triggers && triggers_.is_in_action() && !new_row.empty() &&
      action_updates_.size() < kMaxActionUpdateCount)
    action_updates_[{plan.table->id, std::string(new_key)}] = previous_action_count;
  for (const BoundForeignKey& foreign_key : plan.foreign_keys) {
    if (new_row.empty()) break;
    if (old_row.empty() || checks_all_references ||
        !are_columns_equal(*plan.table, foreign_key.definition->columns, old_row, new_row)) {
      record_reference(foreign_key, new_key, new_row, old_row.empty() ? pending_actions_ : queue);
    }
  }
  queue_row_conflicts(queue);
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
    DataAccess& access = runtime_.get_access();
    const auto lock_unchanged_row = [&](const auto& stored_table, const auto& stored_key) {
      return !has_hidden_change(stored_table, stored_key, referenced_key, access) &&
             lock_referenced_row(stored_table, stored_key, referenced_key, runtime_);
    };
    if (referenced && find_referenced_row(*referenced->definition, definition, referenced_key,
                                          lock_unchanged_row)) {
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

void ForeignKeyEnforcer::record_removed_key(const TableDefinition& table,
                                            const BoundForeignKey& foreign_key,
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
  const ReferentialAction action = is_update ? definition.on_update : definition.on_delete;
  const ExecutionContext& context = runtime_.get_context();
  const bool is_distributed = foreign_key.referencing_table->shard_column != 0;
  // The origin has checked the rows of a copied table, and sends what its actions change.
  const bool is_run_by_origin = context.is_applying_rows && !is_distributed;
  if (action == ReferentialAction::kNoAction &&
      is_constraint_deferred(definition, runtime_.get_access())) {
    if (!is_run_by_origin) store_deferred_check(check, runtime_.get_access());
    return;
  }
  if (is_run_by_origin) return append_shared_entry({.kind = kPlaceholderKind});
  if (action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict &&
      !foreign_key.referencing_table->triggers.empty())
    last_action_indexes_[definition.id] = pending_actions_.get_row_count();
  if (table.shard_column != 0 || context.distribution == nullptr) {
    pending_actions_.append_row(encode_value(check));
    return;
  }
  if (is_distributed && !first_distributed_index_ && forwards_copied_changes(context))
    first_distributed_index_ = pending_actions_.get_row_count();
  append_shared_entry(check);
}

void ForeignKeyEnforcer::append_shared_entry(const ForeignKeyCheck& check) {
  is_shared_entry_.resize(pending_actions_.get_row_count());
  is_shared_entry_.push_back(true);
  pending_actions_.append_row(encode_value(check));
}

ForeignKeyCheck ForeignKeyEnforcer::take_next_action() {
  const std::size_t index = next_action_index_++;
  if (index < is_shared_entry_.size() && is_shared_entry_[index]) ++started_shared_count_;
  return decode_value<ForeignKeyCheck>(pending_actions_.get_row(index));
}

bool ForeignKeyEnforcer::has_started_distributed_action() const {
  return first_distributed_index_ && *first_distributed_index_ < next_action_index_;
}

void ForeignKeyEnforcer::send_progress(const ActionProgress& progress) {
  ExecutionContext& context = runtime_.get_context();
  // The actions follow all rows of the statement, including those in the batch of a single pair.
  if (sent_shared_count_ == 0) context.distribution->end_row_batches();
  sent_shared_count_ = progress.shared_entry_count;
  forward_action_progress(progress, context);
  if (!progress.appends_barrier) return;
  append_shared_entry({.kind = kPlaceholderKind});
  triggers_.record_actions(pending_actions_.get_row_count(), pending_actions_.get_row_count());
}

std::vector<TreeId> ForeignKeyEnforcer::apply_progress(const ActionProgress& progress) {
  ObjectUseScope written_tables(runtime_.get_context());
  runtime_.get_access().advance_command();
  ++statement_number_;  // A trigger may have changed the definition of an open table.
  while (started_shared_count_ < progress.shared_entry_count &&
         next_action_index_ < pending_actions_.get_row_count()) {
    const ForeignKeyCheck check = take_next_action();
    // The order of these checks relative to the origin's triggers is unknown, so they run last.
    if (check.kind == ForeignKeyCheck::Kind::kReferencingRow ||
        check.kind == ForeignKeyCheck::Kind::kIndexEntry) {
      pending_checks_.append_row(encode_value(check));
    } else {
      run_action(check, written_tables);
    }
  }
  ++statement_number_;
  if (progress.appends_barrier) append_shared_entry({.kind = kPlaceholderKind});
  const std::span<const TreeId> used_ids = runtime_.get_context().cursor_object_ids;
  return {used_ids.begin(), used_ids.end()};
}

void ForeignKeyEnforcer::schedule_check(const ForeignKeyDefinition& foreign_key,
                                        const ForeignKeyCheck& check, RowBuffer& queue) {
  if (is_constraint_deferred(foreign_key, runtime_.get_access())) {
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
  if (postpones_failed_checks_ || is_constraint_deferred(index, runtime_.get_access())) {
    store_deferred_check(check, runtime_.get_access());
  } else if (!table.triggers.empty() &&
             ExclusionSearch(index, entry_key, runtime_.get_access(), EntryState::kStored)
                 .has_visible_conflict()) {
    row_conflicts_.push_back(encode_value(check));
  } else {
    // In its turn, it would report the conflict of a later row, which a trigger may still resolve.
    pending_checks_.append_row(encode_value(check));
  }
}

void ForeignKeyEnforcer::queue_row_conflicts(RowBuffer& queue) {
  for (const std::string& check : row_conflicts_) queue.append_row(check);
  row_conflicts_.clear();
}

bool ForeignKeyEnforcer::is_check_superseded(const ForeignKeyCheck& check,
                                             std::size_t action_index) {
  using enum ForeignKeyCheck::Kind;
  // Rows are written in key order, so a row can precede the one that it references.
  if (const auto last_action = last_action_indexes_.find(check.constraint_id);
      check.kind == kReferencingRow && last_action != last_action_indexes_.end() &&
      last_action->second > action_index)
    return true;
  if (action_updates_.empty() || (check.kind != kReferencingRow && check.kind != kIndexEntry))
    return false;
  if (action_updates_.size() >= kMaxActionUpdateCount) return true;
  std::string_view row_key = check.subject;
  if (check.kind == kIndexEntry) {
    const std::shared_ptr<OpenTable> table = open_table(check.table_id, LockMode::kRowShare);
    if (!table) return false;
    const std::vector<IndexDefinition>& indexes = table->definition->indexes;
    const auto index = std::ranges::find(indexes, check.tree_id, &IndexDefinition::tree_id);
    if (index == indexes.end()) return false;
    row_key = get_indexed_row_key(*index, check.subject, {});
  }
  const auto update = action_updates_.find({check.table_id, std::string(row_key)});
  return update != action_updates_.end() && update->second > action_index;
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
  const auto fire_events = [this](std::size_t action_count) {
    if (has_started_distributed_action() && started_shared_count_ > sent_shared_count_ &&
        triggers_.has_due_event(action_count))
      send_progress({.shared_entry_count = started_shared_count_});
    if (!triggers_.fire_events(action_count)) return;
    ++statement_number_;  // A trigger may have changed the definition of an open table.
    runtime_.get_access().advance_command();
  };
  triggers_.queue_statement_events();
  if (pending_actions_.get_row_count() + pending_checks_.get_row_count() > 0) {
    runtime_.get_access().advance_command();
    ++statement_number_;  // A routine may have changed a table that an early check has opened.
    const std::size_t initial_check_count = pending_checks_.get_row_count();
    // An action may queue further actions.
    while (next_action_index_ < pending_actions_.get_row_count()) {
      const std::size_t index = next_action_index_;
      fire_events(index);
      const ForeignKeyCheck check = take_next_action();
      if (is_check_superseded(check, index)) {
        pending_checks_.append_row(encode_value(check));
      } else {
        run_action(check, written_tables);
      }
      triggers_.queue_statement_events();
    }
    // As in PostgreSQL, the checks of an action's rows follow the triggers of the earlier writes.
    // Those rows may be on another pair.
    if (pending_checks_.get_row_count() > initial_check_count || has_started_distributed_action())
      fire_events(pending_actions_.get_row_count());
    for (std::size_t index = 0; index < pending_checks_.get_row_count(); ++index) {
      run_check(decode_value<ForeignKeyCheck>(pending_checks_.get_row(index)));
    }
    pending_actions_.clear();
    pending_checks_.clear();
    next_action_index_ = started_shared_count_ = sent_shared_count_ = 0;
    is_shared_entry_.clear();
    first_distributed_index_.reset();
    action_updates_.clear();
    last_action_indexes_.clear();
    revalidated_constraint_ids_.clear();
  }
  ++statement_number_;
  if (const ExecutionContext& context = runtime_.get_context(); context.distribution != nullptr)
    context.distribution->end_statement(context);
  triggers_.finish_statement();
}

void ForeignKeyEnforcer::postpone_statement() {
  if (pending_actions_.get_row_count() > 0) runtime_.get_access().advance_command();
  ++statement_number_;
  std::size_t index = 0;
  const auto run_checks = [&](std::size_t end) {
    for (; index < end; ++index)
      run_check(decode_value<ForeignKeyCheck>(pending_actions_.get_row(index)));
  };
  triggers_.postpone_events([&](std::size_t begin, std::size_t end) {
    run_checks(begin);
    const std::size_t first_index = index;
    for (; index < end; ++index) {
      store_deferred_check(decode_value<ForeignKeyCheck>(pending_actions_.get_row(index)),
                           runtime_.get_access());
    }
    return index - first_index;
  });
  run_checks(pending_actions_.get_row_count());
  pending_actions_.clear();
  finish_statement();
}

void ForeignKeyEnforcer::load_postponed_statement(const WritePlanPtr& plan,
                                                  std::set<ObjectId> constraint_ids) {
  constraint_ids.insert(plan->table->id);
  for (const auto& [id, member_plan] : plan->member_plans) constraint_ids.insert(id);
  take_stored_checks(constraint_ids, runtime_.get_access(), [&](const ForeignKeyCheck& check) {
    if (check.kind == ForeignKeyCheck::Kind::kTriggerEvent) {
      triggers_.load_postponed_event(plan, check, pending_actions_.get_row_count());
    } else if (check.kind == ForeignKeyCheck::Kind::kIndexEntry) {
      pending_checks_.append_row(encode_value(check));
    } else {
      pending_actions_.append_row(encode_value(check));
    }
  });
  triggers_.record_actions(pending_actions_.get_row_count(), pending_actions_.get_row_count());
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

void ForeignKeyEnforcer::open_writer(OpenTable& table) {
  if (table.writer) return;
  ExecutionContext& context = runtime_.get_context();
  CatalogReader reader(context.access, ReadMode::kLatest);
  table.write_plan = bind_write_plan(table.definition, {get_function_registry(), reader, context});
  table.writer = std::make_unique<TableWriter>(table.write_plan, runtime_, this);
  // Any role can define a temporary table, so its expressions must not run as the schema's owner.
  if (has_user_code(*table.write_plan) && !is_temporary_schema(table.definition->schema))
    table.owner =
        std::make_shared<const RoleDefinition>(context.authorizer.get_schema_owner(reader));
  table.read_set.merge_entries(reader.get_read_set());
}

void ForeignKeyEnforcer::list_stored_constraints(const Constraint& constraint,
                                                 std::vector<Constraint>& constraints) {
  if (!constraint.table.is_partitioned()) return constraints.push_back(constraint);
  for (const ChildTable& child : constraint.table.children) {
    const TablePtr partition = open_table(child.id, LockMode::kRowExclusive)->definition;
    for (const ForeignKeyDefinition& key : partition->foreign_keys) {
      if (key.parent_id != constraint.foreign_key.id) continue;
      if (const auto copy = open_constraint({child.id, key.id}, LockMode::kRowExclusive))
        list_stored_constraints(*copy, constraints);
    }
  }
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
  if (check.kind == kPlaceholderKind) return;
  if (check.kind == ForeignKeyCheck::Kind::kReferencingRow ||
      check.kind == ForeignKeyCheck::Kind::kIndexEntry)
    return run_check(check);
  std::optional<Constraint> constraint = open_constraint(check, LockMode::kRowShare);
  if (!constraint) return;
  const ReferentialAction action = get_action(constraint->foreign_key, check);
  if (action == ReferentialAction::kNoAction) return run_check(check);
  if (action == ReferentialAction::kRestrict) return check_removed_key(*constraint, check);
  // The action of the partitioned table is one statement, which includes the rows of a partition.
  if (constraint->foreign_key.parent_id == kNoObject) write_referencing_rows(check, written_tables);
}

void ForeignKeyEnforcer::write_referencing_rows(const ForeignKeyCheck& check,
                                                ObjectUseScope& written_tables) {
  const std::optional<Constraint> constraint = open_constraint(check, LockMode::kRowExclusive);
  if (!constraint) return;
  OpenTable& table = *constraint->referencing;
  std::vector<Constraint> stored_constraints;
  list_stored_constraints(*constraint, stored_constraints);
  // A partition may have changed before it was locked.
  if (table.writer && constraint->table.is_partitioned() &&
      !table.read_set.is_current(runtime_.get_access(), ReadMode::kLatest)) {
    open_tables_.erase(check.table_id);
    return write_referencing_rows(check, written_tables);
  }
  open_writer(table);
  if (has_started_distributed_action() && constraint->table.shard_column == 0 &&
      may_queue_further_work(*table.write_plan))
    send_progress({.shared_entry_count = started_shared_count_, .appends_barrier = true});

  const std::size_t earlier_action_count = pending_actions_.get_row_count();
  const std::size_t earlier_check_count = pending_checks_.get_row_count();
  std::vector<const Constraint*> written_constraints;
  {
    ObjectUseScope use_tables(runtime_.get_context());
    use_tables.add_written_tables(*table.write_plan);
    const RoleScope use_role(runtime_.get_context(), table.owner);
    triggers_.start_action(table.owner);
    ActionWriter writer(*constraint, check, runtime_);
    writer.start_statement();
    for (const Constraint& stored : stored_constraints) {
      if (writer.write_rows(stored)) written_constraints.push_back(&stored);
    }
    triggers_.finish_action();
  }
  if (table.write_plan->has_triggers || pending_actions_.get_row_count() > earlier_action_count ||
      pending_checks_.get_row_count() > earlier_check_count)
    written_tables.add_written_tables(*table.write_plan);
  if (table.write_plan->has_triggers) {
    ++statement_number_;  // A BEFORE trigger may have changed an open table.
  } else if (written_constraints.empty()) {
    return;
  }
  table.writer->clear_values();
  runtime_.get_access().advance_command();
  if (get_action(constraint->foreign_key, check) != ReferentialAction::kSetDefault) return;
  // The default may be the removed key itself.
  for (const Constraint* stored : written_constraints)
    run_check({stored->table.id, stored->foreign_key.id, check.kind, {}, check.subject});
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

bool ForeignKeyEnforcer::can_postpone_check(const Constraint& constraint) {
  if (!defers_self_references_) return postpones_failed_checks_;
  CatalogReader catalog(runtime_.get_access(), ReadMode::kLatest);
  const ObjectId referenced_id = constraint.referenced_table.id;
  return constraint.table.id == referenced_id ||
         std::ranges::count(list_partition_ancestors(constraint.table, catalog), referenced_id,
                            &TableDefinition::id) > 0;
}

void ForeignKeyEnforcer::check_referencing_row(const Constraint& constraint,
                                               const ForeignKeyCheck& check) {
  const auto check_row = [&](std::span<const Value> row) {
    const Row key = extract_columns(row, constraint.foreign_key.columns);
    if (!needs_referenced_row(constraint.foreign_key, key)) return;
    if (count_nulls(key) > 0 ||
        !lock_reference(constraint.referenced_table, constraint.foreign_key, key)) {
      if (can_postpone_check(constraint)) return store_deferred_check(check, runtime_.get_access());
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
  // VALIDATE CONSTRAINT admits writers, so both tables are read as of one snapshot. That of a
  // transaction may have a referenced row that was deleted before the key was added.
  runtime_.get_access().get_reader().keep_snapshot();
  runtime_.get_access().get_reader().refresh_snapshot();
  const bool has_old_snapshot =
      runtime_.get_concurrency_mode() == ConcurrencyMode::kTransactionSnapshot;
  // A serializable transaction's snapshot phase ends at its next statement, with the latest rows.
  const std::unique_ptr<DataAccess> latest_snapshot =
      !has_old_snapshot && has_fixed_snapshot(runtime_.get_context())
          ? runtime_.get_access().open_latest_snapshot()
          : nullptr;
  DataAccess& access = latest_snapshot ? *latest_snapshot : runtime_.get_access();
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
