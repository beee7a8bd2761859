// The views of information_schema about constraints.

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "sql/system_catalog/definition_text.h"
#include "sql/system_catalog/information_schema.h"

namespace holdfast::sql {
namespace {

constexpr PrivilegeSet kOwnerOnly = 0;
constexpr PrivilegeSet kPrivilegesExceptSelect = kGrantableTablePrivileges & ~kSelectPrivilege;

enum class ConstraintKind : std::uint8_t { kPrimaryKey, kUnique, kForeignKey, kCheck, kNotNull };

struct TableConstraint {
  TablePtr table;
  std::string name;
  ConstraintKind kind;
  std::vector<ColumnNumber> columns;
  ObjectId check_id = kNoObject;
  // These are null unless it is a foreign key.
  const ForeignKeyDefinition* foreign_key = nullptr;
  TablePtr referenced_table;
  const IndexDefinition* referenced_index = nullptr;
  const IndexDefinition* index = nullptr;  // Of a primary key or a unique constraint.

  [[nodiscard]] bool is_key() const { return kind <= ConstraintKind::kForeignKey; }
};

// `privileges` is that of list_accessible_tables().
std::vector<TableConstraint> list_table_constraints(VirtualScan& scan, PrivilegeSet privileges) {
  using enum ConstraintKind;
  std::vector<TableConstraint> constraints;
  for (const TablePtr& table : list_accessible_tables(scan, privileges)) {
    for (const IndexDefinition& index : table->indexes) {
      if (index.constraint_id == kNoObject || !index.is_declared_unique()) continue;
      constraints.push_back(
          {table, index.name, index.is_primary ? kPrimaryKey : kUnique, get_key_columns(index)});
      constraints.back().index = &index;
    }
    for (const ForeignKeyDefinition& key : table->foreign_keys) {
      // A concurrent transaction may have dropped the referenced table or index.
      const TablePtr target = scan.catalog.find_table(key.referenced_table_id);
      const IndexDefinition* index = target ? target->find_index(key.referenced_index_id) : nullptr;
      if (index == nullptr) continue;
      constraints.push_back(
          {table, key.name, kForeignKey, key.columns, kNoObject, &key, target, index});
    }
    for (const CheckDefinition& check : table->checks) {
      constraints.push_back({table, check.name, kCheck, check.referenced_columns, check.id});
    }
    const auto schema_oid = to_integer(scan.get_schema_id(table->schema));
    for (const ColumnDefinition& column : table->columns) {
      if (column.is_dropped || !column.is_not_null) continue;
      std::string name =
          column.not_null.id != kNoObject
              ? column.not_null.name
              : fmt::format("{}_{}_{}_not_null", schema_oid, to_integer(table->id), column.number);
      constraints.push_back({table, std::move(name), kNotNull, {column.number}});
    }
  }
  return constraints;
}

std::string format_check_clause(const TableConstraint& constraint, const DeparseContext& context) {
  if (constraint.kind == ConstraintKind::kNotNull) {
    return constraint.table->get_column(constraint.columns.front()).name + " IS NOT NULL";
  }
  constexpr std::string_view kPrefix = "CHECK ";
  return format_constraint_definition(*constraint.table, constraint.check_id, context)
      .value()
      .substr(kPrefix.size());
}

void generate_check_constraints(VirtualScan& scan) {
  for (const TableConstraint& constraint : list_table_constraints(scan, kOwnerOnly)) {
    if (constraint.is_key()) continue;
    scan.emit_row(
        {{"constraint_catalog", scan.context.database_name},
         {"constraint_schema", constraint.table->schema},
         {"constraint_name", constraint.name},
         {"check_clause", format_check_clause(constraint, {scan.catalog, scan.context})}});
  }
}

// A foreign key uses the columns that it references.
void generate_constraint_column_usage(VirtualScan& scan) {
  for (const TableConstraint& constraint : list_table_constraints(scan, kOwnerOnly)) {
    if (constraint.kind == ConstraintKind::kNotNull) continue;
    const ForeignKeyDefinition* key = constraint.foreign_key;
    const TableDefinition& table = key ? *constraint.referenced_table : *constraint.table;
    for (const ColumnNumber number : key ? key->referenced_columns : constraint.columns) {
      scan.emit_row({{"table_catalog", scan.context.database_name},
                     {"table_schema", table.schema},
                     {"table_name", table.name},
                     {"column_name", table.get_column(number).name},
                     {"constraint_catalog", scan.context.database_name},
                     {"constraint_schema", constraint.table->schema},
                     {"constraint_name", constraint.name}});
    }
  }
}

// Returns the 1-based position in the referenced index, or NULL unless it is a foreign key.
Value find_referenced_position(const TableConstraint& constraint, std::size_t column_index) {
  if (constraint.foreign_key == nullptr) return {};
  const std::vector<ColumnNumber> keys = get_key_columns(*constraint.referenced_index);
  const auto key =
      std::ranges::find(keys, constraint.foreign_key->referenced_columns[column_index]);
  return Value::from_integer(key - keys.begin() + 1);
}

void generate_key_column_usage(VirtualScan& scan) {
  for (const TableConstraint& constraint : list_table_constraints(scan, kColumnPrivileges)) {
    if (!constraint.is_key()) continue;
    const TableDefinition& table = *constraint.table;
    for (std::size_t index = 0; index < constraint.columns.size(); ++index) {
      scan.emit_row(
          {{"constraint_catalog", scan.context.database_name},
           {"constraint_schema", table.schema},
           {"constraint_name", constraint.name},
           {"table_catalog", scan.context.database_name},
           {"table_schema", table.schema},
           {"table_name", table.name},
           {"column_name", table.get_column(constraint.columns[index]).name},
           {"ordinal_position", index + 1},
           {"position_in_unique_constraint", find_referenced_position(constraint, index)}});
    }
  }
}

void generate_referential_constraints(VirtualScan& scan) {
  const std::string_view database_name = scan.context.database_name;
  for (const TableConstraint& constraint : list_table_constraints(scan, kPrivilegesExceptSelect)) {
    const ForeignKeyDefinition* key = constraint.foreign_key;
    if (key == nullptr) continue;
    // CREATE UNIQUE INDEX makes no constraint.
    const auto make_unique_constraint_field = [&](std::string_view text) {
      return make_nullable_text(constraint.referenced_index->constraint_id == kNoObject ? ""
                                                                                        : text);
    };
    scan.emit_row({{"constraint_catalog", database_name},
                   {"constraint_schema", constraint.table->schema},
                   {"constraint_name", constraint.name},
                   {"unique_constraint_catalog", make_unique_constraint_field(database_name)},
                   {"unique_constraint_schema",
                    make_unique_constraint_field(constraint.referenced_table->schema)},
                   {"unique_constraint_name",
                    make_unique_constraint_field(constraint.referenced_index->name)},
                   {"match_option", key->is_match_full ? "FULL" : "NONE"},
                   {"update_rule", get_referential_action_name(key->on_update)},
                   {"delete_rule", get_referential_action_name(key->on_delete)}});
  }
}

void generate_table_constraints(VirtualScan& scan) {
  constexpr std::array kKindNames = {"PRIMARY KEY", "UNIQUE", "FOREIGN KEY", "CHECK", "CHECK"};
  for (const TableConstraint& constraint : list_table_constraints(scan, kPrivilegesExceptSelect)) {
    const ForeignKeyDefinition* key = constraint.foreign_key;
    const IndexDefinition* index = constraint.index;
    const bool is_unique = constraint.kind == ConstraintKind::kUnique;
    scan.emit_row(
        {{"constraint_catalog", scan.context.database_name},
         {"constraint_schema", constraint.table->schema},
         {"constraint_name", constraint.name},
         {"table_catalog", scan.context.database_name},
         {"table_schema", constraint.table->schema},
         {"table_name", constraint.table->name},
         {"constraint_type", kKindNames[to_integer(constraint.kind)]},
         {"is_deferrable",
          format_yes_or_no(key ? key->is_deferrable : index && index->is_deferrable)},
         {"initially_deferred", format_yes_or_no(key ? key->is_initially_deferred
                                                     : index && index->is_initially_deferred)},
         {"enforced", "YES"},
         {"nulls_distinct",
          make_nullable_text(is_unique ? format_yes_or_no(!index->has_equal_nulls) : "")}});
  }
}

}  // namespace

VirtualTableSources get_information_schema_constraint_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {13100, "check_constraints", generate_check_constraints,
       "constraint_catalog:name constraint_schema:name constraint_name:name check_clause:varchar",
       kInformationSchema},
      {13101, "constraint_column_usage", generate_constraint_column_usage,
       "table_catalog:name table_schema:name table_name:name column_name:name "
       "constraint_catalog:name constraint_schema:name constraint_name:name",
       kInformationSchema},
      {13102, "key_column_usage", generate_key_column_usage,
       "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name "
       "table_schema:name table_name:name column_name:name ordinal_position:int4 "
       "position_in_unique_constraint:int4?",
       kInformationSchema},
      {13103, "referential_constraints", generate_referential_constraints,
       "constraint_catalog:name constraint_schema:name constraint_name:name "
       "unique_constraint_catalog:name? unique_constraint_schema:name? "
       "unique_constraint_name:name? match_option:varchar update_rule:varchar delete_rule:varchar",
       kInformationSchema},
      {13104, "table_constraints", generate_table_constraints,
       "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name "
       "table_schema:name table_name:name constraint_type:varchar is_deferrable:varchar "
       "initially_deferred:varchar enforced:varchar nulls_distinct:varchar?",
       kInformationSchema},
  });
  return kSources;
}

}  // namespace holdfast::sql
