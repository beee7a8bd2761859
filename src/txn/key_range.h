#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace holdfast {

// The keys in [begin, end), compared as unsigned bytes.
struct KeyRange {
  std::string begin;
  std::optional<std::string> end;  // Absent: unbounded.

  [[nodiscard]] bool is_empty() const { return end && *end <= begin; }

  friend bool operator==(const KeyRange&, const KeyRange&) = default;
};

// Returns the smallest key that is greater than `key`.
inline std::string get_next_key(std::string_view key) { return std::string(key) + '\0'; }

// Returns the smallest key greater than every key that starts with `prefix`, if there is one.
inline std::optional<std::string> get_prefix_end(std::string_view prefix) {
  const std::size_t index = prefix.find_last_not_of('\xFF');
  if (index == std::string_view::npos) return std::nullopt;
  std::string end(prefix.substr(0, index + 1));
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

inline KeyRange make_prefix_range(std::string_view prefix) {
  return {std::string(prefix), get_prefix_end(prefix)};
}

}  // namespace holdfast
