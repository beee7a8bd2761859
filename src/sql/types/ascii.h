#pragma once

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "common/decimal_text.h"

// Locale-independent character classes, and scanning of a string_view from its front.
namespace holdfast::sql::ascii {

inline bool is_digit(char character) { return character >= '0' && character <= '9'; }
inline bool is_space(char character) {
  return character == ' ' || (character >= '\t' && character <= '\r');
}
inline char to_lower(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character + 32) : character;
}
inline char to_upper(char character) {
  return character >= 'a' && character <= 'z' ? static_cast<char>(character - 32) : character;
}
inline bool is_letter(char character) { return to_lower(character) != to_upper(character); }

// Returns -1 if `character` is not a hexadecimal digit.
inline int get_hex_value(char character) {
  if (is_digit(character)) return character - '0';
  const char lower = to_lower(character);
  return lower >= 'a' && lower <= 'f' ? lower - 'a' + 10 : -1;
}

inline void append_hex(std::string& output, std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  for (const char byte : bytes) {
    output.push_back(kDigits[static_cast<std::uint8_t>(byte) >> 4]);
    output.push_back(kDigits[byte & 15]);
  }
}

template <char (*map_character)(char)>
std::string map_characters(std::string_view text) {
  constexpr std::size_t kVectorSize = 16;  // GCC vectorizes only loops of constant length.
  std::string result(text);
  char* bytes = result.data();
  for (std::size_t count = text.size() / kVectorSize; count > 0; --count, bytes += kVectorSize) {
    for (std::size_t index = 0; index < kVectorSize; ++index)
      bytes[index] = map_character(bytes[index]);
  }
  for (std::size_t index = 0; index < text.size() % kVectorSize; ++index)
    bytes[index] = map_character(bytes[index]);
  return result;
}

inline std::string convert_to_lower(std::string_view text) {
  return map_characters<to_lower>(text);
}
inline std::string convert_to_upper(std::string_view text) {
  return map_characters<to_upper>(text);
}

inline bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, to_lower, to_lower);
}

// Removes and returns the longest prefix of characters that satisfy `predicate`.
template <typename Predicate>
[[gnu::always_inline]] inline std::string_view consume_while(std::string_view& text,
                                                             Predicate predicate) {
  // An algorithm of the standard library would call a function pointer for each character.
  std::size_t size = 0;
  while (size < text.size() && predicate(text[size])) ++size;
  const std::string_view prefix(text.data(), size);
  text.remove_prefix(prefix.size());
  return prefix;
}

inline std::string_view consume_digits(std::string_view& text) {
  return consume_while(text, is_digit);
}
inline void skip_spaces(std::string_view& text) { consume_while(text, is_space); }

inline bool consume_character(std::string_view& text, char character) {
  if (!text.starts_with(character)) return false;
  text.remove_prefix(1);
  return true;
}

inline bool consume_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

// Removes an optional '+' or '-' and returns whether it was '-'.
inline bool consume_sign(std::string_view& text) {
  return !consume_character(text, '+') && consume_character(text, '-');
}

inline std::string_view trim_spaces(std::string_view text) {
  skip_spaces(text);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

// Removes the padding of a char(n) value.
inline std::string_view trim_padding(std::string_view text) {
  constexpr std::string_view kSpaces = "        ";
  while (text.size() >= kSpaces.size() &&
         std::memcmp(text.end() - kSpaces.size(), kSpaces.data(), kSpaces.size()) == 0) {
    text.remove_suffix(kSpaces.size());
  }
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

// Returns nothing unless all of `text` is a number in the range of T.
template <typename T>
std::optional<T> parse_number(std::string_view text) {
  T number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

// Appends `number` in decimal, with leading zeros up to `min_width` characters.
inline void append_integer(std::string& output, std::int64_t number, int min_width = 0) {
  char buffer[kMaxDecimalSize];
  const auto size = write_decimal(buffer, number) - buffer;
  if (size < min_width) output.append(min_width - size, '0');
  output.append(buffer, size);
}

}  // namespace holdfast::sql::ascii
