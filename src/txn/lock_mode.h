#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/ids.h"

namespace holdfast {

// PostgreSQL's lock modes. The four row modes are aliases with the same conflicts as there.
enum class LockMode : std::uint8_t {
  kAccessShare,
  kRowShare,
  kRowExclusive,
  kShareUpdateExclusive,
  kShare,
  kShareRowExclusive,
  kExclusive,
  kAccessExclusive,

  kForKeyShare = kAccessShare,
  kForShare = kRowShare,
  kForNoKeyUpdate = kExclusive,
  kForUpdate = kAccessExclusive,
};

inline constexpr std::size_t kLockModeCount = 8;

// Bit N of the result is set if `mode` conflicts with the mode of value N.
constexpr unsigned get_conflict_mask(LockMode mode) {
  constexpr std::array<unsigned, kLockModeCount> kMasks = {0b10000000, 0b11000000, 0b11110000,
                                                           0b11111000, 0b11101100, 0b11111100,
                                                           0b11111110, 0b11111111};
  return kMasks[to_integer(mode)];
}

// Returns whether holding `held_mode` excludes everything that `requested_mode` would.
constexpr bool is_at_least(LockMode held_mode, LockMode requested_mode) {
  return (get_conflict_mask(requested_mode) & ~get_conflict_mask(held_mode)) == 0;
}

enum class LockScope : std::uint8_t {
  kTransaction,  // Held until the transaction ends or rolls back to an earlier savepoint.
  kSession,      // Held until released or until the session ends.
};

enum class WaitPolicy : std::uint8_t { kWait, kNoWait };

}  // namespace holdfast
