#include "sql/distribution/shared_state.h"

#include <fmt/core.h>

#include "common/digest.h"
#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/catalog/routine_definition.h"
#include "sql/ddl/privilege_ddl.h"

namespace holdfast::sql {
namespace {

std::string describe_named_object(std::string_view kind, const auto& definition) {
  return fmt::format("{} {}.{}", kind, definition.schema, definition.name);
}

// Returns an empty string for an entry that follows from others, or is local to the pair.
std::string describe_entry(std::string_view key, std::string_view value) {
  using enum CatalogKeyKind;
  switch (get_key_kind(key)) {
    case kDefinition:
      return std::visit([](const auto& entry) { return describe_named_object("relation", entry); },
                        decode_catalog_entry<StoredDefinition>(value));
    case kEnum:
      return describe_named_object("type", decode_catalog_entry<EnumDefinition>(value));
    case kRoutine:
      return describe_named_object("routine", decode_catalog_entry<RoutineDefinition>(value));
    case kRole:
    case kOwnPassword:
      return fmt::format("role {}", get_key_suffix(key));
    case kSchema:
      return fmt::format("schema {}", get_key_suffix(key));
    case kSchemaOwner:
      return "schema public";
    case kExtension:
    case kExtensionSchema:
      return fmt::format("extension {}", get_key_suffix(key));
    case kSessionDefaults:
      return kSessionDefaultsDescription;
    case kDefaultPrivileges:
      return "the default privileges";
    case kShardMap:
      return "the shard map";
    default:
      return {};
  }
}

std::uint64_t hash_entry(std::string_view key, std::string_view value) {
  Digest digest;
  digest.add_values(key, clear_local_fields(key, value));
  return digest.get_hash();
}

}  // namespace

// Each pair rebuilds its outdated indexes itself, and has its own position in a sequence.
// It also orders and prunes a role's grants at its own time, so the callers compare those
// separately.
std::string clear_local_fields(std::string_view key, std::string_view value) {
  if (get_key_kind(key) == CatalogKeyKind::kRole) {
    auto role = decode_catalog_entry<RoleDefinition>(value);
    role.grants.clear();
    role.privileges.clear();
    return encode_catalog_entry(role);
  }
  if (get_key_kind(key) != CatalogKeyKind::kDefinition) return std::string(value);
  auto definition = decode_catalog_entry<StoredDefinition>(value);
  if (auto* table = std::get_if<TableDefinition>(&definition)) {
    for (IndexDefinition& index : table->indexes) {
      index.tree_id = {};
      index.function_version.clear();
      index.needs_rebuild = false;
    }
    for (CheckDefinition& check : table->checks) check.needs_revalidation = false;
  } else {
    std::get<SequenceDefinition>(definition).first_value = 0;
  }
  return encode_catalog_entry(definition);
}

std::uint64_t hash_definition(const TableDefinition& table, DataAccess& access) {
  const std::string key = make_definition_key(table.id);
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCatalogTree, key, ReadMode::kLatest);
  if (!entry) return 0;
  auto definition = decode_catalog_entry<StoredDefinition>(entry->value);
  std::get<TableDefinition>(definition).tree_id = {};  // A lost TRUNCATE changes nothing else.
  return hash_entry(key, encode_catalog_entry(definition));
}

std::uint64_t hash_rows(const TableDefinition& table, DataAccess& access) {
  Digest digest;
  Scanner scanner(access.get_reader(), table.tree_id, {}, ScanDirection::kForward,
                  ReadMode::kLatest);
  while (const Entry* entry = scanner.read_next()) digest.add_values(entry->key, entry->value);
  return digest.get_hash();
}

ObjectHashes hash_shared_state(DataAccess& access) {
  ObjectHashes hashes;
  Scanner scanner(access.get_reader(), kCatalogTree, {}, ScanDirection::kForward,
                  ReadMode::kLatest);
  while (const Entry* entry = scanner.read_next()) {
    if (!entry->key.starts_with(kCatalogKeyPrefix)) continue;
    if (const std::string name = describe_entry(entry->key, entry->value); !name.empty())
      hashes[name] += hash_entry(entry->key, entry->value);
  }
  CatalogReader catalog(access, ReadMode::kLatest);
  for (const RoleDefinition& role : catalog.list_roles()) {
    for (const PrivilegeGrant& grant : role.list_grants()) {
      if (!is_existing_object(catalog, grant.object_id)) continue;
      Digest digest;
      digest.add_values(grant);
      hashes[fmt::format("role {}", role.name)] += digest.get_hash();
    }
  }
  for (const TablePtr& table : catalog.list_tables()) {
    if (is_copied_table(*table))
      hashes[describe_named_object("the rows of", *table)] = hash_rows(*table, access);
  }
  return hashes;
}

bool is_copied_table(const TableDefinition& table) {
  return table.kind == RelationKind::kTable && table.shard_column == 0 &&
         table.tree_id >= kFirstUserTree;
}

}  // namespace holdfast::sql
