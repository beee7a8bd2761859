#include "sql/ddl/view_dependencies.h"

#include <algorithm>

#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/planner/planner.h"
#include "sql/system_catalog/view_text.h"
#include "sql/types/ascii.h"

namespace holdfast::sql {
namespace {

BindingRecord try_record_binding(CatalogEditor& editor, const TableDefinition& view) {
  try {
    return record_view_binding(view, editor.open_reader(), editor.get_context());
  } catch (const SqlException& exception) {
    // The statement may already have dropped another relation that the view needs.
    if (!exception.get_error().sqlstate.code.starts_with("42")) throw;
  }
  return {};
}

}  // namespace

std::vector<TablePtr> find_column_views(CatalogEditor& editor, const TableDefinition& table,
                                        ColumnNumber number) {
  std::vector<TablePtr> views;
  CatalogReader& catalog = editor.open_reader();
  for (const ObjectId view_id : table.dependent_view_ids) {
    TablePtr view = catalog.find_table(view_id);
    const auto reads_column = [&](const ViewDependency& dependency) {
      return dependency.table_id == table.id &&
             std::ranges::count(dependency.referenced_columns, number) != 0;
    };
    if (view && std::ranges::any_of(view->view_dependencies, reads_column)) views.push_back(view);
  }
  return views;
}

std::vector<TablePtr> find_primary_key_views(CatalogEditor& editor, const TableDefinition& table) {
  std::vector<TablePtr> views;
  for (const ObjectId view_id : table.dependent_view_ids) {
    TablePtr view = editor.open_reader().find_table(view_id);
    if (view && try_record_binding(editor, *view).grouped_table_ids.contains(table.id)) {
      views.push_back(std::move(view));
    }
  }
  return views;
}

std::vector<TablePtr> find_regclass_views(CatalogEditor& editor, ObjectId id,
                                          const std::string& name) {
  std::vector<TablePtr> views;
  CatalogReader& catalog = editor.open_reader();
  for (const RelationEntry& entry : catalog.list_relations()) {
    if (entry.kind == RelationKind::kView) views.push_back(catalog.find_table(entry.id));
  }
  const std::string lowercase_name = ascii::convert_to_lower(name);
  std::erase_if(views, [&](const TablePtr& view) {
    return view == nullptr || view->id == id ||

           ascii::convert_to_lower(view->view_query).find(lowercase_name) == std::string::npos ||
           !try_record_binding(editor, *view).regclass_ids.contains(id);
  });
  return views;
}

}  // namespace holdfast::sql
