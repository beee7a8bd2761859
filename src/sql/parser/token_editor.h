#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/ast_expression.h"
#include "sql/parser/name_text.h"
#include "sql/parser/tokens.h"

namespace holdfast::sql {

// Replaces ranges of tokens, which must not overlap. Tokens are identified by their index.
class TokenEditor {
 public:
  TokenEditor(std::string_view text, ast::Location text_location)
      : text_(text), text_location_(text_location), tokens_(converter::scan_tokens(text)) {}

  // Calls `visit` with the token and the value of each entry whose location is in the text.
  template <typename Value, typename Visit>
  void visit_entries(const std::map<ast::Location, Value>& entries, const Visit& visit) const {
    for (std::size_t index = 0; index < tokens_.size(); ++index) {
      const auto entry =
          entries.find(text_location_ + static_cast<ast::Location>(tokens_[index].offset));
      if (entry != entries.end()) visit(index, entry->second);
    }
  }

  // Returns a keyword in lowercase, and an empty string for an invalid `index`.
  [[nodiscard]] std::string_view get_token(std::size_t index) const {
    if (index >= tokens_.size()) return {};
    const converter::Token& token = tokens_[index];
    return token.keyword.empty() ? text_.substr(token.offset, token.end_offset - token.offset)
                                 : token.keyword;
  }

  // Returns the index after the literal or the possibly qualified name at `index`.
  [[nodiscard]] std::size_t skip_item(std::size_t index) const {
    index += get_token(index + 1) == "uescape" ? 3 : 1;
    return get_token(index) == "." ? skip_item(index + 1) : index;
  }

  [[nodiscard]] bool has_unqualified_word(const std::string& word) const {
    for (std::size_t index = 0; index < tokens_.size(); ++index) {
      if (get_token(index - 1) != "." && is_word(index, word)) return true;
    }
    return false;
  }

  // Discards earlier replacements within the range.
  void replace_tokens(std::size_t first_index, std::size_t end_index, std::string text) {
    const std::size_t offset = tokens_[first_index].offset;
    const std::size_t end_offset = tokens_.at(end_index - 1).end_offset;
    replacements_.erase(replacements_.lower_bound(offset), replacements_.lower_bound(end_offset));
    replacements_[offset] = {end_offset, std::move(text)};
  }
  // Turns schema.table.column into table.column, which is valid for an alias too.
  void remove_schema_from_columns(const std::string& schema, const std::string& table_name) {
    for (std::size_t index = 0; index < tokens_.size(); ++index) {
      if (is_word(index, schema) && get_token(index + 1) == "." && is_word(index + 2, table_name) &&
          get_token(index + 3) == ".") {
        replace_tokens(index, index + 2, "");
      }
    }
  }
  void insert_after_token(std::size_t index, std::string text) {
    replacements_[tokens_[index].end_offset] = {tokens_[index].end_offset, std::move(text)};
  }
  void replace_item(std::size_t index, std::string text) {
    replace_tokens(index, skip_item(index), std::move(text));
  }

  // Omits a trailing comment, which would swallow a semicolon.
  [[nodiscard]] std::string make_text() const {
    std::string result;
    // Keeps tokens apart where the original needed no space, as in SELECT*FROM"t".
    const auto append_piece = [&](std::string_view piece) {
      const auto is_separator = [](char character) {
        return std::string_view(" \t\n\r\f(),:[]").find(character) != std::string_view::npos;
      };
      if (!result.empty() && !piece.empty() && !is_separator(result.back()) &&
          !is_separator(piece.front()))
        result += ' ';
      result += piece;
    };
    std::size_t copied_size = 0;
    for (const auto& [offset, replacement] : replacements_) {
      append_piece(text_.substr(copied_size, offset - copied_size));
      append_piece(replacement.text);
      copied_size = replacement.end_offset;
    }
    append_piece(text_.substr(copied_size, tokens_.back().end_offset - copied_size));
    return result;
  }

 private:
  struct Replacement {
    std::size_t end_offset;
    std::string text;
  };

  [[nodiscard]] bool is_word(std::size_t index, const std::string& word) const {
    return parse_identifier_list(get_token(index), '.') == std::vector{word};
  }

  std::string_view text_;
  ast::Location text_location_;
  std::vector<converter::Token> tokens_;
  std::map<std::size_t, Replacement> replacements_;
};

}  // namespace holdfast::sql
