#include "sql/ddl/view_dependencies.h"

#include <algorithm>

#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/planner/planner.h"
#include "sql/system_catalog/view_text.h"
#include "sql/types/ascii.h"

namespace holdfast::sql {
namespace {

BindingRecord record_binding(CatalogEditor& editor, const TableDefinition& view) {
  return record_view_binding(view, editor.open_reader(), editor.get_context());
}

// Binds only the views whose text may have `name` in a literal.
template <typename Predicate>
std::vector<TablePtr> find_literal_views(CatalogEditor& editor, const std::string& name,
                                         const Predicate& is_dependent) {
  std::vector<TablePtr> views;
  CatalogReader& catalog = editor.open_reader();
  for (const RelationEntry& entry : catalog.list_relations()) {
    if (entry.kind == RelationKind::kView) views.push_back(catalog.find_table(entry.id));
  }
  const std::string prefix = ascii::convert_to_lower(name.substr(0, name.find_first_of("'\"\\")));
  std::erase_if(views, [&](const TablePtr& view) {
    return view == nullptr ||
           ascii::convert_to_lower(view->view_query).find(prefix) == std::string::npos ||
           !is_dependent(*view);
  });
  return views;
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
    if (view && record_binding(editor, *view).grouped_table_ids.contains(table.id)) {
      views.push_back(std::move(view));
    }
  }
  return views;
}

std::vector<TablePtr> find_regclass_views(CatalogEditor& editor, ObjectId id,
                                          const std::string& name) {
  return find_literal_views(editor, name, [&](const TableDefinition& view) {
    return view.id != id && record_binding(editor, view).regclass_ids.contains(id);
  });
}

std::vector<TablePtr> find_regnamespace_views(CatalogEditor& editor, const std::string& schema) {
  return find_literal_views(editor, schema, [&](const TableDefinition& view) {
    return record_binding(editor, view).schema_names.contains(schema);
  });
}

}  // namespace holdfast::sql
