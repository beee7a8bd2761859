#pragma once

#include <bit>
#include <charconv>
#include <cstdint>
#include <cstring>

namespace holdfast {

inline constexpr std::size_t kMaxDecimalSize = 20;

// Writes `number` in decimal and returns the address after it. May overwrite all kMaxDecimalSize
// bytes at `address`.
[[gnu::always_inline]] inline char* write_decimal(char* address, std::int64_t number) {
  static_assert(std::endian::native == std::endian::little);
  const auto magnitude = static_cast<std::uint64_t>(number);
  if (magnitude >= 100'000'000) [[unlikely]] {
    return std::to_chars(address, address + kMaxDecimalSize, number).ptr;
  }
  // Splits one word into 2, 4 and then 8 lanes, so that no branch depends on the digit count. Each
  // multiplication and shift divides all lanes at once.
  const std::uint64_t halves = magnitude / 10'000 | (magnitude % 10'000) << 32;
  const std::uint64_t hundreds = (halves * 10'486 >> 20) & 0x0000007F'0000007F;
  const std::uint64_t pairs = hundreds | (halves - 100 * hundreds) << 16;
  const std::uint64_t tens = (pairs * 103 >> 10) & 0x000F'000F'000F'000F;
  const std::uint64_t digits = tens | (pairs - 10 * tens) << 8;
  const unsigned zero_count = std::countr_zero(digits | std::uint64_t{1} << 56) / 8;
  const std::uint64_t text = (digits | 0x30303030'30303030) >> (8 * zero_count);
  std::memcpy(address, &text, sizeof(text));
  return address + sizeof(text) - zero_count;
}

}  // namespace holdfast
