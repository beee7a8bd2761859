#pragma once

#include <cstdint>
#include <string>

namespace holdfast {

// Random, and new whenever a node starts or discards its volatile state.
enum class Incarnation : std::uint64_t {};
// Random, and chosen when a pair is created. It tells the data of different clusters apart.
enum class DataId : std::uint64_t {};

// Random, and kept in a node's tmpfs. It survives a crash of the process, but not a reboot, a copy
// of the disk or the restore of a snapshot. 0 means unknown.
enum class ContinuityId : std::uint64_t {};

// Hashes of two resources that only one process at a time can hold. A node that holds one of a
// member's therefore knows that the member's process has ended. Zero means unknown.
struct ExclusiveResources {
  [[nodiscard]] bool has_other_hardware(const ExclusiveResources& other) const {
    return hardware_id != 0 && other.hardware_id != 0 && hardware_id != other.hardware_id;
  }

  std::uint64_t directory_id = 0;  // The locked data directory. A copy of it has another id.
  std::uint64_t socket_id = 0;     // The bound peer address. A reboot changes the id.
  // The configured peer address. A block-level clone has the directory_id of the original, so that
  // counts only together with this.
  std::uint64_t address_id = 0;
  // The machine's hardware UUID. directory_id does not count if two known ones differ.
  std::uint64_t hardware_id = 0;

  friend bool operator==(const ExclusiveResources&, const ExclusiveResources&) = default;
};

// One incarnation of a node.
struct Member {
  std::string node_name;
  Incarnation incarnation{};
  ExclusiveResources resources;
  ContinuityId continuity_id{};

  friend bool operator==(const Member& left, const Member& right) {
    return left.incarnation == right.incarnation && left.node_name == right.node_name;
  }
};

}  // namespace holdfast
