#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/lru_cache.h"
#include "sql/planner/statistics_source.h"
#include "txn/tree_statistics.h"

namespace holdfast::sql {

// Some stored rows of a table, which never change, and what was derived from them. Thread-safe.
class TableSample {
 public:
  // May suspend.
  TableSample(const TableDefinition& table, ExecutionContext& context);

  [[nodiscard]] std::span<const SampledEntry> get_rows() const { return rows_; }
  [[nodiscard]] std::size_t get_size_bytes() const;
  // Returns false once the sample is old, or the table has other columns or another size.
  [[nodiscard]] bool is_current(const TableDefinition& table,
                                const ExecutionContext& context) const;

  // `keys` has the key encoding of some values for each row.
  [[nodiscard]] ValueDistribution describe_keys(const std::vector<std::string>& keys) const;
  [[nodiscard]] std::optional<ValueDistribution> find_distribution(
      const std::vector<ColumnNumber>& columns) const;
  void add_distribution(const std::vector<ColumnNumber>& columns, ValueDistribution distribution);
  // See StatisticsSource. Samples the index at the first call, and may then suspend.
  double count_distinct_keys(const IndexDefinition& index, std::size_t key_count,
                             DataAccess& access);

 private:
  const std::vector<TypeId> column_types_;
  const WallTime creation_time_;
  const double row_count_;  // Of the table.
  const std::vector<SampledEntry> rows_;
  mutable std::mutex mutex_;  // Guards the following members.
  std::map<std::vector<ColumnNumber>, ValueDistribution> distributions_;
  std::map<TreeId, std::vector<double>> distinct_key_counts_;  // For each prefix of an index.
};

// The latest samples of the tables that were planned most recently. Thread-safe.
class SampleCache {
 public:
  explicit SampleCache(std::size_t capacity_bytes) : samples_(capacity_bytes) {}

  // May suspend.
  std::shared_ptr<TableSample> get_sample(const TableDefinition& table, ExecutionContext& context);

 private:
  std::mutex mutex_;
  LruCache<std::shared_ptr<TableSample>> samples_;  // By tree id.
};

}  // namespace holdfast::sql
