#include "sql/ddl/index_rebuild.h"

#include <fmt/format.h>

#include <utility>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/index_versions.h"
#include "sql/ddl/table_data.h"
#include "sql/resolved/tree_encoding.h"

namespace holdfast::sql {
namespace {

bool have_equal_entries(DataAccess& access, TreeId first_tree_id, TreeId second_tree_id) {
  Scanner first(access.get_reader(), first_tree_id, {}, ScanDirection::kForward, ReadMode::kLatest);
  Scanner second(access.get_reader(), second_tree_id, {}, ScanDirection::kForward,
                 ReadMode::kLatest);
  while (const Entry* entry = first.read_next()) {
    // The next read may suspend, which invalidates `entry`.
    const std::string key(entry->key);
    const std::string value(entry->value);
    entry = second.read_next();
    if (entry == nullptr || entry->key != key || entry->value != value) return false;
  }
  return second.read_next() == nullptr;
}

// Gives `index` a new tree, and leaves the old one to the caller. After 23505 it keeps the old one.
void build_index_tree(CatalogEditor& editor, const TableDefinition& table, IndexDefinition& index) {
  const TreeId old_tree_id =
      std::exchange(index.tree_id, editor.get_access().get_writer().allocate_id());
  try {
    build_index(editor, table, index.id);
  } catch (const SqlException& exception) {
    if (exception.get_error().sqlstate == sqlstate::kUniqueViolation)
      editor.get_access().get_writer().drop_id(std::exchange(index.tree_id, old_tree_id));
    throw;
  }
}

// If an earlier primary has used the index, open transactions may have range locks and cursors in
// its tree. So that tree stays if its entries are right, and otherwise outlasts the readers.
void replace_index_tree(CatalogEditor& editor, const TableDefinition& table,
                        IndexDefinition& index) {
  DataAccess& access = editor.get_access();
  TreeId unused_tree_id = index.tree_id;
  build_index_tree(editor, table, index);
  if (!index.function_version.empty()) {
    access.advance_command();
    if (have_equal_entries(access, unused_tree_id, index.tree_id)) {
      std::swap(unused_tree_id, index.tree_id);
    } else {
      lock_table(access, table.id, LockMode::kAccessExclusive);
    }
  }
  access.get_writer().drop_id(unused_tree_id);
}

void rebuild_index(CatalogEditor& editor, const TableDefinition& table, IndexDefinition& index) {
  if (index.predicate.refusal) throw_refusal(*index.predicate.refusal);
  for (IndexKey& key : index.keys) {
    if (key.expression.is_empty()) continue;
    if (key.expression.refusal) throw_refusal(*key.expression.refusal);
    key.type_id = decode_expression(key.expression)->type.id;
  }
  std::optional<std::string> duplicate_message;
  try {
    replace_index_tree(editor, table, index);
  } catch (const SqlException& exception) {
    if (exception.get_error().sqlstate != sqlstate::kUniqueViolation) throw;
    duplicate_message = fmt::format(
        "unique index \"{}\" now uses COLLATE \"C\", because it would have duplicate keys under "
        "Unicode rules",
        index.name);
  }
  if (duplicate_message) {
    index.predicate = apply_ascii_locale(index.predicate);
    for (IndexKey& key : index.keys) key.expression = apply_ascii_locale(key.expression);
    replace_index_tree(editor, table, index);
    editor.get_context().session.send_notice(
        "WARNING", {.sqlstate = sqlstate::kWarning,
                    .message = *duplicate_message,
                    .hint = "Remove the duplicates, then drop the index and create it again."});
  }
  record_function_version(index);
  index.needs_rebuild = false;
}

// Returns false also if the evaluation fails with a data exception.
bool is_check_satisfied(CatalogEditor& editor, const TableDefinition& table,
                        const CheckDefinition& check) {
  try {
    validate_check(editor, table, check);
    return true;
  } catch (const SqlException& exception) {
    const SqlState sqlstate = exception.get_error().sqlstate;
    if (sqlstate != sqlstate::kCheckViolation && !sqlstate.code.starts_with("22")) throw;
    return false;
  }
}

void upgrade_check(CatalogEditor& editor, const TableDefinition& table, CheckDefinition& check) {
  check.needs_revalidation = false;
  if (!check.is_validated || is_check_satisfied(editor, table, check)) return;
  CheckDefinition ascii_check = check;
  ascii_check.expression = apply_ascii_locale(check.expression);
  SqlError warning{
      .sqlstate = sqlstate::kWarning,
      .hint = "Correct the rows or the condition, then drop the constraint and add it again."};
  if (is_check_satisfied(editor, table, ascii_check)) {
    check = std::move(ascii_check);
    warning.message = fmt::format(
        R"(check constraint "{}" now uses COLLATE "C", because rows would violate it under Unicode rules)",
        check.name);
  } else {
    check.is_validated = false;
    warning.message = fmt::format(
        R"(check constraint "{}" is now NOT VALID, because some rows do not pass it in this version)",
        check.name);
  }
  editor.get_context().session.send_notice("WARNING", warning);
}

}  // namespace

void rebuild_outdated_indexes(std::span<const ObjectId> table_ids, ExecutionContext& context) {
  for (const ObjectId table_id : table_ids) {
    CatalogEditor editor(context);
    const TablePtr latest_table = editor.open_reader().find_table(table_id);
    if (latest_table == nullptr || !has_outdated_object(*latest_table)) continue;
    // This mode conflicts with itself, so two writers cannot deadlock by upgrading it.
    rebuild_outdated_objects(editor, editor.edit_table(table_id, LockMode::kShareRowExclusive));
  }
}

void rebuild_outdated_objects(CatalogEditor& editor, TableDefinition& table) {
  const OwnerRoleScope owner_role(editor.get_context(), table);
  for (IndexDefinition& index : table.indexes) {
    if (!is_index_outdated(index)) continue;
    try {
      rebuild_index(editor, table, index);
    } catch (SqlException& exception) {
      SqlError& error = exception.get_error();
      error.context = fmt::format("rebuilding the outdated index \"{}\"", index.name);
      if (error.sqlstate.code.starts_with("2"))
        error.hint = "Drop the index, correct its definition or the rows, and create it again.";
      throw;
    }
  }
  for (CheckDefinition& check : table.checks) {
    if (check.needs_revalidation) upgrade_check(editor, table, check);
  }
  editor.flush_changes();
}

}  // namespace holdfast::sql
