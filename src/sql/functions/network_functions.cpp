#include <algorithm>
#include <functional>

#include "sql/functions/builtin_functions.h"
#include "sql/types/network.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using Bits = NetworkAddress::Bits;

Value make_host(const NetworkAddress& address, Bits bits) {
  return encode_network_address({address.bit_count, address.bit_count, bits});
}

Value encode_network_part(NetworkAddress address) {
  address.bits = address.get_network_bits();
  return encode_network_address(address);
}

Value get_network_part(const Value& value) {
  return encode_network_part(decode_network_address(value));
}

std::string format_with_prefix_length(const Value& value) {
  return format_text_value(kCidr, value, {});
}

// Tests the prefix lengths with `Predicate`, if one network contains the other.
template <typename Predicate>
bool test_nesting(const Value& left_value, const Value& right_value) {
  const NetworkAddress left = decode_network_address(left_value);
  const NetworkAddress right = decode_network_address(right_value);
  return left.bit_count == right.bit_count &&
         Predicate()(left.prefix_length, right.prefix_length) &&
         ((left.bits ^ right.bits) & ~(left.get_host_mask() | right.get_host_mask())) == 0;
}

std::pair<NetworkAddress, NetworkAddress> decode_same_family(const Value& left,
                                                             const Value& right) {
  const std::pair addresses(decode_network_address(left), decode_network_address(right));
  if (addresses.first.bit_count == addresses.second.bit_count) return addresses;
  throw_sql_error(sqlstate::kInvalidParameterValue,
                  "cannot combine addresses from different families");
}

template <typename Operation>
Value combine_bits(const Value& left_value, const Value& right_value) {
  const auto [left, right] = decode_same_family(left_value, right_value);
  return encode_network_address({left.bit_count, std::max(left.prefix_length, right.prefix_length),
                                 Operation()(left.bits, right.bits)});
}

[[noreturn]] void throw_result_out_of_range() {
  throw_sql_error(sqlstate::kNumericValueOutOfRange, "result is out of range");
}

template <int kSign>
Value add_offset(const Value& value, std::int64_t operand) {
  NetworkAddress address = decode_network_address(value);
  const __int128_t offset = __int128_t{operand} * kSign;
  const Bits sum = address.bits + static_cast<Bits>(offset);
  if ((sum < address.bits) != (offset < 0) || sum > address.get_full_mask())
    throw_result_out_of_range();
  address.bits = sum;
  return encode_network_address(address);
}

std::int64_t subtract_addresses(const Value& left_value, const Value& right_value) {
  const auto [left, right] = decode_same_family(left_value, right_value);
  std::int64_t difference = 0;
  if (__builtin_sub_overflow(left.bits, right.bits, &difference)) throw_result_out_of_range();
  return difference;
}

Value set_prefix_length(const Value& value, std::int64_t length, const CallContext& context) {
  NetworkAddress address = decode_network_address(value);
  if (length < -1 || length > address.bit_count) {
    throw_formatted_error(sqlstate::kInvalidParameterValue, "invalid mask length: {}", length);
  }
  address.prefix_length = length < 0 ? address.bit_count : static_cast<int>(length);
  return context.result_type == kCidr ? encode_network_part(address)
                                      : encode_network_address(address);
}

Value merge_networks(const Value& left_value, const Value& right_value) {
  auto [result, other] = decode_same_family(left_value, right_value);
  result.prefix_length = std::min(result.prefix_length, other.prefix_length);
  while ((result.bits ^ other.bits) > result.get_host_mask()) --result.prefix_length;
  return encode_network_part(result);
}

void add_operators(FunctionBuilder& builder) {
  builder.add_operator("<<", {kInet, kInet}, kBool, call_adapted<test_nesting<std::greater<>>>);
  builder.add_operator("<<=", {kInet, kInet}, kBool,
                       call_adapted<test_nesting<std::greater_equal<>>>);
  builder.add_operator(">>", {kInet, kInet}, kBool, call_adapted<test_nesting<std::less<>>>);
  builder.add_operator(">>=", {kInet, kInet}, kBool, call_adapted<test_nesting<std::less_equal<>>>);
  builder.add_operator("&&", {kInet, kInet}, kBool, [](const Value& left, const Value& right) {
    return test_nesting<std::less<>>(left, right) ||
           test_nesting<std::greater_equal<>>(left, right);
  });
  builder.add_operator("&", {kInet, kInet}, kInet, call_adapted<combine_bits<std::bit_and<>>>);
  builder.add_operator("|", {kInet, kInet}, kInet, call_adapted<combine_bits<std::bit_or<>>>);
  builder.add_operator("~", {kInet}, kInet, [](const Value& value) {
    NetworkAddress address = decode_network_address(value);
    address.bits ^= address.get_full_mask();
    return encode_network_address(address);
  });
  builder.add_operator("+", {kInet, kInt8}, kInet, call_adapted<add_offset<1>>);
  builder.add_operator("+", {kInt8, kInet}, kInet, call_commuted<call_adapted<add_offset<1>>>);
  builder.add_operator("-", {kInet, kInt8}, kInet, call_adapted<add_offset<-1>>);
  builder.add_operator("-", {kInet, kInet}, kInt8, call_adapted<subtract_addresses>);
}

}  // namespace

void add_network_functions(FunctionBuilder& builder) {
  add_operators(builder);
  builder.add_cast(kCidr, kInet, CastContext::kImplicit);
  builder.add_cast(kInet, kCidr, CastContext::kAssignment, call_adapted<get_network_part>);
  for (const TypeId type : {kText, kVarchar, kBpchar}) {
    builder.add_cast(kInet, type, CastContext::kAssignment,
                     call_adapted<format_with_prefix_length>);
  }
  builder.add_function("host", {kInet}, kText, [](const Value& value) {
    return format_host_address(decode_network_address(value));
  });
  builder.add_function("family", {kInet}, kInt4, [](const Value& value) {
    return decode_network_address(value).bit_count == 32 ? 4 : 6;
  });
  builder.add_function("masklen", {kInet}, kInt4, [](const Value& value) {
    return decode_network_address(value).prefix_length;
  });
  builder.add_function("network", {kInet}, kCidr, call_adapted<get_network_part>);
  builder.add_function("broadcast", {kInet}, kInet, [](const Value& value) {
    NetworkAddress address = decode_network_address(value);
    address.bits |= address.get_host_mask();
    return encode_network_address(address);
  });
  builder.add_function("hostmask", {kInet}, kInet, [](const Value& value) {
    const NetworkAddress address = decode_network_address(value);
    return make_host(address, address.get_host_mask());
  });
  builder.add_function("netmask", {kInet}, kInet, [](const Value& value) {
    const NetworkAddress address = decode_network_address(value);
    return make_host(address, address.get_full_mask() ^ address.get_host_mask());
  });
  for (const TypeId type : {kInet, kCidr}) {
    builder.add_function("set_masklen", {type, kInt4}, type, call_adapted<set_prefix_length>);
  }
  builder.add_function("inet_merge", {kInet, kInet}, kCidr, call_adapted<merge_networks>);
  builder.add_function(
      "inet_same_family", {kInet, kInet}, kBool,
      [](std::string_view left, std::string_view right) { return left.size() == right.size(); });
}

}  // namespace holdfast::sql
