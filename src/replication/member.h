#pragma once

#include <cstdint>
#include <string>

namespace holdfast {

// Random, and new whenever a node starts or discards its volatile state.
enum class Incarnation : std::uint64_t {};
// Random, and chosen when a pair is created. It tells the data of different clusters apart.
enum class DataId : std::uint64_t {};

// One incarnation of a node.
struct Member {
  std::string node_name;
  Incarnation incarnation{};

  friend bool operator==(const Member&, const Member&) = default;
};

}  // namespace holdfast
