#include "sql/ddl/alter_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/create_table.h"
#include "sql/ddl/inheritance.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/table_actions.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/tuning_actions.h"

namespace holdfast::sql {
namespace {

IndexDefinition& edit_index(TableDefinition& table, ObjectId id) {
  return *std::ranges::find(table.indexes, id, &IndexDefinition::id);
}

// As in PostgreSQL, the two steps that add a foreign key to a table in use let its readers
// continue.
LockMode get_lock_mode(const std::vector<ast::AlterTableAction>& actions) {
  LockMode mode = LockMode::kShareUpdateExclusive;
  for (const ast::AlterTableAction& action : actions) {
    if (std::holds_alternative<ast::ValidateConstraint>(action)) continue;
    const auto* addition = std::get_if<ast::AddConstraint>(&action);
    if (addition == nullptr ||
        !std::holds_alternative<ast::ForeignKeyConstraint>(addition->constraint.node)) {
      return LockMode::kAccessExclusive;
    }
    mode = LockMode::kShareRowExclusive;
  }
  return mode;
}

// Tests only the constraint that `action` has added or validated: stored values may violate others.
void validate_altered_domain(CatalogEditor& editor, const TableDefinition& old_domain,
                             const ast::AlterTableAction& action) {
  // A copy, because a constraint's routine can run DDL.
  const TableDefinition domain(editor.edit_table(old_domain.id));
  if (domain.columns[0].is_not_null && !old_domain.columns[0].is_not_null)
    validate_domain_constraint(editor, domain, nullptr);
  const auto* validation = std::get_if<ast::ValidateConstraint>(&action);
  for (const CheckDefinition& check : domain.checks) {
    const bool is_new = std::ranges::count(old_domain.checks, check.id, &CheckDefinition::id) == 0;
    if (validation != nullptr ? check.name == validation->constraint_name
                              : is_new && check.is_validated)
      validate_domain_constraint(editor, domain, &check);
  }
}

// ALTER TABLE accepts any relation, as in PostgreSQL.
std::optional<RelationEntry> lock_altered_relation(CatalogEditor& editor, RelationKind kind,
                                                   const ast::RelationName& name, bool if_exists,
                                                   LockMode mode = LockMode::kAccessExclusive) {
  auto entry = editor.lock_existing_relation(name, mode, if_exists);
  if (entry &&
      (kind == RelationKind::kTable ? entry->kind >= RelationKind::kCompositeType
                                    : editor.open_reader().get_declared_kind(*entry) != kind)) {
    throw_wrong_kind(entry->name, kind);
  }
  return entry;
}

void rename_column(TableDefinition& table, const std::string& old_name,
                   const std::string& new_name) {
  ColumnDefinition& column = edit_column(table, old_name);
  check_column_name_unused(table, new_name);
  column.name = new_name;
}

void set_constraint_comment(TableDefinition& table, const std::string& name,
                            const std::string& text) {
  if (!has_constraint(table, name)) throw_undefined_constraint(table, name);
  if (ColumnDefinition* column = table.find_not_null_column(name)) column->not_null.comment = text;
  for (CheckDefinition& check : table.checks) {
    if (check.name == name) check.comment = text;
  }
  for (ForeignKeyDefinition& key : table.foreign_keys) {
    if (key.name == name) key.comment = text;
  }
  for (IndexDefinition& index : table.indexes) {
    if (index.constraint_id != kNoObject && index.name == name) index.constraint_comment = text;
  }
}

void rename_relation(CatalogEditor& editor, const RelationEntry& entry,
                     const ast::RelationName& new_name) {
  const std::string& name = new_name.name;
  editor.rename_relation(entry, new_name);
  if (entry.kind == RelationKind::kSequence) {
    SequenceDefinition& sequence = editor.edit_sequence(entry.id);
    sequence.name = name;
    sequence.schema = new_name.schema;
    return;
  }
  TableDefinition& table = editor.edit_table(entry.table_id);
  if (entry.kind == RelationKind::kIndex) {
    IndexDefinition& index = edit_index(table, entry.id);
    if (index.constraint_id != kNoObject && name != index.name) {
      check_constraint_name_unused(table, name);
    }
    index.name = name;
    return;
  }
  table.name = name;
  table.schema = new_name.schema;
}

// A table's indexes and sequences move with it.
void move_relation(CatalogEditor& editor, const RelationEntry& entry, const std::string& schema) {
  if (entry.kind == RelationKind::kIndex) throw_wrong_kind(entry.name, RelationKind::kTable);
  if (is_temporary_schema(schema) || is_temporary_schema(entry.schema))
    throw_unsupported("moving an object into or out of a temporary schema");
  std::vector<RelationEntry> entries = {entry};
  if (entry.kind != RelationKind::kSequence) {
    const TableDefinition& table = editor.edit_table(entry.id);
    for (const IndexDefinition& index : table.indexes) {
      entries.push_back(make_relation_entry(table, index));
    }
    for (const ObjectId id : table.owned_sequence_ids) {
      entries.push_back(make_relation_entry(editor.edit_sequence(id)));
    }
  } else if (editor.edit_sequence(entry.id).owner_table_id != kNoObject) {
    throw_unsupported("moving an owned sequence into another schema");
  }
  if (schema == entry.schema) return;
  for (const RelationEntry& moved : entries) {
    rename_relation(editor, moved, editor.qualify_new_name({schema, moved.name}));
  }
}

void set_storage_parameters(CatalogEditor& editor, const RelationEntry& entry,
                            const StorageParameters& changes, LockMode mode) {
  if (entry.kind != RelationKind::kTable && entry.kind != RelationKind::kIndex &&
      entry.kind != RelationKind::kView)
    return;
  TableDefinition& table = editor.edit_table(entry.table_id, mode);
  StorageParameters& parameters = entry.kind == RelationKind::kIndex
                                      ? edit_index(table, entry.id).storage_parameters
                                      : table.storage_parameters;
  for (const auto& [name, value] : changes) parameters[name] = value;
  std::erase_if(parameters, [](const auto& item) { return item.second.empty(); });
  check_relation_options(table);
}

TableDefinition& edit_table_or_view(CatalogEditor& editor, const RelationEntry& entry,
                                    LockMode mode) {
  if (entry.kind == RelationKind::kIndex || entry.kind == RelationKind::kSequence) {
    throw_wrong_kind(entry.name, RelationKind::kTable);
  }
  return editor.edit_table(entry.id, mode);
}

}  // namespace

void alter_table(CatalogEditor& editor, const ast::AlterTable& statement) {
  const LockMode mode = get_lock_mode(statement.actions);
  const auto entry =
      lock_altered_relation(editor, statement.kind, statement.name, statement.if_exists, mode);
  if (entry && entry->kind == RelationKind::kTable) {
    editor.reject_if_in_use(entry->id, "ALTER TABLE", entry->name);
  }
  if (entry && !statement.storage_parameters.empty()) {
    set_storage_parameters(editor, *entry, statement.storage_parameters, mode);
  }
  if (!entry) return;
  if (!statement.actions.empty()) {
    const bool sets_view_defaults = entry->kind == RelationKind::kView &&
                                    std::ranges::all_of(statement.actions, [](const auto& action) {
                                      return std::holds_alternative<ast::SetColumnDefault>(action);
                                    });
    if (!sets_view_defaults &&
        editor.open_reader().get_declared_kind(*entry) != RelationKind::kTable &&
        entry->kind < RelationKind::kCompositeType)
      throw_wrong_kind(entry->name, RelationKind::kTable);
    TableDefinition& table = editor.edit_table(entry->id, mode);
    std::optional<TableDefinition> old_domain;
    if (entry->kind == RelationKind::kDomain) old_domain = table;
    run_hierarchy_actions(editor, table, statement.actions, statement.name.is_only);
    if (old_domain) validate_altered_domain(editor, *old_domain, statement.actions.front());
  }
  for (const ast::TuningAction& action : statement.tuning_actions) {
    check_tuning_action(editor, *entry, action);
  }
}

void rename_object(CatalogEditor& editor, const ast::Rename& statement) {
  const auto entry =
      lock_altered_relation(editor, statement.kind, statement.relation, statement.if_exists);
  if (!entry) return;
  if (statement.target == ast::Rename::Target::kRelation) {
    rename_relation(editor, *entry, {entry->schema, statement.new_name});
    return;
  }
  if (statement.target == ast::Rename::Target::kSchema) {
    move_relation(editor, *entry, statement.new_name);
    return;
  }
  TableDefinition& table = edit_table_or_view(editor, *entry, LockMode::kAccessExclusive);
  for (TableDefinition* member : edit_renamed_hierarchy(editor, table, statement)) {
    if (statement.target == ast::Rename::Target::kColumn) {
      rename_column(*member, statement.old_name, statement.new_name);
    } else {
      rename_constraint(editor, *member, statement.old_name, statement.new_name);
    }
  }
}

void set_comment(CatalogEditor& editor, const ast::Comment& statement) {
  constexpr LockMode kMode = LockMode::kShareUpdateExclusive;
  const RelationEntry entry = *editor.lock_existing_relation(statement.relation, kMode);
  if (!statement.column_name.empty()) {
    edit_column(edit_table_or_view(editor, entry, kMode), statement.column_name).comment =
        statement.text;
  } else if (!statement.constraint_name.empty()) {
    TableDefinition& table = edit_table_or_view(editor, entry, kMode);
    declare_not_null_name(editor, table, statement.constraint_name);
    set_constraint_comment(table, statement.constraint_name, statement.text);
  } else if (editor.open_reader().get_declared_kind(entry) != statement.kind) {
    throw_wrong_kind(entry.name, statement.kind);
  } else if (entry.kind == RelationKind::kSequence) {
    editor.edit_sequence(entry.id, kMode).comment = statement.text;
  } else if (entry.kind == RelationKind::kIndex) {
    edit_index(editor.edit_table(entry.table_id, kMode), entry.id).comment = statement.text;
  } else {
    editor.edit_table(entry.id, kMode).comment = statement.text;
  }
}

}  // namespace holdfast::sql
