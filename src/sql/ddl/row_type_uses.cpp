#include "sql/ddl/row_type_uses.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/fiber.h"
#include "sql/resolved/row_types.h"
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
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    fmt::format(R"(cannot alter {} "{}" because column "{}.{}" uses its row type)",
                                get_kind_name(table.kind), table.name, user->name,
                                user->get_column(entry.dependent_column).name));
  }
}

}  // namespace holdfast::sql
