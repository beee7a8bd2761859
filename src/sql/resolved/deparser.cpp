#include "sql/resolved/deparser.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/parser/sql_text.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolved/tree_printer.h"

namespace holdfast::sql {
namespace {

std::string format_tree(const ResolvedPtr& tree, const TableDefinition& table,
                        const DeparseContext& context) {
  QueryNames names = make_table_names(table);
  TreePrinter printer{.context = context, .names = &names};
  print_expression(printer, tree, ImplicitCasts::kHide);
  return std::move(printer.text);
}

}  // namespace

bool is_relation_visible(const RelationEntry& relation, CatalogReader& catalog) {
  const auto visible_relation = catalog.find_relation("", relation.name);
  return visible_relation && visible_relation->id == relation.id;
}

std::string format_relation_name(const RelationEntry& relation, CatalogReader& catalog) {
  return is_relation_visible(relation, catalog)
             ? format_identifier(relation.name)
             : format_qualified_name(relation.schema, relation.name);
}

void TreePrinter::break_line(int offset) {
  constexpr int kMaxIndentation = 80;  // Keeps the text linear in the size of the tree.
  text.erase(text.find_last_not_of(' ') + 1);
  text += '\n';
  text.append(static_cast<std::size_t>(std::clamp(indentation + offset, 0, kMaxIndentation)), ' ');
}

std::string format_resolved_expression(const StoredExpression& expression,
                                       const TableDefinition& table,
                                       const DeparseContext& context) {
  if (expression.bytes.empty()) return expression.refusal ? expression.refusal->sql_text : "";
  return format_tree(decode_expression(expression), table, context);
}

std::string format_index_expression(const StoredExpression& expression,
                                    const TableDefinition& table, const DeparseContext& context) {
  if (expression.bytes.empty())
    return "(" + format_resolved_expression(expression, table, context) + ")";
  const ResolvedPtr tree = decode_expression(expression);
  const std::string text = format_tree(tree, table, context);
  return has_call_syntax(*tree) ? text : "(" + text + ")";
}

std::string format_policy_condition(const StoredQuery& query, const DeparseContext& context) {
  if (query.is_empty()) return {};
  const ResolvedQueryPtr tree = decode_query(query);
  QueryNames names = choose_query_names(*tree, {}, nullptr, context.catalog);
  TreePrinter printer{.context = context, .names = &names};
  print_expression(printer, tree->where, ImplicitCasts::kHide);
  return std::move(printer.text);
}

std::string format_body_statements(const RoutineDefinition& routine,
                                   const DeparseContext& context) {
  TreePrinter printer{.context = context};
  for (const StoredQuery& query : routine.stored_body) {
    print_query(printer, *decode_query(query));
    printer.append_text(";\n");
  }
  return std::move(printer.text);
}

std::optional<std::string> format_stored_body(const RoutineDefinition& routine,
                                              const DeparseContext& context) {
  if (routine.body_form == BodyForm::kString) return std::nullopt;
  if (routine.body_form == BodyForm::kReturn)
    return "RETURN " +
           format_tree(decode_query(routine.stored_body[0])->outputs[0].value, {}, context);
  return "BEGIN ATOMIC\n" + format_body_statements(routine, context) + "END";
}

std::string format_resolved_query(const StoredQuery& query, const TableDefinition& view,
                                  const DeparseContext& context) {
  if (query.bytes.empty() && query.refusal) return " " + query.refusal->sql_text;
  std::vector<std::string> column_names;
  column_names.reserve(view.columns.size());
  for (const ColumnDefinition& column : view.columns) column_names.push_back(column.name);
  TreePrinter printer{.context = context};
  print_query(printer, *decode_query(query), column_names);
  return std::move(printer.text);
}

}  // namespace holdfast::sql
