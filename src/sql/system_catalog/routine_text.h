#pragma once

#include "sql/parser/sql_text.h"
#include "sql/resolved/deparser.h"

namespace holdfast::sql {

// The SQL text of routines, as PostgreSQL prints it. The functions may suspend.

std::string format_routine_parameters(const RoutineDefinition& routine,
                                      const DeparseContext& context);
// Omits the defaults.
std::string format_identity_parameters(const RoutineDefinition& routine,
                                       const DeparseContext& context);
// Returns what follows RETURNS, or nothing for a procedure.
std::optional<std::string> format_routine_result(const RoutineDefinition& routine,
                                                 const DeparseContext& context);
// Returns the CREATE OR REPLACE statement.
std::string format_routine_definition(const RoutineDefinition& routine,
                                      const DeparseContext& context);

std::string_view get_language_name(RoutineLanguage language);

}  // namespace holdfast::sql
