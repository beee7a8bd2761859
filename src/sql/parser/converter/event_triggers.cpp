// Converts the statements about event triggers.

#include <absl/strings/ascii.h>

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

using enum ast::ChangeEventTrigger::Action;

ast::ChangeEventTrigger convert_creation(const CreateEventTrigStmt& statement) {
  ast::ChangeEventTrigger create{.action = kCreate,
                                 .name = statement.trigname,
                                 .event = statement.eventname,
                                 .function = make_relation_name(get_strings(statement.funcname))};
  for (const DefElem* filter : get_elements<DefElem>(statement.whenclause)) {
    if (std::string_view(filter->defname) != "tag" || !create.command_tags.empty())
      throw_sql_error(sqlstate::kSyntaxError,
                      "an event trigger can have only one filter, on \"tag\"");
    for (const std::string& tag : get_strings(filter->arg))
      create.command_tags.push_back(absl::AsciiStrToUpper(tag));
  }
  return create;
}

std::optional<ast::ChangeEventTrigger> convert_if_event_trigger(ObjectType type, const void* name,
                                                                ast::ChangeEventTrigger change) {
  if (type != OBJECT_EVENT_TRIGGER) return std::nullopt;
  change.name = cast_node<String>(name).sval;
  return change;
}

}  // namespace

std::optional<ast::ChangeEventTrigger> convert_event_trigger_statement(const Node& node) {
  switch (node.type) {
    case T_CreateEventTrigStmt:
      return convert_creation(cast_node<CreateEventTrigStmt>(&node));
    case T_AlterEventTrigStmt: {
      const auto& statement = cast_node<AlterEventTrigStmt>(&node);
      return ast::ChangeEventTrigger{.action = kAlter,
                                     .name = statement.trigname,
                                     .state = static_cast<TriggerState>(statement.tgenabled)};
    }
    case T_AlterOwnerStmt: {
      const auto& statement = cast_node<AlterOwnerStmt>(&node);
      return convert_if_event_trigger(statement.objectType, statement.object, {kAlter});
    }
    case T_RenameStmt: {
      const auto& statement = cast_node<RenameStmt>(&node);
      return convert_if_event_trigger(statement.renameType, statement.object,
                                      {.action = kAlter, .text = statement.newname});
    }
    case T_CommentStmt: {
      const auto& statement = cast_node<CommentStmt>(&node);
      return convert_if_event_trigger(statement.objtype, statement.object,
                                      {.action = kComment, .text = copy_string(statement.comment)});
    }
    case T_DropStmt: {
      const auto& statement = cast_node<DropStmt>(&node);
      const std::vector<const Node*> names = get_elements(statement.objects);
      reject_feature_if(statement.removeType == OBJECT_EVENT_TRIGGER && names.size() > 1,
                        "dropping several event triggers at once");
      return convert_if_event_trigger(statement.removeType, names[0],
                                      {.action = kDrop, .if_exists = statement.missing_ok});
    }
    default:
      return std::nullopt;
  }
}

}  // namespace holdfast::sql::converter
