#include "sql/executor/table_writer.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/distribution/row_forwarding.h"
#include "sql/executor/constraint_errors.h"
#include "sql/executor/deferred_checks.h"
#include "sql/executor/domain_checks.h"
#include "sql/executor/erasure_batch.h"
#include "sql/executor/exclusion_check.h"
#include "sql/executor/foreign_key_enforcer.h"
#include "sql/executor/hierarchy_writer.h"
#include "sql/executor/row_locking.h"
#include "sql/executor/row_logger.h"
#include "sql/executor/stored_index_entries.h"
#include "sql/index/entry_keys.h"
#include "sql/index/reverse_entries.h"
#include "sql/index/tokens.h"
#include "sql/planner/call_effects.h"
#include "sql/types/format_settings.h"
#include "sql/types/storage_encoding.h"
#include "txn/row_tracker.h"

namespace holdfast::sql {
namespace {

// Even a function that is declared immutable can call one that writes.
bool has_routine_call(const WritePlan& plan) {
  PlanEffects effects;
  const auto add_effects = [&](const ExpressionPtr& expression) {
    if (expression != nullptr) add_call_effects(*expression, effects);
  };
  std::ranges::for_each(plan.checks, add_effects);
  std::ranges::for_each(plan.domain_checks, add_effects);
  std::ranges::for_each(plan.generations, add_effects, &BoundGeneration::value);
  return effects.calls_routine || std::ranges::any_of(plan.indexes, calls_routine);
}

// Returns whether an expression without a routine would fail like this again for the same row.
bool is_caused_by_input(SqlState state) {
  return std::ranges::any_of(std::array{"0A", "22", "23", "42", "54"},
                             [&](const char* prefix) { return state.code.starts_with(prefix); });
}

// Compares the stored bytes, because a pair decodes the old and the new row of a change separately.
bool has_identical_inputs(const IndexDefinition& index, std::span<const Value> old_row,
                          std::span<const Value> new_row) {
  return std::ranges::all_of(index.referenced_columns, [&](ColumnNumber number) {
    const std::size_t column_index = get_column_index(number);
    if (new_row[column_index].is_copy_of(old_row[column_index])) return true;
    std::string old_bytes;
    std::string new_bytes;
    append_stored_value(old_bytes, old_row[column_index]);
    append_stored_value(new_bytes, new_row[column_index]);
    return old_bytes == new_bytes;
  });
}

}  // namespace

TableWriter::TableWriter(WritePlanPtr plan, StatementRuntime& runtime,
                         ForeignKeyEnforcer* foreign_keys)
    : plan_(std::move(plan)),
      runtime_(runtime),
      foreign_keys_(
          plan_->foreign_keys.empty() && plan_->referencing_foreign_keys.empty() &&
                  std::ranges::none_of(plan_->table->indexes, &IndexDefinition::is_deferrable)
              ? nullptr
              : foreign_keys),
      triggers_(plan_->has_triggers && foreign_keys != nullptr ? &foreign_keys->get_triggers()
                                                               : nullptr),
      format_(*plan_->table),
      evaluator_(runtime, std::max<std::size_t>(plan_->slot_count, plan_->table->columns.size())),
      calls_routine_(has_routine_call(*plan_)),
      tree_ids_{plan_->table->tree_id} {
  for (const ColumnDefinition& column : get_table().columns) {
    if (column.is_not_null && !column.is_dropped) {
      not_null_column_indexes_.push_back(get_column_index(column.number));
    }
  }
  for (const IndexDefinition& index : get_table().indexes) {
    if (index.is_primary) continue;
    tree_ids_.push_back(index.tree_id);
    has_index_expressions_ |=
        !index.predicate.is_empty() ||
        std::ranges::find(index.keys, 0, &IndexKey::column_number) != index.keys.end();
  }
  for (const BoundGeneration& generation : plan_->generations) {
    generation_inputs_.push_back(get_slots(*generation.value));
  }
  for (const BoundIndex& index : plan_->indexes) {
    if (index.has_reverse_entries)
      reversed_tree_indexes_.push_back(get_tree_index(can_entry_change_.size()));
    can_entry_change_.push_back(calls_routine(index) ||
                                index.definition->reads_session_abbreviations);
  }
  new_entries_.resize(tree_ids_.size());
  old_entries_.resize(tree_ids_.size());
  new_entries_[0] = {.is_present = true, .is_unique = true};
  if (plan_->logging && !get_table().is_partitioned())
    logger_ = std::make_unique<RowLogger>(*plan_->logging, get_table(), format_, runtime);
  if (has_members_ || !plan_->partitionings.empty())
    hierarchy_ = std::make_unique<HierarchyWriter>(*plan_, runtime, foreign_keys);
}

TableWriter::~TableWriter() = default;

const TableDefinition& TableWriter::find_row_table(std::string_view& key) const {
  return has_members_ ? hierarchy_->find_row_table(key) : get_table();
}

std::string TableWriter::decode_conflicting_row(const Conflict& conflict, const Entry& entry,
                                                std::span<Value> row) {
  if (has_members_) return hierarchy_->decode_conflicting_row(*conflict.table, entry, row);
  format_.decode_row(entry.key, entry.value, row);
  return std::string(entry.key);
}

Value TableWriter::evaluate_default(ColumnNumber column_number) {
  return evaluator_.evaluate_expression(*plan_->defaults[get_column_index(column_number)]);
}

void TableWriter::start_statement(TriggerEvent event,
                                  std::span<const ColumnNumber> assigned_columns) {
  if (event == TriggerEvent::kInsert) request_commit_action(get_table(), runtime_.get_access());
  if (logger_) plan_->logging->check_event(event);
  if (triggers_ != nullptr) triggers_->start_statement(plan_, event, assigned_columns);
}

bool TableWriter::is_row_written(std::string_view key) const {
  const TreeId tree_id = find_row_table(key).tree_id;
  const std::optional<Entry> row =
      runtime_.get_access().get_reader().read_entry(tree_id, key, ReadMode::kCurrent);
  return !row || row->is_from_current_command;
}

bool TableWriter::fire_before_triggers(std::string_view key, std::span<const Value> old_row,
                                       std::span<Value> new_row,
                                       std::span<const ColumnNumber> assigned_columns) {
  if (has_members_) return hierarchy_->prepare_write(key, old_row, new_row, assigned_columns);
  // As in PostgreSQL, NEW has no generated values yet.
  for (const BoundGeneration& generation : plan_->generations) {
    if (!new_row.empty()) new_row[get_column_index(generation.column_number)] = {};
  }
  if (!triggers_->fire_before_row(plan_, old_row, new_row, assigned_columns)) return false;
  if (!old_row.empty() && plan_->may_change_rows_early && is_row_written(key))
    throw_row_changed_by_routine();
  return true;
}

void TableWriter::queue_after_triggers(std::string_view key, std::span<const Value> old_row,
                                       std::span<const Value> new_row) {
  if (triggers_ == nullptr) return;
  // The parent of inheriting tables is a member too, whose writer has recorded the row.
  if (has_members_ && !get_table().is_partitioned() &&
      (old_row.empty() || find_row_table(key).id == get_table().id))
    return;
  triggers_->record_write(plan_, old_row, new_row, has_members_);
}

void TableWriter::insert_row(std::span<Value> row, const PolicyCheck& check_policies) {
  if (has_members_) {
    hierarchy_->insert_row(row, check_policies);
    return queue_after_triggers({}, {}, row);
  }
  complete_row(row, check_policies);
  encode_new_entries(row);
  if (ExecutionContext& context = runtime_.get_context();
      context.distribution == nullptr ||
      route_insertion(get_table(), row, describe_change(std::nullopt), context)) {
    insert_new_entries(row);
  }
  queue_after_triggers({}, {}, row);
}

void TableWriter::insert_completed_row(std::string_view key, std::span<const Value> row) {
  encode_new_entries(row, key);
  insert_new_entries(row);
}

RowChange TableWriter::describe_change(std::optional<std::string_view> old_key) const {
  return {get_table().id, old_key, new_entries_[0].key, new_entries_[0].value};
}

void TableWriter::insert_new_entries(std::span<const Value> row) {
  for (std::size_t tree_index = 0; tree_index < tree_ids_.size(); ++tree_index) {
    insert_new_entry(tree_index, row);
  }
  write_reverse_entries(std::nullopt, new_entries_[0].key);
  if (logger_) logger_->log_insert({new_entries_[0].key, new_entries_[0].value});
  if (foreign_keys_ != nullptr) foreign_keys_->record_write(*plan_, {}, new_entries_[0].key, row);
}

std::optional<TableWriter::Conflict> TableWriter::insert_row_unless_conflict(
    std::span<Value> row, std::span<const std::size_t> arbiter_indexes, ConflictUse use,
    const PolicyCheck& check_policies) {
  if (has_members_) {
    std::optional<Conflict> conflict =
        hierarchy_->insert_row_unless_conflict(row, arbiter_indexes, use, check_policies);
    if (!conflict) queue_after_triggers({}, {}, row);
    return conflict;
  }
  complete_row(row, check_policies);
  encode_new_entries(row);
  ExecutionContext& context = runtime_.get_context();
  if (context.distribution != nullptr) require_row_owner(get_table(), row, context);
  // The insertion is the atomic test. The read before it waits for no lock on an existing row.
  do {
    if (std::optional<Conflict> conflict = find_conflict(arbiter_indexes, use)) return conflict;
  } while (!insert_arbiter_entries(arbiter_indexes));
  if (context.distribution != nullptr)
    forward_change(get_table(), row, describe_change(std::nullopt), context);

  for (std::size_t tree_index = 0; tree_index < tree_ids_.size(); ++tree_index) {
    const bool is_inserted = std::ranges::any_of(arbiter_indexes, [&](std::size_t index) {
      return get_tree_index(index) == tree_index &&
             (new_entries_[tree_index].is_unique || get_table().indexes[index].has_exclusion());
    });
    if (!is_inserted) insert_new_entry(tree_index, row);
  }
  write_reverse_entries(std::nullopt, new_entries_[0].key);
  if (logger_) logger_->log_insert({new_entries_[0].key, new_entries_[0].value});
  if (foreign_keys_ != nullptr) foreign_keys_->record_write(*plan_, {}, new_entries_[0].key, row);
  queue_after_triggers({}, {}, row);
  return std::nullopt;
}

std::optional<TableWriter::Conflict> TableWriter::find_conflict(
    std::span<const std::size_t> arbiter_indexes, ConflictUse use) {
  for (const std::size_t index : arbiter_indexes) {
    const std::size_t tree_index = get_tree_index(index);
    const IndexEntry& entry = new_entries_[tree_index];
    if (const IndexDefinition& definition = get_table().indexes[index];
        entry.is_present && definition.has_exclusion()) {
      if (const auto key =
              ExclusionSearch(definition, entry.key, runtime_.get_access(), EntryState::kNew)
                  .find_conflict(use)) {
        return Conflict{std::string(get_indexed_row_key(definition, *key, {})), definition.tree_id,
                        *key, &get_table()};
      }
    }
    if (!entry.is_present || !entry.is_unique) continue;
    if (const std::optional<Entry> existing_entry =
            runtime_.get_access().get_reader().read_conflict(tree_ids_[tree_index], entry.key,
                                                             use)) {
      return Conflict{.row_key = tree_index == 0 ? entry.key : std::string(existing_entry->value),
                      .tree_id = tree_ids_[tree_index],
                      .entry_key = entry.key,
                      .table = &get_table()};
    }
  }
  return std::nullopt;
}

// Inserts all of the entries that can conflict, or none. One with a NULL cannot.
bool TableWriter::insert_arbiter_entries(std::span<const std::size_t> arbiter_indexes) {
  const auto can_conflict = [this](std::size_t index) {
    const IndexEntry& entry = new_entries_[get_tree_index(index)];
    return entry.is_present && (entry.is_unique || get_table().indexes[index].has_exclusion());
  };
  const auto failed_index = std::ranges::find_if(arbiter_indexes, [&](std::size_t index) {
    return can_conflict(index) && !try_insert_entry(get_tree_index(index));
  });
  const auto has_later_conflict = [this](std::size_t index) {
    const IndexDefinition& definition = get_table().indexes[index];
    const IndexEntry& entry = new_entries_[get_tree_index(index)];
    return entry.is_present && definition.has_exclusion() &&
           ExclusionSearch(definition, entry.key, runtime_.get_access(), EntryState::kStored)
               .find_conflict(ConflictUse::kLock);
  };
  if (failed_index == arbiter_indexes.end() &&
      std::ranges::none_of(arbiter_indexes, has_later_conflict))
    return true;
  for (const std::size_t index : std::span(arbiter_indexes.begin(), failed_index)) {
    if (!can_conflict(index)) continue;
    const std::size_t tree_index = get_tree_index(index);
    runtime_.get_access().get_writer().erase_entry(tree_ids_[tree_index],
                                                   new_entries_[tree_index].key);
  }
  return false;
}

void TableWriter::update_row(std::string_view key, std::span<const Value> old_row,
                             std::span<Value> new_row,
                             std::span<const ColumnNumber> assigned_columns,
                             const PolicyCheck& check_policies) {
  if (has_members_) {
    hierarchy_->update_row(key, old_row, new_row, assigned_columns, check_policies);
    return queue_after_triggers(key, old_row, new_row);
  }
  complete_update(old_row, new_row, assigned_columns, check_policies);
  update_completed_row(key, old_row, new_row);
}

void TableWriter::update_completed_row(std::string_view key, std::span<const Value> old_row,
                                       std::span<const Value> new_row) {
  DataAccess& access = runtime_.get_access();
  encode_new_entries(new_row, key, old_row);
  encode_old_entries(key, old_row, /*is_update=*/true);
  if (ExecutionContext& context = runtime_.get_context(); context.distribution != nullptr)
    forward_change(get_table(), new_row, describe_change(key), context);
  const IndexEntry& row_entry = new_entries_[0];
  // Foreign key checks rely on kForUpdate for the removal of a key that they can reference.
  const auto lock_for_key_change = [&] {
    access.get_locks().lock_key(tree_ids_[0], key, LockMode::kForUpdate);
  };
  // A foreign key check names its row by the key, and is pending only for the transaction's writes.
  // An action supersedes it too: see ForeignKeyEnforcer::is_check_superseded().
  const bool may_lose_check =
      foreign_keys_ != nullptr &&
      (row_entry.key != key || (triggers_ != nullptr && triggers_->is_in_action())) &&
      access.get_reader().has_written_key(tree_ids_[0], key, WriteId{});
  if (row_entry.key == key) {
    access.get_writer().put_entry(tree_ids_[0], key, row_entry.value);
  } else {
    lock_for_key_change();
    access.get_writer().erase_entry(tree_ids_[0], key);
    insert_new_entry(0, new_row);
    RowTracker::mark_move(access, tree_ids_[0], key, row_entry.key);
  }
  if (logger_) logger_->log_update(key, old_row, {row_entry.key, row_entry.value}, new_row);

  for (std::size_t tree_index = 1; tree_index < tree_ids_.size(); ++tree_index) {
    const IndexEntry& new_entry = new_entries_[tree_index];
    if (new_entry.is_unchanged) continue;
    const IndexEntry& old_entry = old_entries_[tree_index];
    if (!old_entry.token_keys.empty()) {
      replace_tokens(tree_index, old_entry.token_keys, new_entry.token_keys);
      continue;
    }
    if (old_entry.is_present) {
      if (new_entry.is_present && old_entry.key == new_entry.key &&
          old_entry.value == new_entry.value) {
        continue;
      }
      if (old_entry.is_unique &&
          get_table().indexes[get_index_of_tree(tree_index)].can_be_referenced()) {
        lock_for_key_change();
      }
      access.get_writer().erase_entry(tree_ids_[tree_index], old_entry.key);
    }
    insert_new_entry(tree_index, new_row);
  }
  write_reverse_entries(key, row_entry.key);
  if (foreign_keys_ != nullptr) {
    foreign_keys_->record_write(*plan_, old_row, row_entry.key, new_row, may_lose_check);
  }
  queue_after_triggers(key, old_row, new_row);
}

void TableWriter::delete_row(std::string_view key, std::span<const Value> old_row,
                             ErasureBatch* erasures) {
  if (has_members_) {
    hierarchy_->delete_row(key, old_row);
    return queue_after_triggers(key, old_row, {});
  }
  DataAccess& access = runtime_.get_access();
  encode_old_entries(key, old_row, /*is_update=*/false);
  if (ExecutionContext& context = runtime_.get_context(); context.distribution != nullptr)
    forward_change(get_table(), {}, {.table_id = get_table().id, .old_key = key}, context);
  access.get_writer().erase_entry(tree_ids_[0], key);
  if (logger_) logger_->log_delete(key, old_row);
  for (std::size_t tree_index = 1; tree_index < tree_ids_.size(); ++tree_index) {
    const IndexEntry& old_entry = old_entries_[tree_index];
    const auto erase_entry = [&](std::string_view entry_key) {
      erasures != nullptr ? erasures->add_entry(tree_ids_[tree_index], entry_key)
                          : access.get_writer().erase_entry(tree_ids_[tree_index], entry_key);
    };
    std::ranges::for_each(old_entry.token_keys, erase_entry);
    if (old_entry.is_present) erase_entry(old_entry.key);
  }
  write_reverse_entries(key, std::nullopt);
  if (foreign_keys_ != nullptr) foreign_keys_->record_write(*plan_, old_row, {}, {});
  queue_after_triggers(key, old_row, {});
}

void TableWriter::visit_index_entries(std::size_t index, std::string_view key,
                                      std::span<const Value> row,
                                      absl::FunctionRef<void(KeyValue)> visit) {
  IndexEntry& entry = new_entries_[get_tree_index(index)];
  load_row_if_needed(row);
  encode_index_entry(index, key, row, entry);
  if (entry.is_present) visit({entry.key, entry.value});
  if (entry.is_present && plan_->indexes[index].has_reverse_entries)
    visit({make_reverse_key(key), entry.key});
  for (const std::string& token_key : entry.token_keys) visit({token_key, {}});
}

void TableWriter::visit_index_tokens(std::size_t index, std::string_view key,
                                     std::span<const Value> row,
                                     absl::FunctionRef<void(std::string_view)> visit) {
  const BoundIndex& bound_index = plan_->indexes[index];
  load_row_if_needed(row);
  if (!is_row_indexed(bound_index)) return;
  evaluate_keys(bound_index, row);
  visit_token_prefixes(*bound_index.definition, key_values_, key, [&](std::string_view prefix) {
    runtime_.check_interrupts();
    visit(prefix);
  });
}

void TableWriter::insert_index_entry(std::size_t index, std::string_view entry_key,
                                     std::string_view entry_value) {
  DataAccess& access = runtime_.get_access();
  const IndexDefinition& definition = get_table().indexes[index];
  if (is_reverse_key(entry_key))
    return access.get_writer().put_entry(definition.tree_id, entry_key, entry_value);
  if (definition.has_exclusion())
    check_exclusion(get_table(), definition, entry_key, runtime_.get_context(), EntryState::kBuilt);
  if (access.get_writer().insert_entry(definition.tree_id, entry_key, entry_value)) return;
  const std::string_view row_key = get_indexed_row_key(definition, entry_key, entry_value);
  Row row(get_table().columns.size());
  if (const std::optional<Entry> entry =
          access.get_reader().read_entry(tree_ids_[0], row_key, ReadMode::kLatest)) {
    format_.decode_row(row_key, entry->value, row);
  }
  throw_table_error(
      get_table(), {.sqlstate = sqlstate::kUniqueViolation,
                    .message = fmt::format("could not create unique index \"{}\"", definition.name),
                    .detail = describe_index_key(index, row) + " is duplicated.",
                    .constraint_name = definition.name});
}

void TableWriter::clear_values() {
  if (hierarchy_) hierarchy_->clear_values();
  if (has_index_expressions_ || !plan_->checks.empty() || !plan_->domain_checks.empty() ||
      !plan_->generations.empty()) {
    evaluator_.clear_values();
  }
  for (std::vector<IndexEntry>* entries : {&new_entries_, &old_entries_}) {
    for (IndexEntry& entry : *entries) {
      trim_scratch_string(entry.key);
      trim_scratch_string(entry.value);
      entry.token_keys.clear();
    }
  }
  key_values_.clear();
}

void TableWriter::complete_row(std::span<Value> row, const PolicyCheck& check_policies) {
  if (!plan_->generations.empty()) evaluator_.load_table_row(row);
  for (const BoundGeneration& generation : plan_->generations) {
    row[get_column_index(generation.column_number)] =
        evaluator_.evaluate_expression(*generation.value);
  }
  check_row_domains(*plan_, evaluator_, {}, row, {}, GeneratedValues::kComputed);
  if (check_policies) check_policies();
  check_constraints(row);
}

// The stored value of a generated column may differ from its expression, as after a change of its
// type.
void TableWriter::complete_update(std::span<const Value> old_row, std::span<Value> new_row,
                                  std::span<const ColumnNumber> assigned_columns,
                                  const PolicyCheck& check_policies) {
  if (!plan_->generations.empty()) evaluator_.load_table_row(new_row);
  for (std::size_t index = 0; index < plan_->generations.size(); ++index) {
    const bool has_assigned_input = std::ranges::any_of(assigned_columns, [&](ColumnNumber number) {
      return generation_inputs_[index].contains(static_cast<Slot>(get_column_index(number)));
    });
    const std::size_t column_index = get_column_index(plan_->generations[index].column_number);
    new_row[column_index] = has_assigned_input || plan_->may_change_rows_early
                                ? evaluator_.evaluate_expression(*plan_->generations[index].value)
                                : old_row[column_index];
  }
  check_row_domains(*plan_, evaluator_, old_row, new_row, assigned_columns,
                    GeneratedValues::kComputed);
  if (check_policies) check_policies();
  check_constraints(new_row);
}

void TableWriter::check_constraints(std::span<const Value> row) {
  const TableDefinition& table = get_table();
  for (const std::size_t index : not_null_column_indexes_) {
    if (!row[index].is_null()) continue;
    const std::string& name = table.columns[index].name;
    throw_table_error(
        table, {.sqlstate = sqlstate::kNotNullViolation,
                .message = fmt::format(
                    R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                    name, table.name),
                .detail = describe_failing_row(table, row, runtime_.get_context()),
                .column_name = name});
  }
  if (hierarchy_) hierarchy_->check_partition_bounds(row);
  if (plan_->checks.empty()) return;
  evaluator_.load_table_row(row);
  for (std::size_t index = 0; index < plan_->checks.size(); ++index) {
    const Value result = evaluator_.evaluate_expression(*plan_->checks[index]);
    if (result.is_null() || result.get_bool()) continue;
    const std::string& name = table.checks[index].name;
    throw_table_error(table, {.sqlstate = sqlstate::kCheckViolation,
                              .message = fmt::format(
                                  R"(new row for relation "{}" violates check constraint "{}")",
                                  table.name, name),
                              .detail = describe_failing_row(table, row, runtime_.get_context()),
                              .constraint_name = name});
  }
}

void TableWriter::load_row_if_needed(std::span<const Value> row) {
  if (has_index_expressions_) evaluator_.load_table_row(row);
}

// `key` and `old_row` are those of the version that `row` replaces, if any.
void TableWriter::encode_new_entries(std::span<const Value> row, std::string_view key,
                                     std::span<const Value> old_row) {
  IndexEntry& row_entry = new_entries_[0];
  row_entry.key.clear();
  if (format_.has_primary_key()) {
    format_.append_key(row_entry.key, row);
  } else if (!key.empty()) {
    row_entry.key = key;
  } else {
    RowWriter& writer = runtime_.get_access().get_writer();
    const std::optional<std::int64_t> row_number =
        writer.advance_counter(tree_ids_[0], [](std::int64_t last_id) { return last_id + 1; });
    if (!row_number) writer.set_counter(tree_ids_[0], 1);
    std::int64_t row_id = row_number.value_or(1);
    if (const ExecutionContext& context = runtime_.get_context(); context.distribution != nullptr)
      row_id = make_row_id(get_table(), row_id, context);
    append_key_value(row_entry.key, TypeId::kInt8, Value::from_integer(row_id));
  }
  row_entry.value.clear();
  format_.append_value(row_entry.value, row);

  const bool keeps_row_key = !old_row.empty() && row_entry.key == key;
  const bool can_keep_entries = keeps_row_key && !has_index_expressions_;
  const auto is_unchanged = [&](const IndexKey& index_key) {
    const std::size_t column_index = get_column_index(index_key.column_number);
    return row[column_index].is_copy_of(old_row[column_index]);
  };
  load_row_if_needed(row);
  for (std::size_t tree_index = 1; tree_index < tree_ids_.size(); ++tree_index) {
    const std::size_t index = get_index_of_tree(tree_index);
    IndexEntry& entry = new_entries_[tree_index];
    const IndexDefinition& definition = get_table().indexes[index];
    // This session could compute another entry from the same inputs.
    entry.is_unchanged =
        definition.reads_session_abbreviations
            ? keeps_row_key && has_identical_inputs(definition, old_row, row)
            : can_keep_entries && std::ranges::all_of(definition.keys, is_unchanged);
    if (!entry.is_unchanged) encode_index_entry(index, row_entry.key, row, entry);
  }
}

void TableWriter::encode_old_entries(std::string_view key, std::span<const Value> old_row,
                                     bool is_update) {
  load_row_if_needed(old_row);
  for (std::size_t tree_index = 1; tree_index < tree_ids_.size(); ++tree_index) {
    if (is_update && new_entries_[tree_index].is_unchanged) continue;
    find_old_entry(get_index_of_tree(tree_index), key, old_row, old_entries_[tree_index]);
  }
  // The statement's own routines include those of policies. Another pair may send one row twice.
  const ExecutionContext& context = runtime_.get_context();
  const bool may_be_written = calls_routine_ || (context.running_plan != nullptr &&
                                                 context.running_plan->effects.calls_routine);
  if (may_be_written && !context.is_applying_rows && is_row_written(key))
    throw_row_changed_by_routine();
}

// Precondition: load_row_if_needed(row) was called.
bool TableWriter::is_row_indexed(const BoundIndex& index) {
  if (index.depends_on_interval_style && runtime_.get_context().format_settings.has_iso_intervals) {
    throw_unsupported("IntervalStyle iso_8601 with index \"" + index.definition->name +
                      "\", which casts an interval to text,");
  }
  return evaluator_.test_condition(index.predicate);
}

// Precondition: load_row_if_needed(row) was called.
void TableWriter::encode_index_entry(std::size_t index, std::string_view row_key,
                                     std::span<const Value> row, IndexEntry& entry) {
  entry.token_keys.clear();
  entry.is_present = is_row_indexed(plan_->indexes[index]);
  if (entry.is_present) encode_index_keys(index, row_key, row, entry);
}

// Precondition: load_row_if_needed(row) was called.
void TableWriter::find_old_entry(std::size_t index, std::string_view row_key,
                                 std::span<const Value> row, IndexEntry& entry) {
  if (!can_entry_change_[index]) return encode_index_entry(index, row_key, row, entry);
  const IndexDefinition& definition = get_table().indexes[index];
  DataAccess& access = runtime_.get_access();
  if (plan_->indexes[index].has_reverse_entries) {
    entry = read_stored_entry(definition, row_key, access);
    return;
  }
  // The predicate may keep a routine from running forever, so only other keys can do without it.
  if (has_changeable_key(plan_->indexes[index])) {
    encode_index_entry(index, row_key, row, entry);
    return correct_computed_entry(definition, row_key, entry, access);
  }
  entry.token_keys.clear();
  entry.is_present = true;
  try {
    encode_index_keys(index, row_key, row, entry);
  } catch (const SqlException& exception) {
    // The insertion would have failed likewise, unless the predicate was false.
    if (!is_caused_by_input(exception.get_error().sqlstate)) throw;
    entry = {};
  }
  const auto is_stored = [&](const std::string& key) {
    return key.size() <= kMaxKeySize && has_stored_entry(definition, key, row_key, access);
  };
  entry.is_present = entry.is_present && is_stored(entry.key);
  if (!entry.token_keys.empty() && !is_stored(entry.token_keys.front())) entry.token_keys.clear();
}

void TableWriter::write_reverse_entries(std::optional<std::string_view> old_key,
                                        std::optional<std::string_view> new_key) {
  for (const std::size_t tree_index : reversed_tree_indexes_) {
    RowWriter& writer = runtime_.get_access().get_writer();
    const IndexEntry& old_entry = old_entries_[tree_index];
    const IndexEntry& new_entry = new_entries_[tree_index];
    if (new_key && new_entry.is_unchanged) continue;
    const bool had_entry = old_key && old_entry.is_present;
    const bool has_entry = new_key && new_entry.is_present;
    if (had_entry && has_entry && old_key == new_key && old_entry.key == new_entry.key) continue;
    if (had_entry) writer.erase_entry(tree_ids_[tree_index], make_reverse_key(*old_key));
    if (has_entry)
      writer.put_entry(tree_ids_[tree_index], make_reverse_key(*new_key), new_entry.key);
  }
}

void TableWriter::encode_index_keys(std::size_t index, std::string_view row_key,
                                    std::span<const Value> row, IndexEntry& entry) {
  const BoundIndex& bound_index = plan_->indexes[index];
  entry.is_unique = bound_index.definition->is_unique;
  entry.key.clear();
  entry.value.clear();
  if (const IndexDefinition& definition = *bound_index.definition;
      definition.method > IndexMethod::kHash) {
    evaluate_keys(bound_index, row);
    entry.is_present = !definition.is_inverted();
    if (definition.is_inverted()) {
      entry.token_keys = make_token_keys(definition, key_values_, row_key,
                                         [this] { runtime_.check_interrupts(); });
    } else {
      append_index_values(entry.key, definition, key_values_);
      entry.key += row_key;
    }
    return;
  }
  Value temporary;
  for (std::size_t key_index = 0; key_index < bound_index.keys.size(); ++key_index) {
    const IndexKey& key = bound_index.definition->keys[key_index];
    const Value& value = key.column_number != 0 ? row[get_column_index(key.column_number)]
                                                : evaluator_.evaluate_expression(
                                                      *bound_index.keys[key_index], temporary);
    entry.is_unique &= !value.is_null() || bound_index.definition->has_equal_nulls;
    append_key_value(entry.key, key.type_id, value, get_key_order(key));
  }
  (entry.is_unique ? entry.value : entry.key).append(row_key);
}

// Fills `key_values_`. Precondition: load_row_if_needed(row) was called.
void TableWriter::evaluate_keys(const BoundIndex& index, std::span<const Value> row) {
  key_values_.clear();
  for (const IndexKey& key : index.definition->keys) {
    key_values_.push_back(key.column_number != 0
                              ? row[get_column_index(key.column_number)]
                              : evaluator_.evaluate_expression(*index.keys[key_values_.size()]));
  }
}

// Both lists are sorted.
void TableWriter::replace_tokens(std::size_t tree_index, std::span<const std::string> old_keys,
                                 std::span<const std::string> new_keys) {
  for (const std::string& key : old_keys) {
    if (!std::ranges::binary_search(new_keys, key))
      runtime_.get_access().get_writer().erase_entry(tree_ids_[tree_index], key);
  }
  for (const std::string& key : new_keys) {
    if (!std::ranges::binary_search(old_keys, key))
      std::ignore = runtime_.get_access().get_writer().insert_entry(tree_ids_[tree_index], key, {});
  }
}

// The first search waits before the entry exists, so that two waiters do not wait for each other.
// The second finds an entry that was inserted while this statement was suspended.
void TableWriter::insert_excluding_entry(const IndexDefinition& index, const IndexEntry& entry) {
  ExecutionContext& context = runtime_.get_context();
  if (!index.is_deferrable)
    check_exclusion(get_table(), index, entry.key, context, EntryState::kNew);
  std::ignore = context.access.get_writer().insert_entry(index.tree_id, entry.key, {});
  if (!index.is_deferrable || foreign_keys_ == nullptr) {
    check_exclusion(get_table(), index, entry.key, context, EntryState::kStored);
  } else if (ExclusionSearch(index, entry.key, context.access, EntryState::kStored)
                 .has_possible_conflict()) {
    foreign_keys_->record_possible_conflict(get_table(), index, entry.key);
  }
}

bool TableWriter::try_insert_entry(std::size_t tree_index, ConflictUse use) {
  DataAccess& access = runtime_.get_access();
  const TreeId tree_id = tree_ids_[tree_index];
  const IndexEntry& entry = new_entries_[tree_index];
  if (tree_index != 0 && runtime_.get_concurrency_mode() != ConcurrencyMode::kTransactionSnapshot)
    return access.get_writer().insert_entry(tree_id, entry.key, entry.value, use);
  const InsertResult result =
      access.get_writer().try_insert_entry(tree_id, entry.key, entry.value, use);
  if (result == InsertResult::kDuplicate) return false;
  // The new entry would hide the snapshot's, whose row stays visible through the other trees.
  if (result == InsertResult::kReusedKeyAfterSnapshot &&
      runtime_.get_concurrency_mode() == ConcurrencyMode::kTransactionSnapshot &&
      access.get_reader().read_entry(tree_id, entry.key, ReadMode::kSnapshot)) {
    throw_concurrent_row_change(/*is_deleted=*/tree_index == 0);
  }
  if (result != InsertResult::kNewKey && tree_index == 0) {
    RowTracker::mark_key_reuse(access, tree_id, entry.key);
  }
  return true;
}

void TableWriter::insert_new_entry(std::size_t tree_index, std::span<const Value> row) {
  const IndexEntry& entry = new_entries_[tree_index];
  if (!entry.is_present) return replace_tokens(tree_index, {}, entry.token_keys);
  if (tree_index > 0 && get_table().indexes[get_index_of_tree(tree_index)].has_exclusion()) {
    return insert_excluding_entry(get_table().indexes[get_index_of_tree(tree_index)], entry);
  }
  // The error tells the transaction that the key exists, and a savepoint lets it act on that.
  const bool locks_conflict = runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking;
  do {
    if (try_insert_entry(tree_index, locks_conflict ? ConflictUse::kLock : ConflictUse::kTest))
      return;
    // The key names this row. A later plan has left it in an index that is being dropped.
    if (!entry.is_unique) return;
  } while (locks_conflict && !runtime_.get_access().get_reader().lock_key_if_present(
                                 tree_ids_[tree_index], entry.key));
  if (tree_index == 0 && !format_.has_primary_key()) {
    throw_sql_error(sqlstate::kInternalError,
                    fmt::format("generated row id of table \"{}\" is in use", get_table().name));
  }
  const std::size_t index = get_index_of_tree(tree_index);
  const std::string& name = get_table().indexes[index].name;
  throw_table_error(
      get_table(),
      {.sqlstate = sqlstate::kUniqueViolation,
       .message = fmt::format("duplicate key value violates unique constraint \"{}\"", name),
       .detail = describe_index_key(index, row) + " already exists.",
       .constraint_name = name});
}

std::string TableWriter::describe_index_key(std::size_t index, std::span<const Value> row) {
  load_row_if_needed(row);
  evaluate_keys(plan_->indexes[index], row);
  return describe_index_values(get_table(), get_table().indexes[index], key_values_,
                               runtime_.get_context());
}

}  // namespace holdfast::sql
