// Converts the statements about publications and subscriptions.

#include "sql/parser/converter/converter.h"
#include "sql/parser/converter/refresh_sequences.h"

namespace holdfast::sql::converter {
namespace {

using enum ast::ReplicationChange::Action;

std::map<std::string, std::string> convert_options(const List* list) {
  std::map<std::string, std::string> options;
  for (const DefElem* option : get_elements<DefElem>(list)) {
    if (!options.emplace(option->defname, get_option_text(*option)).second)
      throw_sql_error(sqlstate::kSyntaxError, "conflicting or redundant options");
  }
  return options;
}

bool is_replication_object(ObjectType type) {
  return type == OBJECT_PUBLICATION || type == OBJECT_SUBSCRIPTION;
}

const char* get_alter_tag(ObjectType type) {
  return type == OBJECT_PUBLICATION ? "ALTER PUBLICATION" : "ALTER SUBSCRIPTION";
}

std::vector<std::string> get_object_name(const Node* object) {
  return {cast_node<String>(object).sval};
}

ast::DdlStatement make_statement(ObjectType type, ast::ReplicationChange change) {
  if (type == OBJECT_PUBLICATION) return ast::ChangePublication{std::move(change)};
  return ast::ChangeSubscription{std::move(change)};
}

ast::ChangeSubscription convert_alter_subscription(const AlterSubscriptionStmt& statement) {
  // Indexed by AlterSubscriptionType.
  static constexpr std::array kActions = {kSetOptions, kSetConnection, kReplace,    kAdd,
                                          kRemove,     kRefreshTables, kSetEnabled, kSkip};
  auto options = convert_options(statement.options);
  const bool refreshes_sequences = statement.kind == ALTER_SUBSCRIPTION_SKIP &&
                                   options.erase(std::string(kRefreshSequencesOption)) > 0;
  return {{"ALTER SUBSCRIPTION",
           refreshes_sequences ? kRefreshSequences : kActions.at(statement.kind),
           {statement.subname},
           std::move(options),
           copy_string(statement.conninfo)},
          get_strings(statement.publication)};
}

}  // namespace

void Converter::convert_published_objects(const List* objects, ast::ChangePublication& change) {
  for (const PublicationObjSpec* object : get_elements<PublicationObjSpec>(objects)) {
    if (object->pubobjtype != PUBLICATIONOBJ_TABLE) {
      change.schemas.push_back(copy_string(object->name));
      continue;
    }
    const PublicationTable& table = *object->pubtable;
    change.tables.push_back({convert_relation_name(*table.relation), get_strings(table.columns),
                             convert_expression(table.whereClause)});
  }
}

std::optional<ast::DdlStatement> Converter::convert_replication_statement(const Node& node) {
  const auto convert_publication = [this](const auto& statement, const char* tag, auto action) {
    ast::ChangePublication change{
        {tag, action, {statement.pubname}, convert_options(statement.options)},
        statement.for_all_tables};
    convert_published_objects(statement.pubobjects, change);
    return change;
  };
  switch (node.type) {
    case T_CreatePublicationStmt:
      return convert_publication(cast_node<CreatePublicationStmt>(&node), "CREATE PUBLICATION",
                                 kCreate);
    case T_AlterPublicationStmt: {
      static constexpr std::array kActions = {kAdd, kRemove,
                                              kReplace};  // By AlterPublicationAction.
      const auto& statement = cast_node<AlterPublicationStmt>(&node);
      return convert_publication(
          statement, "ALTER PUBLICATION",
          statement.options != nullptr ? kSetOptions : kActions.at(statement.action));
    }
    case T_CreateSubscriptionStmt: {
      const auto& statement = cast_node<CreateSubscriptionStmt>(&node);
      return ast::ChangeSubscription{{"CREATE SUBSCRIPTION",
                                      kCreate,
                                      {statement.subname},
                                      convert_options(statement.options),
                                      statement.conninfo},
                                     get_strings(statement.publication)};
    }
    case T_AlterSubscriptionStmt:
      return convert_alter_subscription(cast_node<AlterSubscriptionStmt>(&node));
    case T_DropSubscriptionStmt: {
      const auto& statement = cast_node<DropSubscriptionStmt>(&node);
      return make_statement(OBJECT_SUBSCRIPTION, {.command_tag = "DROP SUBSCRIPTION",
                                                  .action = kDrop,
                                                  .names = {statement.subname},
                                                  .if_exists = statement.missing_ok});
    }
    default:
      return convert_replication_object_change(node);
  }
}

std::optional<ast::DdlStatement> Converter::convert_replication_object_change(const Node& node) {
  if (node.type == T_DropStmt && cast_node<DropStmt>(&node).removeType == OBJECT_PUBLICATION) {
    const auto& statement = cast_node<DropStmt>(&node);
    return make_statement(OBJECT_PUBLICATION, {.command_tag = "DROP PUBLICATION",
                                               .action = kDrop,
                                               .names = get_strings(statement.objects),
                                               .if_exists = statement.missing_ok});
  }
  if (node.type == T_CommentStmt && is_replication_object(cast_node<CommentStmt>(&node).objtype)) {
    const auto& statement = cast_node<CommentStmt>(&node);
    return make_statement(statement.objtype, {.command_tag = "COMMENT",
                                              .action = kComment,
                                              .names = get_object_name(statement.object),
                                              .text = copy_string(statement.comment)});
  }
  if (node.type == T_RenameStmt && is_replication_object(cast_node<RenameStmt>(&node).renameType)) {
    const auto& statement = cast_node<RenameStmt>(&node);
    return make_statement(statement.renameType, {.command_tag = get_alter_tag(statement.renameType),
                                                 .action = kRename,
                                                 .names = get_object_name(statement.object),
                                                 .text = statement.newname});
  }
  if (node.type == T_AlterOwnerStmt &&
      is_replication_object(cast_node<AlterOwnerStmt>(&node).objectType)) {
    const auto& statement = cast_node<AlterOwnerStmt>(&node);
    return make_statement(statement.objectType, {.command_tag = get_alter_tag(statement.objectType),
                                                 .action = kSetOwner,
                                                 .names = get_object_name(statement.object),
                                                 .owner = convert_role_name(*statement.newowner)});
  }
  return std::nullopt;
}

}  // namespace holdfast::sql::converter
