#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/encoding.h"
#include "sql/catalog/catalog_store.h"
#include "sql/migration/released_format.h"
#include "sql/types/input_rules.h"

namespace holdfast::sql {

// Reads the entries of released_format.h. Any function may suspend.
class ReleasedEntries {
 public:
  ReleasedEntries(DataAccess& access, ReadMode mode) : access_(access), mode_(mode) {}

  [[nodiscard]] std::optional<std::string> read_value(std::string_view key) const;
  [[nodiscard]] CatalogValues list_entries(std::string_view key_prefix) const;

  template <typename Content>
  [[nodiscard]] std::optional<Content> read_entry(char kind, ObjectId id) const {
    const std::optional<std::string> value = read_value(kind + encode_value(id));
    return value ? std::optional(decode_value<Content>(*value)) : std::nullopt;
  }

  // Returns the rules of the releases that may have stored the text of `table`, oldest first.
  std::vector<InputRules> list_candidate_rules(const released::Table& table);

 private:
  [[nodiscard]] released::ReleaseTraces find_release_traces() const;

  DataAccess& access_;
  ReadMode mode_;
  std::optional<released::ReleaseTraces> traces_;
};

}  // namespace holdfast::sql
