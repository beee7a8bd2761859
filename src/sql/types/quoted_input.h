#pragma once

#include <algorithm>
#include <string_view>

namespace holdfast::sql {

// The input of a time or an interval ignores the quotes of a JSON string or an SQL literal.
inline std::string_view trim_quotes(std::string_view text) {
  constexpr std::string_view kIgnoredCharacters = " \t\n\v\f\r\"'";
  text.remove_prefix(std::min(text.find_first_not_of(kIgnoredCharacters), text.size()));
  return text.substr(0, text.find_last_not_of(kIgnoredCharacters) + 1);
}

}  // namespace holdfast::sql
