#include "sql/copy/input_advice.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/types/ascii.h"

namespace holdfast::sql {
namespace {

bool is_csv_format(const ast::CopyOptions& options) {
  return options.format == ast::CopyOptions::Format::kCsv;
}

bool is_column_name(std::string_view text, std::string_view column_name) {
  return ascii::equals_ignoring_case(ascii::trim_spaces(text), column_name);
}

std::string make_field_count_hint(const ast::CopyOptions& options, std::string_view line,
                                  std::size_t field_count, std::size_t column_count) {
  for (const char delimiter : {'\t', ';', '|', ','}) {
    const auto count = static_cast<std::size_t>(std::ranges::count(line, delimiter));
    if (delimiter == options.delimiter || count == 0 || count + 1 < column_count) continue;
    const std::string literal = delimiter == '\t' ? R"(E'\t')" : fmt::format("'{}'", delimiter);
    return fmt::format("If {0} separates the fields, specify {1}DELIMITER {0}.", literal,
                       is_csv_format(options) ? "" : "FORMAT csv and ");
  }
  if (field_count == column_count + 1 && line.ends_with(options.delimiter)) {
    return "Remove the delimiter at the end of the line.";
  }
  if (!is_csv_format(options) && line.find('"') != std::string_view::npos) {
    return "If fields are quoted, specify FORMAT csv.";
  }
  if (field_count == 1) return "If the line is a title or a comment, remove it.";
  return "List the input's columns after the table name, or correct the line.";
}

}  // namespace

SqlError make_field_count_error(const ast::CopyOptions& options, std::string_view line,
                                std::size_t field_count,
                                std::span<const std::string_view> column_names) {
  SqlError error{
      .sqlstate = sqlstate::kBadCopyFileFormat,
      .message = field_count < column_names.size()
                     ? fmt::format("missing data for column \"{}\"", column_names[field_count])
                     : "extra data after last expected column"};
  if (field_count == 1 && ascii::trim_spaces(line).empty()) {
    error.detail = "The line is blank.";
    error.hint = "Remove blank lines from the input.";
  } else {
    error.detail = fmt::format("The line has {} field{}, expected {}.", field_count,
                               field_count == 1 ? "" : "s", column_names.size());
    error.hint = make_field_count_hint(options, line, field_count, column_names.size());
  }
  return error;
}

std::string make_invalid_field_hint(const ast::CopyOptions& options, std::string_view text,
                                    std::string_view column_name) {
  if (is_column_name(text, column_name)) {
    return options.header == ast::CopyOptions::Header::kAbsent
               ? "If this line is a header, specify HEADER."
               : "HEADER skips only the first line. Remove the lines above the header.";
  }
  if (is_csv_format(options)) return "";
  if (text.empty()) return "To load an empty field as NULL, specify NULL ''.";
  return text.starts_with('"') ? "If fields are quoted, specify FORMAT csv." : "";
}

std::optional<SqlError> find_header_order_warning(std::span<const CopyField> header,
                                                  std::span<const std::string_view> column_names) {
  for (std::size_t index = 0; index < std::min(header.size(), column_names.size()); ++index) {
    const auto is_named = [&](std::string_view name) {
      return is_column_name(header[index].bytes, name);
    };
    if (is_named(column_names[index]) || std::ranges::none_of(column_names, is_named)) continue;
    return SqlError{
        .sqlstate = sqlstate::kWarning,
        .message = fmt::format(R"(header field {} is "{}", but it is loaded into column "{}")",
                               index + 1, header[index].bytes, column_names[index]),
        .hint = "List the input's columns after the table name. HEADER MATCH makes this an error."};
  }
  return std::nullopt;
}

}  // namespace holdfast::sql
