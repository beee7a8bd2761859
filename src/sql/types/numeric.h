#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/value.h"

// The numeric type, with PostgreSQL's rounding and result scales. A Value holds a SmallNumeric
// whenever the number fits in one, and otherwise its output text, which may be "NaN", "Infinity"
// or "-Infinity". No argument may be NULL.
namespace holdfast::sql {

using Int128 = __int128;

// Exceeding either limit throws 22003. They bound the time of one multiplication or conversion.
inline constexpr int kMaxNumericIntegerDigits = 16384;
inline constexpr int kMaxNumericScale = 16383;

// In sort order.
enum class NumericClass : std::uint8_t { kNegativeInfinity, kFinite, kPositiveInfinity, kNaN };
enum class RoundingMode : std::uint8_t { kHalfAwayFromZero, kTowardZero, kFloor, kCeiling };

// A finite numeric equal to 0.digits * 10^exponent.
struct NumericDigits {
  bool is_negative = false;
  std::string digits;  // Without leading and trailing zeros, so empty for zero.
  int exponent = 0;
};

inline Value make_numeric(std::int64_t number) {
  return Value::from_small_numeric({.coefficient = number});
}
Value make_scaled_numeric(Int128 coefficient, int scale);
// Precondition: `numeric_class` is not kFinite.
Value make_special_numeric(NumericClass numeric_class);
// Discards the digits beyond `scale`. The digits may have leading and trailing zeros.
Value make_numeric_from_digits(const NumericDigits& number, int scale);

Value parse_numeric(std::string_view text);
void append_numeric(std::string& output, const Value& value);
inline constexpr std::size_t kMaxSmallNumericSize = SmallNumeric::kMaxScale + 3;
// Like append_numeric, into kMaxSmallNumericSize bytes at `address`. Returns the end of the text.
char* write_small_numeric(char* address, SmallNumeric number);

NumericClass classify_numeric(const Value& value);
inline bool is_finite_numeric(const Value& value) {
  return classify_numeric(value) == NumericClass::kFinite;
}
// Returns -1, 0 or 1; 1 for NaN.
int get_numeric_sign(const Value& value);
// Precondition of these three: `value` is finite.
int get_numeric_scale(const Value& value);
NumericDigits get_numeric_digits(const Value& value);
int get_numeric_exponent(const Value& value);  // NumericDigits::exponent.
// Returns the position of the leading base-10000 digit, where 0 is the units.
int get_numeric_weight(const NumericDigits& number);

// Rounds to the integer type `type`. Throws 22003, or 0A000 if `value` is not finite.
std::int64_t convert_numeric_to_integer(const Value& value, TypeId type);
// `type` is float4 or float8.
double convert_numeric_to_float(const Value& value, TypeId type = TypeId::kFloat8);
Value convert_float_to_numeric(double number, TypeId type = TypeId::kFloat8);

namespace numeric_detail {

int compare_general(const Value& left, const Value& right);
Value add_general(const Value& left, const Value& right);
Value subtract_general(const Value& left, const Value& right);
Value multiply_general(const Value& left, const Value& right);

inline bool are_small(const Value& left, const Value& right) {
  return left.get_kind() == Value::Kind::kSmallNumeric && right.get_kind() == left.get_kind();
}

// Gives `first` and `second` the two values at their larger scale, if both fit.
[[gnu::always_inline]] inline bool try_align_scales(const Value& left, const Value& right,
                                                    SmallNumeric& first, SmallNumeric& second) {
  if (!are_small(left, right)) return false;
  first = left.get_small_numeric();
  second = right.get_small_numeric();
  const auto try_raise_scale = [](SmallNumeric& number, std::int32_t scale) {
    for (; number.scale < scale; ++number.scale) {
      if (__builtin_mul_overflow(number.coefficient, 10, &number.coefficient)) return false;
    }
    return true;
  };
  return try_raise_scale(first, second.scale) && try_raise_scale(second, first.scale);
}

}  // namespace numeric_detail

inline int compare_numerics(const Value& left, const Value& right) {
  SmallNumeric first;
  SmallNumeric second;
  if (!numeric_detail::try_align_scales(left, right, first, second))
    return numeric_detail::compare_general(left, right);
  return static_cast<int>(first.coefficient > second.coefficient) -
         static_cast<int>(first.coefficient < second.coefficient);
}
inline Value add_numerics(const Value& left, const Value& right) {
  SmallNumeric first;
  SmallNumeric second;
  if (!numeric_detail::try_align_scales(left, right, first, second) ||
      __builtin_add_overflow(first.coefficient, second.coefficient, &first.coefficient))
    return numeric_detail::add_general(left, right);
  return Value::from_small_numeric(first);
}
inline Value subtract_numerics(const Value& left, const Value& right) {
  SmallNumeric first;
  SmallNumeric second;
  if (!numeric_detail::try_align_scales(left, right, first, second) ||
      __builtin_sub_overflow(first.coefficient, second.coefficient, &first.coefficient))
    return numeric_detail::subtract_general(left, right);
  return Value::from_small_numeric(first);
}
inline Value multiply_numerics(const Value& left, const Value& right) {
  if (!numeric_detail::are_small(left, right)) return numeric_detail::multiply_general(left, right);
  SmallNumeric product = left.get_small_numeric();
  product.scale += right.get_small_numeric().scale;
  if (product.scale > SmallNumeric::kMaxScale ||
      __builtin_mul_overflow(product.coefficient, right.get_small_numeric().coefficient,
                             &product.coefficient))
    return numeric_detail::multiply_general(left, right);
  return Value::from_small_numeric(product);
}
Value negate_numeric(const Value& value);
Value divide_numerics(const Value& dividend, const Value& divisor);
Value divide_numerics_to_scale(const Value& dividend, const Value& divisor, int scale,
                               RoundingMode mode);
Value get_numeric_remainder(const Value& dividend, const Value& divisor);
// Returns the scale of divide_numerics. Precondition: both arguments are finite.
int select_division_scale(const Value& dividend, const Value& divisor);
// A negative `scale` rounds to a power of ten.
Value round_numeric(const Value& value, int scale,
                    RoundingMode mode = RoundingMode::kHalfAwayFromZero);
// Precondition: `value` is finite and not negative.
Value get_numeric_square_root(const Value& value, int scale);

}  // namespace holdfast::sql
