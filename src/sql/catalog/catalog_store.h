#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_encoding.h"
#include "txn/data_access.h"

namespace holdfast::sql {

using CatalogValues = std::map<std::string, std::string>;  // By key.

// Returns the entries of kCatalogTree in `range` as they are stored. May suspend.
CatalogValues scan_catalog_tree(DataAccess& access, const KeyRange& range, ReadMode mode);

// The catalog of an earlier release, presented with the current keys and values. sql/migration
// implements it.
class ConvertedCatalog {
 public:
  virtual ~ConvertedCatalog() = default;

  virtual std::optional<std::string> read_value(std::string_view key) = 0;
  // `key_prefix` includes a CatalogKeyKind.
  virtual CatalogValues list_entries(std::string_view key_prefix) = 0;
};

// Returns whether kCatalogTree has the entries of an earlier release. One transaction replaces them
// all, so it then has no others.
bool has_released_catalog(DataAccess& access, ReadMode mode);
std::shared_ptr<ConvertedCatalog> open_converted_catalog(DataAccess& access, ReadMode mode);

// One statement's reads of kCatalogTree. The results are the same before and after the migration
// has stored them. Any read may suspend.
class CatalogStore {
 public:
  CatalogStore(DataAccess& access, ReadMode mode) : access_(access), mode_(mode) {}
  // Reads only `catalog`, which must outlive the store.
  CatalogStore(DataAccess& access, ReadMode mode, ConvertedCatalog& catalog)
      : access_(access), mode_(mode), sole_source_(&catalog) {}

  std::optional<std::string> read_value(std::string_view key);
  // Returns the values whose keys start with `key_prefix`, in key order.
  std::vector<std::string> list_values(std::string_view key_prefix);

  template <typename Content>
  std::optional<Content> read_entry(std::string_view key) {
    const std::optional<std::string> value = read_value(key);
    return value ? std::optional(decode_catalog_entry<Content>(*value)) : std::nullopt;
  }

  template <typename Content>
  std::vector<Content> list_entries(std::string_view key_prefix) {
    std::vector<Content> entries;
    for (const std::string& value : list_values(key_prefix)) {
      access_.check_interrupts();
      entries.push_back(decode_catalog_entry<Content>(value));
    }
    return entries;
  }

 private:
  template <typename Result>
  std::optional<Result> read_converted(absl::FunctionRef<Result(ConvertedCatalog&)> read);

  DataAccess& access_;
  ReadMode mode_;
  ConvertedCatalog* sole_source_ = nullptr;
  std::shared_ptr<ConvertedCatalog> converted_catalog_;
  bool is_migrated_ = false;  // False while it is unknown.
};

}  // namespace holdfast::sql
