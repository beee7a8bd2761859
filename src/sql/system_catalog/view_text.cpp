#include "sql/system_catalog/view_text.h"
#include <fmt/format.h>
#include <algorithm>
#include <ranges>
#include "sql/binder/query_binder.h"
#include "sql/catalog/enums.h"
#include "sql/catalog/standard_functions.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/parser/token_editor.h"
#include "sql/system_catalog/definition_text.h"

namespace holdfast::sql {
namespace {

template <typename FormatName>
void replace_relation_names(TokenEditor& editor, const BindingRecord& record,
                            CatalogReader& catalog, const FormatName& format_name) {
  editor.visit_entries(record.from_items,
                       [&](std::size_t index, const BindingRecord::FromItem& item) {
                         // A written qualifier stays, because it may distinguish the table from a
                         // CTE.
                         const auto relation = catalog.find_relation(item.relation_id);
                         if (relation && editor.get_token(index + 1) != ".")
                           editor.replace_item(index, format_name(*relation));
                       });
  editor.visit_entries(record.regclass_literals, [&](std::size_t index, ObjectId id) {
    if (const auto relation = catalog.find_relation(id))
      editor.replace_item(index, format_string_literal(format_name(*relation)));
  });
}

// A reference to a table that has gained or renamed columns since the view was created.
struct ChangedTable {
  const TableDefinition& view;
  const TableDefinition& table;
  ColumnNumber visible_count;
  const ast::Alias& alias;
};

// Returns the table's original columns under their original names.
std::string format_original_rows(const ChangedTable& item) {
  std::vector<std::string> outputs;
  for (const ColumnDefinition& column : item.table.columns) {
    if (column.is_dropped || column.number > item.visible_count) continue;
    const std::string& name = item.view.get_original_name(item.table.id, column);
    outputs.push_back(format_identifier(column.name) +
                      (name == column.name ? "" : " AS " + format_identifier(name)));
  }
  return fmt::format("SELECT {} FROM", fmt::join(outputs, ", "));
}

// Replaces the FROM item at `index`, and its alias, with `source` and an alias for `column_names`.
void replace_from_item(TokenEditor& editor, std::size_t index, const ChangedTable& item,
                       const std::string& source, const std::vector<std::string>& column_names) {
  const ast::Alias& alias = item.alias;
  std::size_t end_index = editor.skip_item(index);
  if (editor.get_token(index - 1) == "(" && editor.get_token(index - 2) == "only") {
    --index;
    ++end_index;
  }
  if (editor.get_token(index - 1) == "only") --index;
  if (editor.get_token(end_index) == "*") ++end_index;
  if (alias.name.empty()) {
    editor.remove_schema_from_columns(item.table.extension->schema, item.table.name);
  } else {
    end_index = editor.skip_item(end_index + (editor.get_token(end_index) == "as" ? 1 : 0));
  }
  if (!alias.column_names.empty()) end_index += 2 * alias.column_names.size() + 1;
  std::string text =
      source + " " + format_identifier(alias.name.empty() ? item.table.name : alias.name);
  if (!column_names.empty()) {
    text += fmt::format("({})",
                        fmt::join(column_names | std::views::transform(format_identifier), ", "));
  }
  editor.replace_tokens(index, end_index, text);
}

// Gives the columns of the table at `index` their original names, and the newer ones aliases that
// the text does not use.
void alias_changed_columns(TokenEditor& editor, std::size_t index, const ChangedTable& item,
                           const BindingRecord& record) {
  // A join's alias qualifies the columns of all its inputs.
  const bool shares_all_names = record.has_join_alias || editor.has_unqualified_word("natural");
  const auto is_significant = [&](const std::string& name) {
    return shares_all_names || editor.has_unqualified_word(name);
  };
  bool has_conflict = false;
  std::vector<std::string> names = item.alias.column_names;
  std::size_t column_index = 0;
  for (const ColumnDefinition& column : item.table.columns) {
    if (column.is_dropped || column_index++ < item.alias.column_names.size()) continue;
    std::string name = item.view.get_original_name(item.table.id, column);
    if (column.number > item.visible_count) {
      name = is_significant(column.name) || std::ranges::count(names, column.name) > 0
                 ? fmt::format("unused_column_{}_{}", index, column.number)
                 : column.name;
    }
    has_conflict |= name != column.name && is_significant(column.name);
    names.push_back(name);
  }
  if (!has_conflict) return;
  replace_from_item(editor, index, item,
                    format_qualified_name(item.table.get_schema_name(), item.table.name), names);
}

// Makes the text ignore the columns and the names that the view's tables have gained since it was
// created.
void hide_newer_columns(TokenEditor& editor, const TableDefinition& view,
                        const BindingRecord& record, CatalogReader& catalog) {
  bool has_changed_table = false;
  editor.visit_entries(record.from_items, [&](std::size_t index,
                                              const BindingRecord::FromItem& from_item) {
    const auto dependency =
        std::ranges::find(view.view_dependencies, from_item.relation_id, &ViewDependency::table_id);
    const TablePtr table = catalog.find_table(from_item.relation_id);
    if (dependency == view.view_dependencies.end() ||
        (std::ssize(table->columns) == dependency->column_count &&
         !view.extension->text->original_column_names.contains(table->id)))
      return;
    has_changed_table = true;
    const ChangedTable item{view, *table, dependency->column_count, from_item.alias};
    const std::size_t keyword_index = index - (editor.get_token(index - 1) == "only" ? 2 : 1);
    if (editor.get_token(keyword_index) == "table") {
      editor.replace_item(keyword_index, format_original_rows(item));
    } else if (record.has_unexpanded_star) {
      replace_from_item(editor, index, item,
                        fmt::format("({} {})", format_original_rows(item),
                                    format_qualified_name(table->get_schema_name(), table->name)),
                        item.alias.column_names);
    } else {
      alias_changed_columns(editor, index, item, record);
    }
  });
  if (!has_changed_table || record.has_unexpanded_star) return;
  editor.visit_entries(record.star_expansions, [&](std::size_t index, const std::string& text) {
    editor.replace_item(index, text);
  });
}

bool is_valid_syntax(const std::string& text) {
  try {
    parse_statements(text);
    return true;
  } catch (const SqlException& exception) {
    if (exception.get_error().sqlstate != sqlstate::kSyntaxError) throw;
    return false;
  }
}

// Gives the alias `name` to the output that ends with the cast to the type at `location`.
void alias_output(TokenEditor& editor, ast::Location location, const std::string& name) {
  editor.visit_entries(
      std::map{std::pair{location, name}}, [&](std::size_t index, const std::string& alias) {
        // Brackets and parentheses may follow the type. The output ends where an alias first
        // parses.
        for (index = editor.skip_item(index) - 1; !editor.get_token(index).empty(); ++index) {
          TokenEditor candidate = editor;
          candidate.insert_after_token(index, " AS " + format_identifier(alias));
          if (!is_valid_syntax(candidate.make_text())) continue;
          editor = std::move(candidate);
          return;
        }
      });
}

// Gives an alias to each output that is named after an enum type that has since been renamed.
void alias_type_named_columns(TokenEditor& editor, const BindingRecord& record,
                              CatalogReader& catalog) {
  for (const auto& [location, name] : record.type_named_columns) {
    const auto type = record.user_types.find(location);
    if (type == record.user_types.end() || make_enum_reference(type->second, catalog).name == name)
      continue;
    alias_output(editor, location, name);
  }
}

// Returns the columns as the query itself names them, or nothing if it does not bind. A relation
// may be missing in the middle of a DROP, and 0.1.0 accepted some invalid window clauses.
std::optional<std::vector<ResultColumn>> bind_view_query(const TableDefinition& view,
                                                         const BindingContext& context) {
  BinderState state{.context = context,
                    .is_in_view = true,
                    .open_view_ids = {view.id},
                    .is_describing_view = true};
  Scope scope{.state = state, .view = &view};
  try {
    const std::vector<ParsedStatement> statements = parse_statements(view.view_query);
    return bind_query(scope, *std::get<ast::QueryPtr>(statements.at(0).statement.node))->columns;
  } catch (const SqlException& exception) {
    if (!is_invalid_text_error(exception.get_error().sqlstate)) throw;
  }
  return std::nullopt;
}

}  // namespace

std::string make_stored_view_query(const ast::CreateView& statement, const BindingRecord& record,
                                   CatalogReader& catalog) {
  record.check_storable();
  TokenEditor editor(statement.query_text, statement.query_location);
  editor.visit_entries(record.resolved_literals, [&](std::size_t index, const std::string& text) {
    editor.replace_item(index, format_string_literal(text));
  });
  editor.visit_entries(record.row_types, [&](std::size_t index, const std::string& type_name) {
    editor.replace_item(index, type_name);
  });
  editor.visit_entries(record.user_types, [&](std::size_t index, TypeId type) {
    const ast::TypeName name = make_enum_reference(type, catalog);
    editor.replace_item(
        index, format_qualified_name(name.schema, name.name) + (name.is_array ? "[]" : ""));
  });
  for (const auto& [location, name] : record.type_named_columns) {
    if (record.row_types.contains(location)) alias_output(editor, location, name);
  }
  replace_relation_names(editor, record, catalog, [](const RelationEntry& relation) {
    const std::string_view schema = relation.get_schema_name();
    return qualify_stored_name({.name = relation.name}).schema == schema
               ? format_identifier(relation.name)
               : format_qualified_name(schema, relation.name);
  });
  return editor.make_text();
}

BindingRecord record_view_binding(const TableDefinition& view, CatalogReader& catalog,
                                  ExecutionContext& context) {
  BindingRecord record;
  if (!bind_view_query(view, {get_function_registry(), catalog, context, &record})) return {};
  return record;
}

std::string format_view_query(const TableDefinition& view, CatalogReader& catalog,
                              ExecutionContext& context) {
  BindingRecord record;
  const auto columns = bind_view_query(view, {get_function_registry(), catalog, context, &record});
  if (!columns) return replace_enum_references(view.view_query, catalog);
  TokenEditor editor(view.view_query, 0);
  replace_relation_names(editor, record, catalog, [&](const RelationEntry& relation) {
    return format_relation_name(relation, catalog);
  });
  hide_newer_columns(editor, view, record, catalog);
  alias_type_named_columns(editor, record, catalog);
  std::string text = replace_enum_references(editor.make_text(), catalog);
  if (std::ranges::equal(*columns, view.columns, {}, &ResultColumn::name,
                         &ColumnDefinition::name)) {
    return text;
  }
  std::vector<ColumnNumber> numbers;
  std::ranges::transform(view.columns, std::back_inserter(numbers), &ColumnDefinition::number);
  return fmt::format("SELECT {0} FROM ({1}) {2}({0})", format_column_names(view, numbers), text,
                     format_identifier(view.name));
}

}  // namespace holdfast::sql
