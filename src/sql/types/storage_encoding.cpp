#include "sql/types/storage_encoding.h"

#include <fmt/core.h>

#include <bit>

#include "common/check.h"
#include "common/large_strings.h"
#include "common/sql_error.h"
#include "sql/types/ascii.h"

void holdfast::sql::check_encoded_row_size(std::size_t size) {
  // A buffered row may hold a value of the maximum size several times, as a key and as a column.
  constexpr std::size_t kMaxSize = std::size_t{256} << 20;
  if (size <= kMaxSize) return;
  throw_sql_error(sqlstate::kProgramLimitExceeded,
                  fmt::format("row is too big: its encoding exceeds {} bytes", kMaxSize));
}

namespace holdfast::sql::storage_detail {
namespace {

// After each of these tags follow stored integers, then the bytes or the elements.
constexpr std::uint8_t kFloatTag = kNullTag + 1;       // Bits.
constexpr std::uint8_t kLongStringTag = kNullTag + 2;  // Size.
constexpr std::uint8_t kIntervalTag = kNullTag + 3;    // Microseconds, days, months.
constexpr std::uint8_t kListTag = kNullTag + 4;  // Type count, types, a record's names, count.
constexpr std::uint8_t kZeroBasedArrayTag = kNullTag + 5;  // As for kListTag.

void append_tag(std::string& output, std::size_t tag) { output.push_back(static_cast<char>(tag)); }

void append_integer(std::string& output, std::int64_t number) {
  if (static_cast<std::uint64_t>(number) < kShortStringTag) {
    append_tag(output, number);
    return;
  }
  static_assert(std::endian::native == std::endian::little);
  const auto magnitude = static_cast<std::uint64_t>(number < 0 ? ~number : number);
  const std::size_t size = std::bit_width(magnitude) / 8 + 1;
  append_tag(output, kIntegerTag + size - 1);
  output.append(reinterpret_cast<const char*>(&number), size);
}

std::string_view read_long_string(std::string_view& input) {
  const std::int64_t size = read_integer(input);
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(bytes.size());
  return bytes;
}

Value read_list(std::string_view& input, bool is_zero_based) {
  std::vector<TypeId> types(read_integer(input));
  for (TypeId& type : types) type = static_cast<TypeId>(read_integer(input));
  Value names = types.empty() ? Value() : read_stored_value(input);
  std::vector<Value> elements(read_integer(input));
  for (Value& element : elements) read_stored_value(input, element);
  if (is_zero_based) return Value::from_array(std::move(elements), is_zero_based);
  if (types.empty()) return Value::from_unbounded_array(std::move(elements));
  return Value::from_record(std::move(elements), std::move(types), std::move(names));
}

Value read_other_value(std::string_view& input) {
  const auto tag = static_cast<std::uint8_t>(input.front());
  input.remove_prefix(1);
  switch (tag) {
    case kFloatTag:
      return Value::from_float(std::bit_cast<double>(read_integer(input)));
    case kIntervalTag:
      return Value::from_interval({.microseconds = read_integer(input),
                                   .days = static_cast<std::int32_t>(read_integer(input)),
                                   .months = static_cast<std::int32_t>(read_integer(input))});
    case kListTag:
    case kZeroBasedArrayTag:
      return read_list(input, tag == kZeroBasedArrayTag);
    default:
      HOLDFAST_UNREACHABLE();
  }
}

}  // namespace

void append_general_value(std::string& output, const Value& value) {
  switch (value.get_kind()) {
    case Value::Kind::kNull:
      return append_tag(output, kNullTag);
    case Value::Kind::kInteger:
      return append_integer(output, value.get_integer());
    case Value::Kind::kFloat:
      append_tag(output, kFloatTag);
      return append_integer(output, std::bit_cast<std::int64_t>(value.get_float()));
    case Value::Kind::kSmallNumeric:
      append_tag(output, kSmallNumericTag + value.get_small_numeric().scale);
      return append_integer(output, value.get_small_numeric().coefficient);
    case Value::Kind::kInterval:
      append_tag(output, kIntervalTag);
      append_integer(output, value.get_interval().microseconds);
      append_integer(output, value.get_interval().days);
      return append_integer(output, value.get_interval().months);
    case Value::Kind::kInlineString:
    case Value::Kind::kHeapString: {
      const std::string_view bytes = value.get_string();
      if (bytes.size() < kIntegerTag - kShortStringTag) {
        append_tag(output, kShortStringTag + bytes.size());
      } else {
        check_encoded_row_size(output.size() + bytes.size());
        reserve_large_append(output, bytes.size());
        append_tag(output, kLongStringTag);
        append_integer(output, std::ssize(bytes));
      }
      output.append(bytes);
      return;
    }
    case Value::Kind::kList:
      append_tag(output, value.is_zero_based() ? kZeroBasedArrayTag : kListTag);
      append_integer(output, std::ssize(value.get_field_types()));
      for (const TypeId type : value.get_field_types()) {
        append_integer(output, static_cast<std::int64_t>(type));
      }
      if (!value.get_field_types().empty()) append_stored_value(output, value.get_field_names());
      append_integer(output, std::ssize(value.get_elements()));
      for (const Value& element : value.get_elements()) append_stored_value(output, element);
      return;
  }
}

std::string_view assign_general_value(std::string_view input, Value& value) {
  if (ascii::consume_character(input, static_cast<char>(kLongStringTag))) {
    value.assign_string(read_long_string(input));
  } else {
    value = read_other_value(input);
  }
  return input;
}

std::string_view skip_general_value(std::string_view input) {
  if (ascii::consume_character(input, static_cast<char>(kLongStringTag))) {
    read_long_string(input);
  } else if (input.starts_with(static_cast<char>(kListTag)) && input[1] == 0) {
    input.remove_prefix(2);  // An array has no field types.
    for (std::int64_t count = read_integer(input); count > 0; --count) skip_stored_value(input);
  } else {
    read_other_value(input);
  }
  return input;
}

}  // namespace holdfast::sql::storage_detail
