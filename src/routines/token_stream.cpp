#include "routines/token_stream.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/sql_error.h"
#include "sql/parser/name_text.h"
#include "sql/parser/parser.h"
#include "sql/parser/script_cost.h"
#include "sql/parser/tokens.h"
#include "sql/types/ascii.h"

namespace holdfast::routines {

TokenStream::TokenStream(std::string_view text) {
  sql::check_operator_runs(text);
  std::uint32_t line_number = 1;
  std::size_t counted_size = 0;
  for (const sql::converter::Token& scanned : sql::converter::scan_tokens(text)) {
    line_number +=
        std::ranges::count(text.substr(counted_size, scanned.offset - counted_size), '\n');
    counted_size = scanned.offset;
    Token token{.text = text.substr(scanned.offset, scanned.end_offset - scanned.offset),
                .line_number = line_number};
    const auto first = static_cast<unsigned char>(token.text.front());
    if (scanned.is_literal) {
      if (token.text.ends_with('\'') || token.text.ends_with('$')) token.kind = Kind::kString;
    } else if (first == '"' || first == '_' || first >= 0x80 || std::isalpha(first) != 0 ||
               (first == '$' && token.text.size() > 1)) {
      token.kind = Kind::kIdentifier;
    }
    if (token.kind != Kind::kString && first != '"')
      token.word = sql::ascii::convert_to_lower(token.text);
    tokens_.push_back(std::move(token));
  }
  tokens_.push_back({.line_number = line_number});
}

bool TokenStream::is_at_any(Words words) const {
  return std::ranges::count(words, peek_word()) > 0;
}

bool TokenStream::accept_word(std::string_view word) {
  if (peek_word() != word) return false;
  ++position_;
  return true;
}

void TokenStream::expect_word(std::string_view word) {
  if (!accept_word(word)) throw_syntax_error();
}

std::string TokenStream::read_identifier() {
  auto names =
      is_at_identifier() ? sql::parse_identifier_list(get_token().text, '.') : std::nullopt;
  if (!names || names->size() != 1) throw_syntax_error();
  ++position_;
  return std::move(names->front());
}

std::vector<std::string> TokenStream::read_dotted_name() {
  std::vector<std::string> names = {read_identifier()};
  while (accept_word(".")) names.push_back(read_identifier());
  return names;
}

std::string TokenStream::read_string() {
  if (!is_at_string()) throw_syntax_error();
  const sql::ast::ExpressionPtr literal = sql::parse_expression(get_token().text);
  ++position_;
  return std::get<sql::ast::Literal>(literal->node).text;
}

std::string_view TokenStream::read_text_until(Words terminators) {
  const std::size_t start = position_;
  for (int depth = 0;; ++position_) {
    // After these two, a keyword is the name of a column.
    const bool is_label =
        position_ > start && is_at_identifier() &&
        (tokens_[position_ - 1].word == "." || tokens_[position_ - 1].word == "as");
    if (is_label) continue;
    if (depth == 0 && is_at_any(terminators)) break;
    if (is_at_any({"(", "[", "case"})) ++depth;
    if (is_at_any({")", "]", "end"})) --depth;
    if (is_at_end() || depth < 0 || peek_word() == ";") throw_syntax_error();
  }
  if (position_ == start) throw_syntax_error("missing expression");
  return {tokens_[start].text.begin(), tokens_[position_ - 1].text.end()};
}

void TokenStream::throw_syntax_error(std::string_view message) const {
  throw_sql_error(sqlstate::kSyntaxError,
                  is_at_end() ? fmt::format("{} at end of input", message)
                              : fmt::format("{} at or near \"{}\"", message, get_token().text));
}

}  // namespace holdfast::routines
