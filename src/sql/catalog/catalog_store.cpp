#include "sql/catalog/catalog_store.h"

#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

// Waits for the prepared branches of commits across pairs that have written an entry in `range`.
void wait_for_prepared_branches(DataAccess& access,
                                const KeyRange& range) HOLDFAST_ON_WRITE_THREAD {
  VersionStore& versions = access.get_manager().versions;
  const PreparedTransactionTable& branches = versions.get_prepared_transactions();
  // A session that ends a branch would wait for itself.
  if (branches.is_empty() || branches.find_by_session(access.get_session_id()) != nullptr) return;
  const auto find_branch_write = [&]() HOLDFAST_ON_WRITE_THREAD -> const WriteSet* {
    TreeCursor cursor(versions.get_pages(), kCatalogTree);
    for (bool is_found = cursor.seek_at_or_after(truncate_bound(range.begin));
         is_found && (!range.end || cursor.get_key() < *range.end); is_found = cursor.move_next()) {
      const WriteId write_id = decode_version(cursor.get_value()).write_id;
      const WriteSet* write_set = versions.get_table().find_write_set(write_id);
      if (write_set != nullptr && write_set->state != WriteState::kPublished &&
          write_set->state != WriteState::kRolledBack) {
        const PreparedTransaction* branch = branches.find_by_holder(write_set->session_id);
        if (branch != nullptr && !branch->description.coordinator.empty()) return write_set;
      }
      access.check_interrupts();
    }
    return nullptr;
  };
  while (const WriteSet* write_set = find_branch_write())
    access.get_locks().wait_for_transaction(*write_set, ReadMode::kLocking);
}

// Returns `read()`, which covers `make_range()`. The commit of a prepared branch may already be
// visible on another pair, so a statement's read of the latest catalog must not pass over it. The
// engine's own reads, which resolve such branches, never wait.
auto read_after_prepared_branches(DataAccess& access, ReadMode mode, const auto& make_range,
                                  const auto& read) {
  auto result = read();
  if (mode != ReadMode::kLatest || !access.has_hidden_prepared_version() ||
      access.find_session_handle() == nullptr)
    return result;
  if (!access.get_reader().get_stable_catalog_version()) {
    access.run_on_write_thread(
        [&]() HOLDFAST_ON_WRITE_THREAD { wait_for_prepared_branches(access, make_range()); });
  }
  return read();
}

}  // namespace

// Returns nothing if the migration is stored. With ReadMode::kLatest it can be published at any
// suspension, so the second check is what proves that `read` saw all the released entries.
template <typename Result>
std::optional<Result> CatalogStore::read_converted(
    absl::FunctionRef<Result(ConvertedCatalog&)> read) {
  if (sole_source_ != nullptr) return std::make_optional(read(*sole_source_));
  if (!is_migrated_ && has_released_catalog(access_, mode_)) {
    if (!converted_catalog_) converted_catalog_ = open_converted_catalog(access_, mode_);
    Result result = read(*converted_catalog_);
    if (has_released_catalog(access_, mode_)) return std::make_optional(std::move(result));
  }
  is_migrated_ = true;
  return std::nullopt;
}

std::optional<std::string> CatalogStore::read_value(std::string_view key) {
  if (sole_source_ == nullptr) {
    const auto read_stored_value = [&] {
      const std::optional<Entry> entry = access_.get_reader().read_entry(kCatalogTree, key, mode_);
      return entry ? std::optional<std::string>(entry->value) : std::nullopt;
    };
    const auto make_range = [&] { return KeyRange(std::string(key), get_next_key(key)); };
    std::optional<std::string> value =
        read_after_prepared_branches(access_, mode_, make_range, read_stored_value);
    if (value) {
      is_migrated_ = true;
      return value;
    }
    if (is_migrated_) return std::nullopt;
  }
  auto converted = read_converted<std::optional<std::string>>(
      [&](ConvertedCatalog& catalog) { return catalog.read_value(key); });
  // The migration may have been published since the first read.
  return converted ? std::move(*converted) : read_value(key);
}

std::vector<std::string> CatalogStore::list_values(std::string_view key_prefix) {
  std::optional<CatalogValues> entries = read_converted<CatalogValues>(
      [&](ConvertedCatalog& catalog) { return catalog.list_entries(key_prefix); });
  if (entries) {
    std::vector<std::string> values;
    values.reserve(entries->size());
    for (auto& [key, value] : *entries) values.push_back(std::move(value));
    return values;
  }
  const auto make_range = [&] { return make_prefix_range(key_prefix); };
  return read_after_prepared_branches(access_, mode_, make_range, [&] {
    std::vector<std::string> values;
    Scanner scanner(access_.get_reader(), kCatalogTree, make_range(), ScanDirection::kForward,
                    mode_);
    while (const Entry* entry = scanner.read_next()) values.emplace_back(entry->value);
    return values;
  });
}

CatalogValues scan_catalog_tree(DataAccess& access, const KeyRange& range, ReadMode mode) {
  CatalogValues values;
  Scanner scanner(access.get_reader(), kCatalogTree, range, ScanDirection::kForward, mode);
  while (const Entry* entry = scanner.read_next()) {
    values.emplace_hint(values.end(), entry->key, entry->value);
  }
  return values;
}

}  // namespace holdfast::sql
