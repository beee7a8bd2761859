#include "sql/ddl/alter_table.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/sequence_ddl.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/tuning_actions.h"
#include "sql/ddl/view_dependencies.h"
#include "sql/executor/evaluator.h"
#include "sql/parser/parser.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

ColumnDefinition& edit_column(TableDefinition& table, std::string_view name) {
  return table.get_column(table.get_column(name).number);
}

IndexDefinition& edit_index(TableDefinition& table, ObjectId id) {
  return *std::ranges::find(table.indexes, id, &IndexDefinition::id);
}

// Returns whether every stored value of `column` is already a valid value of `type`.
bool is_widening_conversion(const ColumnDefinition& column, ResolvedType type) {
  const auto is_unpadded_string = [](TypeId id) {
    return id == TypeId::kText || id == TypeId::kVarchar;
  };
  const bool has_same_values =
      column.type_id == type.type_id ||
      (is_unpadded_string(column.type_id) && is_unpadded_string(type.type_id));
  return has_same_values &&
         is_widening_modifier(type.type_id, column.type_modifier, type.type_modifier);
}

class ActionRunner {
 public:
  ActionRunner(CatalogEditor& editor, TableDefinition& table) : editor_(editor), table_(table) {}

  void operator()(const ast::AddColumn& action) {
    if (action.if_not_exists && table_.find_column(action.column.name) != nullptr) {
      editor_.send_notice(fmt::format("column \"{}\" of relation \"{}\" already exists, skipping",
                                      action.column.name, table_.name),
                          sqlstate::kDuplicateColumn);
      return;
    }
    check_column_name_unused(table_, action.column.name);
    const ColumnNumber number = declare_column(editor_, table_, action.column);
    if (action.column.generation) {
      add_generation(editor_, table_, number, *action.column.generation);
      rewrite_table(editor_, TableDefinition(table_), table_,
                    ColumnConversion{number, bind_generation(editor_, table_, number)});
    } else {
      fill_new_column(table_.get_column(number));
    }
    add_constraints(editor_, table_, action.constraints);
  }

  void operator()(const ast::DropColumn& action) { drop_column(editor_, table_, action); }

  void operator()(const ast::SetColumnType& action) {
    ColumnDefinition& column = edit_column(table_, action.column_name);
    const ResolvedType type = resolve_type_name(action.type, editor_.open_reader());
    check_column_type(column.name, type.type_id);
    if (const auto views = find_column_views(editor_, table_, column.number); !views.empty()) {
      throw SqlException({.sqlstate = sqlstate::kFeatureNotSupported,
                          .message = "cannot alter type of a column used by a view or rule",
                          .detail = fmt::format("View {} depends on column \"{}\".",
                                                views.front()->name, column.name)});
    }
    reject_column_if(!find_dependent_columns(table_, column.number).empty(), column,
                     sqlstate::kFeatureNotSupported,
                     "is used by a generated column, so its type cannot be altered");
    const bool is_generated = table_.find_generated_column(column.number) != nullptr;
    reject_column_if(is_generated && action.conversion, column, sqlstate::kInvalidColumnDefinition,
                     "is a generated column, so USING cannot be specified");
    const ColumnConversion conversion{column.number, bind_conversion(action, column, type)};
    const bool was_ascii =
        std::ranges::count(editor_.open_reader().list_ascii_columns(table_.id), column.number) > 0;
    const bool is_rewrite = action.conversion ||
                            was_ascii != ast::is_ascii_collation(action.collation) ||
                            !is_widening_conversion(column, type);
    const bool may_violate_constraints = is_rewrite || column.type_id != type.type_id;
    const TableDefinition old_table = table_;

    convert_default(column, type);
    column.type_id = type.type_id;
    column.type_modifier = type.type_modifier;
    set_column_collation(editor_, table_.id, column, action.collation);
    for (IndexDefinition& index : table_.indexes) resolve_index_types(editor_, table_, index);
    if (is_generated) bind_generation(editor_, table_, column.number);
    if (is_rewrite) rewrite_table(editor_, old_table, table_, conversion);
    if (may_violate_constraints) revalidate_column_constraints(editor_, table_, column.number);
  }

  void operator()(const ast::SetColumnDefault& action) {
    ColumnDefinition& column = edit_column(table_, action.column_name);
    reject_identity_column(column);
    reject_column_if(table_.find_generated_column(column.number) != nullptr, column,
                     sqlstate::kSyntaxError, "is a generated column");
    set_column_default(editor_, column, action.default_value);
  }

  void operator()(const ast::SetColumnNullability& action) {
    ColumnDefinition& column = edit_column(table_, action.column_name);
    if (!action.is_not_null) {
      reject_identity_column(column);
      const IndexDefinition* primary_key = table_.find_primary_key();
      if (primary_key != nullptr &&
          std::ranges::count(primary_key->referenced_columns, column.number) != 0) {
        throw_sql_error(sqlstate::kInvalidTableDefinition,
                        fmt::format("column \"{}\" is in a primary key", column.name));
      }
    } else if (!column.is_not_null) {
      validate_not_null(editor_, table_, column.number);
    }
    column.is_not_null = action.is_not_null;
  }

  void operator()(const ast::AddIdentity& action) {
    const ColumnDefinition& column = table_.get_column(action.column_name);
    constexpr SqlState kState = sqlstate::kObjectNotInPrerequisiteState;
    reject_column_if(!column.is_not_null, column, kState,
                     "must be declared NOT NULL before identity can be added");
    reject_column_if(column.identity != IdentityKind::kNone, column, kState,
                     "is already an identity column");
    reject_column_if(!column.default_expression.empty() ||
                         table_.find_generated_column(column.number) != nullptr,
                     column, kState, "already has a default value");
    create_column_sequence(editor_, table_, column.number, action.identity.options,
                           action.identity.kind);
  }

  void operator()(const ast::SetIdentity& action) {
    ColumnDefinition& column = edit_column(table_, action.column_name);
    apply_sequence_options(editor_, edit_identity_sequence(editor_, table_, column),
                           action.options);
    column.identity = action.kind.value_or(column.identity);
  }

  void operator()(const ast::DropIdentity& action) {
    ColumnDefinition& column = edit_column(table_, action.column_name);
    if (action.if_exists && column.identity == IdentityKind::kNone) {
      editor_.send_notice(
          fmt::format("column \"{}\" of relation \"{}\" is not an identity column, skipping",
                      column.name, table_.name));
      return;
    }
    const ObjectId sequence_id = edit_identity_sequence(editor_, table_, column).id;
    column.identity = IdentityKind::kNone;
    column.default_expression.clear();
    drop_sequence(editor_, sequence_id);
  }

  void operator()(const ast::DropExpression& action) {
    const ColumnDefinition& column = table_.get_column(action.column_name);
    if (remove_generation(table_, column.number)) return;
    reject_column_if(!action.if_exists, column, sqlstate::kObjectNotInPrerequisiteState,
                     "is not a stored generated column");
    editor_.send_notice(
        fmt::format("column \"{}\" of relation \"{}\" is not a stored generated column, skipping",
                    column.name, table_.name));
  }

  void operator()(const ast::AddConstraint& action) {
    add_constraints(editor_, table_, {&action.constraint, 1});
  }

  void operator()(const ast::DropConstraint& action) { drop_constraint(editor_, table_, action); }

  void operator()(const ast::ValidateConstraint& action) {
    validate_constraint(editor_, table_, action.constraint_name);
  }

 private:
  void reject_column_if(bool is_rejected, const ColumnDefinition& column, SqlState sqlstate,
                        std::string_view reason) const {
    if (!is_rejected) return;
    throw_sql_error(sqlstate, fmt::format("column \"{}\" of relation \"{}\" {}", column.name,
                                          table_.name, reason));
  }

  void reject_identity_column(const ColumnDefinition& column) const {
    reject_column_if(column.identity != IdentityKind::kNone, column, sqlstate::kSyntaxError,
                     "is an identity column");
  }

  // Only a volatile default, which differs from row to row, needs a rewrite.
  void fill_new_column(ColumnDefinition& column) {
    if (!column.default_expression.empty()) {
      const StandaloneExpression bound =
          bind_default(editor_, column, *parse_expression(column.default_expression));
      if (bound.volatility == Volatility::kVolatile) {
        rewrite_table(editor_, TableDefinition(table_), table_,
                      ColumnConversion{column.number, bound});
        return;
      }
      const Value value = evaluate_standalone_expression(bound, editor_.get_context());
      if (!value.is_null()) {
        append_binary_value(column.missing_value.emplace(), get_representation_type(column.type_id),
                            value);
        return;
      }
    }
    if (column.is_not_null) validate_not_null(editor_, table_, column.number);
  }

  StandaloneExpression bind_conversion(const ast::SetColumnType& action,
                                       const ColumnDefinition& column, ResolvedType type) {
    const BindingContext context = editor_.open_binding_context();
    if (!action.conversion &&
        !context.functions.find_cast(column.type_id, type.type_id, CastContext::kAssignment)) {
      throw SqlException(
          {.sqlstate = sqlstate::kDatatypeMismatch,
           .message = fmt::format("column \"{}\" cannot be cast automatically to type {}",
                                  column.name, format_type_name(type.type_id)),
           .hint = fmt::format("You might need to specify \"USING {}::{}\".", column.name,
                               format_type_name(type.type_id, type.type_modifier))});
    }
    const ast::Expression column_reference{ast::ColumnReference{{column.name}}};
    return bind_standalone_expression(action.conversion ? *action.conversion : column_reference,
                                      {.construct = "transform expressions",
                                       .table = &table_,
                                       .target_type = type.type_id,
                                       .target_modifier = type.type_modifier,
                                       .target_column_name = column.name},
                                      context);
  }

  void convert_default(const ColumnDefinition& column, ResolvedType type) {
    if (column.identity != IdentityKind::kNone) {
      const ast::TypeName type_name{std::string(get_type_info(type.type_id).name)};
      apply_sequence_options(editor_, edit_identity_sequence(editor_, table_, column),
                             {.type = type_name});
    }
    if (column.default_expression.empty()) return;
    const BindingContext context = editor_.open_binding_context();
    const TypeId default_type =
        bind_standalone_expression(*parse_expression(column.default_expression),
                                   {.construct = "DEFAULT expressions"}, context)
            .expression->type_id;
    if (!context.functions.find_cast(default_type, type.type_id, CastContext::kAssignment)) {
      throw_sql_error(
          sqlstate::kDatatypeMismatch,
          fmt::format("default for column \"{}\" cannot be cast automatically to type {}",
                      column.name, format_type_name(type.type_id)));
    }
  }

  CatalogEditor& editor_;
  TableDefinition& table_;
};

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

// ALTER TABLE accepts any relation, as in PostgreSQL.
std::optional<RelationEntry> lock_altered_relation(CatalogEditor& editor, RelationKind kind,
                                                   const ast::RelationName& name, bool if_exists,
                                                   LockMode mode = LockMode::kAccessExclusive) {
  auto entry = editor.lock_existing_relation(name, mode, if_exists);
  if (entry && kind != RelationKind::kTable && entry->kind != kind) {
    throw_wrong_kind(entry->name, kind);
  }
  return entry;
}

// A view is stored as text, which names the relations and columns that it reads.
[[noreturn]] void throw_rename_under_view(std::string_view view_name) {
  throw SqlException(
      {.sqlstate = sqlstate::kFeatureNotSupported,
       .message = "renaming or moving a relation or column that a view reads is not supported",
       .hint = fmt::format("Drop view \"{}\", and create it again after the rename.", view_name)});
}

void rename_column(CatalogEditor& editor, TableDefinition& table, const std::string& old_name,
                   const std::string& new_name) {
  ColumnDefinition& column = edit_column(table, old_name);
  check_column_name_unused(table, new_name);
  for (const TablePtr& view : find_column_views(editor, table, column.number)) {
    throw_rename_under_view(view->name);
  }
  // The new name could capture a reference to a column of another table.
  for (const ObjectId view_id : table.dependent_view_ids) {
    const TableDefinition& view = editor.edit_table(view_id, LockMode::kAccessShare);
    if (absl::AsciiStrToLower(view.view_query).find(absl::AsciiStrToLower(new_name)) !=
        std::string::npos) {
      throw_rename_under_view(view.name);
    }
  }
  column.name = new_name;
  const auto rename_in = [&](std::string& text) {
    text = rename_expression_column(text, old_name, new_name);
  };
  for (GeneratedColumn& other : table.extension->generated_columns) rename_in(other.expression);
  for (CheckDefinition& check : table.checks) rename_in(check.expression);
  for (IndexDefinition& index : table.indexes) {
    rename_in(index.predicate);
    for (IndexKey& key : index.keys) rename_in(key.expression);
  }
}

void rename_relation(CatalogEditor& editor, const RelationEntry& entry,
                     const ast::RelationName& new_name) {
  const std::string& name = new_name.name;
  for (const TablePtr& view : find_regclass_views(editor, entry.id, entry.name)) {
    throw_rename_under_view(view->name);
  }
  editor.rename_relation(entry, new_name);
  if (entry.kind == RelationKind::kSequence) {
    SequenceDefinition& sequence = editor.edit_sequence(entry.id);
    sequence.name = name;
    sequence.extension->schema = new_name.schema;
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
  if (!table.dependent_view_ids.empty()) {
    throw_rename_under_view(editor.edit_table(table.dependent_view_ids.front()).name);
  }
  table.name = name;
  table.extension->schema = new_name.schema;
}

// A table's indexes and sequences move with it.
void move_relation(CatalogEditor& editor, const RelationEntry& entry, const std::string& schema) {
  if (entry.kind == RelationKind::kIndex) throw_wrong_kind(entry.name, RelationKind::kTable);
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
  if (schema == entry.get_schema_name()) return;
  for (const RelationEntry& moved : entries) {
    rename_relation(editor, moved, editor.qualify_new_name({schema, moved.name}));
  }
}

void set_storage_parameters(CatalogEditor& editor, const RelationEntry& entry,
                            const StorageParameters& changes, LockMode mode) {
  if (entry.kind != RelationKind::kTable && entry.kind != RelationKind::kIndex) return;
  TableDefinition& table = editor.edit_table(entry.table_id, mode);
  Annotations annotations = table.get_annotations(entry.id);
  for (const auto& [name, value] : changes) annotations.storage_parameters[name] = value;
  std::erase_if(annotations.storage_parameters,
                [](const auto& item) { return item.second.empty(); });
  table.set_annotations(entry.id, std::move(annotations));
}

TableDefinition& edit_table_or_view(CatalogEditor& editor, const RelationEntry& entry,
                                    LockMode mode) {
  if (entry.kind != RelationKind::kTable && entry.kind != RelationKind::kView) {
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
    if (entry->kind != RelationKind::kTable) throw_wrong_kind(entry->name, RelationKind::kTable);
    ActionRunner runner(editor, editor.edit_table(entry->id, mode));
    for (const ast::AlterTableAction& action : statement.actions) std::visit(runner, action);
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
    rename_relation(editor, *entry, {entry->extension->schema, statement.new_name});
    return;
  }
  if (statement.target == ast::Rename::Target::kSchema) {
    move_relation(editor, *entry, statement.new_name);
    return;
  }
  TableDefinition& table = edit_table_or_view(editor, *entry, LockMode::kAccessExclusive);
  if (statement.target == ast::Rename::Target::kColumn) {
    rename_column(editor, table, statement.old_name, statement.new_name);
  } else {
    rename_constraint(editor, table, statement.old_name, statement.new_name);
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
    if (!has_constraint(table, statement.constraint_name))
      throw_undefined_constraint(table, statement.constraint_name);
    table.set_annotations(table.list_constraints().at(statement.constraint_name),
                          {.constraint_comment = statement.text});
  } else if (entry.kind != statement.kind) {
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
