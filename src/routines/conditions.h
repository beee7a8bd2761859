#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace holdfast::routines {

// The names of error conditions, and the rules of RAISE and EXCEPTION that need no state.

// Returns whether `text` is five digits or uppercase letters.
bool is_sqlstate(std::string_view text);

// Returns the one or two SQLSTATEs of the condition `name`. Throws 42704 for an unknown one.
std::vector<std::string_view> get_condition_codes(std::string_view name);

// Returns whether a handler for `handled_code`, which is empty for OTHERS, catches `raised_code`.
bool is_error_handled(std::string_view handled_code, std::string_view raised_code);

// Returns the texts before, between and after the placeholders of a RAISE format.
std::vector<std::string> split_raise_format(std::string_view format);

}  // namespace holdfast::routines
