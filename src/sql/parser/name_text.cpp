#include "sql/parser/name_text.h"
#include <algorithm>
#include "sql/types/ascii.h"
#include "sql/types/utf8.h"
#include "sql/types/value.h"

namespace holdfast::sql {
namespace {

// More than a setting can hold.
constexpr std::size_t kMaxIdentifierCount = 32'768;

// Removes one identifier from the front of `text`.
std::optional<std::string> read_identifier(std::string_view& text, char separator) {
  if (!text.starts_with('"')) {
    const std::string_view word =
        text.substr(0, text.find_first_of(std::string(" \t\n\r\f") + separator));
    text.remove_prefix(word.size());
    return word.empty() ? std::nullopt : std::optional(ascii::convert_to_lower(word));
  }
  std::string name;
  while (text.starts_with('"')) {
    const std::size_t end = text.find('"', 1);
    if (end == std::string_view::npos) return std::nullopt;
    name += text.substr(1, end - 1);
    text.remove_prefix(end + 1);
    if (text.starts_with('"')) name += '"';
  }
  return name;
}

}  // namespace

std::optional<std::vector<std::string>> parse_identifier_list(std::string_view text,
                                                              char separator) {
  std::vector<std::string> names;
  for (text = ascii::trim_spaces(text); !text.empty(); text = ascii::trim_spaces(text)) {
    if (!names.empty()) {
      if (!text.starts_with(separator) || names.size() == kMaxIdentifierCount) return std::nullopt;
      text = ascii::trim_spaces(text.substr(1));
    }
    const std::optional<std::string> name = read_identifier(text, separator);
    if (!name) return std::nullopt;
    names.emplace_back(truncate_utf8(*name, kMaxNameSize));
  }
  return names;
}

}  // namespace holdfast::sql
