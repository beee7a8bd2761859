#pragma once

// The client ids of the successive serving processes of one gateway. A process resends the requests
// of its predecessor, whose own transmissions may arrive later. The ids tell a node which is newer.
//
// From the highest bit, such an id has a generation (12 bits), the gateway's random lineage (40
// bits) and a serial number (12 bits). Two random ids have the same lineage with probability 2^-40.

#include <cstdint>

#include "common/ids.h"

namespace holdfast {

inline constexpr std::uint64_t kClientLineageMask = 0x000F'FFFF'FFFF'F000;
inline constexpr std::uint64_t kClientSerialMask = 0xFFF;
inline constexpr int kClientGenerationShift = 52;

// Excess bits of each argument are ignored.
constexpr ClientId make_lineage_client_id(std::uint64_t lineage, std::uint64_t generation,
                                          std::uint64_t serial_number) {
  return ClientId{generation << kClientGenerationShift | (lineage & kClientLineageMask) |
                  (serial_number & kClientSerialMask)};
}

// Returns whether `sender` belongs to an earlier process of the gateway of `owner`.
constexpr bool is_superseded_client(ClientId sender, ClientId owner) {
  const std::uint64_t difference =
      (to_integer(sender) & ~kClientSerialMask) - (to_integer(owner) & ~kClientSerialMask);
  // The generation wraps around.
  return (difference & kClientLineageMask) == 0 && static_cast<std::int64_t>(difference) < 0;
}

}  // namespace holdfast
