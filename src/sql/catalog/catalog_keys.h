#pragma once

// The entries of kCatalogTree. A key is kCatalogKeyPrefix, a CatalogKeyKind, and a name or ids.
// Values use catalog_encoding.h. The keys of earlier releases sort after these
// (migration/released_format.h).

#include <string>
#include <string_view>

#include "common/encoding.h"
#include "sql/catalog/definitions.h"

namespace holdfast::sql {

inline constexpr char kCatalogKeyPrefix = '2';

enum class CatalogKeyKind : char {
  kRelationName = 'n',       // Qualified name: RelationEntry.
  kRelationId = 'i',         // Id: RelationEntry.
  kDefinition = 'd',         // Id: StoredDefinition. That of a table includes its indexes.
  kConstraint = 'k',         // Id of a constraint: the id of its table.
  kDependency = 'D',         // DependencyEntry (dependency_entries.h).
  kSchema = 's',             // Name: SchemaDefinition. That of public exists only once changed.
  kSchemaMarker = 'S',       // Present once a schema has been created.
  kTypeName = 't',           // Qualified name: the id of an enum type.
  kEnum = 'e',               // Id: EnumDefinition.
  kRoutineName = 'U',        // Qualified name: the ids of its overloads.
  kRoutine = 'u',            // Id: RoutineDefinition.
  kEventTrigger = 'E',       // Name: EventTriggerDefinition (event_triggers.h).
  kRole = 'r',               // Name: RoleDefinition.
  kOwnPassword = 'w',        // Name of a role: a verifier, as text (own_passwords.h).
  kSessionDefaults = 'g',    // SessionDefaults (role_defaults.h).
  kDefaultPrivileges = 'p',  // DefaultPrivileges (role_defaults.h).
  kPublications = 'P',       // Publications (publications.h).
  kSubscriptions = 'B',      // Subscriptions (subscriptions.h).
  kSchemaOwner = 'o',        // The RoleId of the schema's owner. Absent: the initial role.
  kMembership = 'F',         // Membership (distribution/membership.h).
  kShardMap = 'M',           // ShardMap (distribution/shard_map_store.h).
  kExtensionSchema = 'X',    // Name of an extension: SchemaDefinition.
  kExtension = 'x',          // Name: the id of an extension (extensions.h).
};

// Without a `suffix`, returns the prefix of all keys of `kind`.
inline std::string make_catalog_key(CatalogKeyKind kind, std::string_view suffix = {}) {
  return std::string{kCatalogKeyPrefix, to_integer(kind)}.append(suffix);
}
inline CatalogKeyKind get_key_kind(std::string_view key) { return CatalogKeyKind{key[1]}; }
inline std::string_view get_key_suffix(std::string_view key) { return key.substr(2); }

inline std::string encode_qualified_name(std::string_view schema, std::string_view name) {
  return schema == kPublicSchema ? std::string(name)
                                 : std::string(name) + '\0' + std::string(schema);
}

inline std::string make_name_key(std::string_view schema, std::string_view name) {
  return make_catalog_key(CatalogKeyKind::kRelationName, encode_qualified_name(schema, name));
}
inline std::string make_type_name_key(std::string_view schema, std::string_view name) {
  return make_catalog_key(CatalogKeyKind::kTypeName, encode_qualified_name(schema, name));
}
inline std::string make_enum_key(ObjectId id) {
  return make_catalog_key(CatalogKeyKind::kEnum, encode_value(id));
}
inline std::string make_routine_name_key(std::string_view schema, std::string_view name) {
  return make_catalog_key(CatalogKeyKind::kRoutineName, encode_qualified_name(schema, name));
}

inline std::string make_routine_key(ObjectId id) {
  return make_catalog_key(CatalogKeyKind::kRoutine, encode_value(id));
}

inline std::string make_constraint_key(ObjectId id) {
  return make_catalog_key(CatalogKeyKind::kConstraint, encode_value(id));
}
inline std::string make_schema_key(std::string_view name) {
  return make_catalog_key(CatalogKeyKind::kSchema, name);
}
inline std::string make_id_key(ObjectId id) {
  return make_catalog_key(CatalogKeyKind::kRelationId, encode_value(id));
}
inline std::string make_definition_key(ObjectId id) {
  return make_catalog_key(CatalogKeyKind::kDefinition, encode_value(id));
}
inline std::string make_role_key(std::string_view name) {
  return make_catalog_key(CatalogKeyKind::kRole, name);
}
inline std::string make_extension_key(std::string_view name) {
  return make_catalog_key(CatalogKeyKind::kExtension, name);
}
inline std::string make_extension_schema_key(std::string_view name) {
  return make_catalog_key(CatalogKeyKind::kExtensionSchema, name);
}
inline std::string make_schema_owner_key() {
  return make_catalog_key(CatalogKeyKind::kSchemaOwner);
}
inline std::string make_schema_marker_key() {
  return make_catalog_key(CatalogKeyKind::kSchemaMarker);
}

}  // namespace holdfast::sql
