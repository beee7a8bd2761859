#pragma once

// The versions that processes check when they connect. A process announces the version that it
// writes, and refuses a peer whose version it cannot read.
//
// So a change reaches a running fleet in two rolling restarts: the first installs a release that
// reads the new version but still writes the old one, and the second starts writing the new one. At
// every moment each process can read all others, and the first step can be rolled back.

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
inline constexpr VersionSupport kProtocolVersions{1, 1, 1};
// The data that nodes store and also send to each other: frames, their records, and checkpoints.
inline constexpr VersionSupport kFormatVersions{2, 1, 2};
// Everything on a node's peer port: peer messages, the mirror stream and administrative requests.
// That includes frames and checkpoints, so a new format version needs a new version here too.
inline constexpr VersionSupport kReplicationVersions{4, 4, 4};

}  // namespace holdfast
