#include "sql/types/binary_io.h"

#include "sql/types/type_info.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {

void BinaryInput::require_format(bool is_valid, std::string_view cause) const {
  if (is_valid) return;
  throw_formatted_error(sqlstate::kInvalidBinaryRepresentation,
                        "incorrect binary data format for type {}: {}", format_type_name(type_),
                        cause);
}

std::string_view BinaryInput::read_bytes(std::size_t size) {
  if (size > input_.size()) {
    throw_formatted_error(sqlstate::kProtocolViolation,
                          "insufficient data in a binary value of type {}",
                          format_type_name(type_));
  }
  const std::string_view bytes = input_.substr(0, size);
  input_.remove_prefix(size);
  return bytes;
}

std::string_view BinaryInput::read_terminated_text() {
  const std::string_view text = read_bytes(input_.find('\0'));
  read_bytes(1);
  validate_utf8(text);
  return text;
}

}  // namespace holdfast::sql
