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
enum class EntryKind : std::uint8_t { kCheck, kMode };

std::string make_prefix(DataAccess& access, EntryKind kind) {
  return encode_value(std::pair(access.get_writer().get_first_write_id(), kind));
}

std::string make_mode_key(DataAccess& access, ObjectId constraint_id) {
  return make_prefix(access, EntryKind::kMode) + encode_value(constraint_id);
}

// Erases each of the transaction's entries of `kind` for whose value `should_erase` returns true.
template <typename Predicate>
void erase_entries_if(DataAccess& access, EntryKind kind, Predicate should_erase) {
  if (!access.get_writer().has_written_tree(kDeferredCheckTree)) return;
  Scanner scanner(access.get_reader(), kDeferredCheckTree,
                  make_prefix_range(make_prefix(access, kind)), ScanDirection::kForward,
                  ReadMode::kLatest);
  while (const Entry* entry = scanner.read_next()) {
    const std::string key(entry->key);
    if (should_erase(std::string(entry->value)))
      access.get_writer().erase_entry(kDeferredCheckTree, key);
  }
}

void erase_modes(DataAccess& access) {
  erase_entries_if(access, EntryKind::kMode, [](const std::string&) { return true; });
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
  for (const std::string& schema :
       name.schema.empty() ? catalog.get_search_path() : std::vector{name.schema}) {
    if (is_found) break;
    for (const TablePtr& table : tables) {
      if (table->schema != schema) continue;
      for (const ForeignKeyDefinition& key : table->foreign_keys) {
        if (visit_constraint(key.name, key.is_deferrable)) constraint_ids.insert(key.id);
      }
      for (const CheckDefinition& check : table->checks) visit_constraint(check.name, false);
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
  const std::int64_t number = access.get_reader().get_counter(kDeferredCheckTree).value_or(0) + 1;
  access.get_writer().set_counter(kDeferredCheckTree, number);
  std::string key = make_prefix(access, EntryKind::kCheck);
  append_key_value(key, TypeId::kInt8, Value::from_integer(number));
  access.get_writer().put_entry(kDeferredCheckTree, key, encode_value(check));
}

void run_stored_checks(const std::set<ObjectId>& constraint_ids, ExecutionContext& context) {
  StatementRuntime runtime(context);
  ForeignKeyEnforcer enforcer(runtime);
  erase_entries_if(context.access, EntryKind::kCheck, [&](const std::string& value) {
    const auto check = decode_value<ForeignKeyCheck>(value);
    if (!constraint_ids.empty() && !constraint_ids.contains(check.constraint_id)) return false;
    enforcer.run_check(check);
    return true;
  });
}

PendingChecks find_pending_checks(ObjectId constraint_id, DataAccess& access) {
  PendingChecks pending;
  if (!access.get_writer().has_written_tree(kDeferredCheckTree)) return pending;
  Scanner scanner(access.get_reader(), kDeferredCheckTree,
                  make_prefix_range(make_prefix(access, EntryKind::kCheck)),
                  ScanDirection::kForward, ReadMode::kLatest);
  while (const Entry* entry = scanner.read_next()) {
    const auto check = decode_value<ForeignKeyCheck>(entry->value);
    if (check.constraint_id != constraint_id) continue;
    const bool is_referencing = check.kind == ForeignKeyCheck::Kind::kReferencingRow;
    (is_referencing ? pending.has_referencing_write : pending.has_referenced_write) = true;
  }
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

void run_deferred_checks(ExecutionContext& context) {
  context.access.advance_command();
  run_stored_checks({}, context);
  erase_modes(context.access);
}

}  // namespace holdfast::sql
