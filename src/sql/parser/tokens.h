#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace holdfast::sql::converter {

struct Token {
  std::size_t offset;
  std::size_t end_offset;
  std::string keyword;      // In lowercase. Empty unless the token is a keyword.
  bool is_literal = false;  // A string or a number, in any notation.
};

// Omits comments. Throws 42601 for a malformed token.
std::vector<Token> scan_tokens(std::string_view text);

}  // namespace holdfast::sql::converter
