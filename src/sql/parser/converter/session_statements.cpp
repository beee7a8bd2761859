// Converts the statements that the session layer runs.

#include <absl/strings/ascii.h>

#include "common/check.h"
#include "sql/parser/converter/converter.h"
#include "sql/parser/sql_text.h"
#include "sql/types/interval.h"
#include "sql/types/type_info.h"

namespace holdfast::sql::converter {
namespace {

TransactionModes convert_transaction_modes(const List* options) {
  TransactionModes modes;
  for (const DefElem* option : get_elements<DefElem>(options)) {
    const std::string_view name = option->defname;
    const auto& value = cast_node<A_Const>(option->arg).val;
    if (name == "transaction_isolation") {
      const std::string_view level = value.sval.sval;
      modes.isolation_level = level == "serializable"      ? IsolationLevel::kSerializable
                              : level == "repeatable read" ? IsolationLevel::kRepeatableRead
                              : level == "read committed"  ? IsolationLevel::kReadCommitted
                                                           : IsolationLevel::kReadUncommitted;
    } else if (name == "transaction_read_only") {
      modes.is_read_only = value.ival.ival != 0;
    } else {
      modes.is_deferrable = value.ival.ival != 0;
    }
  }
  return modes;
}

SessionCommand convert_transaction_statement(const TransactionStmt& statement) {
  using Action = SavepointCommand::Action;
  switch (statement.kind) {
    case TRANS_STMT_BEGIN:
    case TRANS_STMT_START:
      return BeginCommand{convert_transaction_modes(statement.options),
                          statement.kind == TRANS_STMT_START};
    case TRANS_STMT_COMMIT:
      return CommitCommand{statement.chain};
    case TRANS_STMT_ROLLBACK:
      return RollbackCommand{statement.chain};
    case TRANS_STMT_SAVEPOINT:
      return SavepointCommand{Action::kCreate, statement.savepoint_name};
    case TRANS_STMT_RELEASE:
      return SavepointCommand{Action::kRelease, statement.savepoint_name};
    case TRANS_STMT_ROLLBACK_TO:
      return SavepointCommand{Action::kRollback, statement.savepoint_name};
    case TRANS_STMT_PREPARE:
      return PrepareTransactionCommand{statement.gid};
    case TRANS_STMT_COMMIT_PREPARED:
    case TRANS_STMT_ROLLBACK_PREPARED:
      return FinishPreparedCommand{statement.gid, statement.kind == TRANS_STMT_COMMIT_PREPARED};
  }
  HOLDFAST_UNREACHABLE();
}

// Applies the fields or the precision of the cast, which give a bare number its unit.
std::string format_zone_interval(const TypeCast& cast) {
  std::vector<std::int32_t> modifiers;
  for (const A_Const* modifier : get_elements<A_Const>(cast.typeName->typmods)) {
    modifiers.push_back(modifier->val.ival.ival);
  }
  const TypeModifier modifier =
      modifiers.empty() ? kNoTypeModifier : pack_type_modifier(TypeId::kInterval, modifiers);
  Interval interval = parse_interval(cast_node<A_Const>(cast.arg).val.sval.sval, modifier);
  if (modifier != kNoTypeModifier) interval = apply_interval_modifier(interval, modifier);
  std::string text;
  append_interval(text, interval);
  return text;
}

std::string format_setting_argument(const std::string& setting_name, const Node& argument) {
  // SET TIME ZONE INTERVAL '...'.
  if (argument.type == T_TypeCast) {
    return "INTERVAL " +
           format_string_literal(format_zone_interval(cast_node<TypeCast>(&argument)));
  }
  reject_feature_if(argument.type != T_A_Const, "a parameter in SET");
  const auto& value = cast_node<A_Const>(&argument).val;
  if (value.node.type == T_Integer) return std::to_string(value.ival.ival);
  if (value.node.type == T_Float) return value.fval.fval;
  return setting_name == "search_path" ? format_identifier(value.sval.sval) : value.sval.sval;
}

SessionCommand convert_set_statement(const VariableSetStmt& statement) {
  const std::string name = absl::AsciiStrToLower(copy_string(statement.name));
  reject_feature_if(statement.kind == VAR_SET_CURRENT, "SET FROM CURRENT");
  if (statement.kind == VAR_SET_MULTI) {
    if (name == "transaction snapshot") {
      return SetTransactionCommand{.snapshot_name =
                                       get_elements<A_Const>(statement.args)[0]->val.sval.sval};
    }
    return SetTransactionCommand{convert_transaction_modes(statement.args), name != "transaction"};
  }
  return convert_assignment(statement);
}

FetchCommand convert_fetch(const FetchStmt& statement) {
  const bool is_next = statement.direction == FETCH_RELATIVE && statement.howMany == 1;
  const bool is_jump = statement.direction == FETCH_ABSOLUTE ||
                       (statement.direction == FETCH_RELATIVE && statement.howMany > 1);
  reject_feature_if(is_jump, "FETCH or MOVE with FIRST, LAST, ABSOLUTE or RELATIVE");
  // FETCH 0 would return the current row again.
  const bool is_forward =
      statement.direction == FETCH_FORWARD && statement.howMany >= (statement.ismove ? 0 : 1);
  if (!is_next && !is_forward) {
    throw_sql_error(sqlstate::kObjectNotInPrerequisiteState, "cursor can only scan forward");
  }
  FetchCommand command{.name = statement.portalname, .is_move = statement.ismove};
  if (statement.howMany != FETCH_ALL) command.row_count = statement.howMany;
  return command;
}

DiscardCommand convert_discard(const DiscardStmt& statement) {
  using Target = DiscardCommand::Target;
  switch (statement.target) {
    case DISCARD_PLANS:
      return {Target::kPlans};
    case DISCARD_SEQUENCES:
      return {Target::kSequences};
    case DISCARD_TEMP:
      return {Target::kTemporary};
    default:
      return {Target::kAll};
  }
}

// Converts the commands that contain no query or expression.
std::optional<SessionCommand> convert_simple_command(const Node& node) {
  switch (node.type) {
    case T_TransactionStmt:
      return convert_transaction_statement(cast_node<TransactionStmt>(&node));
    case T_VariableSetStmt:
      return convert_set_statement(cast_node<VariableSetStmt>(&node));
    case T_VariableShowStmt:
      return ShowCommand{absl::AsciiStrToLower(cast_node<VariableShowStmt>(&node).name)};
    case T_FetchStmt:
      return convert_fetch(cast_node<FetchStmt>(&node));
    case T_ClosePortalStmt:
      return CloseCursorCommand{copy_string(cast_node<ClosePortalStmt>(&node).portalname)};
    case T_DeallocateStmt:
      return DeallocateCommand{copy_string(cast_node<DeallocateStmt>(&node).name)};
    case T_DiscardStmt:
      return convert_discard(cast_node<DiscardStmt>(&node));
    case T_UnlistenStmt:
      return UnlistenCommand{copy_string(cast_node<UnlistenStmt>(&node).conditionname)};
    case T_ListenStmt:
      return ListenCommand{cast_node<ListenStmt>(&node).conditionname};
    case T_NotifyStmt: {
      const auto& statement = cast_node<NotifyStmt>(&node);
      return NotifyCommand{statement.conditionname, copy_string(statement.payload)};
    }
    default:
      return std::nullopt;
  }
}

}  // namespace

SetCommand convert_assignment(const VariableSetStmt& statement) {
  const std::string name = absl::AsciiStrToLower(copy_string(statement.name));
  SetCommand command{.name = name,
                     .is_local = statement.is_local,
                     .is_reset = statement.kind == VAR_RESET || statement.kind == VAR_RESET_ALL};
  for (const Node* argument : get_elements(statement.args)) {
    if (command.value) {
      *command.value += ", ";
    } else {
      command.value.emplace();
    }
    *command.value += format_setting_argument(name, *argument);
  }
  return command;
}

std::optional<ast::SessionStatement> Converter::convert_session_statement(const Node& node) {
  switch (node.type) {
    case T_DeclareCursorStmt: {
      const auto& statement = cast_node<DeclareCursorStmt>(&node);
      reject_feature_if((statement.options & CURSOR_OPT_SCROLL) != 0, "a SCROLL cursor");
      return ast::SessionStatement{
          .command = DeclareCursorCommand{.name = statement.portalname,
                                          .is_binary = (statement.options & CURSOR_OPT_BINARY) != 0,
                                          .is_held = (statement.options & CURSOR_OPT_HOLD) != 0},
          .query = convert_query(*statement.query)};
    }
    case T_PrepareStmt: {
      const auto& statement = cast_node<PrepareStmt>(&node);
      ast::SessionStatement converted{.command = PrepareCommand{statement.name},
                                      .query = convert_query(*statement.query)};
      for (const TypeName* type : get_elements<TypeName>(statement.argtypes)) {
        converted.parameter_types.push_back(convert_type_name(*type));
      }
      return converted;
    }
    case T_ExecuteStmt: {
      const auto& statement = cast_node<ExecuteStmt>(&node);
      return ast::SessionStatement{.command = ExecuteCommand{statement.name},
                                   .arguments = convert_expressions(statement.params)};
    }
    default:
      if (auto command = convert_simple_command(node)) {
        return ast::SessionStatement{.command = std::move(*command)};
      }
      return std::nullopt;
  }
}

}  // namespace holdfast::sql::converter
