#include "sql/index/entry_keys.h"

#include <algorithm>
#include <bit>

#include "sql/types/binary_io.h"
#include "sql/types/key_encoding.h"
#include "sql/types/numeric.h"
#include "sql/types/range.h"

namespace holdfast::sql {
namespace {

constexpr int kBitsPerLengthClass = 4;

// Like a floating-point number in base 10: the exponent, and then the leading digits.
std::int64_t get_numeric_position(const Value& value) {
  constexpr int kMaxExponent = 400;
  constexpr std::size_t kDigitCount = 15;
  if (classify_numeric(value) == NumericClass::kNegativeInfinity) return INT64_MIN;
  if (!is_finite_numeric(value)) return INT64_MAX;
  NumericDigits number = get_numeric_digits(value);
  if (get_numeric_sign(value) == 0 || number.exponent < -kMaxExponent) return 0;
  std::int64_t position = INT64_MAX;
  if (number.exponent <= kMaxExponent) {
    position = number.exponent + kMaxExponent;
    number.digits.resize(kDigitCount, '0');
    for (const char digit : number.digits) position = 10 * position + (digit - '0');
  }
  return number.is_negative ? -position : position;
}

std::int64_t get_element_position(const Value& element) {
  switch (const TypeId type = get_element_order_type(element)) {
    case TypeId::kInt8:
      return element.get_integer();
    case TypeId::kUuid:
      return BinaryInput(type, element.get_string()).read_number<std::int64_t>() ^ INT64_MIN;
    case TypeId::kFloat8:
      return get_numeric_position(convert_float_to_numeric(element.get_float()));
    default:
      return get_numeric_position(element);
  }
}

std::int64_t get_bound_position(const RangeBound& bound) {
  if (bound.value.is_null()) return bound.is_lower ? INT64_MIN : INT64_MAX;
  return get_element_positions(bound.value).first;
}

void append_integer_key(std::string& key, std::int64_t number) {
  append_key_value(key, TypeId::kInt8, Value::from_integer(number));
}

void append_interval_position(std::string& key, const Value& ranges) {
  int length_class = kFirstLengthClass - 1;
  PositionInterval positions;
  if (!ranges.is_null() && !ranges.get_string().empty()) {
    positions = get_range_positions(ranges);
    const std::uint64_t length =
        static_cast<std::uint64_t>(positions.last) - static_cast<std::uint64_t>(positions.first);
    length_class = (static_cast<int>(std::bit_width(length | 1)) + kBitsPerLengthClass - 1) /
                   kBitsPerLengthClass;
  }
  append_integer_key(key, length_class);
  append_integer_key(key, positions.first);
}

KeyOrder get_order(const IndexKey& key) {
  return {.is_descending = key.is_descending, .is_nulls_first = key.is_nulls_first};
}

}  // namespace

void append_ordered_values(std::string& key, const IndexDefinition& index,
                           std::span<const Value> values) {
  for (std::size_t key_index = 0; key_index < index.keys.size(); ++key_index) {
    const IndexKey& column = index.keys[key_index];
    if (column.is_ordered())
      append_key_value(key, column.type_id, values[key_index], get_order(column));
  }
}

void append_index_values(std::string& key, const IndexDefinition& index,
                         std::span<const Value> values) {
  append_ordered_values(key, index, values);
  if (const auto key_index = index.find_interval_key())
    append_interval_position(key, values[*key_index]);
  for (std::size_t key_index = 0; key_index < index.keys.size(); ++key_index) {
    const IndexKey& column = index.keys[key_index];
    if (!column.is_ordered()) append_key_value(key, column.type_id, values[key_index]);
  }
}

void read_index_values(std::string_view& key, const IndexDefinition& index,
                       std::span<Value> values) {
  Value skipped_value;
  const auto read_columns = [&](bool is_ordered) {
    for (std::size_t key_index = 0; key_index < index.keys.size(); ++key_index) {
      const IndexKey& column = index.keys[key_index];
      if (column.is_ordered() != is_ordered) continue;
      read_key_value(key, column.type_id, get_order(column),
                     values.empty() ? skipped_value : values[key_index]);
    }
  };
  read_columns(/*is_ordered=*/true);
  if (index.find_interval_key()) {
    skip_key_value(key, TypeId::kInt8);
    skip_key_value(key, TypeId::kInt8);
  }
  read_columns(/*is_ordered=*/false);
}

PositionInterval get_range_positions(const Value& ranges) {
  const RangeSet elements = decode_ranges(ranges);
  return {get_bound_position(elements.front().lower), get_bound_position(elements.back().upper)};
}

PositionInterval get_element_positions(const Value& element) {
  const std::int64_t position = get_element_position(element);
  return {position, position};
}

bool is_possible_length_class(TypeId type, int length_class) {
  const TypeId subtype = find_range_type(type)->subtype;
  return (subtype != TypeId::kInt4 && subtype != TypeId::kDate) ||
         length_class * kBitsPerLengthClass <= 32 || length_class == kLastLengthClass;
}

int get_length_class(std::string_view key, std::size_t prefix_size) {
  key.remove_prefix(prefix_size);
  return static_cast<int>(read_key_value(key, TypeId::kInt8).get_integer());
}

KeyRange make_overlap_range(std::string_view prefix, int length_class, PositionInterval positions) {
  std::string begin(prefix);
  append_integer_key(begin, length_class);
  std::string last = begin;
  const Int128 max_length = (Int128{1} << (length_class * kBitsPerLengthClass)) - 1;
  append_integer_key(
      begin, static_cast<std::int64_t>(std::max<Int128>(positions.first - max_length, INT64_MIN)));
  append_integer_key(last, positions.last);
  return {std::move(begin), get_prefix_end(last)};
}

}  // namespace holdfast::sql
