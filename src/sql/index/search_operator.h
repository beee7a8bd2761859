#pragma once

#include <cstdint>

namespace holdfast::sql {

// How a condition relates an index key, on the left, to a value.
enum class SearchOperator : std::uint8_t {
  kEquals,
  kOverlaps,  // For ranges, also adjacency.
  kContains,
  kContainedBy,
  kContainsElement,
  kHasKey,
  kHasAnyKey,
  kHasAllKeys,
  kMatches,  // LIKE, ILIKE or @@.
};

}  // namespace holdfast::sql
