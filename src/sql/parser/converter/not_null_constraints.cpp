#include "sql/parser/converter/not_null_constraints.h"

#include <fmt/core.h>

#include "sql/parser/tokens.h"

namespace holdfast::sql::converter {

std::string rewrite_not_null_constraints(std::string script) {
  const std::vector<Token> tokens = scan_tokens(script);
  const auto get_text = [&](std::size_t index) {
    if (index >= tokens.size()) return std::string();
    const Token& token = tokens[index];
    return token.keyword.empty() ? script.substr(token.offset, token.end_offset - token.offset)
                                 : token.keyword;
  };
  const auto starts_element = [&](std::size_t index) {
    return get_text(index - 1) == "(" || get_text(index - 1) == ",";
  };
  std::size_t start_index = 0;
  bool is_table_creation = false;
  int depth = 0;
  for (std::size_t index = 0; index + 2 < tokens.size(); ++index) {
    const std::string text = get_text(index);
    depth += static_cast<int>(text == "(") - static_cast<int>(text == ")");
    if (depth == 0 && (text == ";" || text == "as")) {
      start_index = index + 1;
      is_table_creation = false;
    }
    is_table_creation |= depth == 0 && text == "table" && get_text(start_index) == "create";
    if (!is_table_creation || depth != 1 || text != "not" || get_text(index + 1) != "null" ||
        !(starts_element(index) ||
          (get_text(index - 2) == "constraint" && starts_element(index - 2))) ||
        (get_text(index + 3) != "," && get_text(index + 3) != ")"))
      continue;
    const Token& column = tokens[index + 2];
    const std::size_t size = column.end_offset - tokens[index].offset;
    const std::string check =
        fmt::format("CHECK({}{})", kNotNullOperator,
                    script.substr(column.offset, column.end_offset - column.offset));
    if (check.size() <= size)
      script.replace(tokens[index].offset, size,
                     fmt::format("{:{}}", "", size - check.size()) + check);
    index += 2;
  }
  return script;
}

}  // namespace holdfast::sql::converter
