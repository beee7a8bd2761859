#include "sql/parser/script_cost.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/sql_error.h"

namespace holdfast::sql {
namespace {

bool is_word_character(char character) {
  const auto code = static_cast<unsigned char>(character);
  return absl::ascii_isalnum(code) || code >= 0x80 || code == '_' || code == '$';
}

// Returns the offset after the next `delimiter` from `offset` on, or the end.
std::size_t skip_past(std::string_view text, std::size_t offset, std::string_view delimiter) {
  const std::size_t start = text.find(delimiter, offset);
  return start == std::string_view::npos ? text.size() : start + delimiter.size();
}

// Block comments nest.
std::size_t get_block_comment_size(std::string_view text) {
  std::size_t size = 2;
  for (std::size_t depth = 1; depth > 0 && size < text.size();) {
    const std::string_view pair = text.substr(size, 2);
    if (pair == "/*") ++depth;
    if (pair == "*/") --depth;
    size += pair == "/*" || pair == "*/" ? 2 : 1;
  }
  return size;
}

// `text` starts with the opening quote.
std::size_t get_escape_string_size(std::string_view text) {
  std::size_t size = 1;
  while (size < text.size() && text[size] != '\'') size += text[size] == '\\' ? 2 : 1;
  return std::min(size + 1, text.size());
}

// Returns the size of the token or comment at the start of `text`.
std::size_t get_token_size(std::string_view text) {
  if (text.starts_with("--")) return std::min(text.find_first_of("\n\r"), text.size());
  if (text.starts_with("/*")) return get_block_comment_size(text);
  if (text[0] == '\'' || text[0] == '"') return skip_past(text, 1, text.substr(0, 1));
  // A number includes its point; the parts of a qualified name are tokens of their own.
  if (absl::ascii_isdigit(text[0]))
    return std::min(text.find_first_not_of("0123456789."), text.size());
  std::size_t size = 0;
  while (size < text.size() && is_word_character(text[size])) {
    ++size;
    if (size > 1 && text[0] == '$' && text[size - 1] == '$')
      return skip_past(text, size, text.substr(0, size));
  }
  return std::max<std::size_t>(size, 1);
}

// Calls `visit_token` with each token and comment. Each character of an operator is a token.
template <typename Visitor>
void visit_tokens(std::string_view script, const Visitor& visit_token) {
  // A literal that follows an escape string continues it, also after white space and comments.
  bool is_after_escape_string = false;
  while (!script.empty()) {
    if (absl::ascii_isspace(script[0])) {
      script.remove_prefix(1);
      continue;
    }
    const std::size_t prefix_size = script.starts_with("E'") || script.starts_with("e'") ? 1 : 0;
    const bool is_escape_string = prefix_size > 0 || (is_after_escape_string && script[0] == '\'');
    if (!script.starts_with("--")) is_after_escape_string = is_escape_string;
    const std::size_t size = is_escape_string
                                 ? prefix_size + get_escape_string_size(script.substr(prefix_size))
                                 : get_token_size(script);
    visit_token(script.substr(0, size));
    script.remove_prefix(size);
  }
}

}  // namespace

std::size_t estimate_token_count(std::string_view script) {
  std::size_t token_count = 0;
  char previous_character = 0;  // The last one that is not white space.
  visit_tokens(script, [&](std::string_view token) {
    const char character = token[0];
    // A doubled quote continues its literal. An empty list is a node of the syntax tree.
    const bool is_continuation = character == '\'' && previous_character == '\'';
    const bool is_separator = std::string_view(",;().").find(character) != std::string_view::npos;
    if ((!is_continuation && !is_separator) || (character == ')' && previous_character == '('))
      ++token_count;
    previous_character = token.back();
  });
  return token_count;
}

void check_operator_runs(std::string_view script) {
  constexpr std::string_view kOperatorCharacters = "~!@#^&|`?+-*/%<>=";
  const std::size_t max_scan_size = 4 * script.size() + (std::size_t{16} << 20);
  std::size_t scan_size = 0;
  std::size_t run_end = 0;
  const auto add_scan = [&](std::size_t offset) {
    if (offset >= run_end)
      run_end = std::min(script.find_first_not_of(kOperatorCharacters, offset), script.size());
    scan_size += run_end - offset;
    if (scan_size <= max_scan_size) return;
    throw SqlException({.sqlstate = sqlstate::kStatementTooComplex,
                        .message = "statement has too many adjacent operators or comments",
                        .hint = "Separate them with spaces.",
                        .position = static_cast<int>(offset) + 1});
  };
  visit_tokens(script, [&](std::string_view token) {
    const auto offset = static_cast<std::size_t>(token.data() - script.data());
    add_scan(offset);
    if (!token.starts_with("/*")) return;
    for (std::size_t index = 0; (index = token.find("/*", index + 2)) != std::string_view::npos;)
      add_scan(offset + index);
  });
}

}  // namespace holdfast::sql
