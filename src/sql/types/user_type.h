#pragma once

#include <cstdint>
#include <string_view>

#include "common/ids.h"
#include "sql/types/type_id.h"

namespace holdfast::sql {

// What is known about user types without the catalog (catalog/user_types.h).
//
// The OID of a user type is computed from its kind and the id of its definition. It is even, and
// its array type has the next OID.

// Stored as part of an OID. Never change or reuse a number.
enum class UserTypeKind : std::uint8_t {
  kEnum = 0,
  kRow = 1,  // Its definition is a relation, whose present columns are the fields.
};

inline constexpr std::uint32_t kFirstUserTypeOid = 1U << 30;
inline constexpr std::uint32_t kOidCountPerTypeKind = 1U << 28;
inline constexpr TreeId kTypeDefinitionIdLimit{kOidCountPerTypeKind / 2};
// Text names a user type in a schema of this prefix and get_reference_number(), which survives a
// rename. The SQL text that earlier releases stored has such references to enum types.
inline constexpr std::string_view kTypeReferencePrefix = "pg_enum_";

// Also true for an array of a user type.
constexpr bool is_user_type(TypeId type) { return to_integer(type) / kFirstUserTypeOid == 1; }
constexpr bool is_user_array_type(TypeId type) {
  return is_user_type(type) && to_integer(type) % 2 == 1;
}

// Precondition of these three: is_user_type(type). For an array they describe its elements.
constexpr UserTypeKind get_user_type_kind(TypeId type) {
  return static_cast<UserTypeKind>((to_integer(type) - kFirstUserTypeOid) / kOidCountPerTypeKind);
}
constexpr TreeId get_definition_id(TypeId type) {
  return static_cast<TreeId>(to_integer(type) % kOidCountPerTypeKind / 2);
}
constexpr std::uint32_t get_reference_number(TypeId type) {
  return (to_integer(type) - kFirstUserTypeOid) / 2;
}

constexpr bool has_user_type_kind(TypeId type, UserTypeKind kind) {
  return is_user_type(type) && !is_user_array_type(type) && get_user_type_kind(type) == kind;
}
constexpr bool is_enum_type(TypeId type) { return has_user_type_kind(type, UserTypeKind::kEnum); }
constexpr bool is_row_type(TypeId type) { return has_user_type_kind(type, UserTypeKind::kRow); }
// Returns whether `type` is a row type or an array of one.
constexpr bool has_row_elements(TypeId type) {
  return is_user_type(type) && get_user_type_kind(type) == UserTypeKind::kRow;
}
// Returns whether `type` is `record` or a row type.
constexpr bool is_record_type(TypeId type) { return type == TypeId::kRecord || is_row_type(type); }

// Precondition: `definition_id` is below kTypeDefinitionIdLimit.
constexpr TypeId make_user_type(UserTypeKind kind, TreeId definition_id) {
  return static_cast<TypeId>(kFirstUserTypeOid + to_integer(kind) * kOidCountPerTypeKind +
                             2 * to_integer(definition_id));
}
constexpr TypeId make_enum_type(TreeId enum_id) {
  return make_user_type(UserTypeKind::kEnum, enum_id);
}
// The rows of a relation whose id is beyond the limit are anonymous records.
constexpr TypeId make_row_type(TreeId relation_id) {
  return relation_id < kTypeDefinitionIdLimit ? make_user_type(UserTypeKind::kRow, relation_id)
                                              : TypeId::kRecord;
}

// Returns the built-in type that has the same Values as `type`.
constexpr TypeId get_representation_type(TypeId type) {
  if (!is_user_type(type)) return type;
  if (get_user_type_kind(type) == UserTypeKind::kRow)
    return is_user_array_type(type) ? TypeId::kRecordArray : TypeId::kRecord;
  return is_user_array_type(type) ? TypeId::kTextArray : TypeId::kText;
}

}  // namespace holdfast::sql
