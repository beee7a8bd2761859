#pragma once

// Parses SQL with PostgreSQL 15's grammar. The functions never suspend. Input must be valid UTF-8.
// They throw SqlException: 42601 for a syntax error, 0A000 for an unsupported feature and 54001
// past kMaxSyntaxDepth or the limit of check_operator_runs(). An error position refers to the whole
// input.

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/ast.h"

namespace holdfast::sql {

// The maximum nesting of expressions, joins, set operations and subqueries. Lists, including chains
// of AND or of OR, do not nest.
inline constexpr int kMaxSyntaxDepth = 1024;

struct ParsedStatement {
  ast::Statement statement;  // Its locations are relative to `text_offset`.
  // The statement's text in the script, without surrounding white space and the semicolon.
  std::size_t text_offset = 0;
  std::size_t text_size = 0;
};

// Empty statements are omitted.
std::vector<ParsedStatement> parse_statements(std::string_view script);

// For SQL text stored in the catalog. Every location in the result is kNoLocation, so that it
// cannot be confused with a location in the statement that is being bound.
ast::ExpressionPtr parse_expression(std::string_view text);
ast::QueryPtr parse_query(std::string_view text);

// Returns whether `word`, in lowercase, is a keyword that some contexts reject as an identifier.
bool is_restricted_keyword(const std::string& word);
// Returns the keyword at `index` in alphabetical order, or nothing if `index` is past the last.
std::optional<std::string_view> find_keyword(int index);

}  // namespace holdfast::sql
