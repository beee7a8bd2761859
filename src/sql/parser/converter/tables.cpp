// Converts CREATE TABLE and ALTER TABLE.

#include "sql/parser/converter/converter.h"
#include "sql/parser/converter/not_null_constraints.h"
#include "sql/parser/converter/storage_options.h"

namespace holdfast::sql::converter {
namespace {

ReferentialAction convert_referential_action(char action) {
  switch (action) {
    case FKCONSTR_ACTION_RESTRICT:
      return ReferentialAction::kRestrict;
    case FKCONSTR_ACTION_CASCADE:
      return ReferentialAction::kCascade;
    case FKCONSTR_ACTION_SETNULL:
      return ReferentialAction::kSetNull;
    case FKCONSTR_ACTION_SETDEFAULT:
      return ReferentialAction::kSetDefault;
    default:
      return ReferentialAction::kNoAction;
  }
}

IdentityKind convert_identity_kind(int generated_when) {
  return generated_when == 'a' ? IdentityKind::kAlways : IdentityKind::kByDefault;
}

// Applies DEFERRABLE or INITIALLY DEFERRED of a column constraint to the constraint before it.
void make_deferrable(ast::Constraint* constraint, bool is_initially_deferred) {
  if (constraint == nullptr || std::holds_alternative<ast::CheckConstraint>(constraint->node)) {
    throw_sql_error(sqlstate::kSyntaxError, "misplaced DEFERRABLE clause");
  }
  const auto* key = std::get_if<ast::KeyConstraint>(&constraint->node);
  reject_feature_if(key != nullptr && key->is_primary, "a deferrable PRIMARY KEY");
  constraint->is_deferrable = true;
  constraint->is_initially_deferred |= is_initially_deferred;
}

// Returns a declaration without a type, or nothing for another kind of constraint.
std::optional<ast::ColumnDeclaration> convert_not_null_constraint(const Constraint& constraint) {
  if (constraint.contype != CONSTR_CHECK || get_tag(constraint.raw_expr) != T_A_Expr)
    return std::nullopt;
  const auto& call = cast_node<A_Expr>(constraint.raw_expr);
  if (call.lexpr != nullptr || get_strings(call.name).back() != kNotNullOperator ||
      get_tag(call.rexpr) != T_ColumnRef)
    return std::nullopt;
  const void* field = llast(cast_node<ColumnRef>(call.rexpr).fields);
  if (get_tag(static_cast<const Node*>(field)) != T_String) return std::nullopt;
  return ast::ColumnDeclaration{.name = static_cast<const String*>(field)->sval,
                                .is_not_null = true,
                                .not_null_name = copy_string(constraint.conname)};
}

void add_not_null(ast::ColumnDeclaration declaration, ast::CreateTable& table) {
  const auto column =
      std::ranges::find(table.columns, declaration.name, &ast::ColumnDeclaration::name);
  if (column != table.columns.end()) {
    column->is_not_null = true;
    if (column->not_null_name.empty()) column->not_null_name = declaration.not_null_name;
  } else if (!table.parents.empty()) {
    table.columns.push_back(std::move(declaration));
  } else {
    reject_feature_if(!table.like_clauses.empty(), "a NOT NULL constraint for a column of LIKE");
    throw_sql_error(sqlstate::kUndefinedColumn,
                    "column \"" + declaration.name + "\" does not exist");
  }
}

}  // namespace

ast::CreateTable Converter::convert_create_table(const CreateStmt& statement) {
  reject_feature_if(statement.ofTypename != nullptr, "a typed table");

  check_tablespace(statement.tablespacename);
  check_table_access_method(statement.accessMethod);
  ast::CreateTable table{.name = convert_new_relation_name(*statement.relation),
                         .if_not_exists = statement.if_not_exists,
                         .storage_parameters = convert_storage_parameters(statement.options)};
  table.commit_action = convert_commit_action(statement.oncommit, table.name);
  convert_hierarchy_clauses(statement, table);
  std::vector<ast::ColumnDeclaration> not_null_columns;
  for (const Node* element : get_elements(statement.tableElts)) {
    if (element->type == T_TableLikeClause) {
      table.like_clauses.push_back(
          convert_like_clause(cast_node<TableLikeClause>(element), table.columns.size()));
    } else if (element->type == T_ColumnDef) {
      table.columns.push_back(convert_column(cast_node<ColumnDef>(element), table.constraints));
    } else if (auto column = convert_not_null_constraint(cast_node<Constraint>(element))) {
      not_null_columns.push_back(std::move(*column));
    } else {
      table.constraints.push_back(convert_constraint(cast_node<Constraint>(element), nullptr));
    }
  }
  for (ast::ColumnDeclaration& column : not_null_columns) add_not_null(std::move(column), table);
  return table;
}

ast::ColumnDeclaration Converter::convert_column(const ColumnDef& column,
                                                 std::vector<ast::Constraint>& constraints) {
  ast::ColumnDeclaration declaration{column.colname};
  if (column.typeName != nullptr) declaration.type = convert_type_name(*column.typeName);
  if (column.collClause != nullptr)
    declaration.collation = convert_collation(column.collClause->collname);
  bool is_declared_nullable = false;
  ast::Constraint* previous_constraint = nullptr;
  for (const Constraint* constraint : get_elements<Constraint>(column.constraints)) {
    const auto reject_conflict_if = [&](bool is_conflict, const std::string& message) {
      if (!is_conflict) return;
      throw_error_at(constraint->location, sqlstate::kSyntaxError,
                     message + " for column \"" + declaration.name + "\"");
    };
    switch (constraint->contype) {
      case CONSTR_NULL:
        is_declared_nullable = true;
        break;
      case CONSTR_NOTNULL:
        if (constraint->conname != nullptr) {
          reject_conflict_if(!declaration.not_null_name.empty() &&
                                 declaration.not_null_name != constraint->conname,
                             "conflicting not-null constraint names");
          declaration.not_null_name = constraint->conname;
        }
        declaration.is_not_null = true;
        break;
      case CONSTR_DEFAULT:
        reject_conflict_if(declaration.default_value != nullptr,
                           "multiple default values specified");
        declaration.default_value = convert_expression(constraint->raw_expr);
        break;
      case CONSTR_IDENTITY:
        reject_conflict_if(declaration.identity.has_value(), "multiple identity specifications");
        declaration.identity = convert_identity(*constraint);
        declaration.is_not_null = true;
        break;
      case CONSTR_GENERATED:
        reject_conflict_if(declaration.generation != nullptr,
                           "multiple generation clauses specified");
        declaration.generation = convert_expression(constraint->raw_expr);
        break;
      case CONSTR_ATTR_DEFERRABLE:
      case CONSTR_ATTR_DEFERRED:
        make_deferrable(previous_constraint, constraint->contype == CONSTR_ATTR_DEFERRED);
        break;
      case CONSTR_ATTR_NOT_DEFERRABLE:
      case CONSTR_ATTR_IMMEDIATE:
        break;
      default:
        previous_constraint =
            &constraints.emplace_back(convert_constraint(*constraint, column.colname));
    }
    reject_conflict_if(is_declared_nullable && declaration.is_not_null,
                       "conflicting NULL/NOT NULL declarations");
    reject_conflict_if(declaration.default_value && declaration.identity,
                       "both default and identity specified");
    reject_conflict_if(
        declaration.generation && (declaration.default_value || declaration.identity),
        "both generation expression and default or identity specified");
  }
  return declaration;
}

// `column_name` is null for a table constraint.
ast::Constraint Converter::convert_constraint(const Constraint& constraint,
                                              const char* column_name) {
  const auto get_column_names = [&](const List* list) {
    return column_name != nullptr ? std::vector<std::string>{column_name} : get_strings(list);
  };
  ast::Constraint converted{.name = copy_string(constraint.conname),
                            .is_validated = !constraint.skip_validation,
                            .location = convert_location(constraint.location)};
  switch (constraint.contype) {
    case CONSTR_CHECK:
      converted.node =
          ast::CheckConstraint{convert_expression(constraint.raw_expr), constraint.is_no_inherit};
      break;
    case CONSTR_PRIMARY:
    case CONSTR_UNIQUE:
      convert_storage_parameters(constraint.options);
      check_tablespace(constraint.indexspace);
      converted.node =
          ast::KeyConstraint{constraint.contype == CONSTR_PRIMARY,
                             get_column_names(constraint.keys), get_strings(constraint.including),
                             constraint.nulls_not_distinct, copy_string(constraint.indexname)};
      break;
    case CONSTR_FOREIGN:
      reject_feature_if(constraint.fk_del_set_cols != nullptr,
                        "a column list for ON DELETE SET NULL or SET DEFAULT");
      converted.node = ast::ForeignKeyConstraint{
          .column_names = get_column_names(constraint.fk_attrs),
          .referenced_table = convert_relation_name(*constraint.pktable),
          .referenced_column_names = get_strings(constraint.pk_attrs),
          .is_match_full = constraint.fk_matchtype == FKCONSTR_MATCH_FULL,
          .on_update = convert_referential_action(constraint.fk_upd_action),
          .on_delete = convert_referential_action(constraint.fk_del_action)};
      break;
    default:
      converted.node = convert_exclusion_constraint(constraint);
  }
  if (constraint.deferrable) make_deferrable(&converted, constraint.initdeferred);
  return converted;
}

ast::ExclusionConstraint Converter::convert_exclusion_constraint(const Constraint& constraint) {
  IndexStmt statement{};
  statement.accessMethod = constraint.access_method;
  statement.tableSpace = constraint.indexspace;
  statement.options = constraint.options;
  statement.whereClause = constraint.where_clause;
  ast::ExclusionConstraint converted{convert_create_index(statement)};
  converted.index.included_column_names = get_strings(constraint.including);
  for (const List* element : get_elements<List>(constraint.exclusions)) {
    add_index_key(*static_cast<const IndexElem*>(linitial(element)), converted.index);
    converted.operator_names.push_back(
        get_strings(static_cast<const List*>(lsecond(element))).back());
  }
  return converted;
}

ast::Identity Converter::convert_identity(const Constraint& constraint) const {
  return {convert_identity_kind(constraint.generated_when),
          convert_sequence_options(constraint.options)};
}

ast::AlterTable Converter::convert_alter_table(const AlterTableStmt& statement) {
  ast::AlterTable converted{.kind = convert_relation_kind(statement.objtype),
                            .name = convert_relation_name(*statement.relation),
                            .if_exists = statement.missing_ok};
  for (const AlterTableCmd* command : get_elements<AlterTableCmd>(statement.cmds)) {
    if (command->subtype == AT_ChangeOwner) {
      converted.new_owners.push_back(convert_role_name(*command->newowner));
    } else if (command->subtype == AT_SetRelOptions) {
      for (const auto& [name, value] : convert_storage_parameters(&cast_node<List>(command->def))) {
        converted.storage_parameters[name] = value;
      }
    } else if (command->subtype == AT_ResetRelOptions) {
      for (const DefElem* option : get_elements<DefElem>(command->def)) {
        if (option->defnamespace == nullptr) converted.storage_parameters[option->defname] = "";
      }
    } else if (auto action = convert_tuning_action(*command)) {
      converted.tuning_actions.push_back(std::move(*action));
    } else {
      converted.actions.push_back(convert_alter_action(*command));
    }
  }
  return converted;
}

ast::AlterTableAction Converter::convert_alter_action(const AlterTableCmd& command) {
  const std::string name = copy_string(command.name);
  const bool is_cascade = command.behavior == DROP_CASCADE;
  switch (command.subtype) {
    case AT_AddColumn: {
      ast::AddColumn action{.if_not_exists = command.missing_ok};
      action.column = convert_column(cast_node<ColumnDef>(command.def), action.constraints);
      return action;
    }
    case AT_DropColumn:
      return ast::DropColumn{name, command.missing_ok, is_cascade};
    case AT_AlterColumnType: {
      const auto& column = cast_node<ColumnDef>(command.def);
      return ast::SetColumnType{
          name, convert_type_name(*column.typeName), convert_expression(column.raw_default),
          column.collClause == nullptr ? "" : convert_collation(column.collClause->collname)};
    }
    case AT_ColumnDefault:
      return ast::SetColumnDefault{name, convert_expression(command.def)};
    case AT_SetNotNull:
    case AT_DropNotNull:
      return ast::SetColumnNullability{name, command.subtype == AT_SetNotNull};
    case AT_AddIdentity:
      return ast::AddIdentity{name, convert_identity(cast_node<Constraint>(command.def))};
    case AT_SetIdentity: {
      ast::SetIdentity action{.column_name = name,
                              .options = convert_sequence_options(&cast_node<List>(command.def))};
      for (const DefElem* option : get_elements<DefElem>(command.def)) {
        if (option->defname == std::string_view("generated")) {
          action.kind = convert_identity_kind(cast_node<Integer>(option->arg).ival);
        }
      }
      return action;
    }
    case AT_DropIdentity:
      return ast::DropIdentity{name, command.missing_ok};
    case AT_DropExpression:
      return ast::DropExpression{name, command.missing_ok};
    case AT_AddConstraint:
      return ast::AddConstraint{convert_constraint(cast_node<Constraint>(command.def), nullptr)};
    case AT_DropConstraint:
      return ast::DropConstraint{name, command.missing_ok, is_cascade};
    case AT_ValidateConstraint:
      return ast::ValidateConstraint{name};
    case AT_AlterConstraint:
      throw_unsupported("ALTER CONSTRAINT");
    case AT_EnableRowSecurity:
    case AT_DisableRowSecurity:
    case AT_ForceRowSecurity:
    case AT_NoForceRowSecurity:
      throw_unsupported("row-level security");
    case AT_DetachPartitionFinalize:
      throw_sql_error(sqlstate::kObjectNotInPrerequisiteState,
                      "no detachment of a partition is pending");
    case AT_AddInherit:
    case AT_DropInherit:
      throw_unsupported("INHERIT beside another action");
    default:
      throw_unsupported(
          "ALTER TABLE of triggers, rules, tablespaces, access methods, row types or foreign "
          "options");
  }
}

}  // namespace holdfast::sql::converter
