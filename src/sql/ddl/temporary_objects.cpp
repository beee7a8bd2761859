#include "sql/ddl/temporary_objects.h"

#include <set>

#include "sql/ddl/drop.h"
#include "sql/ddl/schema_ddl.h"
#include "sql/ddl/table_data.h"
#include "sql/distribution/distribution_context.h"
#include "sql/executor/deferred_checks.h"
#include "sql/resolved/dependencies.h"
#include "txn/transaction_manager.h"

namespace holdfast::sql {
namespace {

// New trees take object ids, which are never reused, so only a large table gets them.
void delete_all_rows(CatalogEditor& editor, const TableDefinition& table) {
  constexpr std::uint64_t kMaxErasedEntryCount = 4096;
  DataAccess& access = editor.get_access();
  std::set<TreeId> tree_ids = {table.tree_id};
  for (const IndexDefinition& index : table.indexes) tree_ids.insert(index.tree_id);
  std::uint64_t entry_count = 0;
  for (const TreeId id : tree_ids) entry_count += access.get_reader().estimate_entry_count(id);
  if (entry_count > kMaxErasedEntryCount) return replace_trees(access, editor.edit_table(table.id));
  for (const TreeId id : tree_ids) {
    std::vector<std::string> keys;
    for (Scanner scanner(access.get_reader(), id, {}, ScanDirection::kForward, ReadMode::kLatest);
         const Entry* entry = scanner.read_next();)
      keys.emplace_back(entry->key);
    for (const std::string& key : keys) access.get_writer().erase_entry(id, key);
  }
}

}  // namespace

std::string open_temporary_schema(CatalogEditor& editor, std::string_view object_name) {
  ExecutionContext& context = editor.get_context();
  if (context.distribution != nullptr) throw_not_distributable("a temporary object");
  context.session.add_temporary_name(object_name);
  std::string name = context.session.get_temporary_schema().name;
  if (!editor.open_reader().find_schema(name))
    store_schema(editor, {.id = context.access.get_writer().allocate_id(), .name = name});
  return name;
}

void check_persistence(const TableDefinition& table, CatalogReader& catalog) {
  const bool is_temporary = is_temporary_schema(table.schema);
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    const TablePtr other = catalog.find_table(key.referenced_table_id);
    if (!other) continue;
    if (is_temporary_schema(other->schema) != is_temporary)
      throw_sql_error(sqlstate::kInvalidTableDefinition,
                      "a foreign key cannot link a temporary and a permanent table");
    if (other->commit_action == CommitAction::kDeleteRows &&
        table.commit_action == CommitAction::kNone)
      throw_unsupported(
          "a foreign key that outlasts the rows of a table with ON COMMIT DELETE ROWS");
  }
  for (const ObjectId id : table.parent_ids) {
    const std::optional<RelationEntry> parent = catalog.find_relation(id);
    if (!parent || is_temporary_schema(parent->schema) == is_temporary) continue;
    if (is_temporary && !table.is_partition)
      throw_unsupported("a temporary child of a permanent table");
    throw_sql_error(sqlstate::kWrongObjectType,
                    "a table and its parent must both be temporary or both be permanent");
  }
  if (table.commit_action == CommitAction::kDeleteRows && table.is_partition)
    throw_unsupported("a partition with ON COMMIT DELETE ROWS");
  if (table.is_materialized_view() &&
      (is_temporary || reads_temporary_relation(table.view_query, catalog)))
    throw_unsupported("a materialized view that is temporary or reads a temporary relation");
}

bool reads_temporary_relation(const StoredQuery& query, CatalogReader& catalog) {
  return std::ranges::any_of(collect_dependencies(query).relation_ids, [&](ObjectId id) {
    const std::optional<RelationEntry> relation = catalog.find_relation(id);
    return relation && is_temporary_schema(relation->schema);
  });
}

bool has_locked_temporary_object(const ExecutionContext& context) {
  const std::string& schema = context.session.get_temporary_schema().name;
  DataAccess& access = context.access;
  const LockState& state = access.get_manager().locks.get_state();
  const SessionLocks* locks = state.find_session(access.get_session_id());
  if (locks == nullptr) return false;
  const auto table_locks = locks->table_locks;  // A copy, because the lookups can suspend.
  CatalogReader catalog(access, ReadMode::kLatest);
  for (const HeldTableLock& lock : table_locks) {
    const std::optional<RelationEntry> relation = catalog.find_relation(lock.table_id);
    if (relation && relation->schema == schema) return true;
  }
  // DDL locks catalog keys that contain the name of the schema.
  for (HeldLockCursor cursor;
       const auto lock = state.read_next_lock(access.get_session_id(), cursor);) {
    if (lock->space == kCatalogTree && lock->target.begin.find(schema) != std::string_view::npos)
      return true;
    access.check_interrupts();
  }
  return false;
}

void run_commit_actions(ExecutionContext& context) {
  for (const ObjectId id : take_commit_actions(context.access)) {
    CatalogEditor editor(context);
    const TablePtr table = editor.open_reader().find_table(id);
    if (!table) continue;
    if (table->commit_action == CommitAction::kDeleteRows) {
      delete_all_rows(editor, *table);
    } else {
      drop_relations(
          editor,
          {.kind = table->kind, .names = {{table->schema, table->name}}, .is_cascade = true});
    }
    editor.flush_changes();
  }
}

void drop_temporary_schema(std::string name, ExecutionContext& context) {
  CatalogEditor editor(context);
  editor.disable_notices();
  drop_schemas(editor, {.names = {std::move(name)}, .if_exists = true, .is_cascade = true});
  editor.flush_changes();
}

}  // namespace holdfast::sql
