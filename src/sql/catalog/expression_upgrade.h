#pragma once

// Release 0.1.0 evaluated text functions by ASCII rules, and regular expressions with RE2. These
// functions write an expression's meaning in that release in the present syntax.

#include <string>

#include "sql/parser/ast_expression.h"

namespace holdfast::sql {

// Gives COLLATE "C" to the first operand of each function and operator that has a locale.
std::string format_with_ascii_locale(const ast::Expression& expression);
// Returns whether format_with_ascii_locale() would change the expression.
bool depends_on_locale(const std::string& stored_text);

// Applies translate_re2_pattern() to each literal that is used as a regular expression.
std::string translate_re2_patterns(const std::string& stored_text);

}  // namespace holdfast::sql
