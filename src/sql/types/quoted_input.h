#pragma once

#include <algorithm>
#include <string_view>

namespace holdfast::sql {

// The input of a time or an interval ignores these around its fields, and so the quotes of a JSON
// string or an SQL literal. They are white space, and all punctuation but the signs and the point.
inline constexpr std::string_view kFieldSeparators = " \t\n\v\f\r!\"#$%&'()*,/:;<=>?@[\\]^_`{|}~";

inline void skip_field_separators(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(kFieldSeparators), text.size()));
}

// Keeps a final colon, slash or underscore, which the last field may contain.
inline std::string_view trim_field_separators(std::string_view text) {
  skip_field_separators(text);
  while (!text.empty() && kFieldSeparators.find(text.back()) != std::string_view::npos &&
         text.back() != ':' && text.back() != '/' && text.back() != '_')
    text.remove_suffix(1);
  return text;
}

}  // namespace holdfast::sql
