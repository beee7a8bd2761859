#pragma once

#include <string>
#include <string_view>
#include "common/ids.h"
#include "sql/types/type_id.h"
#include "sql/types/user_type.h"

namespace holdfast::sql {

// A value of an enum type is a string of a sort key, a space and the label. So values compare as
// strings, and only input needs the catalog (catalog/user_types.h).

inline std::string_view get_enum_label(std::string_view value) {
  return value.substr(value.find(' ') + 1);
}

// Returns a value that sorts between its two neighbors. An empty neighbor is absent.
std::string make_enum_value(std::string_view label, std::string_view previous_value,
                            std::string_view next_value);

}  // namespace holdfast::sql
