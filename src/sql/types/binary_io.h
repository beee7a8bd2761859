#pragma once

// Helpers for the binary wire formats.

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/type_id.h"

namespace holdfast::sql {

inline void append_big_endian(std::string& output, std::int64_t number, int size) {
  const std::uint64_t bytes = __builtin_bswap64(number);
  output.append(reinterpret_cast<const char*>(&bytes) + 8 - size, size);
}

// The unread bytes of a value of one type.
class BinaryInput {
 public:
  BinaryInput(TypeId type, std::string_view bytes) : type_(type), input_(bytes) {}

  // Throws 22P03 unless `is_valid`.
  void require_format(bool is_valid, std::string_view cause) const;
  // These throw 08P01 at the end of the input.
  std::string_view read_bytes(std::size_t size);
  std::string_view read_terminated_text();
  std::string_view read_remaining_bytes() { return read_bytes(input_.size()); }
  template <typename T>
  T read_number() {
    std::uint64_t bits = 0;
    for (const char byte : read_bytes(sizeof(T)))
      bits = bits << 8 | static_cast<std::uint8_t>(byte);
    return static_cast<T>(bits);
  }

 protected:
  TypeId type_;
  std::string_view input_;
};

}  // namespace holdfast::sql
