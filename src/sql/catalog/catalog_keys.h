#pragma once

// The entries of kCatalogTree. Values use common/encoding.h.
//
//   'n' name   RelationEntry. Outside public, a zero byte and the schema's name follow `name`.
//   'i' id     RelationEntry
//   'd' id     StoredDefinition of a table, view or sequence. A table's includes its indexes.
//   'c' id     The ColumnNumbers of a table's columns with COLLATE "C". Absent: none.
//   'v' id     The function version with which an index was built (index_versions.h).
//   'k' id     The id of a constraint's table. Version 0.1.0 wrote none.
//   'u' id     The ReleaseTraces of a table that has since been upgraded or dropped.
//   's' name   SchemaDefinition. That of public exists only if its comment was changed.
//   'S'        Present once a schema has been created.
//   't' name   The id of an enum type. The name is encoded as for 'n'.
//   'e' id     EnumDefinition
//   'r' name   RoleDefinition
//   'g' ...    SessionDefaults (role_defaults.h)
//   'p' ...    DefaultPrivileges (role_defaults.h)
//   'o'        The RoleId of the schema's owner. Absent: the initial role.
//   'x' name   The ObjectId of an extension (extensions.h).

#include <string>
#include <string_view>
#include <variant>

#include "common/encoding.h"
#include "sql/catalog/definitions.h"

namespace holdfast::sql {

using StoredDefinition = std::variant<TableDefinition, SequenceDefinition>;

inline std::string encode_qualified_name(std::string_view schema, std::string_view name) {
  return schema == kPublicSchema ? std::string(name)
                                 : std::string(name) + '\0' + std::string(schema);
}

inline std::string make_name_key(std::string_view schema, std::string_view name) {
  return 'n' + encode_qualified_name(schema, name);
}
inline std::string make_type_name_key(std::string_view schema, std::string_view name) {
  return 't' + encode_qualified_name(schema, name);
}
inline std::string make_enum_key(ObjectId id) { return 'e' + encode_value(id); }
inline std::string make_constraint_key(ObjectId id) { return 'k' + encode_value(id); }
inline std::string make_release_traces_key(ObjectId id) { return 'u' + encode_value(id); }
inline std::string make_schema_key(std::string_view name) { return 's' + std::string(name); }
inline std::string make_id_key(ObjectId id) { return 'i' + encode_value(id); }
inline std::string make_definition_key(ObjectId id) { return 'd' + encode_value(id); }
inline std::string make_ascii_columns_key(ObjectId id) { return 'c' + encode_value(id); }
inline std::string make_index_version_key(ObjectId id) { return 'v' + encode_value(id); }
inline std::string make_role_key(std::string_view name) { return 'r' + std::string(name); }
inline std::string make_extension_key(std::string_view name) { return 'x' + std::string(name); }
inline constexpr std::string_view kSchemaOwnerKey = "o";
inline constexpr std::string_view kSchemaMarkerKey = "S";

}  // namespace holdfast::sql
