#pragma once

#include <absl/functional/function_ref.h>

#include "routines/program.h"
#include "sql/catalog/routine_definition.h"

namespace holdfast::routines {

// A body is scanned in one step, so this bounds the time for which it occupies a thread.
inline constexpr std::size_t kMaxBodySize = std::size_t{1} << 20;

// Parses the body of a routine in SQL or PL/pgSQL. Throws SqlException. Calls `check_interrupts`,
// which may suspend, between statements.
Program parse_program(const sql::RoutineDefinition& routine,
                      absl::FunctionRef<void()> check_interrupts);

// Parses SQL text that may reference the variables of `scope`.
std::vector<EmbeddedSql> parse_embedded_sql(std::string_view text, NameIndex scope);

}  // namespace holdfast::routines
