#pragma once

// The dictionary english_stem. Indexes hold its results, so they must never change.

#include <string>
#include <string_view>

namespace holdfast::sql {

// Both require a lowercase word.
bool is_english_stop_word(std::string_view word);
// Applies the Porter2 algorithm, as defined by Snowball 2.2.
std::string stem_english_word(const std::string& word);

}  // namespace holdfast::sql
