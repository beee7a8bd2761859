#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/types/value.h"

// Order-preserving encoding of key columns: comparing the bytes equals compare_values, so equal
// values encode equally. No encoding is a prefix of another, so columns concatenate. The first byte
// is kKeyNullFirst or kKeyNullLast for NULL, and strictly between them otherwise. Types of one
// TypeFamily, such as int2, int4 and int8, encode identically.
//
// Stored keys have two exceptions, which the released encoding fixes. A zero-based array directly
// follows the one-based array of its elements, instead of preceding it. A tsvector or a tsquery has
// the order of its binary format.
namespace holdfast::sql {

struct KeyOrder {
  bool is_descending = false;
  bool is_nulls_first = false;  // The position in byte order, whatever is_descending says.
  // Removes both exceptions. Such a key must not be stored or decoded.
  bool is_sort_key = false;
  // Keeps the second exception in a sort key, because it has assigned stored rows to partitions.
  bool is_partition_key = false;

  friend bool operator==(const KeyOrder&, const KeyOrder&) = default;
};

inline constexpr std::uint8_t kKeyNullFirst = 0x01;
inline constexpr std::uint8_t kKeyNullLast = 0xFE;

namespace key_detail {

// The first byte of an ascending integer: 8 tags for negative numbers, the numbers from 0 to
// kMaxImmediate, then 8 tags for larger numbers. A tag gives the count of big-endian bytes.
inline constexpr std::uint8_t kZeroTag = 0x18;
inline constexpr std::uint8_t kMaxImmediate = 200;

void append_general_value(std::string& output, TypeId type, const Value& value, KeyOrder order);
Value read_general_value(std::string_view& input, TypeId type, KeyOrder order);

}  // namespace key_detail

inline void append_key_value(std::string& output, TypeId type, const Value& value,
                             KeyOrder order = {}) {
  if (value.get_kind() == Value::Kind::kInteger && !order.is_descending &&
      static_cast<std::uint64_t>(value.get_integer()) <= key_detail::kMaxImmediate) {
    output.push_back(static_cast<char>(key_detail::kZeroTag + value.get_integer()));
    return;
  }
  key_detail::append_general_value(output, type, value, order);
}

// Removes one column from the front of `input`, which append_key_value wrote with the same `type`
// and `order`, and assigns it to `value`.
[[gnu::always_inline]] inline void read_key_value(std::string_view& input, TypeId type,
                                                  KeyOrder order, Value& value) {
  // Only integers start with a byte from kZeroTag upwards, other than kKeyNullLast.
  const unsigned offset = static_cast<std::uint8_t>(input.front()) - unsigned{key_detail::kZeroTag};
  if (order.is_descending || offset > key_detail::kMaxImmediate + 8U) {
    // The copy lets the caller keep `input` in registers.
    std::string_view remaining_input = input;
    value = key_detail::read_general_value(remaining_input, type, order);
    input = remaining_input;
    return;
  }
  std::uint64_t number = offset;
  std::size_t byte_count = 0;
  if (offset > key_detail::kMaxImmediate) {
    byte_count = offset - key_detail::kMaxImmediate;
    number = 0;
    for (std::size_t index = 1; index <= byte_count; ++index) {
      number = number << 8 | static_cast<std::uint8_t>(input[index]);
    }
  }
  input.remove_prefix(byte_count + 1);
  value.assign_integer(static_cast<std::int64_t>(number));
}

inline Value read_key_value(std::string_view& input, TypeId type, KeyOrder order = {}) {
  Value value;
  read_key_value(input, type, order, value);
  return value;
}

[[gnu::always_inline]] inline void skip_key_value(std::string_view& input, TypeId type,
                                                  KeyOrder order = {}) {
  Value value;
  read_key_value(input, type, order, value);
}

// For the bound of a key range, which may end within a column. Returns nothing, and leaves `input`
// unchanged, unless it starts with a whole value.
std::optional<Value> try_read_key_value(std::string_view& input, TypeId type, KeyOrder order);

// Returns whether read_key_value restores the original value rather than merely an equal one. It
// loses the scale of a numeric, the padding of char(n), the sign of a float's zero and the units of
// an interval.
bool is_key_decoding_exact(TypeId type);

// Returns whether the stored keys of `type` have the order of compare_values without exception.
bool is_stored_key_order_exact(TypeId type);
// Returns false if a value of `type` can contain a tsvector or a tsquery. The values between two
// bounds then have neither a range of stored keys nor one of partition keys.
bool has_key_ranges(TypeId type);

}  // namespace holdfast::sql
