#pragma once

// The versions of what processes send and store. A process refuses a peer of another version.

#include <cstdint>

namespace holdfast {

struct VersionSupport {
  [[nodiscard]] constexpr bool can_read(std::uint32_t version) const {
    return min_readable <= version && version <= max_readable;
  }

  std::uint32_t written;
  std::uint32_t min_readable;
  std::uint32_t max_readable;
};

// The handshake, and the messages between clients and nodes.
inline constexpr std::uint32_t kProtocolVersion = 2;
// The data that nodes store and also send to each other: frames, their records, and checkpoints.
inline constexpr VersionSupport kFormatVersions{2, 1, 2};
// Everything on a node's peer port: peer messages, the mirror stream and administrative requests.
// That includes frames and checkpoints, so a new format version needs a new version here too.
inline constexpr std::uint32_t kReplicationVersion = 6;

}  // namespace holdfast
