#include "sql/executor/deferred_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/encoding.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/executor/foreign_key_enforcer.h"

namespace holdfast::sql {
namespace {

// A key is the transaction's first write id, an EntryKind, and then the number of a check or the id
// of a constraint. The mode of SET CONSTRAINTS ALL has the id kNoObject.
enum class EntryKind : std::uint8_t { kCheck, kMode, kNotification, kCommitAction };

std::string make_prefix(DataAccess& access, EntryKind kind) {
  return encode_value(std::pair(access.get_writer().get_first_write_id(), kind));
}

std::string make_mode_key(DataAccess& access, ObjectId constraint_id) {
  return make_prefix(access, EntryKind::kMode) + encode_value(constraint_id);
}

Scanner open_scanner(DataAccess& access, EntryKind kind) {
  return {access.get_reader(), kDeferredCheckTree, make_prefix_range(make_prefix(access, kind)),
          ScanDirection::kForward, ReadMode::kLatest};
}

// Calls `visit(key, value)` for each of the transaction's entries of `kind`.
template <typename Visitor>
void visit_entries(DataAccess& access, EntryKind kind, Visitor visit) {
  if (!access.get_writer().has_written_tree(kDeferredCheckTree)) return;
  Scanner scanner = open_scanner(access, kind);
  while (const Entry* entry = scanner.read_next())
    visit(std::string(entry->key), std::string(entry->value));
}

void append_entry(DataAccess& access, EntryKind kind, std::string_view value) {
  const std::int64_t sequence_number =
      access.get_reader().get_counter(kDeferredCheckTree).value_or(0) + 1;
  access.get_writer().set_counter(kDeferredCheckTree, sequence_number);
  std::string key = make_prefix(access, kind);
  append_key_value(key, TypeId::kInt8, Value::from_integer(sequence_number));
  access.get_writer().put_entry(kDeferredCheckTree, key, value);
}

void erase_modes(DataAccess& access) {
  visit_entries(access, EntryKind::kMode, [&](const std::string& key, const std::string&) {
    access.get_writer().erase_entry(kDeferredCheckTree, key);
  });
}

// Constraint names are unique only within a table, and a name selects all that match.
void find_deferrable_constraints(const ast::RelationName& name, bool is_deferred,
                                 CatalogReader& catalog, std::set<ObjectId>& constraint_ids) {
  bool is_found = false;
  const auto visit_constraint = [&](std::string_view constraint_name, bool is_deferrable) {
    if (constraint_name != name.name) return false;
    is_found = true;
    if (is_deferred && !is_deferrable) {
      throw_sql_error(sqlstate::kWrongObjectType,
                      fmt::format("constraint \"{}\" is not deferrable", name.name));
    }
    return is_deferrable;
  };
  const std::vector<TablePtr> tables = catalog.list_tables();
  catalog.check_schema_usage(name.schema);
  std::vector<std::string> searched_schemas = catalog.get_search_path();
  searched_schemas.emplace(searched_schemas.begin(), kTemporarySchemaAlias);
  for (const std::string& schema :
       name.schema.empty() ? searched_schemas : std::vector{name.schema}) {
    if (is_found) break;
    for (const TablePtr& table : tables) {
      if (table->schema != catalog.resolve_schema_alias(schema)) continue;
      for (const ForeignKeyDefinition& key : table->foreign_keys) {
        if (visit_constraint(key.name, key.is_deferrable)) constraint_ids.insert(key.id);
      }
      for (const CheckDefinition& check : table->checks) visit_constraint(check.name, false);
      for (const TriggerDefinition& trigger : table->triggers) {
        if (trigger.constraint_id != kNoObject &&
            visit_constraint(trigger.name, trigger.is_deferrable))
          constraint_ids.insert(trigger.constraint_id);
      }
      for (const IndexDefinition& index : table->indexes) {
        if (index.constraint_id != kNoObject && visit_constraint(index.name, index.is_deferrable))
          constraint_ids.insert(index.constraint_id);
      }
    }
  }
  if (!is_found) {
    throw_sql_error(sqlstate::kUndefinedObject,
                    fmt::format("constraint \"{}\" does not exist", name.name));
  }
}

// Adds the partitions' copies of `constraint_ids`, which can have other names and schemas.
void add_partition_constraints(CatalogReader& catalog, std::set<ObjectId>& constraint_ids) {
  struct Constraint {
    ObjectId id;
    ObjectId parent_owner_id;
  };
  std::map<ObjectId, Constraint> constraints_by_owner;  // A foreign key, a trigger or an index.
  for (const TablePtr& table : catalog.list_tables()) {
    if (!table->is_partition && !table->is_partitioned()) continue;
    for (const ForeignKeyDefinition& key : table->foreign_keys)
      constraints_by_owner[key.id] = {key.id, key.parent_id};
    for (const TriggerDefinition& trigger : table->triggers)
      constraints_by_owner[trigger.id] = {trigger.constraint_id, trigger.parent_id};
    for (const IndexDefinition& index : table->indexes)
      constraints_by_owner[index.id] = {index.constraint_id, index.parent_index_id};
  }
  for (const auto& [owner_id, constraint] : constraints_by_owner) {
    for (auto ancestor = constraints_by_owner.find(constraint.parent_owner_id);
         ancestor != constraints_by_owner.end() && constraint.id != kNoObject;
         ancestor = constraints_by_owner.find(ancestor->second.parent_owner_id)) {
      if (constraint_ids.contains(ancestor->second.id)) constraint_ids.insert(constraint.id);
    }
  }
}

// Returns whether SET CONSTRAINTS has deferred the constraint, or nothing if it has set no mode.
std::optional<bool> find_constraint_mode(ObjectId constraint_id, DataAccess& access) {
  if (!access.get_writer().has_written_tree(kDeferredCheckTree)) return std::nullopt;
  for (const ObjectId id : {constraint_id, kNoObject}) {
    const std::string key = make_mode_key(access, id);
    if (const auto entry =
            access.get_reader().read_entry(kDeferredCheckTree, key, ReadMode::kLatest)) {
      return decode_value<bool>(entry->value);
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_constraint_deferred(const ForeignKeyDefinition& foreign_key, DataAccess& access) {
  return foreign_key.is_deferrable &&
         find_constraint_mode(foreign_key.id, access).value_or(foreign_key.is_initially_deferred);
}

bool is_constraint_deferred(const IndexDefinition& index, DataAccess& access) {
  return index.is_deferrable &&
         find_constraint_mode(index.constraint_id, access).value_or(index.is_initially_deferred);
}

void store_deferred_check(const ForeignKeyCheck& check, DataAccess& access) {
  append_entry(access, EntryKind::kCheck, encode_value(check));
}

void store_pending_notification(std::string_view entry, DataAccess& access) {
  append_entry(access, EntryKind::kNotification, entry);
}

void take_pending_notifications(DataAccess& access,
                                absl::FunctionRef<void(const std::string&)> consume) {
  access.advance_command();
  visit_entries(access, EntryKind::kNotification,
                [&](const std::string& key, const std::string& entry) {
                  access.get_writer().erase_entry(kDeferredCheckTree, key);
                  consume(entry);
                });
}

void request_commit_action(const TableDefinition& table, DataAccess& access) {
  if (table.commit_action == CommitAction::kNone) return;
  access.run_on_write_thread([&] {
    const std::string id = encode_value(table.id);
    access.get_writer().put_entry(kDeferredCheckTree,
                                  make_prefix(access, EntryKind::kCommitAction) + id, id);
  });
}

std::vector<ObjectId> take_commit_actions(DataAccess& access) {
  std::vector<ObjectId> table_ids;
  access.advance_command();
  visit_entries(access, EntryKind::kCommitAction,
                [&](const std::string& key, const std::string& id) {
                  access.get_writer().erase_entry(kDeferredCheckTree, key);
                  table_ids.push_back(decode_value<ObjectId>(id));
                });
  return table_ids;
}

void take_stored_checks(const std::set<ObjectId>& constraint_ids, DataAccess& access,
                        absl::FunctionRef<void(const ForeignKeyCheck&)> consume) {
  visit_entries(access, EntryKind::kCheck, [&](const std::string& key, const std::string& value) {
    const auto check = decode_value<ForeignKeyCheck>(value);
    // An event that COPY has postponed is taken only by its id.
    if (constraint_ids.empty() ? check.constraint_id == check.table_id
                               : !constraint_ids.contains(check.constraint_id))
      return;
    // SET CONSTRAINTS in an earlier trigger may have taken the event.
    if (check.kind == ForeignKeyCheck::Kind::kTriggerEvent &&
        !access.get_reader().read_entry(kDeferredCheckTree, key, ReadMode::kCurrent))
      return;
    access.get_writer().erase_entry(kDeferredCheckTree, key);
    consume(check);
  });
}

void run_stored_checks(const std::set<ObjectId>& constraint_ids, ExecutionContext& context) {
  StatementRuntime runtime(context);
  ForeignKeyEnforcer enforcer(runtime);
  for (bool has_fired_trigger = true; std::exchange(has_fired_trigger, false);) {
    take_stored_checks(constraint_ids, context.access, [&](const ForeignKeyCheck& check) {
      if (check.kind != ForeignKeyCheck::Kind::kTriggerEvent) return enforcer.run_check(check);
      fire_deferred_trigger(check, context);
      has_fired_trigger = true;
      context.access.advance_command();
      enforcer.finish_statement();  // The trigger may have run DDL.
    });
  }
}

PendingChecks find_pending_checks(ObjectId constraint_id, DataAccess& access) {
  PendingChecks pending;
  visit_entries(access, EntryKind::kCheck, [&](const std::string&, const std::string& value) {
    const auto check = decode_value<ForeignKeyCheck>(value);
    if (check.constraint_id != constraint_id) return;
    const bool is_referencing = check.kind == ForeignKeyCheck::Kind::kReferencingRow;
    (is_referencing ? pending.has_referencing_write : pending.has_referenced_write) = true;
  });
  return pending;
}

void set_constraint_modes(const ast::SetConstraints& statement, ExecutionContext& context) {
  DataAccess& access = context.access;
  std::set<ObjectId> constraint_ids;
  CatalogReader catalog(context);
  for (const ast::RelationName& name : statement.names) {
    find_deferrable_constraints(name, statement.is_deferred, catalog, constraint_ids);
  }
  const bool is_all = statement.names.empty();
  if (!is_all && constraint_ids.empty()) return;
  if (!is_all) add_partition_constraints(catalog, constraint_ids);

  if (!statement.is_deferred) run_stored_checks(constraint_ids, context);
  if (is_all) {
    erase_modes(access);
    constraint_ids.insert(kNoObject);
  }
  for (const ObjectId id : constraint_ids) {
    access.get_writer().put_entry(kDeferredCheckTree, make_mode_key(access, id),
                                  encode_value(statement.is_deferred));
  }
}

bool has_deferred_work(DataAccess& access) {
  using enum EntryKind;
  return access.get_writer().has_written_tree(kDeferredCheckTree) &&
         std::ranges::any_of(std::array{kCheck, kMode, kCommitAction}, [&](EntryKind kind) {
           return open_scanner(access, kind).read_next() != nullptr;
         });
}

void run_deferred_checks(ExecutionContext& context) {
  context.access.advance_command();
  run_stored_checks({}, context);
  erase_modes(context.access);
}

}  // namespace holdfast::sql
