// Trigonometry in degrees, special functions, divisors, scales and buckets.

#include <cmath>
#include <numbers>
#include <numeric>

#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/types/numeric.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::int64_t;

constexpr double kRadiansPerDegree = std::numbers::pi / 180;

double check_input(double number, bool is_in_domain) {
  if (!is_in_domain && !std::isnan(number))
    throw_sql_error(sqlstate::kNumericValueOutOfRange, "input is out of range");
  return number;
}

// These three divide by the library's own result at 30, 45 or 60 degrees, and so are exact there.
double compute_quadrant_sine(double degrees) {
  const auto get_versine = [](double angle) { return 1 - std::cos(angle * kRadiansPerDegree); };
  return degrees <= 30
             ? std::sin(degrees * kRadiansPerDegree) / std::sin(30 * kRadiansPerDegree) / 2
             : 1 - get_versine(90 - degrees) / get_versine(60) / 2;
}

double compute_arcsine_degrees(double sine) {
  const double magnitude = std::abs(check_input(sine, std::abs(sine) <= 1));
  return std::copysign(magnitude <= 0.5 ? std::asin(magnitude) / std::asin(0.5) * 30
                                        : 90 - std::acos(magnitude) / std::acos(0.5) * 60,
                       sine);
}

double compute_arctangent_degrees(double rise, double run) {
  return std::atan2(rise, run) / std::atan(1.0) * 45;
}

template <int kPhaseDegrees>
double compute_sine_of_degrees(double degrees) {
  const double angle = std::remainder(
      std::fmod(check_input(degrees, std::isfinite(degrees)), 360) + kPhaseDegrees, 360);
  return std::copysign(compute_quadrant_sine(std::min(std::abs(angle), 180 - std::abs(angle))),
                       angle) +
         0.0;
}

template <int kPhaseDegrees>
double compute_tangent_of_degrees(double degrees) {
  return compute_sine_of_degrees<kPhaseDegrees>(degrees) /
             compute_sine_of_degrees<90 - kPhaseDegrees>(degrees) +
         0.0;
}

void add_float_functions(FunctionBuilder& builder) {
  const auto add_function = [&](std::string_view name, Implementation implementation) {
    builder.add_function(name, {kFloat8}, kFloat8, implementation);
  };
  add_function("sind", call_adapted<compute_sine_of_degrees<0>>);
  add_function("cosd", call_adapted<compute_sine_of_degrees<90>>);
  add_function("tand", call_adapted<compute_tangent_of_degrees<0>>);
  add_function("cotd", call_adapted<compute_tangent_of_degrees<90>>);
  add_function("asind", call_adapted<compute_arcsine_degrees>);
  add_function("acosd", [](double number) { return 90 - compute_arcsine_degrees(number); });
  add_function("atand", [](double number) { return compute_arctangent_degrees(number, 1); });
  builder.add_function("atan2d", {kFloat8, kFloat8}, kFloat8,
                       call_adapted<compute_arctangent_degrees>);
  add_function("cot", [](double number) {
    return 1 / std::tan(check_input(number, std::isfinite(number)));
  });
  add_function("sinh", [](double number) { return std::sinh(number); });
  add_function("cosh", [](double number) { return std::cosh(number); });
  add_function("tanh", [](double number) { return std::tanh(number); });
  add_function("asinh", [](double number) { return std::asinh(number); });
  add_function("acosh", [](double number) { return std::acosh(check_input(number, number >= 1)); });
  add_function("atanh", [](double number) {
    return std::atanh(check_input(number, std::abs(number) <= 1));
  });
  add_function("erf", [](double number) { return std::erf(number); });
  add_function("erfc", [](double number) { return std::erfc(number); });
  add_function("gamma", [](double number) {
    const double result = std::tgamma(number);
    if (std::isnan(result) && !std::isnan(number)) throw_out_of_range(kFloat8);
    return check_float_result(result, kFloat8, std::isinf(number), /*may_be_zero=*/false);
  });
  add_function("lgamma", [](double number) {
    int sign = 0;
    return check_float_result(lgamma_r(number, &sign), kFloat8, std::isinf(number));
  });
}

std::uint64_t get_magnitude(int64_t number) {
  return number < 0 ? -static_cast<std::uint64_t>(number) : number;
}

int64_t narrow_integer(Int128 number, TypeId type) {
  if (number > INT64_MAX) throw_out_of_range(type);
  return check_integer_range(static_cast<int64_t>(number), type);
}

Value get_absolute_numeric(const Value& value) {
  return get_numeric_sign(value) < 0 ? negate_numeric(value) : value;
}

Value compute_numeric_gcd(const Value& left, const Value& right, const CallContext& context) {
  if (!is_finite_numeric(left) || !is_finite_numeric(right))
    return make_special_numeric(NumericClass::kNaN);
  Value result = left;
  for (Value rest = right; get_numeric_sign(rest) != 0; context.check_interrupts()) {
    result = std::exchange(rest, get_numeric_remainder(result, rest));
  }
  return round_numeric(get_absolute_numeric(result),
                       std::max(get_numeric_scale(left), get_numeric_scale(right)));
}

Value compute_numeric_lcm(const Value& left, const Value& right, const CallContext& context) {
  Value divisor = compute_numeric_gcd(left, right, context);
  if (!is_finite_numeric(divisor) || get_numeric_sign(divisor) == 0) return divisor;
  const Value factor = divide_numerics_to_scale(left, divisor, 0, RoundingMode::kTowardZero);
  return round_numeric(get_absolute_numeric(multiply_numerics(factor, right)),
                       get_numeric_scale(divisor));
}

Value compute_factorial(int64_t number, const CallContext& context) {
  constexpr int64_t kMaxNumber = 32177;
  if (number < 0)
    throw_sql_error(sqlstate::kNumericValueOutOfRange,
                    "factorial of a negative number is undefined");
  if (number > kMaxNumber) throw_out_of_range(kNumeric);
  std::vector<Value> factors = {make_numeric(1)};
  for (; number > 1; --number) factors.push_back(make_numeric(number));
  // Multiplying neighbours keeps the operands of equal size.
  for (std::size_t index = 0; index + 1 < factors.size(); index += 2) {
    context.check_interrupts();
    factors.push_back(multiply_numerics(factors[index], factors[index + 1]));
  }
  return factors.back();
}

std::optional<int> get_min_scale(const Value& value) {
  if (!is_finite_numeric(value)) return std::nullopt;
  const NumericDigits number = get_numeric_digits(value);
  return number.digits.empty()
             ? 0
             : std::max(static_cast<int>(number.digits.size()) - number.exponent, 0);
}

void check_bucket_arguments(int64_t count, bool has_nan, bool has_infinite_bound,
                            bool has_equal_bounds) {
  std::string message;
  if (has_equal_bounds) message = "lower bound cannot equal upper bound";
  if (has_infinite_bound) message = "lower and upper bounds must be finite";
  if (has_nan) message = "operand, lower bound, and upper bound cannot be NaN";
  if (count <= 0) message = "count must be greater than zero";
  if (!message.empty()) throw_sql_error(sqlstate::kInvalidArgumentForWidthBucketFunction, message);
}

int64_t find_float_bucket(double operand, double start, double end, int64_t count) {
  check_bucket_arguments(count, std::isnan(operand) || std::isunordered(start, end),
                         std::isinf(start) || std::isinf(end), start == end);
  if (start < end ? operand < start : operand > start) return 0;
  if (start < end ? operand >= end : operand <= end) return check_integer_range(count + 1, kInt4);
  const double fraction = std::isinf(end - start)
                              ? (operand / 2 - start / 2) / (end / 2 - start / 2)
                              : (operand - start) / (end - start);
  return std::min(static_cast<int64_t>(static_cast<double>(count) * fraction) + 1, count);
}

int64_t find_numeric_bucket(const Value& operand, const Value& start, const Value& end,
                            int64_t count) {
  const Value width = subtract_numerics(end, start);
  check_bucket_arguments(count, classify_numeric(operand) == NumericClass::kNaN,
                         !is_finite_numeric(width), compare_numerics(start, end) == 0);
  if (compare_numerics(operand, start) * get_numeric_sign(width) < 0) return 0;
  if (compare_numerics(operand, end) * get_numeric_sign(width) >= 0)
    return check_integer_range(count + 1, kInt4);
  const Value scaled = multiply_numerics(subtract_numerics(operand, start), make_numeric(count));
  return convert_numeric_to_integer(
             divide_numerics_to_scale(scaled, width, 0, RoundingMode::kTowardZero), kInt4) +
         1;
}

template <int kBitsPerDigit>
std::string format_in_base(int64_t number, const CallContext& context) {
  const auto bits = static_cast<std::uint64_t>(
      context.argument_types[0] == kInt4 ? static_cast<std::uint32_t>(number) : number);
  return kBitsPerDigit == 1 ? fmt::format("{:b}", bits) : fmt::format("{:o}", bits);
}

int64_t generate_integer(int64_t minimum, int64_t maximum, const CallContext& context) {
  if (minimum > maximum)
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    "lower bound must be less than or equal to upper bound");
  const auto count = static_cast<__uint128_t>(Int128{maximum} - minimum + 1);
  return static_cast<int64_t>(
      minimum +
      static_cast<Int128>(context.execution->random.generate_value<__uint128_t>() % count));
}

}  // namespace

void add_number_functions(FunctionBuilder& builder) {
  add_float_functions(builder);
  for (const TypeId type : {kInt4, kInt8}) {
    builder.add_function(
        "gcd", {type, type}, type, [](int64_t left, int64_t right, const CallContext& context) {
          return narrow_integer(std::gcd(get_magnitude(left), get_magnitude(right)),
                                context.result_type);
        });
    builder.add_function(
        "lcm", {type, type}, type, [](int64_t left, int64_t right, const CallContext& context) {
          const std::uint64_t divisor =
              std::max<std::uint64_t>(std::gcd(get_magnitude(left), get_magnitude(right)), 1);
          return narrow_integer(Int128{get_magnitude(left) / divisor} * get_magnitude(right),
                                context.result_type);
        });
    builder.add_function("to_bin", {type}, kText, call_adapted<format_in_base<1>>);
    builder.add_function("to_oct", {type}, kText, call_adapted<format_in_base<3>>);
    builder.add_function("random", {type, type}, type, call_adapted<generate_integer>,
                         Volatility::kVolatile);
  }
  builder.add_function("gcd", {kNumeric, kNumeric}, kNumeric, call_adapted<compute_numeric_gcd>);
  builder.add_function("lcm", {kNumeric, kNumeric}, kNumeric, call_adapted<compute_numeric_lcm>);
  builder.add_function("factorial", {kInt8}, kNumeric, call_adapted<compute_factorial>);
  builder.add_function("min_scale", {kNumeric}, kInt4, call_adapted<get_min_scale>);
  builder.add_function("trim_scale", {kNumeric}, kNumeric, [](const Value& value) {
    const std::optional<int> scale = get_min_scale(value);
    return scale ? round_numeric(value, *scale) : value;
  });
  builder.add_function("width_bucket", {kFloat8, kFloat8, kFloat8, kInt4}, kInt4,
                       call_adapted<find_float_bucket>);
  builder.add_function("width_bucket", {kNumeric, kNumeric, kNumeric, kInt4}, kInt4,
                       call_adapted<find_numeric_bucket>);
}

}  // namespace holdfast::sql
