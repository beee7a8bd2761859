#include "sql/ddl/row_type_uses.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/fiber.h"
#include "sql/resolved/row_types.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolved/tree_walk.h"
#include "sql/types/user_type.h"

namespace holdfast::sql {
namespace {

void reject_recursive_row_type(const TableDefinition& table, CatalogReader& catalog) {
  std::set<ObjectId> visited_ids;
  for (std::vector<RecordField> pending_fields = list_row_fields(table); !pending_fields.empty();) {
    const TypeId type = pending_fields.back().type_id;
    pending_fields.pop_back();
    if (!has_row_elements(type) || !visited_ids.insert(get_definition_id(type)).second) continue;
    if (get_definition_id(type) == table.id) {
      throw_sql_error(
          sqlstate::kInvalidTableDefinition,
          fmt::format("composite type {} cannot be made a member of itself", table.name));
    }
    // DROP ... CASCADE removes a relation before the columns of its type.
    if (const TablePtr member = catalog.find_table(get_definition_id(type)))
      std::ranges::move(list_row_fields(*member), std::back_inserter(pending_fields));
  }
}

bool is_stored_in_record(const TableDefinition& type, CatalogReader& catalog) {
  check_stack_depth();
  return std::ranges::any_of(catalog.list_dependents(type.id), [&](const DependencyEntry& entry) {
    if (entry.dependent_kind != DependentKind::kColumn) return false;
    const TablePtr user = catalog.find_table(entry.table_id);
    return user && (type.kind != RelationKind::kDomain || is_stored_in_record(*user, catalog));
  });
}

[[noreturn]] void throw_used_row_type(const TableDefinition& table, std::string_view user) {
  throw_sql_error(sqlstate::kFeatureNotSupported,
                  fmt::format(R"(cannot alter {} "{}" because {} uses its row type)",
                              get_kind_name(table.kind), table.name, user));
}

bool is_row_type_of(TypeId type, const TableDefinition& table) {
  return is_user_type(type) && has_row_elements(type) && get_definition_id(type) == table.id;
}

// The entries of such an index hold records with the old fields.
void reject_indexed_row_type(const TableDefinition& table, const TableDefinition& user) {
  for (const IndexDefinition& index : user.indexes) {
    for (const IndexKey& key : index.keys) {
      if (is_row_type_of(key.type_id, table))
        throw_used_row_type(table, fmt::format("index \"{}\"", index.name));
    }
  }
}

// Each write to `user` evaluates these expressions, and could no longer bind one that builds or
// reads a record with the old field types.
void reject_row_type_in_write(const TableDefinition& table, const TableDefinition& user) {
  const auto check_expression = [&](const StoredExpression& expression) {
    if (expression.bytes.empty()) return;
    visit_nodes(*decode_expression(expression),
                {.visit_expression = [&](const ResolvedExpression& node, EnclosingQueries) {
                  if (is_row_type_of(node.type.id, table) &&
                      node.has_node<resolved::RowConstructor, resolved::Constant>())
                    throw_used_row_type(table, fmt::format("an expression of \"{}\"", user.name));
                }});
  };
  for (const IndexDefinition& index : user.indexes) {
    check_expression(index.predicate);
    for (const IndexKey& key : index.keys) check_expression(key.expression);
  }
  for (const IndexKey& key : user.partition_keys) check_expression(key.expression);
  for (const CheckDefinition& check : user.checks) check_expression(check.expression);
  for (const ColumnDefinition& column : user.columns) {
    check_expression(column.default_expression);
    check_expression(column.generation_expression);
  }
}

void check_stored_expressions(const TableDefinition& old_table, const TableDefinition& table,
                              CatalogReader& catalog) {
  const auto get_signature = [](const RecordField& field) {
    return std::pair(field.number, field.type_id);
  };
  if (std::ranges::equal(list_row_fields(old_table), list_row_fields(table), {}, get_signature,
                         get_signature))
    return;
  const bool has_new_type = std::ranges::any_of(old_table.columns, [&](const auto& column) {
    return table.get_column(column.number).type_id != column.type_id;
  });
  reject_indexed_row_type(table, table);
  for (const DependencyEntry& entry : catalog.list_dependents(table.id)) {
    const TablePtr user = entry.dependent_kind != DependentKind::kRoutine
                              ? catalog.find_table(entry.table_id)
                              : nullptr;
    if (user == nullptr) continue;
    reject_indexed_row_type(table, *user);
    if (has_new_type) reject_row_type_in_write(table, *user);
  }
}

}  // namespace

void reject_domain_in_stored_record(const TableDefinition& domain, CatalogReader& catalog) {
  if (!is_stored_in_record(domain, catalog)) return;
  throw_sql_error(
      sqlstate::kFeatureNotSupported,
      fmt::format("cannot alter type \"{}\" because a column of a composite type uses it",
                  domain.name));
}

void check_row_type_change(const TableDefinition& old_table, const TableDefinition& table,
                           CatalogReader& catalog) {
  const auto get_signature = [](const RecordField& field) {
    return std::tie(field.number, field.name, field.type_id, field.type_modifier);
  };
  if (std::ranges::equal(list_row_fields(old_table), list_row_fields(table), {}, get_signature,
                         get_signature))
    return;
  reject_recursive_row_type(table, catalog);
  for (const DependencyEntry& entry : catalog.list_dependents(table.id)) {
    const ColumnNumber number = entry.referenced_column;
    if (number != 0 &&
        (entry.dependent_kind == DependentKind::kTrigger ||
         entry.dependent_kind == DependentKind::kRoutine ||
         entry.dependent_kind == DependentKind::kPolicy) &&
        old_table.get_column(number).type_id != table.get_column(number).type_id) {
      throw_sql_error(
          sqlstate::kFeatureNotSupported,
          "cannot alter type of a column used in a function, trigger or policy definition");
    }
    const TablePtr user = entry.dependent_kind == DependentKind::kColumn
                              ? catalog.find_table(entry.table_id)
                              : nullptr;
    if (user == nullptr) continue;
    throw_used_row_type(table, fmt::format(R"(column "{}.{}")", user->name,
                                           user->get_column(entry.dependent_column).name));
  }
  check_stored_expressions(old_table, table, catalog);
}

}  // namespace holdfast::sql
