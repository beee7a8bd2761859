#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sql/executor/evaluator.h"
#include "sql/executor/row_format.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

// Overlaps the cache misses and disk reads of the lookups that the next entries of a scan will
// cause: the rows that index entries refer to, and the first inner rows of nested loops. It takes
// no lock, evaluates no expression and changes no slot, so a wrong prediction costs only time.
class ScanPrefetcher {
 public:
  ScanPrefetcher(const ScanNode& scan, Evaluator& evaluator);

  // See the functions of the same names in Operator.
  void add_inner_scan(const ScanNode& inner_scan);
  void expect_row_count(std::uint64_t row_count) { expected_row_count_ = row_count; }

  void start_range() { prefetched_entry_count_ = 0; }
  // Called with each entry that `scanner` returns, while that is valid.
  void observe_entry(const Scanner& scanner, const Entry& entry) {
    if (lookups_.empty()) return;
    if (prefetched_entry_count_ == 0) prefetch_batch(scanner, entry);
    --prefetched_entry_count_;
  }

 private:
  static constexpr std::size_t kBatchSize = 8;
  static constexpr std::size_t kUncachedBatchSize = 128;

  struct KeyPart {
    const Value* value;  // A constant, a parameter or an element of `row_`.
    const IndexKey* key;
  };
  struct Lookup {
    TreeId tree_id;
    std::vector<KeyPart> key_parts;  // Empty for the lookup of the row itself.
    std::vector<std::string> keys;
  };

  [[nodiscard]] bool is_worth_prefetching(TreeId tree_id) const;
  [[nodiscard]] std::optional<ColumnNumber> find_entry_column(const Expression& expression) const;
  void prefetch_batch(const Scanner& scanner, const Entry& first_entry);
  void predict_keys(std::size_t entry_index, std::string_view key, std::string_view value);

  const ScanNode& scan_;
  Evaluator& evaluator_;
  std::vector<Lookup> lookups_;
  Row row_;  // Has the columns of `decoded_columns_`.
  std::vector<RowDecoder::Target> decoded_columns_;
  RowDecoder decoder_;
  std::uint64_t expected_row_count_ = 0;  // Zero if unknown or exceeded.
  std::size_t prefetched_entry_count_ = 0;
  std::size_t batch_size_ = kBatchSize;
};

}  // namespace holdfast::sql
