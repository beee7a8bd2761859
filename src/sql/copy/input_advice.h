#pragma once

// Explains text or CSV input that does not fit its table, such as a file saved by a spreadsheet.
// Nothing here changes how the input is read.

#include <optional>
#include <span>
#include <string_view>

#include "common/sql_error.h"
#include "sql/copy/copy_reader.h"

namespace holdfast::sql {

// Returns the error of a line with `field_count` fields that is loaded into `column_names`.
SqlError make_field_count_error(const ast::CopyOptions& options, std::string_view line,
                                std::size_t field_count,
                                std::span<const std::string_view> column_names);

// Returns a hint for `text`, which is no value of the column `column_name`. It may be empty.
std::string make_invalid_field_hint(const ast::CopyOptions& options, std::string_view text,
                                    std::string_view column_name);

// Returns a warning if a header names one of `column_names` at the index of another.
std::optional<SqlError> find_header_order_warning(std::span<const CopyField> header,
                                                  std::span<const std::string_view> column_names);

}  // namespace holdfast::sql
