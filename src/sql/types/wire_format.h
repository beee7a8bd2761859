#pragma once

#include <string>
#include <string_view>

#include "sql/types/format_settings.h"
#include "sql/types/value.h"

// PostgreSQL's text and binary formats. No function here handles NULL or applies a type modifier.
// The reg* types are read and written as numbers; FunctionRegistry::append_output_text and casts
// translate their names.
namespace holdfast::sql {

// The maximum size of the text of a row. An array's quotes and COPY's escapes can each double the
// size of a stored value.
inline constexpr std::size_t kMaxRowTextSize = 4 * kMaxValueSize + (std::size_t{1} << 20);

// Throws 54000 if `size` exceeds kMaxRowTextSize.
void check_row_text_size(std::size_t size);

// Precondition: `text` passed validate_utf8. Throws 22P02, 22003, 22007 and similar.
Value parse_text_value(TypeId type, std::string_view text, const FormatSettings& settings);
void append_text_value(std::string& output, TypeId type, const Value& value,
                       const FormatSettings& settings);
std::string format_text_value(TypeId type, const Value& value, const FormatSettings& settings);
// Returns whether text input or output of `type` depends on FormatSettings or on the current time.
bool is_text_format_session_dependent(TypeId type);

// Validates `bytes` completely, including UTF-8. Throws 22P03, 08P01 and similar.
Value parse_binary_value(TypeId type, std::string_view bytes);
// Appends the bytes without a length prefix.
void append_binary_value(std::string& output, TypeId type, const Value& value);
// Appends the length, which is -1 for NULL, and then the bytes.
void append_sized_binary_value(std::string& output, TypeId type, const Value& value);

}  // namespace holdfast::sql
