#pragma once

#include <optional>
#include <string>

#include "sql/parser/ast_expression.h"
#include "sql/types/format_settings.h"

namespace holdfast::sql {

// Returns the text that PostgreSQL's pg_get_expr gives a number or a typed string, such as
// `'-1'::integer`. Migration tools parse and compare it. Returns nothing for other expressions.
std::optional<std::string> format_constant(const ast::Expression& expression,
                                           const FormatSettings& settings);

}  // namespace holdfast::sql
