#include "sql/distribution/catalog_changes.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <string>

#include "common/digest.h"
#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/ddl/privilege_ddl.h"
#include "sql/distribution/distribution_context.h"
#include "sql/distribution/pair_fence.h"
#include "sql/distribution/shared_state.h"

namespace holdfast::sql {
namespace {

// A write set with many insertions has undo records only for the first ones.
void add_inserted_keys(const WriteSet& write_set, DataAccess& access, std::set<std::string>& keys) {
  for (const InsertedRange& range : write_set.inserted_ranges) {
    if (range.tree_id != kCatalogTree) continue;
    Scanner scanner(access.get_reader(), kCatalogTree,
                    {range.first_key, get_next_key(range.last_key)}, ScanDirection::kForward,
                    ReadMode::kLatest);
    while (const Entry* entry = scanner.read_next()) {
      std::string key(entry->key);
      if (access.get_reader().has_written_key(kCatalogTree, key, write_set.id))
        keys.insert(std::move(key));
    }
  }
}

std::set<std::string> list_written_keys(WriteId first_write_id, DataAccess& access) {
  access.assert_write_thread();
  std::set<std::string> keys;
  const Transaction* transaction =
      access.get_manager().versions.get_table().find_transaction(access.get_session_id());
  if (transaction == nullptr) return keys;
  const WriteSetList write_sets(
      std::ranges::lower_bound(transaction->write_sets, first_write_id, {},
                               [](const auto& write_set) { return write_set->id; }),
      transaction->write_sets.end());
  for (const std::shared_ptr<WriteSet>& write_set : write_sets) {
    if (!write_set->has_written_system_tree(kCatalogTree)) continue;
    RecordLog<UndoRecord>::Cursor cursor;
    while (const std::optional<UndoRecord> record = write_set->get_undo_log().read_record(cursor)) {
      if (record->tree_id == kCatalogTree) keys.emplace(record->key);
      access.check_interrupts();
    }
    add_inserted_keys(*write_set, access, keys);
  }
  return keys;
}

// Returns the encoded grants of the role entry `key`, as `access` sees it.
std::set<std::string> read_grants(const std::string& key, DataAccess& access) {
  std::set<std::string> grants;
  if (const auto entry = access.get_reader().read_entry(kCatalogTree, key, ReadMode::kLatest)) {
    for (const PrivilegeGrant& grant :
         decode_catalog_entry<RoleDefinition>(entry->value).list_grants())
      grants.insert(encode_value(grant));
  }
  return grants;
}

// A concurrent DROP of an object on which the role has a grant commits at a different time on each
// pair. So only the grants that the transaction has changed count.
void add_changed_grants(const std::string& key, DataAccess& access, Digest& digest) {
  access.assert_write_thread();
  DataAccess committed_view(access.get_manager(), SessionId{}, access.get_interrupts());
  const std::set<std::string> old_grants = read_grants(key, committed_view);
  std::vector<std::string> changed_grants;
  std::ranges::set_symmetric_difference(old_grants, read_grants(key, access),
                                        std::back_inserter(changed_grants));
  CatalogReader catalog(access, ReadMode::kLatest);
  for (const std::string& bytes : changed_grants) {
    if (is_existing_object(catalog, decode_value<PrivilegeGrant>(bytes).object_id))
      digest.add_values(bytes);
  }
}

}  // namespace

CatalogChanges::CatalogChanges(ExecutionContext& context) : context_(context) {
  DataAccess& access = context.access;
  first_write_id_ = access.run_on_write_thread([&] {
    access.advance_command();
    return access.get_next_write_id();
  });
}

std::optional<std::uint64_t> CatalogChanges::compute_expected_hash() const {
  if (is_comparison_disabled(context_)) return std::nullopt;
  return compute_hash();
}

void CatalogChanges::check_hash(std::optional<std::uint64_t> expected_hash) const {
  if (!expected_hash || *expected_hash == compute_hash()) return;
  throw SqlException(
      {.sqlstate = sqlstate::kSerializationFailure,
       .message =
           fmt::format("statement would change other definitions on pair {} than on the first pair",
                       to_integer(context_.distribution->get_own_pair()) + 1),
       .detail = "Concurrent DDL has changed what its names refer to, or the catalogs differ.",
       .hint = fmt::format("Retry the transaction. If that fails too, an administrator can set {} "
                           "to off, and drop the objects that differ.",
                           kComparisonSetting)});
}

std::uint64_t CatalogChanges::compute_hash() const {
  DataAccess& access = context_.access;
  return access.run_on_write_thread([&] {
    access.advance_command();
    Digest digest;
    for (const std::string& key : list_written_keys(first_write_id_, access)) {
      // Of two concurrent CREATE SCHEMA statements, either may write it.
      if (key == make_schema_marker_key()) continue;
      if (get_key_kind(key) == CatalogKeyKind::kRole) add_changed_grants(key, access, digest);
      const std::optional<Entry> entry =
          access.get_reader().read_entry(kCatalogTree, key, ReadMode::kLatest);
      digest.add_values(key, entry ? clear_local_fields(key, entry->value) : std::string());
      access.check_interrupts();
    }
    return digest.get_hash();
  });
}

}  // namespace holdfast::sql
