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

template <typename T>
T parse_padded_number(std::string_view text, TypeId type) {
  std::string_view input = ascii::trim_spaces(text);
  if (!input.starts_with("+-")) ascii::consume_character(input, '+');
  T number{};
  const auto [end, error] = std::from_chars(input.data(), input.data() + input.size(), number);
  if (error == std::errc::result_out_of_range) throw_input_out_of_range(type, text);
  if (error != std::errc() || end != input.data() + input.size()) throw_invalid_input(type, text);
  return number;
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
