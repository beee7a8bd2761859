#pragma once

// Release 0.1.0 evaluated text functions by ASCII rules, and NULLIF once converted its result.
// These functions find the stored expressions whose values may therefore have changed.

#include <string>
#include <string_view>

#include "sql/parser/ast_expression.h"

namespace holdfast::sql {

bool is_regex_operator(std::string_view name);

// Gives COLLATE "C" to the first operand of each function and operator that has a locale.
std::string format_with_ascii_locale(const ast::Expression& expression);

// Returns `expression` if it is a NULLIF whose arguments may have two date or time types, or null.
const ast::ConditionalFunction* find_cross_type_nullif(const ast::Expression& expression);

// Returns whether the expression depends on the locale.
bool may_need_upgrade(const std::string& stored_text);

}  // namespace holdfast::sql
