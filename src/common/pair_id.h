#pragma once

#include <cstdint>

namespace holdfast {

// Identifies a pair from its creation to its deletion. Random, and never 0.
enum class PairId : std::uint64_t {};

// Incremented by each rename of a pair.
enum class NameVersion : std::uint64_t {};

}  // namespace holdfast
