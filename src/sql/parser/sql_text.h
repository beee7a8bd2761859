#pragma once

// Turns names and expressions back into SQL text.

#include <functional>
#include <string>
#include <string_view>

#include "sql/parser/ast_expression.h"
#include "txn/lock_mode.h"

namespace holdfast::sql {

// Adds quotes unless `name` parses as itself without them.
std::string format_identifier(std::string_view name);
std::string format_qualified_name(std::string_view schema, std::string_view name);
std::string format_string_literal(std::string_view text);
// Returns a name such as "FOR UPDATE".
std::string_view get_row_lock_name(LockMode mode);

// Called for each node before it is formatted, parents first. If it returns text, that stands for
// the node and its children.
using ExpressionOverride = std::function<std::optional<std::string>(const ast::Expression&)>;

// Returns text that parse_expression() turns into an equivalent tree. Operators are parenthesized.
// Throws 0A000 for what no stored expression may contain: a subquery, or the clauses of an
// aggregate or window function.
std::string format_expression(const ast::Expression& expression,
                              const ExpressionOverride& override_node = {});

}  // namespace holdfast::sql
