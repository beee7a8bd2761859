#pragma once

// Resolved trees as the catalog holds them. tree_encoding.h converts in both directions.

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "common/ids.h"

namespace holdfast::sql {

// Marks a definition of an earlier release whose meaning the migration could not determine. It can
// be printed, dropped and replaced, but its evaluation fails with 55000.
struct Refusal {
  std::string message;
  std::string detail;
  std::string hint;
  // These two replace the tree if the text did not resolve. Column 0 stands for the relation.
  std::string sql_text;
  std::set<std::pair<TreeId, std::int16_t>> referenced_columns;

  bool operator==(const Refusal&) const = default;
};

// A default, a generation expression, a CHECK condition, an index key or an index predicate.
struct StoredExpression {
  std::string bytes;
  std::optional<Refusal> refusal;

  [[nodiscard]] bool is_empty() const { return bytes.empty() && !refusal; }
  bool operator==(const StoredExpression&) const = default;
};

// The query of a view.
struct StoredQuery {
  std::string bytes;
  std::optional<Refusal> refusal;

  [[nodiscard]] bool is_empty() const { return bytes.empty() && !refusal; }
  bool operator==(const StoredQuery&) const = default;
};

}  // namespace holdfast::sql
