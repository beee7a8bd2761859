#include "sql/catalog/catalog_store.h"

#include "txn/system_trees.h"

namespace holdfast::sql {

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
    if (const std::optional<Entry> entry =
            access_.get_reader().read_entry(kCatalogTree, key, mode_)) {
      is_migrated_ = true;
      return std::string(entry->value);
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
  std::vector<std::string> values;
  if (entries) {
    values.reserve(entries->size());
    for (auto& [key, value] : *entries) values.push_back(std::move(value));
    return values;
  }
  Scanner scanner(access_.get_reader(), kCatalogTree, make_prefix_range(key_prefix),
                  ScanDirection::kForward, mode_);
  while (const Entry* entry = scanner.read_next()) values.emplace_back(entry->value);
  return values;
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
