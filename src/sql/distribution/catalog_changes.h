#pragma once

// Each pair resolves the names of a DDL statement itself, at its own time, and nothing locks an
// absent name. So the pairs compare the catalog entries that the statement has written. Equal
// catalogs stay equal, because those entries are locked until the commit.

#include <cstdint>
#include <optional>

#include "sql/execution_context.h"
#include "txn/data_access.h"

namespace holdfast::sql {

// Observes the catalog writes of one statement.
class CatalogChanges {
 public:
  // Precedes the statement.
  explicit CatalogChanges(ExecutionContext& context);

  // Both follow the statement. The first is for the first pair, and returns nothing if an
  // administrator has turned the comparison off. The second throws 40001 for another hash.
  [[nodiscard]] std::optional<std::uint64_t> compute_expected_hash() const;
  void check_hash(std::optional<std::uint64_t> expected_hash) const;

 private:
  [[nodiscard]] std::uint64_t compute_hash() const;

  ExecutionContext& context_;
  WriteId first_write_id_{};
};

}  // namespace holdfast::sql
