#pragma once

// The syntax of the tokens in a document. Each function returns the size in bytes of its token at
// the start of `text`, or 0.

#include <cstddef>
#include <string_view>

namespace holdfast::sql {

// Letters and digits.
std::size_t measure_word(std::string_view text);
// With its port.
std::size_t measure_host(std::string_view text);
// The part of a URL after its host.
std::size_t measure_url_path(std::string_view text);
std::size_t measure_email(std::string_view text);
// Also matches a version number.
std::size_t measure_number(std::string_view text);
std::size_t measure_file_path(std::string_view text);
// An XML tag or comment.
std::size_t measure_tag(std::string_view text);
// An XML entity, or the scheme of a URL.
std::size_t measure_entity_or_scheme(std::string_view text);
// The first character, and the following ones that cannot start a token after it.
std::size_t measure_separator(std::string_view text);

}  // namespace holdfast::sql
