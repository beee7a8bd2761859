#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace holdfast::sql::regex {

bool is_valid_pattern(std::string_view pattern);
// For a valid pattern: RE2's "." matches a newline under (?m) too, and its \x takes two digits.
bool has_other_meaning_in_re2(std::string_view pattern);

// Returns a pattern in PostgreSQL's syntax that matches what `pattern` did in release 0.1.0, which
// used RE2. `ignores_case` is the option that the operator or the flags argument sets. Returns
// nothing if `pattern` was invalid in RE2.
std::optional<std::string> translate_re2_pattern(std::string_view pattern, bool ignores_case);

}  // namespace holdfast::sql::regex
