#pragma once

#include "sql/functions/function.h"
#include "sql/parser/ast_query.h"
#include "sql/routine_kinds.h"
#include "sql/trigger_kinds.h"

// The statements about functions and procedures. See ast.h for the conventions.
namespace holdfast::sql::ast {

struct RoutineType {
  TypeName name;
  std::vector<std::string> column_names;  // For `table.column%TYPE`, which has no `name`.
};

struct RoutineName {
  RelationName name;
  std::optional<std::vector<RoutineType>> input_types;
  std::optional<RoutineKind> kind;  // Absent for ROUTINE.
};

struct ParameterDeclaration {
  std::string name;  // May be empty.
  RoutineType type;
  ParameterMode mode = ParameterMode::kIn;
  ExpressionPtr default_value;  // May be null.
};

struct RoutineSetting {
  std::string name;                  // Empty for RESET ALL.
  std::optional<std::string> value;  // Absent for RESET, DEFAULT and FROM CURRENT.
  bool is_from_current = false;
};

// An attribute that the statement does not name is absent.
struct RoutineOptions {
  std::optional<Volatility> volatility;
  std::optional<bool> is_strict;
  std::optional<bool> is_security_definer;
  std::optional<bool> is_leakproof;
  std::optional<ParallelSafety> parallel_safety;
  std::optional<std::string> cost;
  std::optional<std::string> row_estimate;
  std::vector<RoutineSetting> settings;
};

struct CreateRoutine {
  const char* command_tag = "";
  RelationName name;
  RoutineKind kind = RoutineKind::kFunction;
  bool is_replace = false;
  std::vector<ParameterDeclaration> parameters;
  std::optional<RoutineType> result_type;
  bool returns_set = false;
  RoutineLanguage language = RoutineLanguage::kInternal;
  std::string body;
  RoutineOptions options;
  BodyForm body_form = BodyForm::kString;
  std::vector<QueryPtr> statements;  // They replace `body`. RETURN is a SELECT.
  // For an aggregate or an operator. See RoutineDefinition. A name may be empty.
  RelationName function;
  RelationName final_function;
  std::optional<RoutineType> state_type;
  std::optional<std::string> initial_state;
};

// CREATE, ALTER or DROP EVENT TRIGGER, or COMMENT on one.
struct ChangeEventTrigger {
  enum class Action : std::uint8_t { kCreate, kAlter, kDrop, kComment };
  Action action;
  std::string name;
  std::string event;
  std::vector<std::string> command_tags;
  RelationName function;
  std::optional<TriggerState> state;
  std::string text;  // The new name or the comment.
  bool if_exists = false;
};

// Also COMMENT.
struct AlterRoutine {
  const char* command_tag = "";
  RoutineName name;
  RoutineOptions options;
  RelationName new_name;  // An empty part is unchanged.
  std::vector<std::optional<std::string>> new_owners;
  std::optional<std::string> comment;
};

struct DropRoutine {
  const char* command_tag = "";
  std::vector<RoutineName> names;
  bool if_exists = false;
  bool is_cascade = false;
};

struct DoBlock {
  std::string body;
};

struct CallProcedure {
  QueryPtr query;  // SELECT * FROM the call.
};

}  // namespace holdfast::sql::ast
