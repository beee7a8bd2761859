#include "sql/types/record_input.h"

#include "sql/types/ascii.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

[[noreturn]] void throw_malformed_record(std::string_view text, std::string detail) {
  throw SqlException({.sqlstate = sqlstate::kInvalidTextRepresentation,
                      .message = "malformed record literal: " + quote_input(text),
                      .detail = std::move(detail)});
}

// Removes one field from `input`, which is a suffix of `text`.
std::optional<std::string> consume_field(std::string_view& input, std::string_view text) {
  const auto is_at_separator = [&] { return input.starts_with(',') || input.starts_with(')'); };
  if (is_at_separator()) return std::nullopt;
  std::string field;
  for (bool is_quoted = false; is_quoted || !is_at_separator();) {
    const bool is_escaped = ascii::consume_character(input, '\\');
    if (input.empty()) throw_malformed_record(text, "Unexpected end of input.");
    const char character = input.front();
    input.remove_prefix(1);
    if (is_escaped || character != '"' || (is_quoted && ascii::consume_character(input, '"'))) {
      field += character;
    } else {
      is_quoted = !is_quoted;
    }
  }
  return field;
}

}  // namespace

FieldInputs split_record_text(std::string_view text, std::size_t field_count) {
  std::string_view input = ascii::trim_spaces(text);
  if (!ascii::consume_character(input, '('))
    throw_malformed_record(text, "Missing left parenthesis.");
  FieldInputs fields;
  while (fields.size() < field_count) {
    if (!fields.empty() && !ascii::consume_character(input, ','))
      throw_malformed_record(text, "Too few columns.");
    fields.push_back(consume_field(input, text));
  }
  if (!ascii::consume_character(input, ')')) throw_malformed_record(text, "Too many columns.");
  if (!input.empty()) throw_malformed_record(text, "Junk after right parenthesis.");
  return fields;
}

FieldInputs split_binary_record(std::string_view bytes, std::size_t field_count) {
  const auto require_format = [](bool is_valid) {
    if (is_valid) return;
    throw_sql_error(sqlstate::kInvalidBinaryRepresentation,
                    "incorrect binary data format for a record");
  };
  const auto consume_bytes = [&](std::int64_t size) {
    require_format(size >= 0 && size <= std::ssize(bytes));
    const std::string_view prefix = bytes.substr(0, static_cast<std::size_t>(size));
    bytes.remove_prefix(prefix.size());
    return prefix;
  };
  const auto consume_integer = [&] {
    return parse_binary_value(TypeId::kInt4, consume_bytes(4)).get_integer();
  };
  FieldInputs fields(field_count);
  if (const std::int64_t count = consume_integer(); count != std::ssize(fields)) {
    throw_formatted_error(sqlstate::kDatatypeMismatch, "wrong number of columns: {}, expected {}",
                          count, field_count);
  }
  for (std::optional<std::string>& field : fields) {
    consume_integer();
    if (const std::int64_t size = consume_integer(); size != -1) field = consume_bytes(size);
  }
  require_format(bytes.empty());
  return fields;
}

}  // namespace holdfast::sql
