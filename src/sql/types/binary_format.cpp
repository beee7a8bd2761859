// The binary half of wire_format.h.
#include <bit>

#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/type_codec.h"
#include "sql/types/type_info.h"
#include "sql/types/type_oid.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// From here on, as for an extension's type or a domain, each database has other OIDs.
constexpr std::uint32_t kFirstUnstableOid = 10000;
constexpr char kJsonbVersion = 1;
constexpr std::uint16_t kNumericPositive = 0x0000;
constexpr std::uint16_t kNumericNegative = 0x4000;
constexpr std::uint16_t kNumericNaN = 0xC000;
constexpr std::uint16_t kNumericPositiveInfinity = 0xD000;
constexpr std::uint16_t kNumericNegativeInfinity = 0xF000;
constexpr int kInfinityScale = 32;  // It has no meaning, but PostgreSQL sends it.

class BinaryReader : private BinaryInput {
 public:
  using BinaryInput::BinaryInput;

  Value read_complete_value() {
    Value value = read_value();
    require_format(input_.empty(), "trailing bytes");
    return value;
  }

 private:
  Value read_text() {
    const std::string_view text = read_bytes(input_.size());
    validate_utf8(text);
    return parse_text_value(type_, text, {});
  }

  Value read_numeric() {
    const auto group_count = read_number<std::uint16_t>();
    const auto weight = read_number<std::int16_t>();
    const auto sign = read_number<std::uint16_t>();
    const auto scale = read_number<std::uint16_t>();
    NumericDigits number{.is_negative = sign == kNumericNegative, .exponent = 4 * (weight + 1)};
    for (int index = 0; index < group_count; ++index) {
      const auto group = read_number<std::uint16_t>();
      require_format(group <= 9999, "invalid digit");
      ascii::append_integer(number.digits, group, 4);
    }
    if (sign == kNumericNaN) return make_special_numeric(NumericClass::kNaN);
    if (sign == kNumericPositiveInfinity)
      return make_special_numeric(NumericClass::kPositiveInfinity);
    if (sign == kNumericNegativeInfinity)
      return make_special_numeric(NumericClass::kNegativeInfinity);
    require_format(sign == kNumericPositive || sign == kNumericNegative, "invalid sign");
    require_format(scale <= kMaxNumericScale, "invalid scale");
    return make_numeric_from_digits(number, scale);
  }

  Value read_array(TypeId element_type) {
    const auto dimension_count = read_number<std::int32_t>();
    require_format(dimension_count >= 0, "invalid number of dimensions");
    require_format(read_number<std::uint32_t>() <= 1, "invalid flags");
    const auto actual_oid = read_number<std::uint32_t>();
    const TypeId actual_type = get_type_by_oid(actual_oid);
    if (actual_type != element_type && actual_oid < kFirstUnstableOid &&
        get_type_oid(element_type) < kFirstUnstableOid) {
      throw_formatted_error(sqlstate::kDatatypeMismatch,
                            "binary data has array element type {} instead of expected {}",
                            format_type_name(actual_type), format_type_name(element_type));
    }
    if (dimension_count == 0) return Value::from_array({});
    if (dimension_count > 1) throw_unsupported("a multidimensional array");
    const auto element_count = read_number<std::uint32_t>();
    const auto lower_bound = read_number<std::int32_t>();
    if (lower_bound != 0 && (lower_bound != 1 || is_vector_type(type_)) && element_count > 0) {
      throw_unsupported("an array with a nonstandard lower bound");
    }
    require_format(element_count <= input_.size() / 4, "invalid number of elements");
    std::size_t array_size = element_count * sizeof(Value);
    check_value_size(array_size);
    std::vector<Value> elements(element_count);
    for (Value& element : elements) {
      const auto size = read_number<std::int32_t>();
      if (size == -1) continue;
      require_format(size >= 0 && size <= std::ssize(input_), "invalid element size");
      element = parse_binary_value(element_type, read_bytes(size));
      check_value_size(array_size += element.get_heap_size());
    }
    return Value::from_array(std::move(elements), lower_bound == 0 && !is_vector_type(type_));
  }

  Value read_value() {
    switch (type_) {
      case kBool:
        return Value::from_bool(read_number<std::uint8_t>() != 0);
      case kInt2:
        return Value::from_integer(read_number<std::int16_t>());
      case kInt4:
        return Value::from_integer(read_number<std::int32_t>());
      case kInt8:
        return Value::from_integer(read_number<std::int64_t>());
      case kXid8: {
        const auto number = read_number<std::int64_t>();
        if (number < 0) throw_out_of_range(kXid8);
        return Value::from_integer(number);
      }
      case kFloat4:
        return Value::from_float(std::bit_cast<float>(read_number<std::uint32_t>()));
      case kFloat8:
        return Value::from_float(std::bit_cast<double>(read_number<std::uint64_t>()));
      case kNumeric:
        return read_numeric();
      case kChar: {
        const std::string_view byte = read_bytes(1);
        return Value::from_string(byte.front() == 0 ? "" : byte);
      }
      case kBytea:
        return Value::from_string(read_bytes(input_.size()));
      case kPgLsn:
        return Value::from_string(read_bytes(8));
      case kUuid:
        return Value::from_string(read_bytes(16));
      case kDate: {
        const auto date = read_number<std::int32_t>();
        return Value::from_integer(is_finite_date(date) ? check_date_range(date) : date);
      }
      case kTime: {
        const auto time = read_number<std::int64_t>();
        if (time < 0 || time > kMicrosecondsPerDay) throw_out_of_range(kTime);
        return Value::from_integer(time);
      }
      case kTimestamp:
      case kTimestampTz: {
        const auto time = read_number<std::int64_t>();
        // Rounding to a precision can give the first microsecond after the range.
        if (is_finite_timestamp(time)) check_timestamp_range(time > 0 ? time - 1 : time);
        return Value::from_integer(time);
      }
      case kInterval: {
        const Interval interval{read_number<std::int64_t>(), read_number<std::int32_t>(),
                                read_number<std::int32_t>()};
        if (is_infinity_encoding(interval)) throw_unsupported("an infinite interval");
        return Value::from_interval(interval);
      }
      case kJsonb:
        require_format(read_number<char>() == kJsonbVersion, "unsupported version number");
        return read_text();
      default:
        break;
    }
    const TypeInfo& info = get_type_info(type_);
    if (info.family == TypeFamily::kInteger)
      return Value::from_integer(read_number<std::uint32_t>());
    if (const TypeCodec* codec = find_type_codec(type_)) return codec->read_binary(type_, *this);
    return info.family == TypeFamily::kArray ? read_array(info.element_type) : read_text();
  }
};

void append_binary_numeric(std::string& output, const Value& value) {
  const auto append_header = [&](std::int64_t group_count, int weight, int sign, int scale) {
    append_big_endian(output, group_count, 2);
    for (const int field : {weight, sign, scale}) append_big_endian(output, field, 2);
  };
  switch (classify_numeric(value)) {
    case NumericClass::kNaN:
      return append_header(0, 0, kNumericNaN, 0);
    case NumericClass::kPositiveInfinity:
      return append_header(0, 0, kNumericPositiveInfinity, kInfinityScale);
    case NumericClass::kNegativeInfinity:
      return append_header(0, 0, kNumericNegativeInfinity, kInfinityScale);
    case NumericClass::kFinite:
      break;
  }
  NumericDigits number = get_numeric_digits(value);
  const int weight = get_numeric_weight(number);
  std::string& digits = number.digits;
  if (!digits.empty()) digits.insert(0, 4 * (weight + 1) - number.exponent, '0');
  digits.resize((digits.size() + 3) / 4 * 4, '0');
  append_header(std::ssize(digits) / 4, weight,
                number.is_negative ? kNumericNegative : kNumericPositive, get_numeric_scale(value));
  for (std::size_t index = 0; index < digits.size(); index += 4) {
    append_big_endian(output, *ascii::parse_number<int>(digits.substr(index, 4)), 2);
  }
}

void append_binary_array(std::string& output, TypeId type, const Value& array) {
  const std::span<const Value> elements = array.get_elements();
  const TypeId element_type = get_element_type(type);
  append_big_endian(output, elements.empty() ? 0 : 1, 4);
  append_big_endian(output, std::ranges::any_of(elements, &Value::is_null) ? 1 : 0, 4);
  append_big_endian(output, get_type_oid(element_type), 4);
  if (elements.empty()) return;
  append_big_endian(output, std::ssize(elements), 4);
  append_big_endian(output, get_lower_bound(type, array), 4);
  for (const Value& element : elements) append_sized_binary_value(output, element_type, element);
}

void append_binary_record(std::string& output, const Value& record) {
  append_big_endian(output, std::ssize(record.get_elements()), 4);
  for (std::size_t index = 0; index < record.get_elements().size(); ++index) {
    const TypeId type = record.get_field_types()[index];
    append_big_endian(output, get_type_oid(type), 4);
    append_sized_binary_value(output, type, record.get_elements()[index]);
  }
}

}  // namespace

void append_sized_binary_value(std::string& output, TypeId type, const Value& value) {
  if (value.is_null()) return append_big_endian(output, -1, 4);
  std::string bytes;
  append_binary_value(bytes, type, value);
  append_big_endian(output, std::ssize(bytes), 4);
  output.append(bytes);
}

Value parse_binary_value(TypeId type, std::string_view bytes) {
  if (type == kRecord || get_element_type(type) == kRecord) throw_unsupported("input of a record");
  return BinaryReader(type, bytes).read_complete_value();
}

void append_binary_value(std::string& output, TypeId type, const Value& value) {
  const TypeInfo& info = get_type_info(type);
  switch (info.family) {
    case TypeFamily::kInteger:
      return append_big_endian(output, value.get_integer(), info.length);
    case TypeFamily::kFloat:
      return append_big_endian(
          output,
          type == kFloat4 ? std::bit_cast<std::int32_t>(static_cast<float>(value.get_float()))
                          : std::bit_cast<std::int64_t>(value.get_float()),
          info.length);
    case TypeFamily::kNumeric:
      return append_binary_numeric(output, value);
    case TypeFamily::kInterval:
      append_big_endian(output, value.get_interval().microseconds, 8);
      append_big_endian(output, value.get_interval().days, 4);
      return append_big_endian(output, value.get_interval().months, 4);
    case TypeFamily::kArray:
      return append_binary_array(output, type, value);
    case TypeFamily::kRecord:
      return append_binary_record(output, value);
    case TypeFamily::kJsonb:
      output.push_back(kJsonbVersion);
      break;
    case TypeFamily::kRange:
    case TypeFamily::kString:
    case TypeFamily::kCaselessString:
    case TypeFamily::kPaddedString:
      if (const TypeCodec* codec = find_type_codec(type))
        return codec->append_binary(output, type, value);
      if (type == kChar && value.get_string().empty()) output.push_back('\0');
      break;
  }
  output.append(is_enum_type(type) ? get_enum_label(value.get_string()) : value.get_string());
}

}  // namespace holdfast::sql
