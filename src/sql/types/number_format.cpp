#include "sql/types/number_format.h"

#include <charconv>
#include <cmath>
#include <limits>

#include "sql/types/ascii.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

[[noreturn]] void throw_input_out_of_range(TypeId type, std::string_view text) {
  throw_formatted_error(sqlstate::kNumericValueOutOfRange, "value {} is out of range for type {}",
                        quote_input(text), format_type_name(type));
}

// Accepts the prefixes 0x, 0o and 0b, and an underscore before a digit.
template <typename T>
T parse_formatted_integer(std::string_view text, TypeId type) {
  std::string_view input = ascii::trim_spaces(text);
  std::string digits = ascii::consume_sign(input) ? "-" : "";
  int base = 10;
  for (const auto& [prefix, prefix_base] : {std::pair("0x", 16), {"0o", 8}, {"0b", 2}}) {
    if (ascii::equals_ignoring_case(input.substr(0, 2), prefix)) base = prefix_base;
  }
  if (input.starts_with('_')) throw_invalid_input(type, text);
  for (input.remove_prefix(base == 10 ? 0 : 2); !input.empty(); input.remove_prefix(1)) {
    ascii::consume_character(input, '_');
    if (input.empty() || ascii::get_hex_value(input[0]) < 0) throw_invalid_input(type, text);
    digits.push_back(input[0]);
  }
  T number{};
  const auto [end, error] =
      std::from_chars(digits.data(), digits.data() + digits.size(), number, base);
  if (error == std::errc::result_out_of_range) throw_input_out_of_range(type, text);
  if (error != std::errc() || *end != '\0') throw_invalid_input(type, text);
  return number;
}

template <typename T>
T parse_padded_number(std::string_view text, TypeId type) {
  std::string_view input = ascii::trim_spaces(text);
  if (!input.starts_with("+-")) ascii::consume_character(input, '+');
  T number{};
  const auto [end, error] = std::from_chars(input.data(), input.data() + input.size(), number);
  if (error == std::errc::result_out_of_range) throw_input_out_of_range(type, text);
  if (error == std::errc() && end == input.data() + input.size()) return number;
  if constexpr (std::is_integral_v<T>) {
    if (type != TypeId::kOid && type != TypeId::kXid8)
      return parse_formatted_integer<T>(text, type);
  }
  throw_invalid_input(type, text);
}

// Returns whether the integer `text`, in scientific notation, is halfway between two Floats.
template <typename Float>
bool is_rounding_boundary(std::string_view text) {
  constexpr int kMaxZeroCount = 23;  // 5^24 has more bits than any boundary.
  const std::size_t exponent_offset = text.find('e');
  int zero_count = ascii::parse_number<int>(text.substr(exponent_offset + 2)).value() + 1;
  unsigned __int128 odd_part = 0;
  for (const char character : text.substr(0, exponent_offset)) {
    if (!ascii::is_digit(character)) continue;
    odd_part = 10 * odd_part + static_cast<unsigned>(character - '0');
    --zero_count;
  }
  if (zero_count < 0 || zero_count > kMaxZeroCount) return false;
  for (; zero_count > 0; --zero_count) odd_part *= 5;
  while (odd_part % 2 == 0) odd_part /= 2;
  return odd_part >> std::numeric_limits<Float>::digits == 1;
}

// Like PostgreSQL, adds digits to the shortest text of `number`, which ends at `end`, while only
// the rule for ties makes it read as `number`. Returns the new end.
template <typename Float>
char* avoid_rounding_boundary(char* buffer, char* end, char* limit, Float number) {
  constexpr auto kMinMagnitude =
      static_cast<Float>(std::uint64_t{1} << std::numeric_limits<Float>::digits);
  if (std::abs(number) < kMinMagnitude || !is_rounding_boundary<Float>({buffer, end})) return end;
  for (int precision = 0;; ++precision) {
    end = std::to_chars(buffer, limit, number, std::chars_format::scientific, precision).ptr;
    Float parsed_number = 0;
    std::from_chars(buffer, end, parsed_number);
    if (parsed_number == number && !is_rounding_boundary<Float>({buffer, end})) return end;
  }
}

template <typename Float>
void append_finite_float(std::string& output, Float number, int extra_float_digits) {
  constexpr int kDigitCount = std::numeric_limits<Float>::digits10;
  char buffer[48];
  char* const limit = buffer + sizeof(buffer);
  char* end = nullptr;
  if (extra_float_digits <= 0) {
    const int precision = std::max(kDigitCount + extra_float_digits, 1);
    end = std::to_chars(buffer, limit, number, std::chars_format::general, precision).ptr;
  } else {
    constexpr Float kFixedLimit = kDigitCount == 6 ? 1e6 : 1e15;
    const Float magnitude = std::abs(number);
    const bool is_fixed = magnitude == 0 || (magnitude >= Float{1e-4} && magnitude < kFixedLimit);
    const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
    end = std::to_chars(buffer, limit, number, format).ptr;
    end = avoid_rounding_boundary(buffer, end, limit, number);
  }
  output.append(buffer, end);
}

}  // namespace

std::int64_t parse_integer(std::string_view text, TypeId type) {
  if (type == TypeId::kInt2) return parse_padded_number<std::int16_t>(text, type);
  if (type == TypeId::kInt4) return parse_padded_number<std::int32_t>(text, type);
  const auto number = parse_padded_number<std::int64_t>(text, type);
  if (type == TypeId::kXid8 && number < 0) throw_input_out_of_range(type, text);
  if (type == TypeId::kInt8 || type == TypeId::kXid8) return number;
  // An OID may also be written as a negative int4.
  if (number < INT32_MIN || number > UINT32_MAX) throw_input_out_of_range(type, text);
  return static_cast<std::uint32_t>(number);
}

double parse_float(std::string_view text, TypeId type) {
  return type == TypeId::kFloat4 ? parse_padded_number<float>(text, type)
                                 : parse_padded_number<double>(text, type);
}

void append_float(std::string& output, double number, TypeId type, int extra_float_digits) {
  if (std::isnan(number)) {
    output.append("NaN");
  } else if (std::isinf(number)) {
    output.append(number < 0 ? "-Infinity" : "Infinity");
  } else if (type == TypeId::kFloat4) {
    append_finite_float(output, static_cast<float>(number), extra_float_digits);
  } else {
    append_finite_float(output, number, extra_float_digits);
  }
}

}  // namespace holdfast::sql
