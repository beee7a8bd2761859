#include "sql/parser/converter/raw_tree.h"

#include <absl/strings/ascii.h>

#include "sql/parser/parser.h"

namespace holdfast::sql {

bool is_restricted_keyword(const std::string& word) {
  const int index = ScanKeywordLookup(word.c_str(), &ScanKeywords);
  return index >= 0 && ScanKeywordCategories[index] != UNRESERVED_KEYWORD;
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

std::vector<Token> scan_tokens(std::string_view text, std::size_t max_count) {
  core_yy_extra_type scanner_state;
  core_yyscan_t scanner =
      scanner_init(std::string(text).c_str(), &scanner_state, &ScanKeywords, ScanKeywordTokens);
  const std::uint16_t first_keyword_token = ScanKeywordTokens[0];
  const std::uint16_t last_keyword_token = ScanKeywordTokens[ScanKeywords.num_keywords - 1];
  std::vector<Token> tokens;
  while (tokens.size() < max_count) {
    core_YYSTYPE value;
    int offset = 0;
    const int token = core_yylex(&value, &offset, scanner);
    if (token == 0) break;
    const bool is_keyword = token >= first_keyword_token && token <= last_keyword_token;
    tokens.push_back({static_cast<std::size_t>(offset), is_keyword ? value.keyword : ""});
  }
  scanner_finish(scanner);
  return tokens;
}

}  // namespace converter
}  // namespace holdfast::sql
