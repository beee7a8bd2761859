// Prints INSERT, UPDATE and DELETE.

#include "common/scoped_assignment.h"
#include "sql/parser/sql_text.h"
#include "sql/resolved/tree_printer.h"

namespace holdfast::sql {
namespace {

using enum ImplicitCasts;

struct WritePrinter {
  void operator()(std::monostate /*no_write*/) const { HOLDFAST_UNREACHABLE(); }
  void operator()(const resolved::Merge& /*merge*/) const { HOLDFAST_UNREACHABLE(); }

  void operator()(const resolved::Insert& insert) const {
    if (insert.overriding == ast::Insert::Overriding::kUserValue)
      throw_unsupported("OVERRIDING USER VALUE in BEGIN ATOMIC");
    printer.append_text("INSERT INTO ",
                        format_relation_name(make_relation_entry(table), printer.context.catalog));
    if (const std::string& alias = printer.names->relations[0].name; alias != table.name)
      printer.append_text(" AS ", format_identifier(alias));
    if (insert.values.empty()) {
      printer.append_text(" DEFAULT VALUES");
    } else {
      printer.append_text(" ");
      print_column_names(insert.values);
      printer.append_text(
          insert.overriding == ast::Insert::Overriding::kNone ? " " : " OVERRIDING SYSTEM VALUE ");
      print_new_rows(insert);
    }
    if (insert.on_conflict) print_conflict_clause(*insert.on_conflict);
  }

  void operator()(const resolved::Update& update) const {
    printer.append_text("UPDATE ");
    print_relation(0);
    print_assignments(update.assignments);
    print_old_rows(" FROM ");
  }

  void operator()(const resolved::Delete& /*deletion*/) const {
    printer.append_text("DELETE FROM ");
    print_relation(0);
    print_old_rows(" USING ");
  }

  void print_column_name(const resolved::ColumnValue& column) const {
    printer.append_text(format_identifier(table.get_column(column.number).name));
  }

  void print_column_names(const std::vector<resolved::ColumnValue>& columns) const {
    printer.append_text("(");
    printer.print_list(columns,
                       [&](const resolved::ColumnValue& column) { print_column_name(column); });
    printer.append_text(")");
  }

  void print_condition(const ResolvedPtr& condition) const {
    if (condition == nullptr) return;
    printer.append_text(" WHERE ");
    print_expression(printer, condition, kHide);
  }

  void print_new_rows(const resolved::Insert& insert) const {
    if (query.from.empty()) {
      resolved::ValuesRow row;
      for (const resolved::ColumnValue& column : insert.values) row.values.push_back(column.value);
      return print_values(printer, {{row}});
    }
    const auto& source = query.relations[query.from[0]].source;
    if (const auto* values = std::get_if<resolved::Values>(&source))
      return print_values(printer, *values);
    print_subquery(printer, *std::get<resolved::DerivedTable>(source).query);
  }

  void print_old_rows(std::string_view keyword) const {
    if (query.from.size() > 1) printer.append_text(keyword);
    printer.print_list(std::span(query.from).subspan(1), print_relation);
    print_condition(query.where);
  }

  void print_assignments(const std::vector<resolved::Assignment>& assignments) const {
    printer.append_text(" SET ");
    printer.print_list(assignments, [&](const resolved::Assignment& item) {
      item.row ? print_column_names(item.values) : print_column_name(item.values[0]);
      printer.append_text(" = ");
      print_expression(printer, item.row ? item.row : item.values[0].value, kHide);
    });
  }

  void print_conflict_clause(const resolved::OnConflict& clause) const {
    printer.append_text(" ON CONFLICT");
    if (clause.constraint_index_id != kNoObject)
      throw_unsupported("ON CONFLICT ON CONSTRAINT in BEGIN ATOMIC");
    if (!clause.index_keys.empty()) {
      const ScopedAssignment guard(printer.qualifies_columns, false);
      printer.append_text(" ((");
      printer.print_list(
          clause.index_keys, [&](const ResolvedPtr& key) { print_expression(printer, key); },
          "), (");
      printer.append_text("))");
      print_condition(clause.index_predicate);
    }
    printer.append_text(clause.is_update ? " DO UPDATE" : " DO NOTHING");
    if (clause.is_update) print_assignments(clause.assignments);
    print_condition(clause.condition);
  }

  TreePrinter& printer;
  const ResolvedQuery& query;
  absl::FunctionRef<void(std::uint32_t)> print_relation;
  const TableDefinition& table = *printer.names->relations[0].table;
};

}  // namespace

void print_write(TreePrinter& printer, const ResolvedQuery& query,
                 absl::FunctionRef<void(std::uint32_t)> print_relation) {
  const ScopedAssignment guard(printer.qualifies_columns, true);
  std::visit(WritePrinter{printer, query, print_relation}, query.write);
}

}  // namespace holdfast::sql
