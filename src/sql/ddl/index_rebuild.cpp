#include "sql/ddl/index_rebuild.h"

#include <fmt/format.h>

#include <utility>

#include "sql/catalog/expression_upgrade.h"
#include "sql/catalog/index_versions.h"
#include "sql/ddl/table_data.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/types/unicode.h"

namespace holdfast::sql {
namespace {

void apply_ascii_locale(std::string& stored_text) {
  if (!stored_text.empty()) stored_text = format_with_ascii_locale(*parse_expression(stored_text));
}

TypeId get_expression_type(CatalogEditor& editor, const TableDefinition& table,
                           const ast::Expression& expression) {
  return bind_standalone_expression(expression,
                                    {.construct = "stored expressions", .table = &table},
                                    editor.open_binding_context())
      .expression->type_id;
}

bool have_equal_entries(DataAccess& access, TreeId first_tree_id, TreeId second_tree_id) {
  Scanner first(access, first_tree_id, {}, ScanDirection::kForward, ReadMode::kLatest);
  Scanner second(access, second_tree_id, {}, ScanDirection::kForward, ReadMode::kLatest);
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
  const TreeId old_tree_id = std::exchange(index.tree_id, editor.get_access().allocate_id());
  try {
    build_index(editor, table, index.id);
  } catch (const SqlException& exception) {
    if (exception.get_error().sqlstate == sqlstate::kUniqueViolation)
      editor.get_access().drop_id(std::exchange(index.tree_id, old_tree_id));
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
  if (editor.open_reader().find_index_version(index.id)) {
    access.advance_command();
    if (have_equal_entries(access, unused_tree_id, index.tree_id)) {
      std::swap(unused_tree_id, index.tree_id);
    } else {
      lock_table(access, table.id, LockMode::kAccessExclusive);
    }
  }
  access.drop_id(unused_tree_id);
}

void rebuild_index(CatalogEditor& editor, const TableDefinition& table, IndexDefinition& index) {
  for (IndexKey& key : index.keys) {
    if (key.expression.empty()) continue;
    key.type_id = get_expression_type(editor, table, *parse_expression(key.expression));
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
    apply_ascii_locale(index.predicate);
    for (IndexKey& key : index.keys) apply_ascii_locale(key.expression);
    replace_index_tree(editor, table, index);
    editor.get_context().session.send_notice(
        "WARNING", {.sqlstate = sqlstate::kWarning,
                    .message = *duplicate_message,
                    .hint = "Remove the duplicates, then drop the index and create it again."});
  }
  store_index_version(editor, index);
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
  store_check_version(editor, check);
  if (!check.is_validated || is_check_satisfied(editor, table, check)) return;
  CheckDefinition ascii_check = check;
  apply_ascii_locale(ascii_check.expression);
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

void store_check_version(CatalogEditor& editor, const CheckDefinition& check) {
  if (!may_need_upgrade(check.expression)) return;
  editor.get_access().put_entry(kCatalogTree, make_index_version_key(check.id),
                                encode_value("Unicode " + get_unicode_version()));
}

void store_index_version(CatalogEditor& editor, const IndexDefinition& index) {
  const std::optional<std::string> version = find_function_version(index);
  if (!version) return;
  editor.get_access().put_entry(kCatalogTree, make_index_version_key(index.id),
                                encode_value(*version));
}

void rebuild_outdated_indexes(std::span<const ObjectId> table_ids, ExecutionContext& context) {
  for (const ObjectId table_id : table_ids) {
    CatalogEditor editor(context);
    const TablePtr latest_table = editor.open_reader().find_table(table_id);
    if (latest_table == nullptr || !has_outdated_object(*latest_table, editor.open_reader()))
      continue;
    // This mode conflicts with itself, so two writers cannot deadlock by upgrading it.
    TableDefinition& table = editor.edit_table(table_id, LockMode::kShareRowExclusive);
    for (IndexDefinition& index : table.indexes) {
      if (!is_index_outdated(table, index, editor.open_reader())) continue;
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
      if (is_check_outdated(table, check, editor.open_reader()))
        upgrade_check(editor, table, check);
    }
    table.extension->text->upgrade->outdated_ids.clear();
    editor.flush_changes();
  }
}

}  // namespace holdfast::sql
