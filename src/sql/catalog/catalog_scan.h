#pragma once

#include <string>
#include <vector>

#include "common/encoding.h"
#include "txn/data_access.h"
#include "txn/system_trees.h"

namespace holdfast::sql {

// Decodes the catalog entries whose keys start with `key_prefix`, in key order. May suspend.
template <typename Value>
std::vector<Value> list_values(DataAccess& access, const std::string& key_prefix, ReadMode mode) {
  std::vector<Value> values;
  Scanner scanner(access, kCatalogTree, make_prefix_range(key_prefix), ScanDirection::kForward,
                  mode);
  while (const Entry* entry = scanner.read_next())
    values.push_back(decode_value<Value>(entry->value));
  return values;
}

}  // namespace holdfast::sql
