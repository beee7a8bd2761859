#pragma once

// The choices of syntax that the expression printer makes.

#include "sql/resolved/tree_printer.h"

namespace holdfast::sql {

// For DeparseContext::is_pretty, under which an operation does not print parentheses itself.
bool needs_parentheses(const ResolvedExpression& parent, std::size_t index,
                       const ResolvedExpression& operand);

// In the result, a digit stands for the argument with that index. Returns null if there is none.
const char* find_special_syntax(std::string_view function_name, std::size_t argument_count);

// PostgreSQL compares dates and timestamps of different types without a cast. If the cast were
// printed, it would remain after a change of the column's type.
ImplicitCasts get_cast_visibility(const Function& function, const ResolvedExpression& operand);

}  // namespace holdfast::sql
