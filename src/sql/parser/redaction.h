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

}  // namespace holdfast::sql
