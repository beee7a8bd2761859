#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::routines {

using Words = std::initializer_list<std::string_view>;

// A cursor over the tokens of PL/pgSQL text. A *word* is an unquoted token in lowercase. Every
// function that expects a token throws 42601 for another one.
class TokenStream {
 public:
  // `text` must outlive the stream.
  explicit TokenStream(std::string_view text);

  [[nodiscard]] std::size_t get_position() const { return position_; }
  void set_position(std::size_t position) { position_ = position; }
  [[nodiscard]] bool is_at_end() const { return position_ + 1 == tokens_.size(); }
  [[nodiscard]] std::uint32_t get_line_number() const { return get_token().line_number; }

  [[nodiscard]] std::string_view peek_word(std::size_t distance = 0) const {
    return get_token(distance).word;
  }
  [[nodiscard]] bool is_at_any(Words words) const;
  [[nodiscard]] bool is_at_identifier() const { return get_token().kind == Kind::kIdentifier; }
  [[nodiscard]] bool is_at_string() const { return get_token().kind == Kind::kString; }

  // Consumes `word` if it is next.
  bool accept_word(std::string_view word);
  void expect_word(std::string_view word);
  std::string read_identifier();
  std::vector<std::string> read_dotted_name();
  // Returns the value of a string literal.
  std::string read_string();
  // Consumes one or more tokens, up to one of `terminators` outside parentheses, brackets and CASE.
  // Returns their text.
  std::string_view read_text_until(Words terminators);

  [[noreturn]] void throw_syntax_error(std::string_view message = "syntax error") const;

 private:
  enum class Kind : std::uint8_t { kIdentifier, kString, kOther };
  struct Token {
    std::string_view text;
    std::string word;  // Empty for a string, a quoted identifier and the end.
    Kind kind = Kind::kOther;
    std::uint32_t line_number = 1;
  };

  [[nodiscard]] const Token& get_token(std::size_t distance = 0) const {
    return tokens_[std::min(position_ + distance, tokens_.size() - 1)];
  }

  std::vector<Token> tokens_;  // The last one stands for the end.
  std::size_t position_ = 0;
};

}  // namespace holdfast::routines
