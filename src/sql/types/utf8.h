#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace holdfast::sql {

// Throws 22021 unless `text` is valid UTF-8 without a zero byte.
void validate_utf8(std::string_view text);

// The functions below require valid UTF-8.

std::size_t count_characters(std::string_view text);
// Returns the first `character_count` characters, or all of `text` if it has fewer.
std::string_view get_character_prefix(std::string_view text, std::size_t character_count);
// Returns the longest prefix of whole characters that has at most `max_size` bytes.
std::string_view truncate_utf8(std::string_view text, std::size_t max_size);
// Removes the first character of the non-empty `text` and returns its code point.
char32_t read_code_point(std::string_view& text);
void append_code_point(std::string& output, char32_t code_point);

}  // namespace holdfast::sql
