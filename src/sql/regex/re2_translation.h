#pragma once

#include <string>
#include <string_view>

namespace holdfast::sql::regex {

// Replaces these parts of RE2's syntax, which are errors in PostgreSQL's, with equivalents:
// \p{Name}, \P{Name}, \pN, \PN, \x{...}, \z, \Q...\E (?P<name>, and a count
// over 255 for a character class. Keeps everything else.
std::string translate_re2_pattern(std::string_view pattern);

}  // namespace holdfast::sql::regex
