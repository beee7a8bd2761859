#include "sql/types/bytea.h"

#include "sql/types/ascii.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {

std::string decode_hex(std::string_view text) {
  std::string bytes;
  for (std::string_view input = text; ascii::skip_spaces(input), !input.empty();) {
    const int high = ascii::get_hex_value(input[0]);
    const int low = input.size() < 2 ? -1 : ascii::get_hex_value(input[1]);
    if (high < 0 || low < 0) {
      throw_formatted_error(sqlstate::kInvalidParameterValue,
                            "invalid hexadecimal data: expected two digits at {}",
                            quote_input(input));
    }
    bytes.push_back(static_cast<char>(high << 4 | low));
    input.remove_prefix(2);
  }
  return bytes;
}

std::string decode_octal_escapes(std::string_view text) {
  std::string bytes;
  for (std::string_view input = text;;) {
    bytes.append(ascii::consume_while(input, [](char character) { return character != '\\'; }));
    if (!ascii::consume_character(input, '\\')) return bytes;
    if (ascii::consume_character(input, '\\')) {
      bytes.push_back('\\');
      continue;
    }
    std::uint8_t byte = 0;
    const std::string_view digits = input.substr(0, 3);
    const auto [end, error] =
        std::from_chars(digits.data(), digits.data() + digits.size(), byte, 8);
    if (error != std::errc() || end - digits.data() != 3) throw_invalid_input(TypeId::kBytea, text);
    bytes.push_back(static_cast<char>(byte));
    input.remove_prefix(3);
  }
}

void append_octal_escapes(std::string& output, std::string_view bytes) {
  for (const char byte : bytes) {
    if (static_cast<std::int8_t>(byte) <= 0) {
      output += fmt::format("\\{:03o}", byte & 0xFF);
    } else {
      output.append(byte == '\\' ? 2 : 1, byte);
    }
  }
}

}  // namespace holdfast::sql
