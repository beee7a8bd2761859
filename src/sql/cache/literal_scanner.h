#pragma once

// Separates a statement from its literals without parsing it.

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace holdfast::sql {

// A number, or a string with its quotes.
struct LiteralToken {
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  // A minus sign directly precedes this number. Only the grammar knows whether it belongs to it.
  bool has_minus_sign = false;
};

using LiteralTokens = absl::InlinedVector<LiteralToken, 12>;

struct ScannedStatement {
  // The input without surrounding white space and final semicolons. Token offsets refer to it.
  std::string_view text;
  // `text` with each literal replaced by a marker of its class: string, int4, int8 or other number.
  // Statements of equal shape differ only in the values of their literal tokens, and in comments.
  std::string shape;
  LiteralTokens literals;
  bool has_parameters = false;
};

// Overwrites `result`. Returns false for anything whose tokens only the real lexer should decide:
// line comments, nested comments, dollar quotes, prefixed or continued strings, malformed numbers,
// several statements.
bool scan_literals(std::string_view script, ScannedStatement& result);

// Returns the content of the string token `token`. The result may refer to `buffer`.
std::string_view unquote_string_token(std::string_view token, std::string& buffer);

}  // namespace holdfast::sql
