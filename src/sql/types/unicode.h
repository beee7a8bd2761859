#pragma once

// Case mappings and character classes. A mapping always yields one code point.

#include <cstdint>
#include <string>
#include <string_view>

namespace holdfast::sql {

enum class Locale : std::uint8_t {
  kUnicode,  // PostgreSQL's built-in C.UTF-8.
  kAscii,    // COLLATE "C": other characters have no case and belong to no class.
};

enum class CharacterClass : std::uint8_t {
  kAlphanumeric,
  kAlphabetic,
  kAscii,
  kBlank,
  kControl,
  kDigit,
  kGraphic,
  kLowercase,
  kPrintable,
  kPunctuation,
  kSpace,
  kUppercase,
  kWord,
  kHexDigit,
};

bool is_in_class(char32_t code_point, CharacterClass character_class, Locale locale);
// Returns whether `code_point` is a combining mark, or a format character such as a joiner.
bool is_mark_or_format(char32_t code_point);
char32_t map_to_lowercase(char32_t code_point, Locale locale);
char32_t map_to_uppercase(char32_t code_point, Locale locale);

// These require valid UTF-8.
std::string map_to_lowercase(std::string_view text, Locale locale);
std::string map_to_uppercase(std::string_view text, Locale locale);

// Returns the version of the character data, such as "15.0".
std::string get_unicode_version();

}  // namespace holdfast::sql
