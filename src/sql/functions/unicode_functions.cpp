#include <unicode/bytestream.h>
#include <unicode/normalizer2.h>

#include "sql/functions/builtin_functions.h"
#include "sql/types/ascii.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

Value normalize_text(Arguments arguments, const CallContext& /*context*/) {
  // The library reorders a run of combining marks in quadratic time.
  constexpr std::size_t kMaxMarkCount = 1000;
  const std::string form =
      ascii::convert_to_upper(arguments.size() > 1 ? arguments[1].get_string() : "NFC");
  if (form != "NFC" && form != "NFD" && form != "NFKC" && form != "NFKD") {
    throw_formatted_error(sqlstate::kInvalidParameterValue, "invalid normalization form: {}",
                          quote_input(form));
  }
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer =
      icu::Normalizer2::getInstance(nullptr, form.size() == 3 ? "nfc" : "nfkc",
                                    form.back() == 'C' ? UNORM2_COMPOSE : UNORM2_DECOMPOSE, status);
  std::size_t mark_count = 0;
  std::string result;
  icu::StringByteSink sink(&result);
  std::string_view text = arguments[0].get_string();
  for (std::string_view rest = text; normalizer != nullptr && !text.empty();) {
    const std::size_t size = text.size() - rest.size();
    if (!rest.empty() &&
        normalizer->hasBoundaryBefore(static_cast<UChar32>(read_code_point(rest))) == 0) {
      if (++mark_count <= kMaxMarkCount) continue;
      throw_formatted_error(sqlstate::kProgramLimitExceeded,
                            "a character has more than {} combining marks", kMaxMarkCount);
    }
    normalizer->normalizeUTF8(0, {text.data(), static_cast<std::int32_t>(size)}, sink, nullptr,
                              status);
    check_value_size(result.size());
    text.remove_prefix(size);
    mark_count = 0;
  }
  if (U_FAILURE(status) != 0)
    throw_formatted_error(sqlstate::kInternalError, "normalization failed: {}",
                          u_errorName(status));
  return Value::from_string(result);
}

char32_t read_unicode_escape(std::string_view& text) {
  std::size_t digit_count = 4;
  if (ascii::consume_character(text, '+')) {
    digit_count = 6;
  } else if (ascii::consume_character(text, 'U')) {
    digit_count = 8;
  } else {
    ascii::consume_character(text, 'u');
  }
  char32_t code_point = 0;
  for (; digit_count > 0; --digit_count, text.remove_prefix(1)) {
    if (text.empty() || ascii::get_hex_value(text.front()) < 0)
      throw_sql_error(sqlstate::kSyntaxError, "invalid Unicode escape");
    code_point = 16 * code_point + ascii::get_hex_value(text.front());
  }
  if (code_point == 0 || code_point > 0x10FFFF) {
    throw_formatted_error(sqlstate::kInvalidParameterValue, "invalid Unicode code point: {:04X}",
                          static_cast<std::uint32_t>(code_point));
  }
  return code_point;
}

std::string decode_unicode_escapes(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const bool is_escape = ascii::consume_character(text, '\\') && !text.starts_with('\\');
    char32_t code_point = is_escape ? read_unicode_escape(text) : read_code_point(text);
    if (code_point >> 11 == 0xD800 >> 11) {
      const char32_t second = code_point < 0xDC00 && ascii::consume_character(text, '\\')
                                  ? read_unicode_escape(text)
                                  : 0;
      if (second >> 10 != 0xDC00 >> 10)
        throw_sql_error(sqlstate::kSyntaxError, "invalid Unicode surrogate pair");
      code_point = 0x10000 + ((code_point & 0x3FF) << 10 | (second & 0x3FF));
    }
    append_code_point(result, code_point);
  }
  return result;
}

}  // namespace

void add_unicode_functions(FunctionBuilder& builder) {
  builder.add_with_optional_parameter("normalize", {kText, kText}, kText, normalize_text);
  builder.add_with_optional_parameter(
      "is_normalized", {kText, kText}, kBool, [](Arguments arguments, const CallContext& context) {
        return Value::from_bool(normalize_text(arguments, context).get_string() ==
                                arguments[0].get_string());
      });
  builder.add_function("unistr", {kText}, kText, call_adapted<decode_unicode_escapes>);
}

}  // namespace holdfast::sql
