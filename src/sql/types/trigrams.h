#pragma once

// The trigrams of pg_trgm: each lowercase word is padded with two spaces in front and one behind.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::sql {

// Three code points of 21 bits.
using Trigram = std::uint64_t;

// Returns the trigrams of `text` in their order, with duplicates.
std::vector<Trigram> list_trigrams(std::string_view text);
// Returns trigrams that every text has that matches the LIKE or ILIKE `pattern`.
std::vector<Trigram> list_pattern_trigrams(std::string_view pattern);
std::vector<Trigram> sort_distinct_trigrams(std::vector<Trigram> trigrams);
std::string format_trigram(Trigram trigram);

}  // namespace holdfast::sql
