#pragma once

#include <cstring>
#include <string_view>

namespace holdfast::sql {

// Like string_view::find, but in linear time for every input.
inline std::size_t find_substring(std::string_view text, std::string_view pattern) {
  if (pattern.empty()) return 0;
  if (text.empty()) return std::string_view::npos;
  const void* match = memmem(text.data(), text.size(), pattern.data(), pattern.size());
  return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
}

// Calls `visit` with each part of `text` between occurrences of the non-empty `delimiter`.
template <typename Visitor>
void visit_parts(std::string_view text, std::string_view delimiter, Visitor visit) {
  while (true) {
    const std::size_t index = find_substring(text, delimiter);
    visit(text.substr(0, index));
    if (index == std::string_view::npos) return;
    text.remove_prefix(index + delimiter.size());
  }
}

}  // namespace holdfast::sql
