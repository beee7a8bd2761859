#include <boost/multiprecision/cpp_bin_float.hpp>
#include <cmath>
#include <numbers>

#include "sql/functions/builtin_functions.h"
#include "sql/types/big_decimal.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// Numeric exp, ln, log and power with more significant digits than this are refused.
constexpr int kMaxApproximateDigits = 150;
constexpr int kMinSignificantDigits = 16;
constexpr int kMaxResultScale = 1000;

using BigFloat =
    boost::multiprecision::number<boost::multiprecision::cpp_bin_float<2 * kMaxApproximateDigits>,
                                  boost::multiprecision::et_off>;

void check_logarithm_argument(double sign) {
  if (!(sign <= 0)) return;
  throw_formatted_error(sqlstate::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                        sign == 0 ? "zero" : "a negative number");
}

void check_power_arguments(double base_sign, double exponent_sign, bool is_integer_exponent) {
  if (base_sign == 0 && exponent_sign < 0) {
    throw_sql_error(sqlstate::kInvalidArgumentForPowerFunction,
                    "zero raised to a negative power is undefined");
  }
  if (base_sign < 0 && !is_integer_exponent) {
    throw_sql_error(sqlstate::kInvalidArgumentForPowerFunction,
                    "a negative number raised to a non-integer power yields a complex result");
  }
}

double raise_float(double base, double exponent) {
  check_power_arguments(base, exponent, !(std::floor(exponent) < exponent));
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return check_float_result(std::pow(base, exponent), kFloat8, has_infinity,
                            has_infinity || base == 0);
}

template <double (*kFunction)(double)>
double evaluate_in_domain(double number) {
  const double result = kFunction(number);
  if (std::isnan(result) && !std::isnan(number)) {
    throw_formatted_error(sqlstate::kNumericValueOutOfRange, "input {} is out of range", number);
  }
  return result;
}

template <double (*kFunction)(double)>
double evaluate_logarithm(double number) {
  check_logarithm_argument(number);
  return kFunction(number);
}

void add_float_functions(FunctionBuilder& builder) {
  const auto add_unary = [&](std::string_view name, Implementation implementation) {
    builder.add_function(name, {kFloat8}, kFloat8, implementation);
  };
  add_unary("round", call_adapted<evaluate_in_domain<rint>>);
  add_unary("trunc", call_adapted<evaluate_in_domain<trunc>>);
  add_unary("floor", call_adapted<evaluate_in_domain<floor>>);
  add_unary("ceil", call_adapted<evaluate_in_domain<ceil>>);
  add_unary("ceiling", call_adapted<evaluate_in_domain<ceil>>);
  add_unary("cbrt", call_adapted<evaluate_in_domain<cbrt>>);
  add_unary("sin", call_adapted<evaluate_in_domain<sin>>);
  add_unary("cos", call_adapted<evaluate_in_domain<cos>>);
  add_unary("tan", call_adapted<evaluate_in_domain<tan>>);
  add_unary("asin", call_adapted<evaluate_in_domain<asin>>);
  add_unary("acos", call_adapted<evaluate_in_domain<acos>>);
  add_unary("atan", call_adapted<evaluate_in_domain<atan>>);
  add_unary("ln", call_adapted<evaluate_logarithm<log>>);
  add_unary("log", call_adapted<evaluate_logarithm<log10>>);
  add_unary("log10", call_adapted<evaluate_logarithm<log10>>);
  add_unary("sign",
            [](double number) { return (number > 0 ? 1.0 : 0.0) - (number < 0 ? 1.0 : 0.0); });
  add_unary("degrees", [](double radians) { return radians / (std::numbers::pi / 180); });
  add_unary("radians", [](double degrees) { return degrees * (std::numbers::pi / 180); });
  add_unary("sqrt", [](double number) {
    check_power_arguments(number, 1, false);
    return std::sqrt(number);
  });
  add_unary("exp", [](double number) {
    return check_float_result(std::exp(number), kFloat8, std::isinf(number), std::isinf(number));
  });
  builder.add_function("pi", {}, kFloat8, [] { return std::numbers::pi; });
  builder.add_function("atan2", {kFloat8, kFloat8}, kFloat8, [](double ordinate, double abscissa) {
    return std::atan2(ordinate, abscissa);
  });
}

BigFloat convert_to_big_float(const Value& value) {
  std::string text;
  append_numeric(text, value);
  return BigFloat(text);
}

// Returns the scale for a result whose decimal weight is about `weight`.
int select_result_scale(int weight, const Value& first, const Value& second) {
  return std::min(std::max({kMinSignificantDigits - weight, get_numeric_scale(first),
                            get_numeric_scale(second)}),
                  kMaxResultScale);
}

Value round_big_float(const BigFloat& number, int scale) {
  const BigFloat coefficient = round(number * pow(BigFloat(10), scale));
  if (abs(coefficient) >= pow(BigFloat(10), kMaxApproximateDigits)) {
    throw_unsupported(
        fmt::format("an inexact numeric result of more than {} digits", kMaxApproximateDigits));
  }
  return convert_to_numeric({coefficient.convert_to<BigInteger>(), scale});
}

// Returns the decimal weight of e^exponent, or throws if that overflows.
int estimate_power_weight(const BigFloat& exponent) {
  const double weight = exponent.convert_to<double>() * std::numbers::log10e;
  if (weight > kMaxNumericIntegerDigits) throw_out_of_range(kNumeric);
  return static_cast<int>(std::max<double>(weight, -2 * kMaxResultScale));
}

BigFloat raise_euler_number(const BigFloat& exponent) {
  return estimate_power_weight(exponent) <= -2 * kMaxResultScale ? BigFloat(0) : exp(exponent);
}

// Near 1, the conversion of `value` would round away the digits that decide the result.
BigFloat compute_natural_logarithm(const Value& value) {
  const BigFloat number = convert_to_big_float(value);
  if (abs(number - 1) > 1e-100) return log(number);
  const BigFloat offset = convert_to_big_float(subtract_numerics(value, make_numeric(1)));
  return offset - offset * offset / 2;
}

int estimate_logarithm_weight(const Value& value) {
  if (compare_numerics(value, make_numeric(1)) == 0) return 0;
  const BigFloat number = convert_to_big_float(value);
  if (number * 10 >= 9 && number * 10 <= 11) {
    return get_numeric_exponent(subtract_numerics(value, make_numeric(1))) - 1;
  }
  return static_cast<int>(std::log10(std::abs(log(number).convert_to<double>())));
}

Value get_numeric_logarithm(const Value& base, const Value& value) {
  check_logarithm_argument(std::min(get_numeric_sign(base), get_numeric_sign(value)));
  if (!is_finite_numeric(base) || !is_finite_numeric(value)) {
    return convert_float_to_numeric(std::log(convert_numeric_to_float(value)) /
                                    std::log(convert_numeric_to_float(base)));
  }
  const BigFloat divisor = compute_natural_logarithm(base);
  if (divisor == 0) throw_division_by_zero();
  const int weight = estimate_logarithm_weight(value) - estimate_logarithm_weight(base);
  return round_big_float(compute_natural_logarithm(value) / divisor,
                         select_result_scale(weight, base, value));
}

// Returns the decimal weight of base^exponent, exactly if `base` is a power of ten.
int estimate_integer_power_weight(const Value& base, double exponent) {
  const NumericDigits number = get_numeric_digits(base);
  if (number.digits.empty()) return 0;
  const std::string leading_digits = number.digits.substr(0, kMinSignificantDigits);
  const double weight = exponent * (std::log10(std::stod(leading_digits)) +
                                    (number.exponent - static_cast<int>(leading_digits.size())));
  return static_cast<int>(std::clamp<double>(weight, -kMaxResultScale, kMaxResultScale));
}

Value raise_numeric(const Value& base, const Value& exponent) {
  if (!is_finite_numeric(base) || !is_finite_numeric(exponent)) {
    return convert_float_to_numeric(
        raise_float(convert_numeric_to_float(base), convert_numeric_to_float(exponent)));
  }
  const bool is_integer_exponent = compare_numerics(exponent, round_numeric(exponent, 0)) == 0;
  const int sign = get_numeric_sign(base);
  check_power_arguments(sign, get_numeric_sign(exponent), is_integer_exponent);
  const BigFloat power = convert_to_big_float(exponent);
  const bool is_int4_exponent = is_integer_exponent && power >= INT32_MIN && power <= INT32_MAX;
  const int integer_power_scale = select_result_scale(
      is_int4_exponent ? estimate_integer_power_weight(base, power.convert_to<double>()) : 0, base,
      exponent);
  const BigDecimal number = convert_to_big_decimal(base);
  const int digit_count = std::max(get_numeric_exponent(base), 1) + number.scale;
  if (is_integer_exponent && power >= 0 && power * digit_count <= kMaxNumericIntegerDigits) {
    const int count = power.convert_to<int>();
    const BigDecimal exact{pow(number.coefficient, count), number.scale * count};
    return convert_to_numeric(
        {rescale_coefficient(exact, integer_power_scale), integer_power_scale});
  }
  if (sign == 0)
    return round_numeric(base, is_int4_exponent ? integer_power_scale : kMinSignificantDigits);
  const BigFloat logarithm = log(abs(convert_to_big_float(base))) * power;
  const bool is_negative =
      sign < 0 && get_numeric_sign(get_numeric_remainder(exponent, make_numeric(2))) != 0;
  return round_big_float(
      raise_euler_number(logarithm) * (is_negative ? -1 : 1),
      is_int4_exponent ? integer_power_scale
                       : select_result_scale(estimate_power_weight(logarithm), base, exponent));
}

template <RoundingMode kMode>
Value round_to_scale(Arguments arguments, const CallContext&) {
  return round_numeric(
      arguments[0], arguments.size() > 1 ? static_cast<int>(arguments[1].get_integer()) : 0, kMode);
}

void add_numeric_functions(FunctionBuilder& builder) {
  using enum RoundingMode;
  const auto add_unary = [&](std::string_view name, Implementation implementation) {
    builder.add_function(name, {kNumeric}, kNumeric, implementation);
  };
  builder.add_with_optional_parameter("round", {kNumeric, kInt4}, kNumeric,
                                      round_to_scale<kHalfAwayFromZero>);
  builder.add_with_optional_parameter("trunc", {kNumeric, kInt4}, kNumeric,
                                      round_to_scale<kTowardZero>);
  add_unary("floor", round_to_scale<kFloor>);
  add_unary("ceil", round_to_scale<kCeiling>);
  add_unary("ceiling", round_to_scale<kCeiling>);
  add_unary("sign", [](const Value& value) {
    return classify_numeric(value) == NumericClass::kNaN ? value
                                                         : make_numeric(get_numeric_sign(value));
  });
  add_unary("sqrt", [](const Value& value) {
    check_power_arguments(get_numeric_sign(value), 1, false);
    if (!is_finite_numeric(value)) return value;
    const int weight = 2 * get_numeric_weight(get_numeric_digits(value)) + 1;
    return get_numeric_square_root(value, select_result_scale(weight, value, value));
  });
  add_unary("exp", [](const Value& value) {
    if (!is_finite_numeric(value)) return get_numeric_sign(value) < 0 ? make_numeric(0) : value;
    const BigFloat exponent = convert_to_big_float(value);
    return round_big_float(raise_euler_number(exponent),
                           select_result_scale(estimate_power_weight(exponent), value, value));
  });
  add_unary("ln", [](const Value& value) {
    check_logarithm_argument(get_numeric_sign(value));
    if (!is_finite_numeric(value)) return value;
    return round_big_float(compute_natural_logarithm(value),
                           select_result_scale(estimate_logarithm_weight(value), value, value));
  });
  for (const std::string_view name : {"log", "log10"}) {
    add_unary(name,
              [](const Value& value) { return get_numeric_logarithm(make_numeric(10), value); });
  }
  builder.add_function("log", {kNumeric, kNumeric}, kNumeric, call_adapted<get_numeric_logarithm>);
  builder.add_function("div", {kNumeric, kNumeric}, kNumeric,
                       [](const Value& dividend, const Value& divisor) {
                         return divide_numerics_to_scale(dividend, divisor, 0, kTowardZero);
                       });
  builder.add_function("scale", {kNumeric}, kInt4, [](const Value& value) {
    return is_finite_numeric(value) ? std::optional(get_numeric_scale(value)) : std::nullopt;
  });
}

}  // namespace

void add_math_functions(FunctionBuilder& builder) {
  add_float_functions(builder);
  add_numeric_functions(builder);
  for (const TypeId type : {kFloat8, kNumeric}) {
    const ScalarFunction raise =
        type == kFloat8 ? call_adapted<raise_float> : call_adapted<raise_numeric>;
    builder.add_operator("^", {type, type}, type, raise);
    builder.add_function("power", {type, type}, type, raise);
    builder.add_function("pow", {type, type}, type, raise);
  }
}

}  // namespace holdfast::sql
