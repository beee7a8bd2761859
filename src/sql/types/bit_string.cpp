#include "sql/types/bit_string.h"

#include "sql/types/ascii.h"
#include "sql/types/type_codec.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

void append_bits(std::string& bits, int number, int bit_count) {
  while (bit_count-- > 0) bits += (number >> bit_count & 1) != 0 ? '1' : '0';
}

Value parse_bit_string(TypeId /*type*/, std::string_view text, const FormatSettings& /*settings*/) {
  const char prefix = text.empty() ? '0' : ascii::to_lower(text.front());
  if (prefix == 'x' || prefix == 'b') text.remove_prefix(1);
  const int digit_width = prefix == 'x' ? 4 : 1;
  check_value_size(text.size() * digit_width);
  std::string bits;
  for (; !text.empty(); text.remove_prefix(1)) {
    const int digit = ascii::get_hex_value(text.front());
    if (digit < 0 || digit >> digit_width != 0) {
      throw_formatted_error(sqlstate::kInvalidTextRepresentation, "\"{}\" is not a valid {} digit",
                            get_character_prefix(text, 1),
                            prefix == 'x' ? "hexadecimal" : "binary");
    }
    append_bits(bits, digit, digit_width);
  }
  return Value::from_string(bits);
}

void append_bit_string(std::string& output, TypeId /*type*/, const Value& value,
                       const FormatSettings& /*settings*/) {
  output += value.get_string();
}

Value read_binary_bits(TypeId /*type*/, BinaryInput& input) {
  const std::size_t length = input.read_number<std::uint32_t>();
  check_value_size(length);
  std::string bits;
  for (const char byte : input.read_bytes((length + 7) / 8)) append_bits(bits, byte, 8);
  bits.resize(length);
  return Value::from_string(bits);
}

void append_binary_bits(std::string& output, TypeId /*type*/, const Value& value) {
  const std::string_view bits = value.get_string();
  append_big_endian(output, std::ssize(bits), 4);
  for (std::size_t index = 0; index < bits.size(); ++index) {
    if (index % 8 == 0) output += '\0';
    if (bits[index] == '1') output.back() = static_cast<char>(output.back() | 0x80 >> index % 8);
  }
}

}  // namespace

Value apply_bit_length(TypeId type, std::size_t length, const Value& value, bool is_explicit_cast) {
  const std::size_t size = value.get_string().size();
  if (size == length || (size < length && type == TypeId::kVarbit)) return value;
  if (!is_explicit_cast && type == TypeId::kVarbit) {
    throw_formatted_error(sqlstate::kStringDataRightTruncation,
                          "bit string too long for type bit varying({})", length);
  }
  if (!is_explicit_cast) {
    throw_formatted_error(sqlstate::kStringDataLengthMismatch,
                          "bit string length {} does not match type bit({})", size, length);
  }
  std::string bits(value.get_string());
  bits.resize(length, '0');
  return Value::from_string(bits);
}

const TypeCodec kBitStringCodec{parse_bit_string, append_bit_string, read_binary_bits,
                                append_binary_bits};

}  // namespace holdfast::sql
