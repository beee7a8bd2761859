#include "sql/types/network.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>

#include "sql/types/ascii.h"
#include "sql/types/bytea.h"
#include "sql/types/type_codec.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using Bits = NetworkAddress::Bits;

constexpr char kBinaryIpv4Family = 2;
constexpr char kBinaryIpv6Family = 3;
constexpr std::size_t kMacAddressSize = 6;

std::string encode_bits(Bits bits, int bit_count) {
  std::string bytes;
  while ((bit_count -= 8) >= 0) bytes += static_cast<char>(bits >> bit_count);
  return bytes;
}

Bits decode_bits(std::string_view bytes) {
  Bits bits = 0;
  for (const char byte : bytes) bits = bits << 8 | static_cast<std::uint8_t>(byte);
  return bits;
}

// A cidr without a prefix length has that of its address class, if that covers the given octets.
int get_classful_prefix_length(std::string_view octets) {
  const auto first = static_cast<std::uint8_t>(octets.front());
  const int class_length = first >= 240   ? 32
                           : first >= 224 ? 8
                           : first >= 192 ? 24
                           : first >= 128 ? 16
                                          : 8;
  return octets == "\xE0" ? 4 : std::max(class_length, 8 * static_cast<int>(octets.size()));
}

std::optional<NetworkAddress> parse_address(TypeId type, std::string_view text) {
  std::optional<int> prefix_length;
  if (const std::size_t slash = text.find('/'); slash != std::string_view::npos) {
    prefix_length = ascii::parse_number<std::uint8_t>(text.substr(slash + 1));
    if (!prefix_length) return std::nullopt;
    text = text.substr(0, slash);
  }
  if (text.find(':') != std::string_view::npos) {
    std::string bytes(16, '\0');
    if (inet_pton(AF_INET6, std::string(text).c_str(), bytes.data()) != 1) return std::nullopt;
    return NetworkAddress{128, prefix_length.value_or(128), decode_bits(bytes)};
  }
  std::string octets;
  do {
    const auto octet = ascii::parse_number<std::uint8_t>(ascii::consume_digits(text));
    if (!octet || octets.size() == 4) return std::nullopt;
    octets += static_cast<char>(*octet);
  } while (ascii::consume_character(text, '.'));
  const bool is_cidr = type == TypeId::kCidr;
  const int length = prefix_length.value_or(is_cidr ? get_classful_prefix_length(octets) : 32);
  if (!text.empty() || (!is_cidr && length / 8 > std::ssize(octets))) return std::nullopt;
  octets.resize(4);
  return NetworkAddress{32, length, decode_bits(octets)};
}

Value parse_network_text(TypeId type, std::string_view text, const FormatSettings& /*settings*/) {
  const std::optional<NetworkAddress> address = parse_address(type, text);
  if (!address || address->prefix_length > address->bit_count) throw_invalid_input(type, text);
  if (type == TypeId::kCidr && address->bits != address->get_network_bits()) {
    throw SqlException({.sqlstate = sqlstate::kInvalidTextRepresentation,
                        .message = "invalid cidr value: " + quote_input(text),
                        .detail = "Value has bits set to right of mask."});
  }
  return encode_network_address(*address);
}

void append_network_text(std::string& output, TypeId type, const Value& value,
                         const FormatSettings& /*settings*/) {
  const NetworkAddress address = decode_network_address(value);
  output += format_host_address(address);
  if (type == TypeId::kCidr || address.prefix_length < address.bit_count) {
    ascii::append_integer(output += '/', address.prefix_length);
  }
}

Value read_binary_network(TypeId type, BinaryInput& input) {
  const char family = input.read_number<char>();
  input.require_format(family == kBinaryIpv4Family || family == kBinaryIpv6Family,
                       "invalid address family");
  NetworkAddress address{family == kBinaryIpv4Family ? 32 : 128, input.read_number<std::uint8_t>()};
  input.read_bytes(1);
  const auto size = input.read_number<std::uint8_t>();
  input.require_format(8 * size == address.bit_count && address.prefix_length <= address.bit_count,
                       "invalid length");
  address.bits = decode_bits(input.read_bytes(size));
  input.require_format(type != TypeId::kCidr || address.bits == address.get_network_bits(),
                       "bits set to right of mask");
  return encode_network_address(address);
}

void append_binary_network(std::string& output, TypeId type, const Value& value) {
  const NetworkAddress address = decode_network_address(value);
  output += address.bit_count == 32 ? kBinaryIpv4Family : kBinaryIpv6Family;
  for (const int field :
       {address.prefix_length, type == TypeId::kCidr ? 1 : 0, address.bit_count / 8}) {
    output += static_cast<char>(field);
  }
  output += encode_bits(address.bits, address.bit_count);
}

// Accepts 1, 2, 3 or 6 groups of hexadecimal digits with one kind of separator.
Value parse_mac_address(TypeId type, std::string_view text, const FormatSettings& /*settings*/) {
  const std::string_view input = ascii::trim_spaces(text);
  const std::size_t separator_index = input.find_first_of(":-.");
  const char separator = separator_index == std::string_view::npos ? ':' : input[separator_index];
  const auto group_count = static_cast<std::size_t>(std::ranges::count(input, separator)) + 1;
  if (separator == (group_count == 3 ? ':' : '.')) throw_invalid_input(type, text);
  std::string digits;
  std::string_view rest = input;
  do {
    const std::string_view group =
        ascii::consume_while(rest, [](char digit) { return ascii::get_hex_value(digit) >= 0; });
    const bool is_short = group_count == kMacAddressSize && group.size() == 1;
    if (!is_short && (group.size() * group_count != 2 * kMacAddressSize || group.size() % 2 != 0))
      throw_invalid_input(type, text);
    digits.append(is_short ? "0" : "").append(group);
  } while (ascii::consume_character(rest, separator));
  if (!rest.empty()) throw_invalid_input(type, text);
  return Value::from_string(decode_hex(digits));
}

void append_mac_address(std::string& output, TypeId /*type*/, const Value& value,
                        const FormatSettings& /*settings*/) {
  for (std::size_t index = 0; index < kMacAddressSize; ++index) {
    if (index > 0) output += ':';
    ascii::append_hex(output, value.get_string().substr(index, 1));
  }
}

}  // namespace

NetworkAddress decode_network_address(const Value& value) {
  const std::string_view bytes = value.get_string();
  const std::size_t size = static_cast<std::uint8_t>(bytes.front());
  return {static_cast<int>(8 * size), static_cast<std::uint8_t>(bytes[size + 1]),
          decode_bits(bytes.substr(size + 2))};
}

Value encode_network_address(const NetworkAddress& address) {
  std::string bytes(1, static_cast<char>(address.bit_count / 8));
  bytes += encode_bits(address.get_network_bits(), address.bit_count);
  bytes += static_cast<char>(address.prefix_length);
  return Value::from_string(bytes + encode_bits(address.bits, address.bit_count));
}

std::string format_host_address(const NetworkAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(address.bit_count == 32 ? AF_INET : AF_INET6,
                   encode_bits(address.bits, address.bit_count).data(), text.data(), text.size());
}

const TypeCodec kNetworkCodec{parse_network_text, append_network_text, read_binary_network,
                              append_binary_network};
const TypeCodec kMacAddressCodec{
    parse_mac_address, append_mac_address,
    [](TypeId, BinaryInput& input) {
      return Value::from_string(input.read_bytes(kMacAddressSize));
    },
    [](std::string& output, TypeId, const Value& value) { output += value.get_string(); }};

}  // namespace holdfast::sql
