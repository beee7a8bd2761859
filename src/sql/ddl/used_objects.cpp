#include "sql/ddl/used_objects.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/catalog_reader.h"
#include "sql/executor/object_use_scope.h"
#include "sql/planner/plan.h"
#include "sql/routine_runner.h"

namespace holdfast::sql {
namespace {

template <typename Object>
bool has_new_object(const std::vector<Object>& old_objects, const std::vector<Object>& objects) {
  return std::ranges::any_of(objects, [&](const Object& object) {
    return std::ranges::count(old_objects, object.id, &Object::id) == 0;
  });
}

bool has_same_columns(const TableDefinition& old_table, const TableDefinition& table) {
  const auto get_signature = [](const ColumnDefinition& column) {
    return std::tuple(column.type_id, column.type_modifier, column.domain_id, column.is_dropped,
                      column.get_collation());
  };
  return std::ranges::equal(old_table.columns, table.columns, {}, get_signature, get_signature);
}

// A reader keeps its trees until the transaction ends. As in PostgreSQL, names, triggers, policies
// and inheriting tables may change during any statement.
bool can_continue_reading(const TableDefinition& old_table, const TableDefinition& table) {
  if (table.kind != RelationKind::kTable)
    return table.triggers.empty() || has_same_columns(old_table, table);
  return has_same_columns(old_table, table) &&
         (!table.is_partitioned() || std::ranges::equal(old_table.children, table.children, {},
                                                        &ChildTable::id, &ChildTable::id));
}

bool can_continue_writing(const TableDefinition& old_table, const TableDefinition& table) {
  const auto get_rules = [](const ColumnDefinition& column) {
    return std::pair(column.is_not_null, column.is_generated());
  };
  return table.kind != RelationKind::kTable ||
         (table.tree_id == old_table.tree_id && table.shard_column == old_table.shard_column &&
          table.parent_ids == old_table.parent_ids &&
          std::ranges::equal(old_table.columns, table.columns, {}, get_rules, get_rules) &&
          !has_new_object(old_table.indexes, table.indexes) &&
          !has_new_object(old_table.checks, table.checks) &&
          !has_new_object(old_table.foreign_keys, table.foreign_keys));
}

}  // namespace

UsedObjects::UsedObjects(const ExecutionContext& context) {
  CatalogReader catalog(context.access, ReadMode::kLatest);
  for (const ExecutionContext* level = &context; level != nullptr; level = level->caller) {
    ids_.insert(level->cursor_object_ids.begin(), level->cursor_object_ids.end());
    if (level->trigger != nullptr)
      ids_.insert({level->trigger->table.id, make_write_mark(level->trigger->table.id)});
    const StatementPlan* plan = level->running_plan;
    if (plan == nullptr) continue;
    ids_.insert(plan->scanned_tree_ids.begin(), plan->scanned_tree_ids.end());
    for (const TableLock& lock : plan->table_locks) {
      ids_.insert(lock.table_id);
      if (lock.mode != LockMode::kRowExclusive) continue;
      ids_.insert(make_write_mark(lock.table_id));
      if (const TablePtr table = catalog.find_table(lock.table_id)) {
        for (const IndexDefinition& index : table->indexes) ids_.insert(index.tree_id);
      }
    }
  }
}

void UsedObjects::reject_if_in_use(TreeId id, std::string_view command_name,
                                   std::string_view name) const {
  if (ids_.contains(id)) throw_object_in_use(command_name, name);
}

void UsedObjects::check_table_change(const TableDefinition& old_table,
                                     const TableDefinition& table) const {
  if (!ids_.contains(table.id)) return;
  if (!can_continue_reading(old_table, table) ||
      (ids_.contains(make_write_mark(table.id)) && !can_continue_writing(old_table, table)))
    throw_object_in_use("alter table", table.name);
  for (const IndexDefinition& old_index : old_table.indexes) {
    const IndexDefinition* index = table.find_index(old_index.id);
    if (!old_index.is_primary && table.tree_id == old_table.tree_id &&
        (index == nullptr || index->tree_id != old_index.tree_id))
      reject_if_in_use(old_index.tree_id, "alter index", old_index.name);
  }
}

void throw_object_in_use(std::string_view command_name, std::string_view name) {
  throw SqlException(
      {.sqlstate = sqlstate::kObjectInUse,
       .message = fmt::format(
           "cannot {} \"{}\" because it is being used by active queries in this session",
           command_name, name),
       .hint = "Close the cursors that read it, or run the DDL after the calling statement."});
}

}  // namespace holdfast::sql
