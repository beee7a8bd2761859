#include "sql/types/type_modifier.h"

#include "sql/types/ascii.h"
#include "sql/types/bit_string.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/type_info.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"
#include "sql/types/zoned_time.h"

namespace holdfast::sql {
namespace {

Value apply_length_modifier(TypeId type, TypeModifier modifier, const Value& value,
                            bool is_explicit_cast) {
  const auto length = static_cast<std::size_t>(unpack_length_modifier(modifier));
  const std::string_view text = value.get_string();
  const std::string_view prefix = get_character_prefix(text, length);
  if (prefix.size() < text.size()) {
    if (!is_explicit_cast && ascii::trim_padding(text).size() > prefix.size()) {
      throw_formatted_error(sqlstate::kStringDataRightTruncation, "value too long for type {}",
                            format_type_name(type, modifier));
    }
    return Value::from_string(prefix);
  }
  if (type == TypeId::kVarchar) return value;
  const std::size_t padding_size = length - count_characters(text);
  if (padding_size == 0) return value;
  return Value::from_string(std::string(text).append(padding_size, ' '));
}

Value apply_numeric_modifier(NumericModifier modifier, const Value& value) {
  const NumericClass numeric_class = classify_numeric(value);
  if (numeric_class == NumericClass::kNaN) return value;
  const std::int32_t max_exponent = modifier.precision - modifier.scale;
  if (numeric_class == NumericClass::kFinite) {
    Value rounded = round_numeric(value, modifier.scale);
    if (get_numeric_sign(rounded) == 0 || get_numeric_exponent(rounded) <= max_exponent) {
      return rounded;
    }
  }
  throw SqlException({.sqlstate = sqlstate::kNumericValueOutOfRange,
                      .message = "numeric field overflow",
                      .detail = fmt::format("A field with precision {}, scale {} must round to an "
                                            "absolute value less than 10^{}.",
                                            modifier.precision, modifier.scale, max_exponent)});
}

}  // namespace

std::optional<Value> parse_by_modifier(TypeId type, TypeModifier modifier, std::string_view text) {
  if (modifier == kNoTypeModifier) return std::nullopt;
  if (type == TypeId::kInterval) return Value::from_interval(parse_interval(text, modifier));
  if (!is_array_type(type) || get_element_type(type) != TypeId::kInterval) return std::nullopt;
  const Value texts = parse_text_value(TypeId::kTextArray, text, {});
  std::vector<Value> elements;
  for (const Value& element : texts.get_elements()) {
    elements.push_back(element.is_null()
                           ? Value()
                           : Value::from_interval(parse_interval(element.get_string(), modifier)));
  }
  return Value::from_array(std::move(elements), texts.is_zero_based());
}

Value apply_type_modifier(TypeId type, TypeModifier modifier, const Value& value,
                          bool is_explicit_cast) {
  if (modifier < 0 || value.is_null()) return value;
  switch (type) {
    case TypeId::kBpchar:
    case TypeId::kVarchar:
      return apply_length_modifier(type, modifier, value, is_explicit_cast);
    case TypeId::kBit:
    case TypeId::kVarbit:
      return apply_bit_length(type, static_cast<std::size_t>(modifier), value, is_explicit_cast);
    case TypeId::kNumeric:
      return apply_numeric_modifier(unpack_numeric_modifier(modifier), value);
    case TypeId::kTimeTz: {
      const auto [time, offset] = decode_zoned_time(value);
      return encode_zoned_time({round_microseconds(time, modifier), offset});
    }
    case TypeId::kTime:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      if (!is_finite_timestamp(value.get_integer())) return value;
      return Value::from_integer(round_microseconds(value.get_integer(), modifier));
    case TypeId::kInterval:
      return Value::from_interval(apply_interval_modifier(value.get_interval(), modifier));
    default:
      break;
  }
  if (!is_array_type(type)) return value;
  std::vector<Value> elements;
  std::size_t heap_size = 0;
  for (const Value& element : value.get_elements()) {
    elements.push_back(
        apply_type_modifier(get_element_type(type), modifier, element, is_explicit_cast));
    check_value_size(heap_size += elements.back().get_heap_size());
  }
  return Value::from_array(std::move(elements), value.is_zero_based());
}

bool is_widening_modifier(TypeId type, TypeModifier old_modifier, TypeModifier new_modifier) {
  if (new_modifier == kNoTypeModifier || new_modifier == old_modifier) return true;
  if (old_modifier == kNoTypeModifier) return false;
  switch (type) {
    case TypeId::kNumeric: {
      const NumericModifier old_numeric = unpack_numeric_modifier(old_modifier);
      const NumericModifier new_numeric = unpack_numeric_modifier(new_modifier);
      return new_numeric.scale == old_numeric.scale &&
             new_numeric.precision > old_numeric.precision;
    }
    case TypeId::kVarchar:
    case TypeId::kTime:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      return new_modifier > old_modifier;
    default:
      return false;
  }
}

}  // namespace holdfast::sql
