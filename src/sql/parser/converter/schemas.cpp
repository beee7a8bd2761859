// Converts the statements about schemas and enum types.

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

// `node` is a list of strings or a TypeName.
ast::RelationName convert_object_name(const void* node) {
  if (get_tag(node) != T_TypeName) return make_relation_name(get_strings(node));
  reject_feature_if(cast_node<TypeName>(node).arrayBounds != nullptr, "DDL on an array type");
  return convert_object_name(cast_node<TypeName>(node).names);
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

std::optional<ast::DdlStatement> Converter::convert_type_statement(const Node& node) {
  switch (node.type) {
    case T_CreateEnumStmt: {
      const auto& statement = cast_node<CreateEnumStmt>(&node);
      return ast::CreateEnum{convert_object_name(statement.typeName), get_strings(statement.vals)};
    }
    case T_AlterEnumStmt: {
      const auto& statement = cast_node<AlterEnumStmt>(&node);
      reject_feature_if(statement.oldVal != nullptr, "ALTER TYPE RENAME VALUE");
      ast::AddEnumLabel add{convert_object_name(statement.typeName), statement.newVal,
                            statement.skipIfNewValExists, statement.newValIsAfter};
      if (statement.newValNeighbor != nullptr) add.neighbor = statement.newValNeighbor;
      return add;
    }
    case T_RenameStmt: {
      const auto& statement = cast_node<RenameStmt>(&node);
      if (statement.renameType != OBJECT_TYPE) return std::nullopt;
      return ast::AlterType{convert_object_name(statement.object), {.name = statement.newname}};
    }
    case T_AlterObjectSchemaStmt: {
      const auto& statement = cast_node<AlterObjectSchemaStmt>(&node);
      if (statement.objectType != OBJECT_TYPE) return std::nullopt;
      return ast::AlterType{convert_object_name(statement.object), {.schema = statement.newschema}};
    }
    case T_AlterOwnerStmt: {
      const auto& statement = cast_node<AlterOwnerStmt>(&node);
      if (statement.objectType != OBJECT_TYPE) return std::nullopt;
      return ast::AlterType{.name = convert_object_name(statement.object),
                            .new_owners = {convert_role_name(*statement.newowner)}};
    }
    case T_DropStmt: {
      const auto& statement = cast_node<DropStmt>(&node);
      if (statement.removeType != OBJECT_TYPE) return std::nullopt;
      ast::DropType drop{.if_exists = statement.missing_ok,
                         .is_cascade = statement.behavior == DROP_CASCADE};
      for (const Node* name : get_elements(statement.objects)) {
        drop.names.push_back(convert_object_name(name));
      }
      return drop;
    }
    case T_CommentStmt: {
      const auto& statement = cast_node<CommentStmt>(&node);
      if (statement.objtype != OBJECT_TYPE) return std::nullopt;
      return ast::CommentOnType{convert_object_name(statement.object),
                                copy_string(statement.comment)};
    }
    default:
      return std::nullopt;
  }
}

}  // namespace holdfast::sql::converter
