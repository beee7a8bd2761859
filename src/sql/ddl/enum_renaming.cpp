#include "sql/ddl/enum_renaming.h"

#include <set>

#include <fmt/format.h>
#include "sql/catalog/catalog_encoding.h"
#include "sql/ddl/table_data.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

ast::ExpressionPtr make_label_literal(std::string_view value) {
  return ast::make_expression(
      ast::Literal{ast::Literal::Kind::kString, std::string(get_enum_label(value))});
}

// Returns the new value of `column`, as text or text[].
ast::ExpressionPtr make_relabeling(const ColumnDefinition& column,
                                   const ast::ExpressionPtr& old_label,
                                   const ast::ExpressionPtr& new_label) {
  const bool is_array = is_array_type(column.type_id);
  const auto text =
      ast::make_expression(ast::Cast{ast::make_expression(ast::ColumnReference{{column.name}}),
                                     {.name = "text", .is_array = is_array}});
  return is_array
             ? ast::make_expression(ast::FunctionCall{.name = "array_replace",
                                                      .arguments = {text, old_label, new_label},
                                                      .schema = "pg_catalog"})
             : ast::make_expression(ast::Case{text, {{old_label, new_label}}, text});
}

void replace_in_table(CatalogEditor& editor, TableDefinition& table, TypeId type,
                      const std::string& old_value, const std::string& new_value) {
  const TableDefinition old_table = table;
  std::vector<ColumnConversion> conversions;
  for (ColumnDefinition& column : table.columns) {
    if (column.is_dropped || (column.type_id != type && get_element_type(column.type_id) != type))
      continue;
    const ast::Expression conversion{ast::Cast{
        make_relabeling(column, make_label_literal(old_value), make_label_literal(new_value)),
        {.name = "enum",
         .is_array = column.type_id != type,
         .schema = fmt::format("{}{}", kTypeReferencePrefix, get_reference_number(type))}}};
    conversions.push_back(
        {column.number, bind_standalone_expression(
                            conversion, {.construct = "transform expressions", .table = &table},
                            editor.open_binding_context())});
    if (column.default_expression.bytes.empty() || column.type_id != type) continue;
    const ResolvedPtr expression = decode_expression(column.default_expression);
    const auto* constant = expression->find_node<resolved::Constant>();
    if (constant != nullptr && !constant->value.is_null() &&
        constant->value.get_string() == old_value)
      column.default_expression = encode_expression(
          make_resolved(resolved::Constant{Value::from_string(new_value)}, expression->type));
  }
  if (!conversions.empty() && table.kind == RelationKind::kTable) {
    // A reader would continue with the old label.
    editor.reject_if_in_use(table.id, "rename a label in", table.name);
    rewrite_table(editor, old_table, table, conversions);
  }
  const bool has_nested_values =
      !conversions.empty() &&
      std::ranges::count(editor.open_reader().list_dependents(table.id), DependentKind::kColumn,
                         &DependencyEntry::dependent_kind) > 0;
  if (has_nested_values ||
      encode_catalog_entry(StoredDefinition(table)).find(old_value) != std::string::npos) {
    throw_unsupported(fmt::format(
        "renaming a label that an expression or the row type of \"{}\" uses", table.name));
  }
}

}  // namespace

void replace_enum_value(CatalogEditor& editor, TypeId type, const std::string& old_value,
                        const std::string& new_value) {
  std::set<ObjectId> table_ids;
  for (const DependencyEntry& entry :
       editor.open_reader().list_dependents(get_definition_id(type))) {
    if (entry.dependent_kind != DependentKind::kRoutine) {
      table_ids.insert(entry.table_id);
    } else if (const RoutinePtr routine = editor.open_reader().find_stored_routine(entry.table_id);
               routine && encode_catalog_entry(*routine).find(old_value) != std::string::npos) {
      throw_unsupported("renaming a label that is the default of a parameter");
    }
  }
  for (const ObjectId id : table_ids)
    replace_in_table(editor, editor.edit_table(id), type, old_value, new_value);
}

}  // namespace holdfast::sql
