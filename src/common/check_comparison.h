#pragma once

// Forms of HOLDFAST_CHECK that print both operands, which are integers, enums or formattable by
// fmt.

#include <fmt/format.h>

#include <functional>
#include <type_traits>

#include "common/check.h"

namespace holdfast {

template <typename Operand>
std::string format_operand(const Operand& operand) {
  if constexpr (std::is_enum_v<Operand>) {
    return fmt::to_string(fmt::underlying(operand));
  } else {
    return fmt::to_string(operand);
  }
}

template <typename Comparison, typename Left, typename Right>
void check_comparison(const Left& left, const Right& right, const char* condition, const char* file,
                      int line) {
  if (Comparison{}(left, right)) [[likely]] {
    return;
  }
  const std::string message = fmt::format("{} (left: {}, right: {})", condition,
                                          format_operand(left), format_operand(right));
  abort_on_failed_check(message.c_str(), file, line);
}

}  // namespace holdfast

#define HOLDFAST_CHECK_COMPARISON(Comparison, left, right, condition) \
  ::holdfast::check_comparison<Comparison>(left, right, condition, __FILE__, __LINE__)
#define HOLDFAST_CHECK_EQ(left, right) \
  HOLDFAST_CHECK_COMPARISON(std::equal_to<>, left, right, #left " == " #right)
#define HOLDFAST_CHECK_NE(left, right) \
  HOLDFAST_CHECK_COMPARISON(std::not_equal_to<>, left, right, #left " != " #right)
#define HOLDFAST_CHECK_LT(left, right) \
  HOLDFAST_CHECK_COMPARISON(std::less<>, left, right, #left " < " #right)
#define HOLDFAST_CHECK_LE(left, right) \
  HOLDFAST_CHECK_COMPARISON(std::less_equal<>, left, right, #left " <= " #right)
#define HOLDFAST_CHECK_GT(left, right) \
  HOLDFAST_CHECK_COMPARISON(std::greater<>, left, right, #left " > " #right)
#define HOLDFAST_CHECK_GE(left, right) \
  HOLDFAST_CHECK_COMPARISON(std::greater_equal<>, left, right, #left " >= " #right)
