// Construction, inspection and conversion of numerics.
#include "sql/types/numeric.h"

#include <fmt/format.h>

#include <cmath>

#include "common/decimal_text.h"
#include "sql/types/ascii.h"
#include "sql/types/number_format.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

bool is_small(const Value& value) { return value.get_kind() == Value::Kind::kSmallNumeric; }

// Appends the number `digits` / 10^scale.
void append_scaled_digits(std::string& output, bool is_negative, std::string_view digits,
                          std::size_t scale) {
  if (is_negative) output.push_back('-');
  if (digits.size() <= scale) {
    output.append("0.").append(scale - digits.size(), '0').append(digits);
    return;
  }
  output.append(digits.substr(0, digits.size() - scale));
  if (scale > 0) output.append(".").append(digits.substr(digits.size() - scale));
}

[[noreturn]] void throw_numeric_overflow() {
  throw SqlException({.sqlstate = sqlstate::kNumericValueOutOfRange,
                      .message = "value overflows numeric format",
                      .detail = fmt::format(
                          "The maximum is {} digits before and {} digits after the decimal point.",
                          kMaxNumericIntegerDigits, kMaxNumericScale)});
}

std::optional<NumericClass> parse_special_numeric(std::string_view text) {
  if (ascii::equals_ignoring_case(text, "nan")) return NumericClass::kNaN;
  const bool is_negative = ascii::consume_sign(text);
  if (!ascii::equals_ignoring_case(text, "infinity") && !ascii::equals_ignoring_case(text, "inf")) {
    return std::nullopt;
  }
  return is_negative ? NumericClass::kNegativeInfinity : NumericClass::kPositiveInfinity;
}

}  // namespace

Value make_scaled_numeric(Int128 coefficient, int scale) {
  if (coefficient == static_cast<std::int64_t>(coefficient) && scale <= SmallNumeric::kMaxScale) {
    return Value::from_small_numeric({static_cast<std::int64_t>(coefficient), scale});
  }
  std::string digits = fmt::to_string(coefficient);
  if (coefficient < 0) digits.erase(0, 1);
  const int exponent = static_cast<int>(digits.size()) - scale;
  return make_numeric_from_digits({coefficient < 0, std::move(digits), exponent}, scale);
}

Value make_special_numeric(NumericClass numeric_class) {
  if (numeric_class == NumericClass::kNaN) return Value::from_string("NaN");
  return Value::from_string(numeric_class == NumericClass::kPositiveInfinity ? "Infinity"
                                                                             : "-Infinity");
}

Value make_numeric_from_digits(const NumericDigits& number, int scale) {
  const std::size_t zero_count =
      std::min(number.digits.find_first_not_of('0'), number.digits.size());
  std::string coefficient = number.digits.substr(zero_count);
  const int exponent =
      coefficient.empty() ? -scale : number.exponent - static_cast<int>(zero_count);
  if (exponent > kMaxNumericIntegerDigits || scale > kMaxNumericScale) throw_numeric_overflow();
  coefficient.resize(std::max(exponent + scale, 0), '0');
  const bool is_negative = number.is_negative && !coefficient.empty();
  if (coefficient.empty()) coefficient = "0";
  if (scale <= SmallNumeric::kMaxScale) {
    if (const auto small =
            ascii::parse_number<std::int64_t>(is_negative ? "-" + coefficient : coefficient)) {
      return Value::from_small_numeric({*small, scale});
    }
  }
  std::string text;
  append_scaled_digits(text, is_negative, coefficient, scale);
  return Value::from_string(text);
}

Value parse_numeric(std::string_view text) {
  std::string_view input = ascii::trim_spaces(text);
  const bool is_negative = ascii::consume_sign(input);
  const std::string_view integer_digits = ascii::consume_digits(input);
  const std::string_view fraction_digits =
      ascii::consume_character(input, '.') ? ascii::consume_digits(input) : std::string_view();
  const std::size_t digit_count = integer_digits.size() + fraction_digits.size();
  if (digit_count == 0) {
    const auto special = parse_special_numeric(ascii::trim_spaces(text));
    if (!special) throw_invalid_input(TypeId::kNumeric, text);
    return make_special_numeric(*special);
  }
  const auto fraction_size = static_cast<int>(fraction_digits.size());
  if (input.empty() && digit_count <= 18) {
    std::int64_t coefficient = 0;
    for (const std::string_view digits : {integer_digits, fraction_digits}) {
      for (const char digit : digits) coefficient = coefficient * 10 + (digit - '0');
    }
    return Value::from_small_numeric({is_negative ? -coefficient : coefficient, fraction_size});
  }
  int exponent = 0;
  if (ascii::consume_character(input, 'e') || ascii::consume_character(input, 'E')) {
    const bool is_exponent_negative = ascii::consume_sign(input);
    const std::string_view digits = ascii::consume_digits(input);
    if (digits.empty()) throw_invalid_input(TypeId::kNumeric, text);
    const auto magnitude = ascii::parse_number<int>(digits);
    if (!magnitude || *magnitude > INT32_MAX / 2) throw_numeric_overflow();
    exponent = is_exponent_negative ? -*magnitude : *magnitude;
  }
  if (!input.empty()) throw_invalid_input(TypeId::kNumeric, text);
  return make_numeric_from_digits({is_negative, std::string(integer_digits).append(fraction_digits),
                                   static_cast<int>(integer_digits.size()) + exponent},
                                  std::max(fraction_size - exponent, 0));
}

void append_numeric(std::string& output, const Value& value) {
  if (!is_small(value)) {
    output.append(value.get_string());
    return;
  }
  std::array<char, kMaxSmallNumericSize> buffer;
  output.append(buffer.data(),
                write_small_numeric(buffer.data(), value.get_small_numeric()) - buffer.data());
}

char* write_small_numeric(char* address, SmallNumeric number) {
  char* end = write_decimal(address, number.coefficient);
  if (number.scale == 0) return end;
  // Moves the fraction to make room for the point, and for zeros if there are too few digits.
  const char* const digits = number.coefficient < 0 ? address + 1 : address;
  char* const result = end + 1 + std::max<std::ptrdiff_t>(number.scale + 1 - (end - digits), 0);
  char* position = result;
  for (int count = number.scale; count > 0; --count) *--position = end > digits ? *--end : '0';
  *--position = '.';
  if (end == digits) *--position = '0';
  return result;
}

NumericClass classify_numeric(const Value& value) {
  if (is_small(value) || ascii::is_digit(value.get_string().back())) return NumericClass::kFinite;
  return *parse_special_numeric(value.get_string());
}

int get_numeric_sign(const Value& value) {
  if (is_small(value)) {
    const std::int64_t coefficient = value.get_small_numeric().coefficient;
    return static_cast<int>(coefficient > 0) - static_cast<int>(coefficient < 0);
  }
  const std::string_view text = value.get_string();
  if (text.front() == '-') return -1;
  return text.find_first_not_of("0.") == std::string_view::npos ? 0 : 1;
}

int get_numeric_scale(const Value& value) {
  if (is_small(value)) return value.get_small_numeric().scale;
  const std::string_view text = value.get_string();
  const std::size_t point_index = text.find('.');
  return point_index == std::string_view::npos ? 0
                                               : static_cast<int>(text.size() - point_index - 1);
}

NumericDigits get_numeric_digits(const Value& value) {
  NumericDigits number{.is_negative = get_numeric_sign(value) < 0};
  std::string& digits = number.digits;
  append_numeric(digits, value);
  std::erase(digits, '.');
  digits.erase(0, digits.find_first_not_of("-0"));
  if (digits.empty()) return number;
  number.exponent = static_cast<int>(digits.size()) - get_numeric_scale(value);
  digits.erase(digits.find_last_not_of('0') + 1);
  return number;
}

int get_numeric_exponent(const Value& value) {
  if (!is_small(value)) return get_numeric_digits(value).exponent;
  const auto [coefficient, scale] = value.get_small_numeric();
  int digit_count = 0;
  for (std::int64_t rest = coefficient; rest != 0; rest /= 10) ++digit_count;
  return coefficient == 0 ? 0 : digit_count - scale;
}

int get_numeric_weight(const NumericDigits& number) {
  return number.digits.empty() ? 0 : (number.exponent - 1) >> 2;
}

std::int64_t convert_numeric_to_integer(const Value& value, TypeId type) {
  if (!is_finite_numeric(value)) {
    throw_formatted_error(sqlstate::kFeatureNotSupported, "cannot convert {} to {}",
                          value.get_string(), format_type_name(type));
  }
  const Value rounded = round_numeric(value, 0);
  if (!is_small(rounded)) throw_out_of_range(type);
  return check_integer_range(rounded.get_small_numeric().coefficient, type);
}

double convert_numeric_to_float(const Value& value, TypeId type) {
  std::string text;
  append_numeric(text, value);
  return parse_float(text, type);
}

Value convert_float_to_numeric(double number, TypeId type) {
  std::string text;
  append_float(text, number, type, /*extra_float_digits=*/0);
  return parse_numeric(text);
}

}  // namespace holdfast::sql
