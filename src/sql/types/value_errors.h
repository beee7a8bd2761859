#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string_view>
#include <utility>

#include "common/sql_error.h"
#include "sql/types/type_id.h"

namespace holdfast::sql {

template <typename... Values>
[[noreturn]] void throw_formatted_error(SqlState sqlstate, fmt::format_string<Values...> format,
                                        Values&&... values) {
  throw_sql_error(sqlstate, fmt::format(format, std::forward<Values>(values)...));
}

// Returns `text` in double quotes, abbreviated if it is long.
std::string quote_input(std::string_view text);

// Throws 22007 for a date or time type and 22P02 for any other.
[[noreturn]] void throw_invalid_input(TypeId type, std::string_view text);
// Throws 22008 for a date or time type and 22003 for any other.
[[noreturn]] void throw_out_of_range(TypeId type);
[[noreturn]] void throw_division_by_zero();

// Returns `number`, or throws if it is not in the range of `type`, which is int2, int4 or int8.
inline std::int64_t check_integer_range(std::int64_t number, TypeId type) {
  if ((type == TypeId::kInt4 && !std::in_range<std::int32_t>(number)) ||
      (type == TypeId::kInt2 && !std::in_range<std::int16_t>(number))) {
    throw_out_of_range(type);
  }
  return number;
}

// These call throw_out_of_range(type) if the result does not fit in T.

template <typename T = std::int64_t>
T add_checked(std::int64_t left, std::int64_t right, TypeId type) {
  T result;
  if (__builtin_add_overflow(left, right, &result)) throw_out_of_range(type);
  return result;
}

template <typename T = std::int64_t>
T subtract_checked(std::int64_t left, std::int64_t right, TypeId type) {
  T result;
  if (__builtin_sub_overflow(left, right, &result)) throw_out_of_range(type);
  return result;
}

template <typename T = std::int64_t>
T multiply_checked(std::int64_t left, std::int64_t right, TypeId type) {
  T result;
  if (__builtin_mul_overflow(left, right, &result)) throw_out_of_range(type);
  return result;
}

// Truncates toward zero.
template <typename T = std::int64_t>
T truncate_checked(double number, TypeId type) {
  if (!(number >= -0x1p63 && number < 0x1p63)) throw_out_of_range(type);
  return add_checked<T>(static_cast<std::int64_t>(number), 0, type);
}

}  // namespace holdfast::sql
