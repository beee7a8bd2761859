// Bit strings, and the bits and bytes of a bytea.

#include <algorithm>
#include <bit>
#include <functional>

#include "sql/functions/builtin_functions.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

template <typename Operation>
std::string combine_bits(std::string_view left, std::string_view right) {
  if (left.size() != right.size()) {
    throw_formatted_error(sqlstate::kStringDataLengthMismatch,
                          "cannot combine bit strings of sizes {} and {}", left.size(),
                          right.size());
  }
  std::string result(left);
  std::ranges::transform(left, right, result.begin(), [](char first, char second) {
    return Operation()(first == '1', second == '1') ? '1' : '0';
  });
  return result;
}

template <int kSign>
std::string shift_bits(std::string_view bits, std::int64_t distance) {
  std::string result(bits.size(), '0');
  const std::size_t count = std::min<std::size_t>(std::abs(distance), bits.size());
  const bool is_left = distance * kSign > 0;
  bits.copy(result.data() + (is_left ? 0 : count), bits.size() - count, is_left ? count : 0);
  return result;
}

std::size_t check_index(std::int64_t index, std::size_t size) {
  if (index >= 0 && std::cmp_less(index, size)) return static_cast<std::size_t>(index);
  throw_formatted_error(sqlstate::kArraySubscriptError, "index {} out of valid range, 0..{}", index,
                        static_cast<std::int64_t>(size) - 1);
}

bool check_bit(std::int64_t bit) {
  if (bit != 0 && bit != 1)
    throw_sql_error(sqlstate::kInvalidParameterValue, "new bit must be 0 or 1");
  return bit == 1;
}

std::int64_t convert_to_integer(std::string_view bits, const CallContext& context) {
  if (bits.size() > (context.result_type == kInt4 ? 32 : 64))
    throw_out_of_range(context.result_type);
  std::uint64_t number = 0;
  for (const char bit : bits) number = 2 * number + (bit == '1' ? 1 : 0);
  return context.result_type == kInt4 ? static_cast<std::int32_t>(number)
                                      : static_cast<std::int64_t>(number);
}

// Keeps the lowest bits, and extends the sign.
std::string convert_to_bits(std::int64_t number, std::int64_t length) {
  check_value_size(static_cast<std::size_t>(length = std::max<std::int64_t>(length, 1)));
  std::string bits;
  while (length-- > 0) bits += (number >> std::min<std::int64_t>(length, 63) & 1) != 0 ? '1' : '0';
  return bits;
}

void add_bytea_functions(FunctionBuilder& builder) {
  builder.add_function("get_byte", {kBytea, kInt4}, kInt4,
                       [](std::string_view bytes, std::int64_t index) {
                         return static_cast<std::uint8_t>(bytes[check_index(index, bytes.size())]);
                       });
  builder.add_function("set_byte", {kBytea, kInt4, kInt4}, kBytea,
                       [](std::string_view bytes, std::int64_t index, std::int64_t byte) {
                         return std::string(std::string(bytes).replace(
                             check_index(index, bytes.size()), 1, 1, static_cast<char>(byte)));
                       });
  builder.add_function("get_bit", {kBytea, kInt8}, kInt4,
                       [](std::string_view bytes, std::int64_t index) {
                         return bytes[check_index(index, 8 * bytes.size()) / 8] >> index % 8 & 1;
                       });
  builder.add_function(
      "set_bit", {kBytea, kInt8, kInt4}, kBytea,
      [](std::string_view bytes, std::int64_t index, std::int64_t bit) {
        std::string result(bytes);
        char& byte = result[check_index(index, 8 * bytes.size()) / 8];
        byte = static_cast<char>(check_bit(bit) ? byte | 1 << index % 8 : byte & ~(1 << index % 8));
        return result;
      });
  builder.add_function("bit_count", {kBytea}, kInt8, [](std::string_view bytes) {
    std::int64_t count = 0;
    for (const char byte : bytes) count += std::popcount(static_cast<std::uint8_t>(byte));
    return count;
  });
}

}  // namespace

void add_bit_functions(FunctionBuilder& builder) {
  add_bytea_functions(builder);
  builder.add_cast(kBit, kVarbit, CastContext::kImplicit);
  builder.add_cast(kVarbit, kBit, CastContext::kImplicit);
  for (const TypeId type : {kInt4, kInt8}) {
    builder.add_cast(kBit, type, CastContext::kExplicit, call_adapted<convert_to_integer>);
    builder.add_cast(type, kBit, CastContext::kExplicit,
                     [](std::int64_t number) { return convert_to_bits(number, 1); });
    builder.add_function("bit", {type, kInt4}, kBit, call_adapted<convert_to_bits>);
  }
  builder.add_operator("&", {kBit, kBit}, kBit, call_adapted<combine_bits<std::logical_and<>>>);
  builder.add_operator("|", {kBit, kBit}, kBit, call_adapted<combine_bits<std::logical_or<>>>);
  builder.add_operator("#", {kBit, kBit}, kBit, call_adapted<combine_bits<std::not_equal_to<>>>);
  builder.add_operator("~", {kBit}, kBit, [](std::string_view bits) {
    return combine_bits<std::not_equal_to<>>(bits, std::string(bits.size(), '1'));
  });
  builder.add_operator("<<", {kBit, kInt4}, kBit, call_adapted<shift_bits<1>>);
  builder.add_operator(">>", {kBit, kInt4}, kBit, call_adapted<shift_bits<-1>>);
  for (const std::string_view name : {"length", "bit_length"}) {
    builder.add_function(name, {kBit}, kInt4, [](std::string_view bits) { return bits.size(); });
  }
  builder.add_function("octet_length", {kBit}, kInt4,
                       [](std::string_view bits) { return (bits.size() + 7) / 8; });
  builder.add_function("bit_count", {kBit}, kInt8,
                       [](std::string_view bits) { return std::ranges::count(bits, '1'); });
  builder.add_function("get_bit", {kBit, kInt4}, kInt4,
                       [](std::string_view bits, std::int64_t index) {
                         return bits[check_index(index, bits.size())] - '0';
                       });
  builder.add_function("set_bit", {kBit, kInt4, kInt4}, kBit,
                       [](std::string_view bits, std::int64_t index, std::int64_t bit) {
                         std::string result(bits);
                         char& digit = result[check_index(index, bits.size())];
                         digit = check_bit(bit) ? '1' : '0';
                         return result;
                       });
}

}  // namespace holdfast::sql
