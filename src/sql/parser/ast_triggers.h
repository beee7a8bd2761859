#pragma once

#include "sql/parser/ast_roles.h"
#include "sql/trigger_kinds.h"

// The statements about triggers and row-level security. See ast.h for the conventions.
namespace holdfast::sql::ast {

struct CreateTrigger {
  std::string name;
  RelationName table;
  RelationName function;
  bool is_replace = false;
  TriggerTiming timing{};
  std::uint8_t events = 0;
  bool is_row_level = false;
  std::vector<std::string> column_names;
  ExpressionPtr condition;  // May be null.
  std::vector<std::string> arguments;
  bool is_constraint = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  std::string old_table_name;
  std::string new_table_name;
};

// CREATE POLICY, or ALTER POLICY, which keeps the absent parts.
struct DefinePolicy {
  std::string name;
  RelationName table;
  bool is_alter = false;
  std::vector<RoleName> roles;
  ExpressionPtr filter;  // Each may be null.
  ExpressionPtr check;
  PolicyCommand command = PolicyCommand::kAll;
  bool is_restrictive = false;
};

// Drops, renames or comments on a trigger or a policy.
struct ChangeTableRule {
  enum class Action : std::uint8_t { kDrop, kDropIfExists, kRename, kComment };
  const char* command_tag = "";
  Action action{};
  bool is_policy = false;
  RelationName table;
  std::string name;
  std::string text;  // The new name or the comment.
};

// ALTER TABLE with only ENABLE or DISABLE TRIGGER and the ROW LEVEL SECURITY actions.
struct EnableTableRules {
  RelationName table;
  bool if_exists = false;
  std::vector<std::pair<std::string, TriggerState>>
      trigger_states;                  // An empty name stands for all.
  bool disables_foreign_keys = false;  // DISABLE TRIGGER ALL.
  std::optional<bool> has_row_security;
  std::optional<bool> forces_row_security;
};

}  // namespace holdfast::sql::ast
