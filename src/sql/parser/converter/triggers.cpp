// Converts the statements about triggers and row-level security.

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

PolicyCommand parse_policy_command(std::string_view name) {
  if (name == "select") return PolicyCommand::kSelect;
  if (name == "insert") return PolicyCommand::kInsert;
  if (name == "update") return PolicyCommand::kUpdate;
  return name == "delete" ? PolicyCommand::kDelete : PolicyCommand::kAll;
}

std::optional<TriggerState> find_trigger_state(AlterTableType type) {
  if (type == AT_EnableTrig || type == AT_EnableTrigAll || type == AT_EnableTrigUser)
    return TriggerState::kEnabled;
  if (type == AT_DisableTrig || type == AT_DisableTrigAll || type == AT_DisableTrigUser)
    return TriggerState::kDisabled;
  if (type == AT_EnableAlwaysTrig) return TriggerState::kAlways;
  if (type == AT_EnableReplicaTrig) return TriggerState::kReplica;
  return std::nullopt;
}

// Returns false if `command` is another action.
bool convert_enabling(const AlterTableCmd& command, ast::EnableTableRules& result) {
  const AlterTableType type = command.subtype;
  result.disables_foreign_keys |= type == AT_DisableTrigAll;
  if (const auto state = find_trigger_state(type)) {
    result.trigger_states.emplace_back(copy_string(command.name), *state);
  } else if (type == AT_EnableRowSecurity || type == AT_DisableRowSecurity) {
    result.has_row_security = type == AT_EnableRowSecurity;
  } else if (type == AT_ForceRowSecurity || type == AT_NoForceRowSecurity) {
    result.forces_row_security = type == AT_ForceRowSecurity;
  } else {
    return false;
  }
  return true;
}

bool is_rule_type(ObjectType type) { return type == OBJECT_TRIGGER || type == OBJECT_POLICY; }

// The last of `names` is that of the trigger or the policy.
ast::ChangeTableRule make_change(const char* command_tag, ast::ChangeTableRule::Action action,
                                 ObjectType type, std::vector<std::string> names,
                                 std::string text = {}) {
  std::string name = std::move(names.back());
  names.pop_back();
  return {command_tag,     action,         type == OBJECT_POLICY, make_relation_name(names),
          std::move(name), std::move(text)};
}

}  // namespace

std::optional<ast::DdlStatement> Converter::convert_trigger_statement(const Node& node) {
  const auto convert_policy = [this](const auto& statement) {
    return ast::DefinePolicy{statement.policy_name,
                             convert_relation_name(*statement.table),
                             statement.type == T_AlterPolicyStmt,
                             convert_role_names(statement.roles),
                             convert_expression(statement.qual),
                             convert_expression(statement.with_check)};
  };
  switch (node.type) {
    case T_CreateTrigStmt:
      return convert_create_trigger(cast_node<CreateTrigStmt>(&node));
    case T_AlterPolicyStmt:
      return convert_policy(cast_node<AlterPolicyStmt>(&node));
    case T_CreatePolicyStmt: {
      const auto& statement = cast_node<CreatePolicyStmt>(&node);
      ast::DefinePolicy policy = convert_policy(statement);
      policy.command = parse_policy_command(statement.cmd_name);
      policy.is_restrictive = !statement.permissive;
      return policy;
    }
    case T_AlterTableStmt: {
      const auto& statement = cast_node<AlterTableStmt>(&node);
      ast::EnableTableRules result{convert_relation_name(*statement.relation),
                                   statement.missing_ok};
      const auto commands = get_elements<AlterTableCmd>(statement.cmds);
      const auto count = std::ranges::count_if(commands, [&](const AlterTableCmd* command) {
        return convert_enabling(*command, result);
      });
      if (count == 0) return std::nullopt;
      reject_feature_if(count != std::ssize(commands),
                        "mixing TRIGGER or ROW LEVEL SECURITY actions with others");
      return result;
    }
    default:
      return convert_rule_change(node);
  }
}

ast::CreateTrigger Converter::convert_create_trigger(const CreateTrigStmt& statement) {
  reject_feature_if(statement.constrrel != nullptr, "FROM in a constraint trigger");
  ast::CreateTrigger trigger{.name = statement.trigname,
                             .table = convert_relation_name(*statement.relation),
                             .function = make_relation_name(get_strings(statement.funcname)),
                             .is_replace = statement.replace,
                             .timing = static_cast<TriggerTiming>(statement.timing),
                             .events = static_cast<std::uint8_t>(statement.events),
                             .is_row_level = statement.row,
                             .column_names = get_strings(statement.columns),
                             .condition = convert_expression(statement.whenClause),
                             .arguments = get_strings(statement.args),
                             .is_constraint = statement.isconstraint,
                             .is_deferrable = statement.deferrable,
                             .is_initially_deferred = statement.initdeferred};
  for (const TriggerTransition* transition :
       get_elements<TriggerTransition>(statement.transitionRels)) {
    reject_feature_if(!transition->isTable, "ROW variable naming in the REFERENCING clause");
    std::string& name = transition->isNew ? trigger.new_table_name : trigger.old_table_name;
    if (!name.empty())
      throw_sql_error(sqlstate::kInvalidObjectDefinition,
                      "a transition table cannot be specified multiple times");
    name = transition->name;
  }
  return trigger;
}

std::optional<ast::DdlStatement> Converter::convert_rule_change(const Node& node) const {
  using enum ast::ChangeTableRule::Action;
  if (node.type == T_DropStmt && is_rule_type(cast_node<DropStmt>(&node).removeType)) {
    const auto& statement = cast_node<DropStmt>(&node);
    return make_change(statement.removeType == OBJECT_POLICY ? "DROP POLICY" : "DROP TRIGGER",
                       statement.missing_ok ? kDropIfExists : kDrop, statement.removeType,
                       get_strings(get_elements(statement.objects).front()));
  }
  if (node.type == T_CommentStmt && is_rule_type(cast_node<CommentStmt>(&node).objtype)) {
    const auto& statement = cast_node<CommentStmt>(&node);
    return make_change("COMMENT", kComment, statement.objtype, get_strings(statement.object),
                       copy_string(statement.comment));
  }
  if (node.type == T_RenameStmt && is_rule_type(cast_node<RenameStmt>(&node).renameType)) {
    const auto& statement = cast_node<RenameStmt>(&node);
    const bool is_policy = statement.renameType == OBJECT_POLICY;
    return ast::ChangeTableRule{
        is_policy ? "ALTER POLICY" : "ALTER TRIGGER", kRename,           is_policy,
        convert_relation_name(*statement.relation),   statement.subname, statement.newname};
  }
  return std::nullopt;
}

}  // namespace holdfast::sql::converter
