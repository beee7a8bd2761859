#include "sql/types/pg_lsn.h"

#include <fmt/core.h>

#include <boost/endian/conversion.hpp>
#include <charconv>
#include <cstdint>

#include "sql/types/value_errors.h"

namespace holdfast::sql {

Value make_lsn_value(LogPosition lsn) {
  const std::uint64_t bytes = boost::endian::native_to_big(to_integer(lsn));
  return Value::from_string({reinterpret_cast<const char*>(&bytes), sizeof(bytes)});
}

LogPosition get_lsn(const Value& value) {
  return LogPosition{boost::endian::load_big_u64(
      reinterpret_cast<const unsigned char*>(value.get_string().data()))};
}

LogPosition parse_lsn(std::string_view text) {
  const auto parse_half = [&](std::string_view digits) -> std::uint64_t {
    std::uint32_t number = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, 16);
    if (error != std::errc() || end != digits.end() || digits.size() > 8)
      throw_invalid_input(TypeId::kPgLsn, text);
    return number;
  };
  const std::size_t separator_index = text.find('/');
  if (separator_index == std::string_view::npos) throw_invalid_input(TypeId::kPgLsn, text);
  return LogPosition{parse_half(text.substr(0, separator_index)) << 32 |
                     parse_half(text.substr(separator_index + 1))};
}

std::string format_lsn(LogPosition lsn) {
  return fmt::format("{:X}/{:X}", to_integer(lsn) >> 32, static_cast<std::uint32_t>(lsn));
}

}  // namespace holdfast::sql
