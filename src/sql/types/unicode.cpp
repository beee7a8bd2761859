#include "sql/types/unicode.h"

#include <unicode/uchar.h>

#include <algorithm>

#include "common/check.h"
#include "sql/types/ascii.h"
#include "sql/types/utf8.h"

namespace holdfast::sql {
namespace {

constexpr char32_t kAsciiEnd = 0x80;

bool has_properties(char32_t code_point, Locale locale) {
  return code_point < kAsciiEnd || locale == Locale::kUnicode;
}

bool has_only_ascii_mappings(std::string_view text, Locale locale) {
  return locale == Locale::kAscii ||
         std::ranges::all_of(text, [](unsigned char byte) { return byte < kAsciiEnd; });
}

std::string map_code_points(std::string_view text, UChar32 (*map_code_point)(UChar32)) {
  std::string result;
  result.reserve(text.size());
  while (!text.empty()) {
    append_code_point(result, map_code_point(static_cast<UChar32>(read_code_point(text))));
  }
  return result;
}

}  // namespace

bool is_in_class(char32_t code_point, CharacterClass character_class, Locale locale) {
  using enum CharacterClass;
  if (character_class != kControl && !has_properties(code_point, locale)) return false;
  const auto character = static_cast<UChar32>(code_point);
  const auto has_category = [&](std::uint32_t mask) {
    return (U_GET_GC_MASK(character) & mask) != 0;
  };
  const bool is_digit = character >= '0' && character <= '9';
  switch (character_class) {
    case kAlphanumeric:
      return is_digit || u_isUAlphabetic(character) != 0;
    case kAlphabetic:
      return u_isUAlphabetic(character) != 0;
    case kAscii:
      return code_point < kAsciiEnd;
    case kBlank:
      return character == ' ' || character == '\t';
    case kControl:
      return has_category(U_GC_CC_MASK);
    case kDigit:
      return is_digit;
    case kGraphic:
      return !has_category(U_GC_CC_MASK | U_GC_CS_MASK | U_GC_CN_MASK) &&
             u_isUWhiteSpace(character) == 0;
    case kLowercase:
      return u_isULowercase(character) != 0;
    case kPrintable:
      return has_category(U_GC_ZS_MASK) || is_in_class(code_point, kGraphic, locale);
    case kPunctuation:
      return has_category(U_GC_P_MASK | U_GC_S_MASK) && u_isUAlphabetic(character) == 0;
    case kSpace:
      return u_isUWhiteSpace(character) != 0;
    case kUppercase:
      return u_isUUppercase(character) != 0;
    case kWord:
      return character == '_' || is_in_class(code_point, kAlphanumeric, locale);
    case kHexDigit:
      return code_point < kAsciiEnd && ascii::get_hex_value(static_cast<char>(character)) >= 0;
  }
  HOLDFAST_UNREACHABLE();
}

bool is_mark_or_format(char32_t code_point) {
  return code_point >= kAsciiEnd &&
         (U_GET_GC_MASK(static_cast<UChar32>(code_point)) & (U_GC_M_MASK | U_GC_CF_MASK)) != 0;
}

char32_t map_to_lowercase(char32_t code_point, Locale locale) {
  if (!has_properties(code_point, locale)) return code_point;
  return static_cast<char32_t>(u_tolower(static_cast<UChar32>(code_point)));
}

char32_t map_to_uppercase(char32_t code_point, Locale locale) {
  if (!has_properties(code_point, locale)) return code_point;
  return static_cast<char32_t>(u_toupper(static_cast<UChar32>(code_point)));
}

std::string map_to_lowercase(std::string_view text, Locale locale) {
  return has_only_ascii_mappings(text, locale) ? ascii::convert_to_lower(text)
                                               : map_code_points(text, u_tolower);
}

std::string map_to_uppercase(std::string_view text, Locale locale) {
  return has_only_ascii_mappings(text, locale) ? ascii::convert_to_upper(text)
                                               : map_code_points(text, u_toupper);
}

std::string get_unicode_version() { return U_UNICODE_VERSION; }

}  // namespace holdfast::sql
