// Each operation tries 128-bit integers, and otherwise uses BigDecimal.
#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "sql/types/ascii.h"
#include "sql/types/big_decimal.h"
#include "sql/types/numeric.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

// An int64 times 10^kMaxShift, and the sum of two such products, fit in an Int128.
constexpr int kMaxShift = 18;
constexpr int kMinSignificantDigits = 16;
constexpr int kMaxDivisionScale = 1000;

constexpr auto kPowersOfTen = [] {
  std::array<std::int64_t, kMaxShift + 1> powers{1};
  for (std::size_t index = 1; index < powers.size(); ++index)
    powers[index] = powers[index - 1] * 10;
  return powers;
}();

// Returns the coefficient of `value` at `scale`, if that is exact and fits in an Int128.
std::optional<Int128> find_wide_coefficient(const Value& value, int scale) {
  if (value.get_kind() != Value::Kind::kSmallNumeric) return std::nullopt;
  const SmallNumeric number = value.get_small_numeric();
  const int shift = scale - number.scale;
  if (shift < 0 || shift > kMaxShift) return std::nullopt;
  return Int128{number.coefficient} * kPowersOfTen[shift];
}

Value make_result(Int128 coefficient, int scale) { return make_scaled_numeric(coefficient, scale); }
Value make_result(const BigInteger& coefficient, int scale) {
  return convert_to_numeric({coefficient, scale});
}

// Calls `operation` with the coefficients of two finite numerics at the given scales, both as
// Int128 or both as BigInteger.
template <typename Operation>
auto apply_to_coefficients(const Value& left, int left_scale, const Value& right, int right_scale,
                           Operation operation) {
  const auto left_coefficient = find_wide_coefficient(left, left_scale);
  const auto right_coefficient = find_wide_coefficient(right, right_scale);
  if (left_coefficient && right_coefficient)
    return operation(*left_coefficient, *right_coefficient);
  return operation(rescale_coefficient(convert_to_big_decimal(left), left_scale),
                   rescale_coefficient(convert_to_big_decimal(right), right_scale));
}

template <typename Operation>
Value combine_at_common_scale(const Value& left, const Value& right, Operation operation) {
  const int scale = std::max(get_numeric_scale(left), get_numeric_scale(right));
  return apply_to_coefficients(left, scale, right, scale,
                               [&](const auto& first, const auto& second) {
                                 return make_result(operation(first, second), scale);
                               });
}

template <typename Integer>
Integer divide_rounded(const Integer& dividend, const Integer& divisor, RoundingMode mode) {
  Integer quotient = dividend / divisor;
  const Integer remainder = dividend - quotient * divisor;
  if (remainder == 0 || mode == RoundingMode::kTowardZero) return quotient;
  const bool is_negative = (dividend < 0) != (divisor < 0);
  const auto get_magnitude = [](const Integer& number) { return number < 0 ? -number : number; };
  const bool is_away_from_zero = mode == RoundingMode::kHalfAwayFromZero
                                     ? get_magnitude(remainder) * 2 >= get_magnitude(divisor)
                                     : is_negative == (mode == RoundingMode::kFloor);
  if (is_away_from_zero) quotient += is_negative ? -1 : 1;
  return quotient;
}

bool are_finite(const Value& left, const Value& right) {
  return is_finite_numeric(left) && is_finite_numeric(right);
}

// With an infinite or NaN operand, the result follows IEEE 754 and depends only on the signs.
template <typename Operation>
Value combine_special(const Value& left, const Value& right, Operation operation) {
  const auto to_float = [](const Value& value) {
    return is_finite_numeric(value) ? get_numeric_sign(value) : convert_numeric_to_float(value);
  };
  return convert_float_to_numeric(operation(to_float(left), to_float(right)));
}

void check_divisor(const Value& dividend, const Value& divisor) {
  if (get_numeric_sign(divisor) == 0 && classify_numeric(dividend) != NumericClass::kNaN) {
    throw_division_by_zero();
  }
}

// Returns the leading base-10000 digit.
int get_leading_group(const NumericDigits& number) {
  if (number.digits.empty()) return 0;
  std::string group = number.digits.substr(0, 4);
  group.resize(number.exponent - 4 * get_numeric_weight(number), '0');
  return *ascii::parse_number<int>(group);
}

}  // namespace

BigInteger get_big_power_of_ten(int exponent) {
  return boost::multiprecision::pow(BigInteger(10), exponent);
}

BigDecimal convert_to_big_decimal(const Value& value) {
  const int scale = get_numeric_scale(value);
  if (value.get_kind() == Value::Kind::kSmallNumeric) {
    return {value.get_small_numeric().coefficient, scale};
  }
  NumericDigits number = get_numeric_digits(value);
  if (number.digits.empty()) return {0, scale};
  number.digits.resize(number.exponent + scale, '0');
  const BigInteger magnitude(number.digits);
  return {number.is_negative ? -magnitude : magnitude, scale};
}

Value convert_to_numeric(const BigDecimal& number) {
  std::string digits = abs(number.coefficient).str();
  const int exponent = static_cast<int>(digits.size()) - number.scale;
  return make_numeric_from_digits({number.coefficient < 0, std::move(digits), exponent},
                                  std::max(number.scale, 0));
}

BigInteger rescale_coefficient(const BigDecimal& number, int scale, RoundingMode mode) {
  if (scale >= number.scale) return number.coefficient * get_big_power_of_ten(scale - number.scale);
  return divide_rounded(number.coefficient, get_big_power_of_ten(number.scale - scale), mode);
}

int numeric_detail::compare_general(const Value& left, const Value& right) {
  if (!are_finite(left, right)) {
    return static_cast<int>(classify_numeric(left)) - static_cast<int>(classify_numeric(right));
  }
  const int scale = std::max(get_numeric_scale(left), get_numeric_scale(right));
  const auto left_coefficient = find_wide_coefficient(left, scale);
  const auto right_coefficient = find_wide_coefficient(right, scale);
  const auto compare_operands = [](const auto& first, const auto& second) {
    return static_cast<int>(first > second) - static_cast<int>(first < second);
  };
  if (left_coefficient && right_coefficient)
    return compare_operands(*left_coefficient, *right_coefficient);
  const int sign = get_numeric_sign(left);
  if (sign != get_numeric_sign(right)) return sign - get_numeric_sign(right);
  const NumericDigits first = get_numeric_digits(left);
  const NumericDigits second = get_numeric_digits(right);
  return sign * compare_operands(std::tie(first.exponent, first.digits),
                                 std::tie(second.exponent, second.digits));
}

Value negate_numeric(const Value& value) { return subtract_numerics(make_numeric(0), value); }

Value numeric_detail::add_general(const Value& left, const Value& right) {
  if (!are_finite(left, right)) return combine_special(left, right, std::plus());
  return combine_at_common_scale(left, right, std::plus());
}

Value numeric_detail::subtract_general(const Value& left, const Value& right) {
  if (!are_finite(left, right)) return combine_special(left, right, std::minus());
  return combine_at_common_scale(left, right, std::minus());
}

Value numeric_detail::multiply_general(const Value& left, const Value& right) {
  if (!are_finite(left, right)) return combine_special(left, right, std::multiplies());
  const int left_scale = get_numeric_scale(left);
  const int right_scale = get_numeric_scale(right);
  const int scale = left_scale + right_scale;
  return apply_to_coefficients(
      left, left_scale, right, right_scale, [&](const auto& first, const auto& second) {
        if (scale <= kMaxNumericScale) return make_result(first * second, scale);
        return make_result(rescale_coefficient({first * second, scale}, kMaxNumericScale),
                           kMaxNumericScale);
      });
}

int select_division_scale(const Value& dividend, const Value& divisor) {
  const NumericDigits left = get_numeric_digits(dividend);
  const NumericDigits right = get_numeric_digits(divisor);
  int weight = get_numeric_weight(left) - get_numeric_weight(right);
  if (get_leading_group(left) <= get_leading_group(right)) --weight;
  return std::min(std::max({kMinSignificantDigits - 4 * weight, get_numeric_scale(dividend),
                            get_numeric_scale(divisor)}),
                  kMaxDivisionScale);
}

Value divide_numerics(const Value& dividend, const Value& divisor) {
  const int scale = are_finite(dividend, divisor) ? select_division_scale(dividend, divisor) : 0;
  return divide_numerics_to_scale(dividend, divisor, scale, RoundingMode::kHalfAwayFromZero);
}

Value divide_numerics_to_scale(const Value& dividend, const Value& divisor, int scale,
                               RoundingMode mode) {
  check_divisor(dividend, divisor);
  if (!are_finite(dividend, divisor)) return combine_special(dividend, divisor, std::divides());
  const int divisor_scale =
      std::max(get_numeric_scale(divisor), get_numeric_scale(dividend) - scale);
  return apply_to_coefficients(dividend, divisor_scale + scale, divisor, divisor_scale,
                               [&](const auto& first, const auto& second) {
                                 return make_result(divide_rounded(first, second, mode), scale);
                               });
}

Value get_numeric_remainder(const Value& dividend, const Value& divisor) {
  check_divisor(dividend, divisor);
  if (!is_finite_numeric(dividend) || classify_numeric(divisor) == NumericClass::kNaN) {
    return make_special_numeric(NumericClass::kNaN);
  }
  if (!is_finite_numeric(divisor)) return dividend;
  return combine_at_common_scale(dividend, divisor, std::modulus());
}

Value round_numeric(const Value& value, int scale, RoundingMode mode) {
  if (!is_finite_numeric(value)) return value;
  scale = std::clamp(scale, -kMaxNumericIntegerDigits - 1, kMaxNumericScale);
  if (const auto coefficient = find_wide_coefficient(value, scale)) {
    return make_scaled_numeric(*coefficient, scale);
  }
  if (value.get_kind() == Value::Kind::kSmallNumeric && scale >= 0) {
    const SmallNumeric number = value.get_small_numeric();
    const int shift = number.scale - scale;
    if (shift > 0 && shift <= kMaxShift) {
      return make_scaled_numeric(divide_rounded(number.coefficient, kPowersOfTen[shift], mode),
                                 scale);
    }
  }
  return make_result(rescale_coefficient(convert_to_big_decimal(value), scale, mode), scale);
}

Value get_numeric_square_root(const Value& value, int scale) {
  // One more digit, truncated, decides the rounding.
  const BigInteger root = sqrt(rescale_coefficient(convert_to_big_decimal(value), 2 * (scale + 1),
                                                   RoundingMode::kTowardZero));
  return make_result(rescale_coefficient({root, scale + 1}, scale), scale);
}

}  // namespace holdfast::sql
