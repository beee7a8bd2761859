#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace holdfast::sql {

enum class Placeholder : std::uint8_t {
  kQuestionMark,
  kParameter,  // $n, numbered after the parameters that the text has.
};

// Returns the whole tokens among the first `max_size` bytes of `text`, without comments, and with a
// placeholder for each literal.
std::string redact_literals(std::string_view text, std::size_t max_size, Placeholder placeholder);

// Returns `text` unchanged, unless it may set a password or a connection string. The result then
// ends with the keyword that shows this, and has no literal.
std::string hide_passwords(std::string_view text);

}  // namespace holdfast::sql
