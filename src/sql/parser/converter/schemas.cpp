// Converts the statements about schemas and types.

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

// `node` is a list of strings or a TypeName.
ast::RelationName convert_object_name(const void* node) {
  if (get_tag(node) != T_TypeName) return make_relation_name(get_strings(node));
  reject_feature_if(cast_node<TypeName>(node).arrayBounds != nullptr, "DDL on an array type");
  return convert_object_name(cast_node<TypeName>(node).names);
}

bool is_type_or_domain(ObjectType type) { return type == OBJECT_TYPE || type == OBJECT_DOMAIN; }

// The type is a domain over an anonymous range type. Its indexes need no `subtype_diff`.
ast::CreateTable convert_create_range(const CreateRangeStmt& statement) {
  std::string subtype;
  for (const DefElem* option : get_elements<DefElem>(statement.params)) {
    const std::string name = option->defname;
    if (name == "subtype_diff" || name == "multirange_type_name") continue;
    reject_feature_if(
        name != "subtype" || option->arg == nullptr || option->arg->type != T_TypeName,
        "this option of a range type");
    const auto& type = cast_node<TypeName>(option->arg);
    subtype = type.arrayBounds == nullptr ? get_strings(type.names).back() : "";
  }
  reject_feature_if(subtype != "uuid" && subtype != "time" && subtype != "float8",
                    "a range type with a subtype other than uuid, time or float8");
  return {.name = convert_object_name(statement.typeName),
          .columns = {{.name = "value", .type = {"pg_" + subtype + "_range"}}},
          .kind = RelationKind::kDomain};
}

}  // namespace

std::optional<ast::DdlStatement> Converter::convert_schema_statement(const Node& node) const {
  switch (node.type) {
    case T_CreateSchemaStmt: {
      const auto& statement = cast_node<CreateSchemaStmt>(&node);
      reject_feature_if(statement.schemaElts != nullptr, "CREATE SCHEMA with nested statements");
      ast::CreateSchema create{.if_not_exists = statement.if_not_exists};
      if (statement.authrole != nullptr) {
        create.name = create.new_owners.emplace_back(convert_role_name(*statement.authrole));
      }
      if (statement.schemaname != nullptr) create.name = statement.schemaname;
      return create;
    }
    case T_DropStmt: {
      const auto& statement = cast_node<DropStmt>(&node);
      if (statement.removeType != OBJECT_SCHEMA) return std::nullopt;
      return ast::DropSchema{get_strings(statement.objects), statement.missing_ok,
                             statement.behavior == DROP_CASCADE};
    }
    case T_CommentStmt: {
      const auto& statement = cast_node<CommentStmt>(&node);
      if (statement.objtype != OBJECT_SCHEMA) return std::nullopt;
      return ast::CommentOnSchema{cast_node<String>(statement.object).sval,
                                  copy_string(statement.comment)};
    }
    case T_AlterObjectSchemaStmt: {
      const auto& statement = cast_node<AlterObjectSchemaStmt>(&node);
      const RelationKind kind = convert_relation_kind(statement.objectType);
      return ast::Rename{.target = ast::Rename::Target::kSchema,
                         .kind = kind,
                         .relation = convert_relation_name(*statement.relation),
                         .if_exists = statement.missing_ok,
                         .new_name = statement.newschema};
    }
    default:
      return std::nullopt;
  }
}

ast::CreateTable Converter::convert_create_domain(const CreateDomainStmt& statement) {
  for (const Constraint* constraint : get_elements<Constraint>(statement.constraints)) {
    const ConstrType type = constraint->contype;
    if (type == CONSTR_NULL || type == CONSTR_NOTNULL || type == CONSTR_DEFAULT ||
        type == CONSTR_CHECK)
      continue;
    throw_error_at(constraint->location, sqlstate::kSyntaxError,
                   "a domain can have only NOT NULL and CHECK constraints");
  }
  std::string column_name = "value";
  ColumnDef column{};
  column.colname = column_name.data();
  column.typeName = statement.typeName;
  column.collClause = statement.collClause;
  column.constraints = statement.constraints;
  ast::CreateTable domain{.name = convert_object_name(statement.domainname),
                          .kind = RelationKind::kDomain};
  domain.columns.push_back(convert_column(column, domain.constraints));
  return domain;
}

ast::AlterTableAction Converter::convert_domain_action(const AlterDomainStmt& statement) {
  switch (statement.subtype) {
    case 'T':
      return ast::SetColumnDefault{"value", convert_expression(statement.def)};
    case 'C':
      reject_feature_if(cast_node<Constraint>(statement.def).contype != CONSTR_CHECK,
                        "this kind of constraint on a domain");
      return ast::AddConstraint{convert_constraint(cast_node<Constraint>(statement.def), nullptr)};
    case 'X':
      return ast::DropConstraint{statement.name, statement.missing_ok};
    case 'V':
      return ast::ValidateConstraint{statement.name};
    default:
      return ast::SetColumnNullability{"value", statement.subtype == 'O'};
  }
}

std::optional<ast::DdlStatement> Converter::convert_type_statement(const Node& node) {
  switch (node.type) {
    case T_CompositeTypeStmt: {
      const auto& statement = cast_node<CompositeTypeStmt>(&node);
      ast::CreateTable type{.name = convert_relation_name(*statement.typevar),
                            .kind = RelationKind::kCompositeType};
      for (const ColumnDef* column : get_elements<ColumnDef>(statement.coldeflist))
        type.columns.push_back(convert_column(*column, type.constraints));
      return type;
    }
    case T_CreateDomainStmt:
      return convert_create_domain(cast_node<CreateDomainStmt>(&node));
    case T_AlterDomainStmt: {
      const auto& statement = cast_node<AlterDomainStmt>(&node);
      return ast::AlterTable{.kind = RelationKind::kDomain,
                             .name = convert_object_name(statement.typeName),
                             .actions = {convert_domain_action(statement)}};
    }
    case T_CreateCastStmt: {
      const auto& statement = cast_node<CreateCastStmt>(&node);
      ast::ChangeCast cast{
          convert_type_name(*statement.sourcetype), convert_type_name(*statement.targettype),
          statement.context != COERCION_EXPLICIT, statement.context == COERCION_IMPLICIT};
      if (statement.func != nullptr)
        cast.function = convert_routine_name(statement.func, OBJECT_FUNCTION);
      cast.is_binary = !statement.inout && !cast.function;
      return cast;
    }
    case T_CreateRangeStmt:
      return convert_create_range(cast_node<CreateRangeStmt>(&node));
    case T_CreateEnumStmt: {
      const auto& statement = cast_node<CreateEnumStmt>(&node);
      return ast::CreateEnum{convert_object_name(statement.typeName), get_strings(statement.vals)};
    }
    case T_AlterEnumStmt: {
      const auto& statement = cast_node<AlterEnumStmt>(&node);
      if (statement.oldVal != nullptr)
        return ast::RenameEnumLabel{convert_object_name(statement.typeName), statement.oldVal,
                                    statement.newVal};
      ast::AddEnumLabel add{convert_object_name(statement.typeName), statement.newVal,
                            statement.skipIfNewValExists, statement.newValIsAfter};
      if (statement.newValNeighbor != nullptr) add.neighbor = statement.newValNeighbor;
      return add;
    }
    case T_RenameStmt: {
      const auto& statement = cast_node<RenameStmt>(&node);
      if (statement.renameType == OBJECT_DOMCONSTRAINT) {
        return ast::Rename{.target = ast::Rename::Target::kConstraint,
                           .kind = RelationKind::kDomain,
                           .relation = convert_object_name(statement.object),
                           .old_name = statement.subname,
                           .new_name = statement.newname};
      }
      if (!is_type_or_domain(statement.renameType)) return std::nullopt;
      return ast::AlterType{convert_object_name(statement.object),
                            {.name = statement.newname},
                            {},
                            statement.renameType == OBJECT_DOMAIN};
    }
    case T_AlterObjectSchemaStmt: {
      const auto& statement = cast_node<AlterObjectSchemaStmt>(&node);
      if (!is_type_or_domain(statement.objectType)) return std::nullopt;
      return ast::AlterType{convert_object_name(statement.object),
                            {.schema = statement.newschema},
                            {},
                            statement.objectType == OBJECT_DOMAIN};
    }
    case T_AlterOwnerStmt: {
      const auto& statement = cast_node<AlterOwnerStmt>(&node);
      if (!is_type_or_domain(statement.objectType)) return std::nullopt;
      return ast::AlterType{.name = convert_object_name(statement.object),
                            .new_owners = {convert_role_name(*statement.newowner)},
                            .is_domain = statement.objectType == OBJECT_DOMAIN};
    }
    case T_DropStmt: {
      const auto& statement = cast_node<DropStmt>(&node);
      if (statement.removeType == OBJECT_CAST) {
        const auto types = get_elements<TypeName>(get_elements<List>(statement.objects)[0]);
        return ast::ChangeCast{.source_type = convert_type_name(*types[0]),
                               .target_type = convert_type_name(*types[1]),
                               .is_drop = true,
                               .if_exists = statement.missing_ok,
                               .is_cascade = statement.behavior == DROP_CASCADE};
      }
      if (!is_type_or_domain(statement.removeType)) return std::nullopt;
      ast::DropType drop{.if_exists = statement.missing_ok,
                         .is_cascade = statement.behavior == DROP_CASCADE,
                         .is_domain = statement.removeType == OBJECT_DOMAIN};
      for (const Node* name : get_elements(statement.objects)) {
        drop.names.push_back(convert_object_name(name));
      }
      return drop;
    }
    case T_CommentStmt: {
      const auto& statement = cast_node<CommentStmt>(&node);
      if (!is_type_or_domain(statement.objtype)) return std::nullopt;
      return ast::CommentOnType{convert_object_name(statement.object),
                                copy_string(statement.comment)};
    }
    default:
      return std::nullopt;
  }
}

}  // namespace holdfast::sql::converter
