#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::sql {

// Splits text such as `"$user", public` or `public."Seats"`, and unquotes or case-folds each
// identifier. Returns nothing if `text` is malformed or has over 32,768 identifiers.
std::optional<std::vector<std::string>> parse_identifier_list(std::string_view text,
                                                              char separator);

}  // namespace holdfast::sql
