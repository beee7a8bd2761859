#include "sql/parser/redaction.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "common/sql_error.h"
#include "sql/parser/tokens.h"
#include "sql/types/utf8.h"

namespace holdfast::sql {
namespace {

using converter::Token;

// Shortens `text` until it does not end inside a quoted token or a comment.
std::vector<Token> scan_prefix(std::string_view text) {
  while (!text.empty()) {
    try {
      return converter::scan_tokens(text);
    } catch (const SqlException&) {
      text = truncate_utf8(text, text.size() * 7 / 8);
    }
  }
  return {};
}

std::uint64_t find_highest_parameter(std::string_view text, const std::vector<Token>& tokens) {
  std::uint32_t highest_number = 0;
  for (const Token& token : tokens) {
    if (token.is_literal || text[token.offset] != '$') continue;
    std::uint32_t number = 0;
    std::from_chars(text.data() + token.offset + 1, text.data() + token.end_offset, number);
    highest_number = std::max(highest_number, number);
  }
  return highest_number;
}

}  // namespace

std::string redact_literals(std::string_view text, std::size_t max_size, Placeholder placeholder) {
  const std::vector<Token> tokens = scan_prefix(truncate_utf8(text, max_size));
  std::uint64_t parameter_number = find_highest_parameter(text, tokens);
  std::string result;
  std::size_t end_offset = 0;
  for (const Token& token : tokens) {
    if (!result.empty() && token.offset > end_offset) result += ' ';
    if (token.is_literal) {
      result +=
          placeholder == Placeholder::kParameter ? fmt::format("${}", ++parameter_number) : "?";
    } else {
      result += text.substr(token.offset, token.end_offset - token.offset);
    }
    end_offset = token.end_offset;
  }
  return result;
}

// The keyword may be in a literal, such as the body of a DO block, and the password may precede it.
std::string hide_passwords(std::string_view text) {
  constexpr std::size_t kMaxShownSize = 1024;
  const std::string words = absl::AsciiStrToLower(std::string(text));
  const auto find_end = [&](std::string_view keyword, std::size_t offset) {
    return std::min(words.find(keyword, offset), words.size()) + keyword.size();
  };
  const std::size_t size =
      std::min(find_end("password", 0), find_end("connection", words.find("subscription")));
  if (size > text.size()) return std::string(text);
  return redact_literals(text, std::min(size, kMaxShownSize), Placeholder::kQuestionMark) +
         " <hidden>";
}

}  // namespace holdfast::sql
