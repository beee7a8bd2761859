#include "sql/parser/converter/raw_tree.h"

#include <absl/strings/ascii.h>
#include <pg_query/pg_query.pb-c.h>

#include <algorithm>
#include <array>
#include <span>

#include "common/check.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"

namespace holdfast::sql {

bool is_restricted_keyword(const std::string& word) {
  const int index = ScanKeywordLookup(word.c_str(), &ScanKeywords);
  return index >= 0 && ScanKeywordCategories[index] != UNRESERVED_KEYWORD;
}

std::optional<std::string_view> find_keyword(int index) {
  if (index >= ScanKeywords.num_keywords) return std::nullopt;
  return GetScanKeyword(index, &ScanKeywords);
}

namespace converter {

std::string get_option_text(const DefElem& option) {
  if (option.arg == nullptr) return "true";
  switch (get_tag(option.arg)) {
    case T_String:
      return cast_node<String>(option.arg).sval;
    case T_Integer:
      return std::to_string(cast_node<Integer>(option.arg).ival);
    case T_Float:
      return cast_node<Float>(option.arg).fval;
    case T_TypeName:  // An unquoted word in WITH (...).
      return get_strings(cast_node<TypeName>(option.arg).names).back();
    case T_Boolean:
      return cast_node<Boolean>(option.arg).boolval ? "true" : "false";
    default:
      throw_sql_error(sqlstate::kSyntaxError,
                      "invalid argument for option \"" + std::string(option.defname) + "\"");
  }
}

bool get_option_flag(const DefElem& option) {
  const std::string text = absl::AsciiStrToLower(get_option_text(option));
  if (text == "true" || text == "on" || text == "1") return true;
  if (text == "false" || text == "off" || text == "0") return false;
  throw_sql_error(sqlstate::kSyntaxError,
                  std::string(option.defname) + " requires a Boolean value");
}

std::vector<Token> scan_tokens(std::string_view text) {
  constexpr std::array kLiteralTokens = {PG_QUERY__TOKEN__SCONST, PG_QUERY__TOKEN__USCONST,
                                         PG_QUERY__TOKEN__BCONST, PG_QUERY__TOKEN__XCONST,
                                         PG_QUERY__TOKEN__ICONST, PG_QUERY__TOKEN__FCONST};
  const PgQueryScanResult packed = pg_query_scan(std::string(text).c_str());
  if (packed.error != nullptr) {
    std::string message = packed.error->message;
    pg_query_free_scan_result(packed);
    throw_sql_error(sqlstate::kSyntaxError, std::move(message));
  }
  PgQuery__ScanResult* result = pg_query__scan_result__unpack(
      nullptr, packed.pbuf.len, reinterpret_cast<const std::uint8_t*>(packed.pbuf.data));
  pg_query_free_scan_result(packed);
  std::vector<Token> tokens;
  // A token extends to the white space before the next token or comment.
  const auto close_last_token = [&](std::size_t next_offset) {
    if (tokens.empty() || tokens.back().end_offset != 0) return;
    tokens.back().end_offset = text.find_last_not_of(" \t\n\r\f", next_offset - 1) + 1;
  };
  for (const PgQuery__ScanToken* raw : std::span(result->tokens, result->n_tokens)) {
    const auto offset = static_cast<std::size_t>(raw->start);
    close_last_token(offset);
    if (raw->token == PG_QUERY__TOKEN__SQL_COMMENT || raw->token == PG_QUERY__TOKEN__C_COMMENT) {
      continue;
    }
    Token& token = tokens.emplace_back(Token{offset});
    token.is_literal = std::ranges::count(kLiteralTokens, raw->token) != 0;
    if (raw->keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD) {
      token.keyword = text.substr(token.offset, static_cast<std::size_t>(raw->end - raw->start));
      absl::AsciiStrToLower(&token.keyword);
    }
  }
  close_last_token(text.size());
  pg_query__scan_result__free_unpacked(result, nullptr);
  return tokens;
}

}  // namespace converter
}  // namespace holdfast::sql
