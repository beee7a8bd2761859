#pragma once

#include <array>
#include <bit>
#include <charconv>
#include <cstdint>
#include <cstring>

namespace holdfast {

inline constexpr std::size_t kMaxDecimalSize = 20;

// Writes the two digits of `number`, which is below 100.
[[gnu::always_inline]] inline void write_digit_pair(char* address, std::uint32_t number) {
  static constexpr auto kPairs = [] {
    std::array<char, 200> pairs{};
    for (std::size_t index = 0; index < 100; ++index) {
      pairs[2 * index] = static_cast<char>('0' + index / 10);
      pairs[2 * index + 1] = static_cast<char>('0' + index % 10);
    }
    return pairs;
  }();
  std::memcpy(address, &kPairs[std::size_t{2} * number], 2);
}

// Writes `number` in decimal and returns the address after it. May overwrite all kMaxDecimalSize
// bytes at `address`.
[[gnu::always_inline]] inline char* write_decimal(char* address, std::int64_t number) {
  if (static_cast<std::uint64_t>(number) >= 100'000'000) [[unlikely]] {
    return std::to_chars(address, address + kMaxDecimalSize, number).ptr;
  }
  const auto value = static_cast<std::uint32_t>(number);
  const bool is_long = value >= 10'000;
  const std::uint32_t head = is_long ? value / 10'000 : value;
  // The next field's address depends on the size, so that must not wait for the digits.
  const unsigned head_size =
      1 + unsigned{head >= 10} + unsigned{head >= 100} + unsigned{head >= 1000};
  static_assert(std::endian::native == std::endian::little);
  std::array<std::uint16_t, 2> pairs;
  write_digit_pair(reinterpret_cast<char*>(pairs.data()), head / 100);
  write_digit_pair(reinterpret_cast<char*>(&pairs[1]), head % 100);
  const std::uint32_t digits = (pairs[0] | std::uint32_t{pairs[1]} << 16) >> (32 - 8 * head_size);
  std::memcpy(address, &digits, sizeof(digits));
  address += head_size;
  if (!is_long) return address;
  write_digit_pair(address, value % 10'000 / 100);
  write_digit_pair(address + 2, value % 100);
  return address + 4;
}

}  // namespace holdfast
