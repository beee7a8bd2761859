#pragma once

#include <string>
#include <string_view>
#include "common/ids.h"
#include "sql/types/type_id.h"

namespace holdfast::sql {

// What is known about enum types without the catalog.
//
// The OIDs of an enum type and of its array type are computed from the id of its definition. A
// value is a string of a sort key, a space and the label. So values compare as strings, and only
// input needs the catalog (catalog/enums.h).

inline constexpr std::uint32_t kFirstEnumOid = 1U << 30;
inline constexpr TreeId kEnumIdLimit{kFirstEnumOid / 2};

// Stored SQL text names an enum type in a schema of this prefix and the id, which survives a
// rename.
inline constexpr std::string_view kEnumReferencePrefix = "pg_enum_";

// Returns whether `type` is an enum type or an array of one.
constexpr bool is_user_type(TypeId type) {
  return static_cast<std::uint32_t>(type) / kFirstEnumOid == 1;
}
constexpr bool is_enum_type(TypeId type) {
  return is_user_type(type) && static_cast<std::uint32_t>(type) % 2 == 0;
}
constexpr TypeId make_enum_type(TreeId enum_id) {
  return static_cast<TypeId>(kFirstEnumOid + 2 * static_cast<std::uint32_t>(enum_id));
}
// Precondition: is_user_type(type).
constexpr TreeId get_enum_id(TypeId type) {
  return static_cast<TreeId>((static_cast<std::uint32_t>(type) - kFirstEnumOid) / 2);
}

// Returns the built-in type that has the same Values as `type`.
constexpr TypeId get_representation_type(TypeId type) {
  if (!is_user_type(type)) return type;
  return is_enum_type(type) ? TypeId::kText : TypeId::kTextArray;
}

inline std::string_view get_enum_label(std::string_view value) {
  return value.substr(value.find(' ') + 1);
}

// Returns a value that sorts between its two neighbors. An empty neighbor is absent.
std::string make_enum_value(std::string_view label, std::string_view previous_value,
                            std::string_view next_value);

}  // namespace holdfast::sql
