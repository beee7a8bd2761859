#pragma once

#include <string>
#include <string_view>

// Text encodings of binary strings.
namespace holdfast::sql {

// Ignores spaces between bytes. Throws 22023.
std::string decode_hex(std::string_view text);
// Resolves "\\" and three-digit octal escapes. Throws 22P02.
std::string decode_octal_escapes(std::string_view text);
// Escapes the zero byte, bytes above 127 and the backslash.
void append_octal_escapes(std::string& output, std::string_view bytes);

}  // namespace holdfast::sql
