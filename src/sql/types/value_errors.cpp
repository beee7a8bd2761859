#include "sql/types/value_errors.h"

#include "sql/types/type_info.h"
#include "sql/types/utf8.h"

namespace holdfast::sql {
namespace {

bool is_temporal_type(TypeId type) {
  const TypeCategory category = get_type_info(type).category;
  return category == TypeCategory::kDateTime || category == TypeCategory::kTimespan;
}

}  // namespace

std::string quote_input(std::string_view text) {
  const std::string_view prefix = truncate_utf8(text, 200);
  return fmt::format("\"{}{}\"", prefix, prefix.size() < text.size() ? "..." : "");
}

void throw_invalid_input(TypeId type, std::string_view text) {
  throw_formatted_error(is_temporal_type(type) ? sqlstate::kInvalidDatetimeFormat
                                               : sqlstate::kInvalidTextRepresentation,
                        "invalid input syntax for type {}: {}", format_type_name(type),
                        quote_input(text));
}

void throw_out_of_range(TypeId type) {
  throw_formatted_error(
      is_temporal_type(type) ? sqlstate::kDatetimeFieldOverflow : sqlstate::kNumericValueOutOfRange,
      "{} out of range", format_type_name(type));
}

void throw_division_by_zero() { throw_sql_error(sqlstate::kDivisionByZero, "division by zero"); }

}  // namespace holdfast::sql
