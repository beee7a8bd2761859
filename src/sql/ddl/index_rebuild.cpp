#include "sql/ddl/index_rebuild.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/binder/expression_builder.h"
#include "sql/catalog/index_versions.h"
#include "sql/ddl/table_data.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"

namespace holdfast::sql {
namespace {

// Gives COLLATE "C" to the first operand of each function and operator that has a locale.
std::string format_with_ascii_locale(const ast::Expression& expression) {
  ast::Expression copy = expression;
  ast::ExpressionPtr* operand = nullptr;
  if (auto* call = std::get_if<ast::FunctionCall>(&copy.node)) {
    for (const Function& function : get_function_registry().find_functions(call->name)) {
      if (function.ascii_variant && function.parameter_types.size() == call->arguments.size()) {
        operand = &call->arguments.front();
      }
    }
  } else if (auto* operation = std::get_if<ast::OperatorCall>(&copy.node)) {
    if (operation->left && operation->name.find('~') != std::string::npos)
      operand = &operation->left;
  } else if (auto* comparison = std::get_if<ast::ArrayComparison>(&copy.node)) {
    if (comparison->operator_name.find('~') != std::string::npos) operand = &comparison->left;
  }
  if (operand != nullptr) *operand = ast::make_expression(ast::Collate{*operand, "C"});
  return format_expression(copy, [&](const ast::Expression& node) {
    return &node == &copy ? std::nullopt : std::optional(format_with_ascii_locale(node));
  });
}

void apply_ascii_locale(std::string& stored_text) {
  if (!stored_text.empty()) stored_text = format_with_ascii_locale(*parse_expression(stored_text));
}

void replace_index_tree(CatalogEditor& editor, const TableDefinition& table,
                        IndexDefinition& index) {
  editor.get_access().drop_id(index.tree_id);
  index.tree_id = editor.get_access().allocate_id();
  build_index(editor, table, index.id);
}

void rebuild_index(CatalogEditor& editor, const TableDefinition& table, IndexDefinition& index) {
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

}  // namespace

void store_index_version(CatalogEditor& editor, const IndexDefinition& index) {
  const std::optional<std::string> version = find_function_version(index);
  if (!version) return;
  editor.get_access().put_entry(kCatalogTree, make_index_version_key(index.id),
                                encode_value(*version));
}

void rebuild_outdated_indexes(std::span<const ObjectId> table_ids, ExecutionContext& context) {
  for (const ObjectId table_id : table_ids) {
    CatalogEditor editor(context);
    const auto is_outdated = [&](const IndexDefinition& index) {
      return is_index_outdated(index, editor.open_reader());
    };
    const TablePtr latest_table = editor.open_reader().find_table(table_id);
    if (latest_table == nullptr || std::ranges::none_of(latest_table->indexes, is_outdated))
      continue;
    // This mode conflicts with itself, so two writers cannot deadlock by upgrading it.
    TableDefinition& table = editor.edit_table(table_id, LockMode::kShareRowExclusive);
    for (IndexDefinition& index : table.indexes) {
      if (is_outdated(index)) rebuild_index(editor, table, index);
    }
    editor.flush_changes();
  }
}

}  // namespace holdfast::sql
