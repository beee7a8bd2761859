#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/executor/statement_runtime.h"
#include "sql/index/tokens.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

// Finds the keys of the rows that may pass ScanNode::search. Under two-phase locking, it locks
// index ranges in which each further such row would need an entry.
class IndexSearcher {
 public:
  IndexSearcher(const ScanNode& scan, StatementRuntime& runtime)
      : scan_(scan), index_(*scan.search.index), runtime_(runtime) {}

  // `values` is parallel to the conditions. Returns sorted keys, or nothing if the whole table is
  // to be read instead. May suspend.
  std::optional<std::vector<std::string>> find_row_keys(std::span<const Value> values);

 private:
  [[nodiscard]] std::vector<SearchTerm> make_terms(std::span<const Value> values) const;
  [[nodiscard]] SearchTerm make_interval_term(std::span<const Value> values) const;
  // Returns nothing if the entries of `term` exceed `max_count` or a size limit.
  std::optional<std::vector<std::string>> read_row_keys(const SearchTerm& term,
                                                        std::size_t max_count, ReadMode mode);
  std::optional<std::vector<std::string>> lock_row_keys(const SearchTerm& term);

  const ScanNode& scan_;
  const IndexDefinition& index_;
  StatementRuntime& runtime_;
};

}  // namespace holdfast::sql
