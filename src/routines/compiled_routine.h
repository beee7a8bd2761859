#pragma once

#include "routines/embedded_statement.h"
#include "routines/row_layouts.h"

namespace holdfast::routines {

// What distinguishes the compilations of one routine.
struct CallSignature {
  // Of the input parameters. None is polymorphic. See sql::RoutineRunner::call_routine().
  std::span<const TypeId> argument_types;
  sql::Collation collation = sql::Collation::kDefault;  // Of the arguments.
  sql::ObjectId trigger_table_id = sql::kNoObject;
  // For a call that continues in another transaction. Its declarations may no longer resolve.
  std::span<const VariableType> variable_types;
};

// A program with the types of its variables and the plans of its statements. It belongs to one
// thread, whose tasks share it.
struct CompiledRoutine {
  // Returns whether the snapshot of `context` has another definition, or none. May suspend.
  [[nodiscard]] bool is_newer_than_view(const ExecutionContext& context) const {
    return !definition_read_set.is_current(context.access,
                                           sql::get_catalog_read_mode(context.concurrency_mode));
  }

  sql::RoutinePtr definition;
  std::vector<TypeId> argument_types;
  sql::Collation collation = sql::Collation::kDefault;
  sql::ObjectId trigger_table_id = sql::kNoObject;
  sql::RoleId caller_role_id{};
  std::string caller_search_path;
  std::string search_path;                  // Of the body.
  sql::CatalogReadSet definition_read_set;  // Covers `definition` and `definer`.
  sql::CatalogReadSet read_set;             // Covers what the names in the declarations stand for.
  LayoutSetPtr layouts;                     // Of the variables and the result.

  // `argument_types`, split into base types and domains.
  std::vector<TypeId> input_types;
  std::vector<sql::ObjectId> input_domain_ids;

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
