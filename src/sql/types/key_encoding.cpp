#include "sql/types/key_encoding.h"

#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <stdexcept>

#include "common/check.h"
#include "common/fiber.h"
#include "common/sql_error.h"
#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/numeric.h"
#include "sql/types/range.h"
#include "sql/types/search_order.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/unicode.h"

namespace holdfast::sql {
namespace {

using key_detail::kMaxImmediate;
using key_detail::kZeroTag;

// A descending column is the ascending encoding with every byte inverted.
constexpr std::uint8_t kInvertedMask = 0xFF;
// Ends a string or a list. Within a string, the bytes 0 and 1 become kEscape and the byte plus 1.
constexpr std::uint8_t kTerminator = 0x00;
constexpr std::uint8_t kEscape = 0x01;
// Ends a zero-based array instead. No element starts with it, because NULL elements sort last.
constexpr std::uint8_t kZeroBasedTerminator = 0x01;
// The first byte of every type other than integers and numerics.
constexpr std::uint8_t kValueTag = 0x02;
constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;

// After kNegative and kPositive follow the exponent and the digits, inverted if negative.
enum NumericTag : std::uint8_t {
  kNegativeInfinity = kValueTag,
  kNegative,
  kZero,
  kPositive,
  kPositiveInfinity,
  kNaN,
};

void append_byte(std::string& output, std::uint64_t byte) {
  output.push_back(static_cast<char>(byte));
}

void invert_suffix(std::string& output, std::size_t offset) {
  for (char& byte : std::span(output).subspan(offset)) byte = static_cast<char>(~byte);
}

void append_big_endian(std::string& output, std::uint64_t bits, std::size_t size) {
  while (size-- > 0) append_byte(output, bits >> (8 * size));
}

void append_integer(std::string& output, std::int64_t number) {
  if (number >= 0 && number <= kMaxImmediate) return append_byte(output, kZeroTag + number);
  const auto magnitude = static_cast<std::uint64_t>(number < 0 ? ~number : number);
  const std::size_t size = (std::bit_width(magnitude | 1) + 7) / 8;
  append_byte(output, number < 0 ? kZeroTag - size : kZeroTag + kMaxImmediate + size);
  append_big_endian(output, number, size);
}

// Returns the number of leading bytes that need no escape.
std::size_t count_plain_bytes(std::string_view bytes) {
  constexpr std::uint64_t kOnes = 0x01010101'01010101;
  std::size_t size = 0;
  for (std::uint64_t word = 0; size + sizeof(word) <= bytes.size(); size += sizeof(word)) {
    std::memcpy(&word, &bytes[size], sizeof(word));
    if (((word - kOnes * (kEscape + 1)) & ~word & kOnes * 0x80) != 0) break;
  }
  while (size < bytes.size() && static_cast<std::uint8_t>(bytes[size]) > kEscape) ++size;
  return size;
}

void append_string(std::string& output, std::string_view bytes) {
  check_encoded_row_size(output.size());
  while (true) {
    const std::size_t size = count_plain_bytes(bytes);
    output.append(bytes.data(), size);
    bytes.remove_prefix(size);
    if (bytes.empty()) break;
    append_byte(output, kEscape);
    append_byte(output, bytes.front() + 1);
    bytes.remove_prefix(1);
  }
  append_byte(output, kTerminator);
}

void append_float(std::string& output, double number) {
  if (std::isnan(number)) number = std::numeric_limits<double>::quiet_NaN();
  const auto bits = std::bit_cast<std::uint64_t>(number == 0 ? 0.0 : number);
  append_big_endian(output, (bits & kSignBit) != 0 ? ~bits : bits | kSignBit, 8);
}

void append_numeric_key(std::string& output, const Value& value) {
  const NumericClass numeric_class = classify_numeric(value);
  if (numeric_class == NumericClass::kNaN) return append_byte(output, kNaN);
  const int sign = get_numeric_sign(value);
  if (numeric_class != NumericClass::kFinite) return append_byte(output, kZero + 2 * sign);
  append_byte(output, kZero + sign);
  if (sign == 0) return;
  const std::size_t offset = output.size();
  const NumericDigits number = get_numeric_digits(value);
  append_integer(output, number.exponent);
  append_string(output, number.digits);
  if (number.is_negative) invert_suffix(output, offset);
}

// Each value is its kind, then its content or its member count. An object's key precedes its value.
void append_jsonb_key(std::string& output, std::string_view json) {
  const std::vector<std::uint32_t> member_counts = count_nested_json_members(json);
  for (auto member_count = member_counts.begin(); !json.empty();) {
    const std::string_view token = read_json_token(json);
    if (token == "]" || token == "}") continue;
    const JsonKind kind = get_json_kind(token);
    if (!json.starts_with(':')) append_integer(output, static_cast<int>(kind));
    if (kind == JsonKind::kString) append_string(output, decode_json_string(token));
    if (kind == JsonKind::kNumber) append_numeric_key(output, parse_numeric(token));
    if (kind == JsonKind::kBoolean) append_integer(output, token == "true" ? 1 : 0);
    if (is_json_container(token)) append_integer(output, *member_count++);
  }
}

// Each bound is its value, with NULL at the infinite end, and whether it lies after that value.
void append_range_key(std::string& output, TypeId subtype, const Value& value) {
  for (const Range& range : decode_ranges(value)) {
    for (const RangeBound* bound : {&range.lower, &range.upper}) {
      append_key_value(output, subtype, bound->value, {.is_nulls_first = bound->is_lower});
      append_byte(output, bound->is_inclusive != bound->is_lower ? 1 : 0);
    }
  }
  append_byte(output, kTerminator);
}

// In PostgreSQL, the data decides whether a comparison reaches a field after the first.
[[noreturn]] void throw_incomparable_field(TypeId type, std::size_t field_index) {
  const std::string name = format_type_name(type);
  if (field_index > 0)
    throw_unsupported("sorting or grouping records with a field of type " + name);
  throw_sql_error(sqlstate::kUndefinedFunction,
                  "could not identify a comparison function for type " + name);
}

void append_ascending_value(std::string& output, TypeId type, const Value& value, KeyOrder order) {
  const KeyOrder part_order{.is_sort_key = order.is_sort_key,
                            .is_partition_key = order.is_partition_key};
  const TypeInfo& info = get_type_info(type);
  if (info.family == TypeFamily::kNumeric) return append_numeric_key(output, value);
  append_byte(output, kValueTag);
  switch (info.family) {
    case TypeFamily::kFloat:
      return append_float(output, value.get_float());
    case TypeFamily::kString:
      if (is_search_type(type) && order.is_sort_key && !order.is_partition_key)
        return append_string(output, make_search_sort_key(type, value.get_string()));
      return append_string(output, value.get_string());
    case TypeFamily::kCaselessString:
      return append_string(output, map_to_lowercase(value.get_string(), Locale::kUnicode));
    case TypeFamily::kPaddedString:
      return append_string(output, ascii::trim_padding(value.get_string()));
    case TypeFamily::kInterval: {
      const Int128 span = get_interval_span(value.get_interval());
      append_integer(output, static_cast<std::int64_t>(span / kMicrosecondsPerDay));
      return append_integer(output, static_cast<std::int64_t>(span % kMicrosecondsPerDay));
    }
    case TypeFamily::kJsonb:
      // PostgreSQL sorts an empty top-level array before every other document.
      if (value.get_string() == "[]") return append_byte(output, kTerminator);
      return append_jsonb_key(output, value.get_string());
    case TypeFamily::kRange:
      return append_range_key(output, find_range_type(type)->subtype, value);
    case TypeFamily::kArray:
      for (const Value& element : value.get_elements()) {
        append_key_value(output, info.element_type, element, part_order);
      }
      // A sort key swaps the two terminators.
      return append_byte(
          output, value.is_zero_based() != order.is_sort_key ? kZeroBasedTerminator : kTerminator);
    case TypeFamily::kRecord:
      for (std::size_t index = 0; index < value.get_elements().size(); ++index) {
        const TypeId field_type = value.get_field_types()[index];
        if (!is_comparable_type(field_type)) throw_incomparable_field(field_type, index);
        append_integer(output, static_cast<std::int64_t>(field_type));
        append_key_value(output, field_type, value.get_elements()[index], part_order);
      }
      return append_byte(output, kTerminator);
    case TypeFamily::kInteger:
    case TypeFamily::kNumeric:
      HOLDFAST_UNREACHABLE();
  }
}

// Decodes ascending encodings whose bytes were XORed with a mask.
class KeyReader {
 public:
  KeyReader(std::string_view& input, std::uint8_t mask) : input_(input), mask_(mask) {}

  Value read_value(TypeId type) {
    if (consume_byte(kKeyNullFirst) || consume_byte(kKeyNullLast)) return {};
    const TypeInfo& info = get_type_info(type);
    if (info.family == TypeFamily::kInteger) return Value::from_integer(read_integer());
    if (info.family == TypeFamily::kNumeric) return read_numeric();
    read_byte();
    switch (info.family) {
      case TypeFamily::kFloat: {
        const std::uint64_t bits = read_big_endian(0, 8);
        return Value::from_float(
            std::bit_cast<double>((bits & kSignBit) != 0 ? bits & ~kSignBit : ~bits));
      }
      case TypeFamily::kInterval:
        return Value::from_interval(read_interval());
      case TypeFamily::kJsonb: {
        if (consume_byte(kTerminator)) return Value::from_string("[]");
        std::string json;
        read_jsonb(json);
        return Value::from_string(json);
      }
      case TypeFamily::kRange:
        return read_ranges(find_range_type(type)->subtype);
      case TypeFamily::kArray:
      case TypeFamily::kRecord:
        return read_list(info);
      default:
        return read_string();
    }
  }

 private:
  std::uint8_t read_byte() {
    if (input_.empty()) [[unlikely]]
      throw std::out_of_range("a key ends within a column");
    const auto byte = static_cast<std::uint8_t>(input_.front() ^ mask_);
    input_.remove_prefix(1);
    return byte;
  }

  bool consume_byte(std::uint8_t byte) {
    return ascii::consume_character(input_, static_cast<char>(byte ^ mask_));
  }

  std::uint64_t read_big_endian(std::uint64_t high_bits, int size) {
    while (size-- > 0) high_bits = high_bits << 8 | read_byte();
    return high_bits;
  }

  std::int64_t read_integer() {
    const int offset = read_byte() - kZeroTag;
    if (offset >= 0 && offset <= kMaxImmediate) return offset;
    return static_cast<std::int64_t>(offset < 0 ? read_big_endian(UINT64_MAX, -offset)
                                                : read_big_endian(0, offset - kMaxImmediate));
  }

  Value read_string() {
    const std::string_view encoded = input_.substr(0, input_.find(static_cast<char>(mask_)));
    if (mask_ == 0 && encoded.size() < input_.size() &&
        encoded.find(kEscape) == std::string_view::npos) {
      input_.remove_prefix(encoded.size() + 1);
      return Value::from_string(encoded);
    }
    std::string bytes;
    while (!consume_byte(kTerminator)) {
      append_byte(bytes, consume_byte(kEscape) ? read_byte() - 1 : read_byte());
    }
    return Value::from_string(bytes);
  }

  Value read_numeric() {
    const std::uint8_t tag = read_byte();
    if (tag == kZero) return make_numeric(0);
    if (tag == kNaN) return make_special_numeric(NumericClass::kNaN);
    if (tag == kNegativeInfinity) return make_special_numeric(NumericClass::kNegativeInfinity);
    if (tag == kPositiveInfinity) return make_special_numeric(NumericClass::kPositiveInfinity);
    KeyReader reader(input_, tag == kNegative ? mask_ ^ kInvertedMask : mask_);
    NumericDigits number{.is_negative = tag == kNegative};
    number.exponent = static_cast<int>(reader.read_integer());
    number.digits = reader.read_string().get_string();
    const int scale = std::max(static_cast<int>(number.digits.size()) - number.exponent, 0);
    return make_numeric_from_digits(number, scale);
  }

  // Fills the days first, then the months, then the microseconds.
  Interval read_interval() {
    const auto clamp_field = [](std::int64_t number) {
      return static_cast<std::int32_t>(std::clamp<std::int64_t>(number, INT32_MIN, INT32_MAX));
    };
    std::int64_t day_count = read_integer();
    Interval interval{.microseconds = read_integer(), .days = clamp_field(day_count)};
    day_count -= interval.days;
    interval.months = clamp_field(day_count / kDaysPerMonth);
    day_count -= interval.months * kDaysPerMonth;
    interval.microseconds += day_count * kMicrosecondsPerDay;
    return interval;
  }

  void read_jsonb(std::string& json) {
    check_stack_depth();
    const auto kind = static_cast<JsonKind>(read_integer());
    if (kind == JsonKind::kString) return append_json_string(json, read_string().get_string());
    if (kind == JsonKind::kNumber) return append_numeric(json, read_numeric());
    if (kind == JsonKind::kNull) {
      json.append("null");
    } else if (kind == JsonKind::kBoolean) {
      json.append(read_integer() != 0 ? "true" : "false");
    } else {
      JsonWriter writer(json, kind);
      for (std::int64_t member_count = read_integer(); member_count > 0; --member_count) {
        if (kind == JsonKind::kObject) {
          writer.begin_field(read_string().get_string());
        } else {
          writer.begin_element();
        }
        read_jsonb(json);
      }
      writer.finish_container();
    }
  }

  Value read_ranges(TypeId subtype) {
    RangeSet ranges;
    while (!consume_byte(kTerminator)) {
      Range& range = ranges.emplace_back();
      for (RangeBound* bound : {&range.lower, &range.upper}) {
        bound->value = read_value(subtype);
        bound->is_inclusive = (read_byte() != 0) != bound->is_lower;
      }
    }
    return encode_ranges(ranges);
  }

  Value read_list(const TypeInfo& info) {
    std::vector<Value> elements;
    std::vector<TypeId> field_types;
    while (!consume_byte(kTerminator)) {
      if (consume_byte(kZeroBasedTerminator))
        return Value::from_array(std::move(elements), /*is_zero_based=*/true);
      TypeId type = info.element_type;
      if (info.family == TypeFamily::kRecord) {
        type = field_types.emplace_back(static_cast<TypeId>(read_integer()));
      }
      elements.push_back(read_value(type));
    }
    return Value::from_record(std::move(elements), std::move(field_types));
  }

  std::string_view& input_;
  std::uint8_t mask_;
};

}  // namespace

void key_detail::append_general_value(std::string& output, TypeId type, const Value& value,
                                      KeyOrder order) {
  if (value.is_null())
    return append_byte(output, order.is_nulls_first ? kKeyNullFirst : kKeyNullLast);
  const std::size_t offset = output.size();
  if (value.get_kind() == Value::Kind::kInteger) {
    append_integer(output, value.get_integer());
  } else {
    append_ascending_value(output, type, value, order);
  }
  if (order.is_descending) invert_suffix(output, offset);
}

Value key_detail::read_general_value(std::string_view& input, TypeId type, KeyOrder order) {
  return KeyReader(input, order.is_descending ? kInvertedMask : 0).read_value(type);
}

std::optional<Value> try_read_key_value(std::string_view& input, TypeId type, KeyOrder order) {
  std::string_view remaining_input = input;
  try {
    Value value = key_detail::read_general_value(remaining_input, type, order);
    // A bound next to true or false is an integer, but not a Boolean value.
    if (type == TypeId::kBool && !value.is_null() && (value.get_integer() & ~1) != 0)
      return std::nullopt;
    input = remaining_input;
    return value;
  } catch (const std::out_of_range&) {
    return std::nullopt;
  }
}

bool is_key_decoding_exact(TypeId type) {
  const TypeInfo& info = get_type_info(type);
  if (info.family == TypeFamily::kArray) return is_key_decoding_exact(info.element_type);
  if (info.family == TypeFamily::kRange)
    return is_key_decoding_exact(find_range_type(type)->subtype);
  return info.family == TypeFamily::kInteger || info.family == TypeFamily::kString;
}

bool is_stored_key_order_exact(TypeId type) {
  return has_key_ranges(type) && (!is_array_type(type) || is_vector_type(type));
}

bool has_key_ranges(TypeId type) {
  if (is_array_type(type)) type = get_element_type(type);
  return !is_search_type(type) && !is_record_type(type);
}

}  // namespace holdfast::sql
