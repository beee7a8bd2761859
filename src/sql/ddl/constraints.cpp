#include "sql/ddl/constraints.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/pending_checks.h"
#include "sql/ddl/table_data.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

void sort_checks(TableDefinition& table) {
  std::ranges::sort(table.checks, {}, &CheckDefinition::name);
}

void add_check(CatalogEditor& editor, TableDefinition& table, const ast::Constraint& constraint) {
  const ast::Expression& condition = *std::get<ast::CheckConstraint>(constraint.node).condition;
  CheckDefinition check{
      .id = editor.get_access().get_writer().allocate_id(),
      .name = constraint.name,
      .is_validated = constraint.is_validated,
      .is_no_inherit = std::get<ast::CheckConstraint>(constraint.node).is_no_inherit};
  if (check.is_no_inherit && table.is_partitioned()) {
    throw_sql_error(sqlstate::kInvalidTableDefinition,
                    "cannot add NO INHERIT constraint to a partitioned table");
  }
  const ExpressionOptions options{
      .construct = "check constraints", .table = &table, .target_type = TypeId::kBool};
  check.expression = editor.define_locked_expression(condition, options);
  check.referenced_columns =
      bind_stored_expression(check.expression, options, editor.open_binding_context())
          .referenced_columns;
  if (check.name.empty()) {
    std::vector<std::string> column_names;
    if (check.referenced_columns.size() == 1 && table.kind != RelationKind::kDomain) {
      column_names.push_back(table.get_column(check.referenced_columns.front()).name);
    }
    check.name = choose_object_name(editor, table, column_names, "check");
  }
  if (check.is_validated) validate_check(editor, table, check);
  table.checks.push_back(std::move(check));
  sort_checks(table);
}

std::vector<ColumnNumber> resolve_foreign_key_columns(const TableDefinition& table,
                                                      const std::vector<std::string>& names) {
  std::vector<ColumnNumber> numbers;
  for (const std::string& name : names) {
    const ColumnDefinition* column = table.find_column(name);
    if (column == nullptr) {
      throw_sql_error(
          sqlstate::kUndefinedColumn,
          fmt::format("column \"{}\" referenced in foreign key constraint does not exist", name));
    }
    numbers.push_back(column->number);
  }
  return numbers;
}

// Sets the referenced columns and the referenced index of `key`.
void resolve_referenced_key(const TableDefinition& table, const std::vector<std::string>& names,
                            ForeignKeyDefinition& key) {
  if (names.empty()) {
    const IndexDefinition* primary_key = table.find_primary_key();
    if (primary_key == nullptr) {
      throw_sql_error(
          sqlstate::kUndefinedObject,
          fmt::format("there is no primary key for referenced table \"{}\"", table.name));
    }
    for (const IndexKey& index_key : primary_key->keys) {
      key.referenced_columns.push_back(index_key.column_number);
    }
    key.referenced_index_id = primary_key->id;
    return;
  }
  key.referenced_columns = resolve_foreign_key_columns(table, names);
  for (const IndexDefinition& index : table.indexes) {
    if (index.is_unique && index.predicate.is_empty() &&
        index.keys.size() == index.referenced_columns.size() &&
        std::ranges::is_permutation(index.referenced_columns, key.referenced_columns) &&
        std::ranges::count(index.keys, 0, &IndexKey::column_number) == 0) {
      key.referenced_index_id = index.id;
      return;
    }
  }
  throw_sql_error(
      sqlstate::kInvalidForeignKey,
      fmt::format("there is no unique constraint matching given keys for referenced table \"{}\"",
                  table.name));
}

bool needs_padding(const ColumnDefinition& column, const ColumnDefinition& referenced_column) {
  return referenced_column.type_id == TypeId::kBpchar &&
         (column.type_id == TypeId::kText || column.type_id == TypeId::kVarchar);
}

// A key is looked up without a cast, so both types must encode equal values equally.
void check_foreign_key_types(const TableDefinition& table, const TableDefinition& referenced_table,
                             const ForeignKeyDefinition& key) {
  for (std::size_t index = 0; index < key.columns.size(); ++index) {
    const ColumnDefinition& column = table.get_column(key.columns[index]);
    const ColumnDefinition& referenced_column =
        referenced_table.get_column(key.referenced_columns[index]);
    const TypeInfo& type = get_type_info(column.type_id);
    const TypeInfo& referenced_type = get_type_info(referenced_column.type_id);
    const bool has_same_category =
        type.category == referenced_type.category && !is_user_type(column.type_id);
    const bool has_same_encoding =
        column.type_id == referenced_column.type_id ||
        (has_same_category && type.family == referenced_type.family &&
         (type.category == TypeCategory::kNumeric || type.category == TypeCategory::kString));
    if (std::ranges::count(key.padded_columns, column.number) > 0
            ? needs_padding(column, referenced_column)
            : has_same_encoding)
      continue;
    throw SqlException(
        {.sqlstate =
             has_same_category ? sqlstate::kFeatureNotSupported : sqlstate::kDatatypeMismatch,
         .message = fmt::format("foreign key constraint \"{}\" cannot be implemented", key.name),
         .detail =
             fmt::format("Key columns \"{}\" and \"{}\" are of incompatible types: {} and {}.",
                         column.name, referenced_column.name, format_type_name(column.type_id),
                         format_type_name(referenced_column.type_id))});
  }
}

void check_actions_on_generated_columns(const TableDefinition& table,
                                        const ForeignKeyDefinition& key) {
  using enum ReferentialAction;
  const bool assigns_columns = (key.on_update != kNoAction && key.on_update != kRestrict) ||
                               key.on_delete == kSetNull || key.on_delete == kSetDefault;
  for (const ColumnNumber number : key.columns) {
    if (!assigns_columns || !table.get_column(number).is_generated()) continue;
    throw_sql_error(
        sqlstate::kSyntaxError,
        "invalid referential action for foreign key constraint containing generated column");
  }
}

void add_foreign_key(CatalogEditor& editor, TableDefinition& table,
                     const ast::Constraint& constraint) {
  const auto& declaration = std::get<ast::ForeignKeyConstraint>(constraint.node);
  TableDefinition& referenced_table =
      editor.edit_table(declaration.referenced_table, LockMode::kShareRowExclusive);
  // The writers of a partition enforce the key too, and do not lock the partitioned table.
  if (referenced_table.is_partitioned())
    editor.lock_hierarchy(referenced_table.id, LockMode::kShareRowExclusive);
  ForeignKeyDefinition key{
      .id = editor.get_access().get_writer().allocate_id(),
      .name = constraint.name.empty()
                  ? choose_object_name(editor, table, declaration.column_names, "fkey")
                  : constraint.name,
      .columns = resolve_foreign_key_columns(table, declaration.column_names),
      .referenced_table_id = referenced_table.id,
      .is_match_full = declaration.is_match_full,
      .on_update = declaration.on_update,
      .on_delete = declaration.on_delete,
      .is_deferrable = constraint.is_deferrable,
      .is_initially_deferred = constraint.is_initially_deferred,
      .is_validated = constraint.is_validated};
  check_actions_on_generated_columns(table, key);
  resolve_referenced_key(referenced_table, declaration.referenced_column_names, key);
  if (key.columns.size() != key.referenced_columns.size()) {
    throw_sql_error(sqlstate::kInvalidForeignKey,
                    "number of referencing and referenced columns for foreign key disagree");
  }
  if (!is_index_complete(referenced_table, *referenced_table.find_index(key.referenced_index_id),
                         editor.open_reader())) {
    throw_sql_error(sqlstate::kInvalidForeignKey,
                    "a partition lacks the unique constraint of the referenced table");
  }
  for (std::size_t index = 0; index < key.columns.size(); ++index) {
    if (needs_padding(table.get_column(key.columns[index]),
                      referenced_table.get_column(key.referenced_columns[index])))
      key.padded_columns.push_back(key.columns[index]);
  }
  check_foreign_key_types(table, referenced_table, key);
  referenced_table.referencing_foreign_keys.push_back({table.id, key.id});
  table.foreign_keys.push_back(key);
  if (key.is_validated) validate_foreign_key(editor, table, key);
}

int get_creation_rank(const ast::Constraint* constraint) {
  const auto* key = std::get_if<ast::KeyConstraint>(&constraint->node);
  if (key != nullptr && key->is_primary) return 0;
  return std::holds_alternative<ast::ForeignKeyConstraint>(constraint->node) ? 2 : 1;
}

bool has_common_column(const std::vector<ColumnNumber>& left,
                       const std::vector<ColumnNumber>& right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

void check_converted_key(CatalogEditor& editor, const TableDefinition& owner,
                         const ForeignKeyDefinition& key) {
  // A stored check holds values of the old type.
  reject_pending_checks(key, "change the type of a column", editor.get_access());
  check_foreign_key_types(owner, editor.edit_table(key.referenced_table_id), key);
}

}  // namespace

void add_constraints(CatalogEditor& editor, TableDefinition& table,
                     std::span<const ast::Constraint> constraints) {
  std::multimap<int, const ast::Constraint*> constraints_by_rank;
  for (const ast::Constraint& constraint : constraints) {
    constraints_by_rank.emplace(get_creation_rank(&constraint), &constraint);
  }

  std::vector<std::vector<std::string>> added_keys;
  for (const auto& [rank, constraint] : constraints_by_rank) {
    editor.get_access().check_interrupts();
    check_constraint_name_unused(table, constraint->name);
    if (const auto* key = std::get_if<ast::KeyConstraint>(&constraint->node)) {
      const bool is_plain =
          !constraint->is_deferrable && !key->has_equal_nulls && key->index_name.empty();
      const bool is_redundant = is_plain && !key->is_primary && constraint->name.empty() &&
                                std::ranges::count(added_keys, key->column_names) != 0;
      if (is_redundant) continue;
      add_key_constraint(editor, table, *constraint);
      if (is_plain) added_keys.push_back(key->column_names);
    } else if (std::holds_alternative<ast::ExclusionConstraint>(constraint->node)) {
      add_exclusion_constraint(editor, table, *constraint);
    } else if (std::holds_alternative<ast::CheckConstraint>(constraint->node)) {
      add_check(editor, table, *constraint);
    } else {
      add_foreign_key(editor, table, *constraint);
    }
  }
}

void validate_constraint(CatalogEditor& editor, TableDefinition& table, const std::string& name) {
  if (table.find_not_null_column(name) != nullptr) return;
  if (!has_constraint(table, name)) throw_undefined_constraint(table, name);
  const auto check = std::ranges::find(table.checks, name, &CheckDefinition::name);
  const auto key = std::ranges::find(table.foreign_keys, name, &ForeignKeyDefinition::name);
  if (check != table.checks.end()) {
    if (!std::exchange(check->is_validated, true)) validate_check(editor, table, *check);
  } else if (key != table.foreign_keys.end()) {
    if (!std::exchange(key->is_validated, true)) validate_foreign_key(editor, table, *key);
  } else {
    throw_sql_error(
        sqlstate::kWrongObjectType,
        fmt::format("constraint \"{}\" of relation \"{}\" is not a foreign key or check constraint",
                    name, table.name));
  }
}

void rename_constraint(CatalogEditor& editor, TableDefinition& table, const std::string& old_name,
                       const std::string& new_name) {
  declare_not_null_name(editor, table, old_name);
  if (!has_constraint(table, old_name)) throw_undefined_constraint(table, old_name);
  check_constraint_name_unused(table, new_name);
  if (ColumnDefinition* column = table.find_not_null_column(old_name))
    column->not_null.name = new_name;
  for (CheckDefinition& check : table.checks) {
    if (check.name == old_name) check.name = new_name;
  }
  sort_checks(table);
  for (ForeignKeyDefinition& key : table.foreign_keys) {
    if (key.name == old_name) key.name = new_name;
  }
  for (IndexDefinition& index : table.indexes) {
    if (index.constraint_id == kNoObject || index.name != old_name) continue;
    editor.rename_relation(make_relation_entry(table, index), {table.schema, new_name});
    index.name = new_name;
  }
}

void revalidate_column_constraints(CatalogEditor& editor, const TableDefinition& table,
                                   const std::vector<ColumnNumber>& numbers) {
  for (const CheckDefinition& check : table.checks) {
    if (check.is_validated && has_common_column(check.referenced_columns, numbers)) {
      validate_check(editor, table, check);
    }
  }
  // A later action of the statement may validate one of these.
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    if (has_common_column(key.columns, numbers)) check_converted_key(editor, table, key);
  }
  // Constraints that are not validated must still bind with the new type.
  bind_write_plan(std::make_shared<const TableDefinition>(table), editor.open_binding_context());
}

void revalidate_foreign_keys(CatalogEditor& editor, const TableDefinition& table,
                             const std::vector<ColumnNumber>& numbers) {
  const auto revalidate_key = [&](const TableDefinition& owner, const ForeignKeyDefinition& key) {
    check_converted_key(editor, owner, key);
    if (key.is_validated) validate_foreign_key(editor, owner, key);
  };
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    if (has_common_column(key.columns, numbers)) revalidate_key(table, key);
  }
  for (const ForeignKeyReference& reference : table.referencing_foreign_keys) {
    const TableDefinition& owner = editor.edit_table(reference.table_id);
    const ForeignKeyDefinition& key = *owner.find_foreign_key(reference.constraint_id);
    if (has_common_column(key.referenced_columns, numbers)) revalidate_key(owner, key);
  }
}

void throw_undefined_constraint(const TableDefinition& table, std::string_view name) {
  throw_sql_error(
      sqlstate::kUndefinedObject,
      fmt::format("constraint \"{}\" of relation \"{}\" does not exist", name, table.name));
}

}  // namespace holdfast::sql
