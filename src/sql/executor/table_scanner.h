#pragma once

#include <string>

#include "sql/executor/row_format.h"
#include "txn/data_access.h"

namespace holdfast::sql {

// Reads all rows of a table in key order, for index builds, rewrites and constraint validation. It
// takes no locks; under a table lock that excludes writers, use ReadMode::kLatest.
class TableScanner {
 public:
  TableScanner(const TableDefinition& table, DataAccess& access, ReadMode mode)
      : format_(table),
        scanner_(access.get_reader(), table.tree_id, KeyRange{}, ScanDirection::kForward, mode),
        row_(table.columns.size()) {}

  // Returns false at the end. The row and its key remain valid until the next call.
  bool read_next() {
    const Entry* entry = scanner_.read_next();
    if (entry == nullptr) return false;
    key_ = entry->key;
    format_.decode_row(entry->key, entry->value, row_);
    return true;
  }

  [[nodiscard]] std::string_view get_key() const { return key_; }
  [[nodiscard]] const Row& get_row() const { return row_; }

 private:
  RowFormat format_;
  Scanner scanner_;
  std::string key_;
  Row row_;
};

}  // namespace holdfast::sql
