#include "sql/cache/literal_scanner.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <array>
#include <charconv>
#include <limits>

namespace holdfast::sql {
namespace {

constexpr std::string_view kWhiteSpace = " \t\n\r\f";
constexpr std::string_view kWhiteSpaceOrSemicolon = " \t\n\r\f;";

enum class CharacterClass : std::uint8_t { kOther, kLetter, kDigit, kDollar, kSpecial };

constexpr std::array<CharacterClass, 256> kCharacterClasses = [] {
  std::array<CharacterClass, 256> classes{};
  for (unsigned code = 0; code < classes.size(); ++code) {
    const unsigned lowercase = code | 0x20U;
    if (code >= 0x80 || code == '_' || (lowercase >= 'a' && lowercase <= 'z')) {
      classes[code] = CharacterClass::kLetter;
    }
    if (code >= '0' && code <= '9') classes[code] = CharacterClass::kDigit;
  }
  classes['$'] = CharacterClass::kDollar;
  for (const unsigned char code : {'\0', '\'', '"', ';', '-', '/', '.'}) {
    classes[code] = CharacterClass::kSpecial;
  }
  return classes;
}();

CharacterClass get_class(char character) {
  return kCharacterClasses[static_cast<unsigned char>(character)];
}

bool is_digit(char character) { return get_class(character) == CharacterClass::kDigit; }

bool is_identifier_character(char character) {
  const CharacterClass character_class = get_class(character);
  return character_class >= CharacterClass::kLetter && character_class <= CharacterClass::kDollar;
}

class LiteralScanner {
 public:
  explicit LiteralScanner(ScannedStatement& result) : result_(result), text_(result.text) {}

  bool scan_text() {
    while (index_ < text_.size()) {
      switch (get_class(text_[index_])) {
        case CharacterClass::kOther:
          ++index_;
          break;
        case CharacterClass::kLetter:
          skip_while(is_identifier_character);
          break;
        case CharacterClass::kDigit:
          if (!scan_number()) return false;
          break;
        case CharacterClass::kDollar:
          if (!scan_parameter()) return false;
          break;
        case CharacterClass::kSpecial:
          if (!scan_special_character()) return false;
          break;
      }
    }
    result_.shape.append(text_.substr(copied_size_));
    return true;
  }

 private:
  [[nodiscard]] char peek_character(std::size_t distance = 0) const {
    return index_ + distance < text_.size() ? text_[index_ + distance] : '\0';
  }

  template <typename Predicate>
  void skip_while(Predicate predicate) {
    std::size_t index = index_;
    while (index < text_.size() && predicate(text_[index])) ++index;
    index_ = index;
  }

  bool scan_special_character() {
    switch (text_[index_]) {
      case '\'':
        return scan_string();
      case '"':
        return skip_quoted_text('"');
      case '.':
        if (is_digit(peek_character(1))) return scan_number();
        ++index_;
        return peek_character() != '.';
      case '-':
        ++index_;
        return peek_character() != '-';
      case '/':
        ++index_;
        return peek_character() != '*' || skip_block_comment();
      default:
        return false;
    }
  }

  // Frameworks put the id of a request into a comment, so the shape keeps only its delimiters.
  bool skip_block_comment() {
    const std::size_t begin = index_ + 1;
    const std::size_t end = text_.find("*/", begin);
    if (end == std::string_view::npos) return false;
    const std::string_view content = text_.substr(begin, end + 1 - begin);
    if (content.find("/*") != std::string_view::npos ||
        content.find('\0') != std::string_view::npos)
      return false;
    result_.shape.append(text_.substr(copied_size_, begin - copied_size_));
    copied_size_ = end;
    index_ = end + 2;
    return true;
  }

  bool scan_parameter() {
    ++index_;
    if (!is_digit(peek_character())) return false;
    skip_while(is_digit);
    result_.has_parameters = true;
    return is_at_number_end();
  }

  [[nodiscard]] bool is_at_number_end() const {
    const char next = peek_character();
    return !is_identifier_character(next) && next != '.' && next != '\'';
  }

  bool skip_quoted_text(char quote) {
    do {
      const std::size_t end = text_.find(quote, index_ + 1);
      if (end == std::string_view::npos) return false;
      index_ = end + 1;
    } while (peek_character() == quote);
    return true;
  }

  bool scan_string() {
    const std::size_t start = index_;
    if (start > 0 && (is_identifier_character(text_[start - 1]) || text_[start - 1] == '&')) {
      return false;
    }
    if (!skip_quoted_text('\'')) return false;
    const std::size_t next = text_.find_first_not_of(kWhiteSpace, index_);
    if (next != std::string_view::npos && text_[next] == '\'') return false;
    add_literal(start, 's', false);
    return true;
  }

  bool scan_number() {
    const std::size_t start = index_;
    skip_while(is_digit);
    const std::size_t integer_end = index_;
    if (peek_character() == '.') {
      ++index_;
      skip_while(is_digit);
    }
    if (absl::ascii_tolower(static_cast<unsigned char>(peek_character())) == 'e') {
      index_ += peek_character(1) == '+' || peek_character(1) == '-' ? 2 : 1;
      if (!is_digit(peek_character())) return false;
      skip_while(is_digit);
    }
    if (!is_at_number_end()) return false;

    char marker = 'n';
    std::uint64_t magnitude = 0;
    if (index_ == integer_end &&
        std::from_chars(&text_[start], text_.data() + index_, magnitude).ec == std::errc()) {
      constexpr std::uint64_t kInt4Limit = std::uint64_t{1} << 31;
      constexpr std::uint64_t kInt8Limit = std::uint64_t{1} << 63;
      // The type of these two depends on their sign.
      if (magnitude == kInt4Limit || magnitude == kInt8Limit) return false;
      marker = magnitude < kInt4Limit ? '4' : magnitude < kInt8Limit ? '8' : 'n';
    }
    add_literal(start, marker, start > 0 && text_[start - 1] == '-');
    return true;
  }

  // The marker follows a zero byte, which no accepted text has outside quotes.
  void add_literal(std::size_t start, char marker, bool has_minus_sign) {
    result_.shape.append(text_.data() + copied_size_, start - copied_size_);
    result_.shape.push_back('\0');
    result_.shape.push_back(marker);
    copied_size_ = index_;
    result_.literals.push_back({static_cast<std::uint32_t>(start),
                                static_cast<std::uint32_t>(index_ - start), has_minus_sign});
  }

  ScannedStatement& result_;
  std::string_view text_;
  std::size_t index_ = 0;
  std::size_t copied_size_ = 0;  // The bytes of `text_` that the shape covers.
};

}  // namespace

bool scan_literals(std::string_view script, ScannedStatement& result) {
  const std::size_t begin = script.find_first_not_of(kWhiteSpace);
  const std::size_t last = script.find_last_not_of(kWhiteSpaceOrSemicolon);
  if (last == std::string_view::npos) return false;
  result.text = script.substr(begin, last + 1 - begin);
  result.shape.clear();
  result.literals.clear();
  result.has_parameters = false;
  return LiteralScanner(result).scan_text();
}

std::string_view unquote_string_token(std::string_view token, std::string& buffer) {
  const std::string_view content = token.substr(1, token.size() - 2);
  if (content.find('\'') == std::string_view::npos) return content;
  buffer = absl::StrReplaceAll(std::string(content), {{"''", "'"}});
  return buffer;
}

}  // namespace holdfast::sql
