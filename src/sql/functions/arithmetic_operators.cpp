#include <cmath>

#include "sql/functions/builtin_functions.h"
#include "sql/types/numeric.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::int64_t;

// Adds the operators whose result has the type `kType`, which T represents.
template <typename T, TypeId kType>
void add_integer_operators(FunctionBuilder& builder, std::initializer_list<TypeId> narrower_types) {
  const auto add_binary = [&](std::string_view name, auto lambda) {
    const Implementation implementation = vectorize_operator(lambda);
    builder.add_operator(name, {kType, kType}, kType, implementation);
    for (const TypeId type : narrower_types) {
      builder.add_operator(name, {kType, type}, kType, implementation);
      builder.add_operator(name, {type, kType}, kType, implementation);
    }
  };
  add_binary("+", [](int64_t left, int64_t right) { return add_checked<T>(left, right, kType); });
  add_binary("-",
             [](int64_t left, int64_t right) { return subtract_checked<T>(left, right, kType); });
  add_binary("*",
             [](int64_t left, int64_t right) { return multiply_checked<T>(left, right, kType); });
  add_binary("/", [](int64_t dividend, int64_t divisor) -> int64_t {
    if (divisor == 0) throw_division_by_zero();
    return divisor == -1 ? subtract_checked<T>(0, dividend, kType) : dividend / divisor;
  });
  const auto get_remainder = [](int64_t dividend, int64_t divisor) {
    if (divisor == 0) throw_division_by_zero();
    return divisor == -1 ? 0 : dividend % divisor;
  };
  builder.add_operator("%", {kType, kType}, kType, get_remainder);
  builder.add_function("mod", {kType, kType}, kType, get_remainder);
  builder.add_operator("-", {kType}, kType,
                       [](int64_t number) { return subtract_checked<T>(0, number, kType); });
  const auto get_magnitude = [](int64_t number) {
    return multiply_checked<T>(number, number < 0 ? -1 : 1, kType);
  };
  builder.add_operator("@", {kType}, kType, get_magnitude);
  builder.add_function("abs", {kType}, kType, get_magnitude);

  builder.add_operator("&", {kType, kType}, kType,
                       [](int64_t left, int64_t right) { return left & right; });
  builder.add_operator("|", {kType, kType}, kType,
                       [](int64_t left, int64_t right) { return left | right; });
  builder.add_operator("#", {kType, kType}, kType,
                       [](int64_t left, int64_t right) { return left ^ right; });
  builder.add_operator("~", {kType}, kType, [](int64_t number) { return ~number; });
  // The shift count wraps around, as it does in PostgreSQL on x86-64.
  static constexpr int kShiftMask = kType == kInt8 ? 63 : 31;
  builder.add_operator("<<", {kType, kInt4}, kType, [](int64_t number, int64_t count) {
    return static_cast<T>(number << (count & kShiftMask));
  });
  builder.add_operator(">>", {kType, kInt4}, kType, [](int64_t number, int64_t count) {
    return number >> (count & kShiftMask);
  });
}

bool has_infinity(double left, double right) { return std::isinf(left) || std::isinf(right); }

void add_float_operators(FunctionBuilder& builder) {
  const auto add_binary = [&](std::string_view name, auto lambda) {
    const Implementation implementation = vectorize_operator(lambda);
    for (const TypeId left_type : {kFloat4, kFloat8}) {
      for (const TypeId right_type : {kFloat4, kFloat8}) {
        builder.add_operator(name, {left_type, right_type},
                             left_type == right_type ? left_type : kFloat8, implementation);
      }
    }
  };
  add_binary("+", [](double left, double right, const CallContext& context) {
    return check_float_result(left + right, context.result_type, has_infinity(left, right));
  });
  add_binary("-", [](double left, double right, const CallContext& context) {
    return check_float_result(left - right, context.result_type, has_infinity(left, right));
  });
  add_binary("*", [](double left, double right, const CallContext& context) {
    return check_float_result(left * right, context.result_type, has_infinity(left, right),
                              left == 0 || right == 0);
  });
  add_binary("/", [](double dividend, double divisor, const CallContext& context) {
    if (divisor == 0 && !std::isnan(dividend)) throw_division_by_zero();
    return check_float_result(dividend / divisor, context.result_type, std::isinf(dividend),
                              dividend == 0 || std::isinf(divisor));
  });
  for (const TypeId type : {kFloat4, kFloat8}) {
    const auto get_magnitude = [](double number) { return std::abs(number); };
    builder.add_operator("-", {type}, type, [](double number) { return -number; });
    builder.add_operator("@", {type}, type, get_magnitude);
    builder.add_function("abs", {type}, type, get_magnitude);
  }
}

void add_numeric_operators(FunctionBuilder& builder) {
  const FunctionBuilder::Types operands = {kNumeric, kNumeric};
  builder.add_operator("+", operands, kNumeric,
                       vectorize_operator([](const Value& left, const Value& right) {
                         return add_numerics(left, right);
                       }));
  builder.add_operator("-", operands, kNumeric,
                       vectorize_operator([](const Value& left, const Value& right) {
                         return subtract_numerics(left, right);
                       }));
  builder.add_operator("*", operands, kNumeric,
                       vectorize_operator([](const Value& left, const Value& right) {
                         return multiply_numerics(left, right);
                       }));
  builder.add_operator("/", operands, kNumeric, call_adapted<divide_numerics>);
  builder.add_operator("%", operands, kNumeric, call_adapted<get_numeric_remainder>);
  builder.add_function("mod", operands, kNumeric, call_adapted<get_numeric_remainder>);
  builder.add_operator("-", {kNumeric}, kNumeric, call_adapted<negate_numeric>);
  const auto get_magnitude = [](const Value& value) {
    return get_numeric_sign(value) < 0 ? negate_numeric(value) : value;
  };
  builder.add_operator("@", {kNumeric}, kNumeric, get_magnitude);
  builder.add_function("abs", {kNumeric}, kNumeric, get_magnitude);
}

}  // namespace

double check_float_result(double number, TypeId type, bool may_be_infinite, bool may_be_zero) {
  if (type == kFloat4) number = static_cast<float>(number);
  if ((std::isinf(number) && !may_be_infinite) || (number == 0 && !may_be_zero)) {
    throw_formatted_error(sqlstate::kNumericValueOutOfRange, "value out of range: {}",
                          number == 0 ? "underflow" : "overflow");
  }
  return number;
}

void add_arithmetic_operators(FunctionBuilder& builder) {
  add_integer_operators<std::int16_t, kInt2>(builder, {});
  add_integer_operators<std::int32_t, kInt4>(builder, {kInt2});
  add_integer_operators<std::int64_t, kInt8>(builder, {kInt2, kInt4});
  add_float_operators(builder);
  add_numeric_operators(builder);
  for (const TypeId type : {kInt2, kInt4, kInt8, kFloat4, kFloat8, kNumeric}) {
    builder.add_operator("+", {type}, type, [](const Value& value) { return value; });
  }
}

}  // namespace holdfast::sql
