#pragma once

// What parsing a script would cost, found in linear time and without the parser.

#include <cstddef>
#include <string_view>

namespace holdfast::sql {

// Returns about the number of words, literals and operator characters in `script`, which are what
// becomes a syntax node.
std::size_t estimate_token_count(std::string_view script);

// Throws 54001 if the scanner would take time quadratic in the size of `script`. It reads to the
// end of a run of operator characters for each operator and each `/*` in that run.
void check_operator_runs(std::string_view script);

}  // namespace holdfast::sql
