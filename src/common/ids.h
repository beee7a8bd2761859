#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <type_traits>

namespace holdfast {

// Incremented by every change of a pair's configuration record.
enum class Epoch : std::uint64_t {};
// Sequence number of a frame in the mirror stream. The first frame has LSN 1.
enum class Lsn : std::uint64_t {};
// Identifies a B+tree. Never reused.
enum class TreeId : std::uint32_t {};
// Identifies a session within a pair; clients see it as the backend process id.
enum class SessionId : std::uint32_t {};
// Identifies an instance of the client library. Random, and constant across its reconnects.
enum class ClientId : std::uint64_t {};
// Numbers the requests of one session, from 1.
enum class SequenceNumber : std::uint64_t {};

using SessionToken = std::array<std::uint8_t, 16>;

// Identifies a frame. Two nodes that hold the same position hold the same stream up to it.
struct Position {
  Epoch epoch{};
  Lsn lsn{};

  friend auto operator<=>(const Position&, const Position&) = default;
};

template <typename Enum>
  requires std::is_enum_v<Enum>
constexpr std::underlying_type_t<Enum> to_integer(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

template <typename Id>
constexpr Id get_successor(Id id) {
  return Id{to_integer(id) + 1};
}

template <typename Id>
constexpr Id get_predecessor(Id id) {
  return Id{to_integer(id) - 1};
}

}  // namespace holdfast
