#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/value.h"

// Compact, exact and self-describing encoding of one value or NULL; no type is needed to read it.
// The readers trust their input, which comes from checksummed pages and frames.
namespace holdfast::sql {

// Throws 54000 if a row that is being encoded has grown to `size` bytes, far above the limit of a
// row. Its columns may share one large value, so no other limit has counted those bytes yet.
void check_encoded_row_size(std::size_t size);

namespace storage_detail {

// The first byte. Values below kShortStringTag are the integers 0 to 127.
inline constexpr std::uint8_t kShortStringTag = 0x80;  // Plus the size, from 0 to 63.
inline constexpr std::uint8_t kIntegerTag = 0xC0;      // Plus the little-endian byte count minus 1.
inline constexpr std::uint8_t kNullTag = 0xC8;
// Plus the scale. The coefficient follows as a stored integer.
inline constexpr std::uint8_t kSmallNumericTag = kNullTag + 8;

void append_general_value(std::string& output, const Value& value);
// These two return the rest of `input`.
std::string_view assign_general_value(std::string_view input, Value& value);
std::string_view skip_general_value(std::string_view input);

// Returns the number of bytes after `tag`, which is from kShortStringTag to below kNullTag.
inline std::size_t get_payload_size(std::uint8_t tag) {
  return tag < kIntegerTag ? tag - kShortStringTag : tag - kIntegerTag + 1;
}

inline bool is_small_numeric_tag(std::uint8_t tag) {
  return tag >= kSmallNumericTag && tag <= kSmallNumericTag + SmallNumeric::kMaxScale;
}

// Removes a stored integer from the front of `input`.
[[gnu::always_inline]] inline std::int64_t read_integer(std::string_view& input) {
  const auto tag = static_cast<std::uint8_t>(input.front());
  input.remove_prefix(1);
  if (tag < kShortStringTag) return tag;
  const std::size_t size = tag - kIntegerTag + 1;
  std::uint64_t bits = 0;
  if (input.size() >= sizeof(bits)) {
    std::memcpy(&bits, input.data(), sizeof(bits));
  } else {
    for (std::size_t index = size; index-- > 0;)
      bits = bits << 8 | static_cast<std::uint8_t>(input[index]);
  }
  input.remove_prefix(size);
  const std::size_t shift = 64 - 8 * size;
  return static_cast<std::int64_t>(bits << shift) >> shift;
}

}  // namespace storage_detail

inline void append_stored_value(std::string& output, const Value& value) {
  if (value.get_kind() == Value::Kind::kInteger &&
      static_cast<std::uint64_t>(value.get_integer()) < storage_detail::kShortStringTag) {
    output.push_back(static_cast<char>(value.get_integer()));
    return;
  }
  storage_detail::append_general_value(output, value);
}

// Removes one value from the front of `input` and assigns it to `value`.
[[gnu::always_inline]] inline void read_stored_value(std::string_view& input, Value& value) {
  const auto tag = static_cast<std::uint8_t>(input.front());
  if (tag < storage_detail::kShortStringTag) {
    input.remove_prefix(1);
    value.assign_integer(tag);
  } else if (tag < storage_detail::kIntegerTag) {
    const std::string_view payload(input.data() + 1, storage_detail::get_payload_size(tag));
    input.remove_prefix(payload.size() + 1);
    value.assign_string(payload);
  } else if (tag < storage_detail::kNullTag) {
    value.assign_integer(storage_detail::read_integer(input));
  } else if (storage_detail::is_small_numeric_tag(tag)) {
    input.remove_prefix(1);
    value = Value::from_small_numeric(
        {storage_detail::read_integer(input), tag - storage_detail::kSmallNumericTag});
  } else if (tag == storage_detail::kNullTag) {
    input.remove_prefix(1);
    value.assign_null();
  } else {
    input = storage_detail::assign_general_value(input, value);
  }
}

inline Value read_stored_value(std::string_view& input) {
  Value value;
  read_stored_value(input, value);
  return value;
}

[[gnu::always_inline]] inline void skip_stored_value(std::string_view& input) {
  if (storage_detail::is_small_numeric_tag(static_cast<std::uint8_t>(input.front())))
    input.remove_prefix(1);
  const auto tag = static_cast<std::uint8_t>(input.front());
  if (tag < storage_detail::kShortStringTag || tag == storage_detail::kNullTag) {
    input.remove_prefix(1);
  } else if (tag < storage_detail::kNullTag) {
    input.remove_prefix(storage_detail::get_payload_size(tag) + 1);
  } else {
    input = storage_detail::skip_general_value(input);
  }
}

}  // namespace holdfast::sql
