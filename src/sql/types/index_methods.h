#pragma once

// PostgreSQL's index access methods. Every index is a B+tree: see index/README.md.
//
// The enumerations are stored in the catalog. Never change or reuse a number.

#include <array>
#include <cstdint>
#include <string_view>

namespace holdfast::sql {

enum class IndexMethod : std::uint8_t {
  kBtree = 0,
  kHash = 1,
  kGist = 2,
  kGin = 3,
  kBrin = 4,
  kSpGist = 5
};

// These two are indexed by IndexMethod.
inline constexpr auto kIndexMethodNames =
    std::to_array<std::string_view>({"btree", "hash", "gist", "gin", "brin", "spgist"});
inline constexpr std::array kIndexMethodOids = {403, 405, 783, 2742, 3580, 4000};

// How the entries of an index hold one key.
enum class KeyStrategy : std::uint8_t {
  kOrdered = 0,
  kInterval = 1,  // The range that an overlap search uses.
  kTested = 2,    // It follows the other keys, so it cannot narrow a search.
  // The tokens of an inverted index.
  kWholeValue = 3,
  kElements = 4,
  kJsonKeysAndPaths = 5,
  kJsonPaths = 6,
  kTrigrams = 7,
  kLexemes = 8,
};

enum class ExclusionOperator : std::uint8_t {
  kNone = 0,
  kEqual = 1,
  kNotEqual = 2,
  kOverlaps = 3,
  kAdjacent = 4
};

// Indexed by ExclusionOperator.
inline constexpr auto kExclusionOperatorNames =
    std::to_array<std::string_view>({"", "=", "<>", "&&", "-|-"});

}  // namespace holdfast::sql
