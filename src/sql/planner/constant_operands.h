#pragma once

// An operand that reads no column, such as `1 / $1`, fails on every row or on none. If a condition
// evaluated it only for the rows that pass another test, the error would show that a view hides
// such a row. So a statement that reads a view evaluates these operands before any row, as
// PostgreSQL does when it folds constants.

#include "sql/binder/bound_query.h"

namespace holdfast::sql {

// Returns whether `expression` reads no slot, and has no subquery or volatile function.
bool is_constant_operand(const Expression& expression);

// Returns whether `expression` is a regular expression match that only its constant pattern can
// fail.
bool has_constant_regex(const Expression& expression);

// Returns how many leading arguments of `expression` the check visits. The others, such as the
// branches of CASE, may be unreachable.
std::size_t count_checked_arguments(const Expression& expression);

// Returns a condition that evaluates the constant operands in the WHERE, ON and HAVING clauses of
// `query` and is then true, or null if none can fail.
ExpressionPtr make_operand_check(const BoundQuery& query);

// Returns an expression that evaluates `value` and is false.
ExpressionPtr discard_value(ExpressionPtr value);

}  // namespace holdfast::sql
