#include "sql/types/comparison.h"

#include <cmath>
#include <string>

#include "sql/types/ascii.h"
#include "sql/types/interval.h"
#include "sql/types/key_encoding.h"
#include "sql/types/numeric.h"
#include "sql/types/search_order.h"
#include "sql/types/type_info.h"
#include "sql/types/unicode.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

template <typename T>
int compare_numbers(T left, T right) {
  return static_cast<int>(left > right) - static_cast<int>(left < right);
}

[[noreturn]] void throw_missing_equality(TypeId type) {
  throw_formatted_error(sqlstate::kUndefinedFunction,
                        "could not identify an equality operator for type {}",
                        format_type_name(type));
}

int compare_arrays(TypeId element_type, const Value& left_array, const Value& right_array) {
  const std::span<const Value> left = left_array.get_elements();
  const std::span<const Value> right = right_array.get_elements();
  for (std::size_t index = 0; index < std::min(left.size(), right.size()); ++index) {
    const int order = compare_values(element_type, left[index], right[index]);
    if (order != 0) return order;
  }
  if (left.size() != right.size()) return compare_numbers(left.size(), right.size());
  return compare_numbers(right_array.is_zero_based(), left_array.is_zero_based());
}

// As in PostgreSQL, a mismatch is an error only if all earlier fields are equal.
int compare_records(const Value& left, const Value& right) {
  const std::span<const TypeId> left_types = left.get_field_types();
  const std::span<const TypeId> right_types = right.get_field_types();
  for (std::size_t index = 0; index < std::min(left_types.size(), right_types.size()); ++index) {
    if (left_types[index] != right_types[index]) {
      throw_formatted_error(sqlstate::kDatatypeMismatch,
                            "cannot compare dissimilar column types {} and {} at record column {}",
                            format_type_name(left_types[index]),
                            format_type_name(right_types[index]), index + 1);
    }
    if (!is_comparable_type(left_types[index])) throw_missing_equality(left_types[index]);
    const int order =
        compare_values(left_types[index], left.get_elements()[index], right.get_elements()[index]);
    if (order != 0) return order;
  }
  if (left_types.size() == right_types.size()) return 0;
  throw_sql_error(sqlstate::kDatatypeMismatch,
                  "cannot compare record types with different numbers of columns");
}

std::string encode_key(TypeId type, const Value& value) {
  std::string key;
  append_key_value(key, type, value);
  return key;
}

}  // namespace

int compare_values_by_family(TypeId type, const Value& left, const Value& right) {
  if (left.is_null() || right.is_null()) return compare_numbers(left.is_null(), right.is_null());
  const TypeInfo& info = get_type_info(type);
  switch (info.family) {
    case TypeFamily::kInteger:
      return compare_numbers(left.get_integer(), right.get_integer());
    case TypeFamily::kFloat:
      // NaN equals NaN and follows every other number.
      if (std::isunordered(left.get_float(), right.get_float())) {
        return compare_numbers(std::isnan(left.get_float()), std::isnan(right.get_float()));
      }
      return compare_numbers(left.get_float(), right.get_float());
    case TypeFamily::kNumeric:
      return compare_numerics(left, right);
    case TypeFamily::kString:
      if (type == TypeId::kJson) throw_missing_equality(type);
      if (is_search_type(type)) {
        return make_search_sort_key(type, left.get_string())
            .compare(make_search_sort_key(type, right.get_string()));
      }
      return left.get_string().compare(right.get_string());
    case TypeFamily::kCaselessString:
      return map_to_lowercase(left.get_string(), Locale::kUnicode)
          .compare(map_to_lowercase(right.get_string(), Locale::kUnicode));
    case TypeFamily::kPaddedString:
      return ascii::trim_padding(left.get_string())
          .compare(ascii::trim_padding(right.get_string()));
    case TypeFamily::kInterval:
      return compare_numbers(get_interval_span(left.get_interval()),
                             get_interval_span(right.get_interval()));
    case TypeFamily::kArray:
      return compare_arrays(info.element_type, left, right);
    case TypeFamily::kRecord:
      return compare_records(left, right);
    case TypeFamily::kJsonb:
    case TypeFamily::kRange:
      break;
  }
  return encode_key(type, left).compare(encode_key(type, right));
}

}  // namespace holdfast::sql
