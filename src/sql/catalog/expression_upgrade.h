#pragma once

// Release 0.1.0 evaluated text functions by ASCII rules and regular expressions with RE2, and
// NULLIF once converted its result. These functions help a stored expression keep its meaning.

#include <string>

#include "sql/parser/ast_expression.h"

namespace holdfast::sql {

// Gives COLLATE "C" to the first operand of each function and operator that has a locale.
std::string format_with_ascii_locale(const ast::Expression& expression);

// Returns `expression` if it is a NULLIF whose arguments may have two date or time types, or null.
const ast::ConditionalFunction* find_cross_type_nullif(const ast::Expression& expression);

// Returns whether the expression has such a NULLIF, or depends on the locale.
bool may_need_upgrade(const std::string& stored_text);

// Applies translate_re2_pattern() to each literal that is used as a regular expression.
std::string translate_re2_patterns(const std::string& stored_text);

}  // namespace holdfast::sql
