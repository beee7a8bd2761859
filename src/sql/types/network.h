#pragma once

#include <string>

#include "sql/types/value.h"

namespace holdfast::sql {

// An inet or a cidr. Its Value is a string that sorts as PostgreSQL's values do: the address size,
// the network part, the prefix length and the address. A macaddr is a string of 6 bytes.
struct NetworkAddress {
  using Bits = __uint128_t;

  int bit_count = 32;  // 32 or 128.
  int prefix_length = 32;
  Bits bits = 0;

  [[nodiscard]] Bits get_full_mask() const { return ~Bits{0} >> (128 - bit_count); }
  [[nodiscard]] Bits get_host_mask() const {
    return prefix_length == 128 ? 0 : get_full_mask() >> prefix_length;
  }
  [[nodiscard]] Bits get_network_bits() const { return bits & ~get_host_mask(); }
};

NetworkAddress decode_network_address(const Value& value);
Value encode_network_address(const NetworkAddress& address);
// Omits the prefix length.
std::string format_host_address(const NetworkAddress& address);

}  // namespace holdfast::sql
