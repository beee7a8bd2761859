#pragma once

// If both the keys and the predicate of an index can change their results, a writer cannot compute
// whether a row has an entry, nor where. So the index's tree has a reverse entry for each entry:
// its key is kReverseEntryPrefix and the row's key, and its value is the key of the entry.
//
// Reverse entries follow all others, because no encoded value starts with that prefix.

#include <string>
#include <string_view>

namespace holdfast::sql {

inline constexpr std::string_view kReverseEntryPrefix = "\xFF";

inline std::string make_reverse_key(std::string_view row_key) {
  return std::string(kReverseEntryPrefix).append(row_key);
}

inline bool is_reverse_key(std::string_view key) { return key.starts_with(kReverseEntryPrefix); }

}  // namespace holdfast::sql
