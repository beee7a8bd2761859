#pragma once

#include "routines/embedded_statement.h"

namespace holdfast::routines {

// What distinguishes the compilations of one routine.
struct CallSignature {
  std::span<const TypeId> argument_types;  // Of the input parameters. None is polymorphic.
  sql::ObjectId trigger_table_id = sql::kNoObject;
};

// A program with the types of its variables and the plans of its statements. It belongs to one
// thread, whose tasks share it.
struct CompiledRoutine {
  sql::RoutinePtr definition;
  std::vector<TypeId> argument_types;
  sql::ObjectId trigger_table_id = sql::kNoObject;
  sql::RoleId caller_role_id{};
  std::string caller_search_path;
  sql::CatalogReadSet read_set;

  Program program;
  std::vector<VariableType> variable_types;   // Parallel to program.variables.
  std::vector<EmbeddedStatement> statements;  // Parallel to program.statements.
  std::vector<VariableIndex> input_variables;
  std::vector<VariableIndex> output_variables;
  VariableType result_type;  // It also has a layout if it is the record of the output parameters.
  std::string description;   // For the context of errors.
  std::optional<sql::RoleDefinition> definer;  // For SECURITY DEFINER.
};
using CompiledPtr = std::shared_ptr<CompiledRoutine>;

// May suspend. The read set of the result is that of `catalog`.
CompiledPtr compile_routine(sql::RoutinePtr definition, const CallSignature& signature,
                            sql::CatalogReader& catalog, ExecutionContext& context);

}  // namespace holdfast::routines
