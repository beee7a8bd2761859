#include "sql/migration/catalog_migration.h"

#include <absl/cleanup/cleanup.h>

#include <map>
#include <set>
#include <utility>

#include "common/scoped_assignment.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/migration/entry_conversion.h"
#include "sql/migration/migration_session.h"
#include "sql/migration/text_conversion.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

KeyRange make_released_range() { return {std::string(released::kFirstKey)}; }

bool is_derived_kind(CatalogKeyKind kind) {
  return kind == CatalogKeyKind::kConstraint || kind == CatalogKeyKind::kDependency;
}

// Converts each entry when it is first read.
class ReleasedCatalog final : public ConvertedCatalog {
 public:
  ReleasedCatalog(DataAccess& access, ReadMode mode)
      : access_(access), mode_(mode), entries_(access, mode) {}

  std::optional<std::string> read_value(std::string_view key) override {
    if (is_derived_kind(get_key_kind(key))) {
      const auto entry = get_derived_entries().find(std::string(key));
      return entry != get_derived_entries().end() ? std::optional(entry->second) : std::nullopt;
    }
    const std::optional<std::string> value = entries_.read_value(key.substr(1));
    return value ? std::optional(convert_value(key, *value)) : std::nullopt;
  }

  CatalogValues list_entries(std::string_view key_prefix) override {
    CatalogValues values;
    if (is_derived_kind(get_key_kind(key_prefix))) {
      for (const auto& entry : get_derived_entries()) {
        if (entry.first.starts_with(key_prefix)) values.insert(entry);
      }
      return values;
    }
    for (const auto& [released_key, value] : entries_.list_entries(key_prefix.substr(1))) {
      const std::string key = kCatalogKeyPrefix + released_key;
      values[key] = convert_value(key, value);
    }
    return values;
  }

 private:
  std::string convert_value(std::string_view key, std::string_view released_value) {
    access_.check_interrupts();
    const CatalogKeyKind kind = get_key_kind(key);
    if (kind != CatalogKeyKind::kDefinition) return convert_entry_value(kind, released_value);
    const auto id = decode_value<ObjectId>(get_key_suffix(key));
    if (!definitions_by_id_.contains(id))
      convert_definition(id, released::decode_definition(released_value));
    return definitions_by_id_.at(id);
  }

  void convert_definition(ObjectId id, const released::Definition& definition) {
    if (const auto* sequence = std::get_if<released::Sequence>(&definition)) {
      definitions_by_id_[id] = encode_catalog_entry<StoredDefinition>(convert_sequence(*sequence));
      return;
    }
    const auto& source = std::get<released::Table>(definition);
    TableDefinition table = convert_table_structure(source, entries_);
    // Resolving a view converts those that it reads. This value ends the recursion in a cycle.
    definitions_by_id_[id] = encode_catalog_entry<StoredDefinition>(table);
    absl::Cleanup erase_incomplete_value = [&] { definitions_by_id_.erase(id); };
    const ScopedAssignment nesting(nesting_depth_, nesting_depth_ + 1);
    CatalogReader catalog(CatalogStore(access_, mode_, *this));
    MigrationSession session(access_, mode_);
    convert_table_text(source, {entries_, catalog, session.get_context(), nesting_depth_ > 1},
                       table);
    definitions_by_id_[id] = encode_catalog_entry<StoredDefinition>(std::move(table));
    std::move(erase_incomplete_value).Cancel();
  }

  const CatalogValues& get_derived_entries() {
    if (derived_entries_) return *derived_entries_;
    // A view usually has a higher id than what it reads, so this order keeps the recursion shallow.
    std::set<ObjectId> ids;
    for (const auto& [key, value] :
         entries_.list_entries(std::string{to_integer(CatalogKeyKind::kDefinition)})) {
      ids.insert(decode_value<ObjectId>(std::string_view(key).substr(1)));
    }
    CatalogValues values;
    for (const ObjectId id : ids) {
      const TablePtr table = CatalogReader(CatalogStore(access_, mode_, *this)).find_table(id);
      if (table) values.merge(make_derived_entries(*table));
    }
    return derived_entries_.emplace(std::move(values));
  }

  DataAccess& access_;
  ReadMode mode_;
  ReleasedEntries entries_;
  std::map<ObjectId, std::string> definitions_by_id_;
  std::optional<CatalogValues> derived_entries_;
  int nesting_depth_ = 0;
};

}  // namespace

bool has_released_catalog(DataAccess& access, ReadMode mode) {
  return Scanner(access.get_reader(), kCatalogTree, make_released_range(), ScanDirection::kForward,
                 mode)
             .read_next() != nullptr;
}

std::shared_ptr<ConvertedCatalog> open_converted_catalog(DataAccess& access, ReadMode mode) {
  return std::make_shared<ReleasedCatalog>(access, mode);
}

void store_migrated_catalog(DataAccess& access) {
  constexpr ReadMode kMode = ReadMode::kLatest;
  if (!has_released_catalog(access, kMode)) return;
  access.get_locks().lock_key(kCatalogTree, released::kFirstKey, LockMode::kForUpdate);
  access.get_reader().refresh_snapshot();
  if (!has_released_catalog(access, kMode)) return;

  using enum CatalogKeyKind;
  ReleasedCatalog catalog(access, kMode);
  CatalogValues values;
  for (const CatalogKeyKind kind :
       {kDependency, kConstraint, kDefinition, kRelationName, kRelationId, kSchema, kSchemaMarker,
        kTypeName, kEnum, kRole, kSessionDefaults, kDefaultPrivileges, kSchemaOwner, kExtension}) {
    values.merge(catalog.list_entries(make_catalog_key(kind)));
  }
  for (const auto& [key, value] : scan_catalog_tree(access, make_released_range(), kMode)) {
    access.get_writer().erase_entry(kCatalogTree, key);
  }
  for (const auto& [key, value] : values) access.get_writer().put_entry(kCatalogTree, key, value);
  access.advance_command();
}

}  // namespace holdfast::sql
