#include "sql/resolver/name_scope.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "sql/catalog/virtual_tables.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/record_types.h"
#include "sql/types/user_type.h"

namespace holdfast::sql {
namespace {

struct RelationMatch {
  const FromEntry* entry = nullptr;
  std::uint32_t levels_up = 0;
};

[[noreturn]] void throw_invalid_reference(std::string_view name, SqlState sqlstate,
                                          ast::Location location) {
  throw_error_at(location, sqlstate,
                 fmt::format("invalid reference to FROM-clause entry for table \"{}\"", name),
                 fmt::format("There is an entry for table \"{}\", but it cannot be referenced from "
                             "this part of the query.",
                             name));
}

void check_referenceable(const FromEntry& entry, ast::Location location) {
  if (entry.is_referenceable) return;
  throw_invalid_reference(entry.name, sqlstate::kInvalidColumnReference, location);
}

RelationMatch find_relation(const NameScope& scope, std::string_view schema, std::string_view name,
                            ast::Location location) {
  RelationMatch match;
  for (const NameScope* owner = &scope; owner != nullptr;
       owner = owner->parent, ++match.levels_up) {
    for (const FromEntry& entry : owner->relations) {
      if (entry.name != name || (!schema.empty() && entry.schema != schema)) continue;
      if (match.entry != nullptr) {
        throw_error_at(location, sqlstate::kAmbiguousAlias,
                       fmt::format("table reference \"{}\" is ambiguous", name));
      }
      match.entry = &entry;
    }
    if (match.entry == nullptr) continue;
    check_referenceable(*match.entry, location);
    break;
  }
  return match;
}

RelationMatch resolve_relation(const NameScope& scope, std::span<const std::string> qualifiers,
                               ast::Location location) {
  if (qualifiers.size() > 2) {
    throw_error_at(
        location, sqlstate::kFeatureNotSupported,
        "cross-database references are not implemented: " + absl::StrJoin(qualifiers, "."));
  }
  const std::string& name = qualifiers.back();
  const std::string_view schema = qualifiers.size() == 2 ? qualifiers[0] : std::string_view();
  const RelationMatch match = find_relation(scope, schema, name, location);
  if (match.entry != nullptr) return match;
  for (const NameScope* owner = &scope; owner != nullptr; owner = owner->parent) {
    if (std::ranges::find(owner->from_names, name) != owner->from_names.end()) {
      throw_invalid_reference(name, sqlstate::kUndefinedTable, location);
    }
  }
  throw_error_at(location, sqlstate::kUndefinedTable,
                 fmt::format("missing FROM-clause entry for table \"{}\"", name));
}

// Stores the column in `match`. Throws if there is more than one, counting an earlier `match`.
void find_column(const FromEntry& entry, std::string_view name, ast::Location location,
                 const ColumnEntry*& match) {
  for (const auto* columns : {&entry.columns, &entry.system_columns}) {
    for (const ColumnEntry& column : *columns) {
      if (column.name != name) continue;
      if (match != nullptr) {
        throw_error_at(location, sqlstate::kAmbiguousColumn,
                       fmt::format("column reference \"{}\" is ambiguous", name));
      }
      check_referenceable(entry, location);
      match = &column;
    }
  }
}

// Returns null unless `name` is a system column that the relation would have in PostgreSQL.
ResolvedPtr resolve_system_column(const NameScope& scope, RelationMatch match,
                                  std::string_view name, ast::Location location) {
  const auto [entry, levels_up] = match;
  if (entry->table == nullptr || entry->table->kind == RelationKind::kView ||
      !is_system_column_name(name))
    return nullptr;
  const bool is_row_id = name == "ctid";
  if (scope.query == nullptr || entry->table->kind != RelationKind::kTable ||
      !entry->is_referenceable || (!is_row_id && name != "tableoid")) {
    throw_error_at(location, sqlstate::kFeatureNotSupported,
                   fmt::format("system column \"{}\" is not supported here", name));
  }
  return make_resolved(
      resolved::Column{{levels_up, entry->relation_index},
                       is_row_id ? resolved::kRowIdColumn : resolved::kTableOidColumn},
      {is_row_id ? TypeId::kRowId : TypeId::kOid}, {}, location);
}

ResolvedPtr resolve_whole_row(NameScope& scope, RelationMatch match, ast::Location location) {
  const auto [entry, levels_up] = match;
  if (entry->is_scalar) return entry->columns[0].make_reference(levels_up, location);
  if (scope.query == nullptr) throw_unsupported("a whole-row reference in a stored expression");
  RowType row_type;
  ResolvedList columns;
  if (entry->table != nullptr) {
    // Column aliases do not rename the fields of a table's row.
    row_type.table_id = entry->table->id;
  } else {
    scope.state.size.count_expanded_columns(entry->columns.size());
    for (const ColumnEntry& column : entry->columns) {
      append_field(row_type, column.name, column.type);
      columns.push_back(column.make_reference(levels_up, location));
    }
  }
  ValueType type = make_record_type(std::move(row_type));
  if (entry->is_using_alias) throw_unsupported("a whole-row reference to the alias of JOIN USING");
  // A sequence has no row type, and the releases had none.
  if (entry->table != nullptr && !scope.state.is_released_text() &&
      scope.state.context.catalog.find_table(entry->table->id)) {
    type.id = make_row_type(entry->table->id);
  }
  return make_resolved(resolved::WholeRow{{levels_up, entry->relation_index}}, std::move(type),
                       std::move(columns), location);
}

}  // namespace

ResolvedPtr resolve_column(NameScope& scope, const ast::ColumnReference& reference,
                           ast::Location location) {
  if (reference.is_star) {
    if (reference.names.empty()) {
      throw_error_at(location, sqlstate::kSyntaxError, "* is not allowed in this context");
    }
    return resolve_whole_row(scope, resolve_relation(scope, reference.names, location), location);
  }
  const std::string& name = reference.names.back();
  const ColumnEntry* column = nullptr;
  if (reference.names.size() > 1) {
    const auto [entry, levels_up] = resolve_relation(
        scope, std::span(reference.names).first(reference.names.size() - 1), location);
    find_column(*entry, name, location, column);
    if (column != nullptr) return column->make_reference(levels_up, location);
    if (ResolvedPtr value = resolve_system_column(scope, {entry, levels_up}, name, location))
      return value;
    throw_error_at(location, sqlstate::kUndefinedColumn,
                   fmt::format("column {}.{} does not exist", entry->name, name));
  }
  std::uint32_t levels_up = 0;
  for (const NameScope* owner = &scope; owner != nullptr; owner = owner->parent, ++levels_up) {
    for (const FromEntry& entry : owner->relations) {
      if (entry.has_visible_columns) find_column(entry, name, location, column);
    }
    if (column != nullptr) return column->make_reference(levels_up, location);
  }
  if (const RelationMatch match = find_relation(scope, {}, name, location);
      match.entry != nullptr) {
    return resolve_whole_row(scope, match, location);
  }
  levels_up = 0;
  for (const NameScope* owner = &scope; owner != nullptr; owner = owner->parent, ++levels_up) {
    for (const FromEntry& entry : owner->relations) {
      if (!entry.has_visible_columns) continue;
      if (ResolvedPtr value = resolve_system_column(scope, {&entry, levels_up}, name, location))
        return value;
    }
  }
  throw_error_at(location, sqlstate::kUndefinedColumn,
                 fmt::format("column \"{}\" does not exist", name));
}

std::vector<resolved::OutputColumn> expand_star(NameScope& scope,
                                                const ast::ColumnReference& reference,
                                                ast::Location location) {
  std::vector<resolved::OutputColumn> columns;
  const auto append_columns = [&](const FromEntry& entry, std::uint32_t levels_up) {
    scope.state.size.count_expanded_columns(entry.columns.size());
    for (const ColumnEntry& column : entry.columns) {
      columns.push_back({column.name, column.make_reference(levels_up, location)});
    }
  };
  if (!reference.names.empty()) {
    const RelationMatch match = resolve_relation(scope, reference.names, location);
    append_columns(*match.entry, match.levels_up);
    return columns;
  }
  if (scope.relations.empty()) {
    throw_error_at(location, sqlstate::kSyntaxError,
                   "SELECT * with no tables specified is not valid");
  }
  for (const FromEntry& entry : scope.relations) {
    if (entry.has_visible_columns) append_columns(entry, 0);
  }
  return columns;
}

const ast::ColumnReference* find_star(const ast::Expression& expression) {
  const auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
  return reference != nullptr && reference->is_star ? reference : nullptr;
}

bool has_local_column(const NameScope& scope, std::string_view name) {
  return std::ranges::any_of(scope.relations, [&](const FromEntry& entry) {
    return entry.has_visible_columns &&
           std::ranges::find(entry.columns, name, &ColumnEntry::name) != entry.columns.end();
  });
}

FromEntry make_table_entry(const TableDefinition& table, std::string_view alias,
                           std::uint32_t relation_index) {
  FromEntry entry{.name = alias.empty() ? table.name : std::string(alias),
                  .schema = alias.empty() ? std::string_view(table.schema) : std::string_view(),
                  .relation_index = relation_index,
                  .table = &table};
  entry.columns.reserve(table.columns.size());
  for (const ColumnDefinition& column : table.columns) {
    if (column.is_dropped) continue;
    (is_system_column(table, column) ? entry.system_columns : entry.columns)
        .push_back({column.name, relation_index, column.number,
                    make_value_type({column.type_id, column.type_modifier, column.domain_id},
                                    DerivedCollation{column.get_collation()})});
  }
  return entry;
}

std::vector<ColumnEntry> make_column_entries(const ResolvedQuery& query,
                                             std::uint32_t relation_index) {
  std::vector<ColumnEntry> columns;
  columns.reserve(query.outputs.size());
  for (const resolved::OutputColumn& output : query.outputs) {
    columns.push_back({output.name, relation_index, static_cast<ColumnNumber>(columns.size() + 1),
                       make_reference_type(output.value->type)});
  }
  return columns;
}

std::uint32_t add_relation(NameScope& scope, resolved::Relation relation) {
  scope.query->relations.push_back(std::move(relation));
  return static_cast<std::uint32_t>(scope.query->relations.size() - 1);
}

}  // namespace holdfast::sql
