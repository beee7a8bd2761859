#include "sql/statistics/table_sample.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "sql/executor/row_format.h"
#include "sql/index/reverse_entries.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kTableLeafCount = 256;
constexpr std::size_t kTableRowCount = 2048;
constexpr std::size_t kIndexLeafCount = 128;
constexpr std::size_t kIndexEntryCount = 8192;
// Updates change the values of a table without changing its size.
constexpr auto kMaxSampleAge = std::chrono::seconds(30);
constexpr double kMaxSizeChange = 0.1;

std::vector<TypeId> list_column_types(const TableDefinition& table) {
  std::vector<TypeId> types(table.columns.size());
  std::ranges::transform(table.columns, types.begin(), &ColumnDefinition::type_id);
  return types;
}

double get_entry_count(TreeId tree_id, const DataAccess& access) {
  return static_cast<double>(access.get_reader().estimate_entry_count(tree_id));
}

// In key order, each distinct prefix but the first differs from the entry before it.
std::vector<double> count_distinct_prefixes(const IndexDefinition& index, DataAccess& access) {
  const std::vector<SampledEntry> entries =
      sample_entries(access, index.tree_id, kIndexLeafCount, kIndexEntryCount);
  std::vector<double> counts(index.keys.size());
  double pair_count = 0;
  for (std::size_t position = 1; position < entries.size(); ++position) {
    access.check_interrupts();
    if (!entries[position].follows_previous || is_reverse_key(entries[position].key)) continue;
    ++pair_count;
    const std::string_view key = entries[position].key;
    std::string_view suffix = key;
    for (std::size_t key_index = 0; key_index < counts.size(); ++key_index) {
      skip_key_value(suffix, index.keys[key_index].type_id, get_key_order(index.keys[key_index]));
      if (!entries[position - 1].key.starts_with(key.substr(0, key.size() - suffix.size())))
        ++counts[key_index];
    }
  }
  // A few differences may be chance, and each would stand for many values.
  constexpr double kInsignificantCount = 2;
  const double scale = get_entry_count(index.tree_id, access) / std::max(pair_count, 1.0);
  for (double& count : counts) count = std::max(1.0, (count - kInsignificantCount) * scale);
  return counts;
}

}  // namespace

TableSample::TableSample(const TableDefinition& table, ExecutionContext& context)
    : column_types_(list_column_types(table)),
      creation_time_(context.statement_time),
      row_count_(get_entry_count(table.tree_id, context.access)),
      rows_(sample_entries(context.access, table.tree_id, kTableLeafCount, kTableRowCount)) {}

std::size_t TableSample::get_size_bytes() const {
  std::size_t size = sizeof(*this);
  for (const SampledEntry& row : rows_) size += sizeof(row) + row.key.size() + row.value.size();
  return size;
}

bool TableSample::is_current(const TableDefinition& table, const ExecutionContext& context) const {
  return std::chrono::abs(context.statement_time - creation_time_) < kMaxSampleAge &&
         std::abs(get_entry_count(table.tree_id, context.access) - row_count_) <=
             kMaxSizeChange * row_count_ &&
         std::ranges::equal(column_types_, table.columns, {}, {}, &ColumnDefinition::type_id);
}

// The distinct count is the Duj1 estimator of Haas and Stokes. That assumes independent rows, so
// adjacent rows with one value count as a single observation, in the sample and in the table.
ValueDistribution TableSample::describe_keys(const std::vector<std::string>& keys) const {
  absl::flat_hash_map<std::string_view, int> observation_counts;
  double observation_count = 0;
  double null_count = 0;
  double pair_count = 0;
  double ascending_count = 0;
  double descending_count = 0;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (static_cast<std::uint8_t>(keys[index].front()) == kKeyNullLast) ++null_count;
    if (rows_[index].follows_previous) {
      ++pair_count;
      if (keys[index] == keys[index - 1]) continue;
      ++(keys[index] > keys[index - 1] ? ascending_count : descending_count);
    }
    ++observation_counts[keys[index]];
    ++observation_count;
  }
  pair_count = std::max(pair_count, 1.0);
  const auto single_count = static_cast<double>(std::ranges::count_if(
      observation_counts, [](const auto& entry) { return entry.second == 1; }));
  const double population =
      std::max(observation_count, row_count_ * (ascending_count + descending_count) / pair_count);
  return {
      .distinct_count = observation_count * static_cast<double>(observation_counts.size()) /
                        (observation_count - single_count * (1 - observation_count / population)),
      .null_fraction = null_count / static_cast<double>(keys.size()),
      .order_correlation = 1 - 2 * std::min(ascending_count, descending_count) / pair_count};
}

std::optional<ValueDistribution> TableSample::find_distribution(
    const std::vector<ColumnNumber>& columns) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = distributions_.find(columns);
  return entry != distributions_.end() ? std::optional(entry->second) : std::nullopt;
}

void TableSample::add_distribution(const std::vector<ColumnNumber>& columns,
                                   ValueDistribution distribution) {
  const std::scoped_lock lock(mutex_);
  distributions_.emplace(columns, distribution);
}

double TableSample::count_distinct_keys(const IndexDefinition& index, std::size_t key_count,
                                        DataAccess& access) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = distinct_key_counts_.find(index.tree_id);
        entry != distinct_key_counts_.end())
      return entry->second[key_count - 1];
  }
  const std::vector<double> counts = count_distinct_prefixes(index, access);
  const std::scoped_lock lock(mutex_);
  distinct_key_counts_.emplace(index.tree_id, counts);
  return counts[key_count - 1];
}

std::shared_ptr<TableSample> SampleCache::get_sample(const TableDefinition& table,
                                                     ExecutionContext& context) {
  const std::string_view key = storage::get_object_bytes(table.tree_id);
  std::shared_ptr<TableSample> sample;
  {
    const std::scoped_lock lock(mutex_);
    if (const auto* cached_sample = samples_.find_value(key)) sample = *cached_sample;
  }
  if (sample != nullptr && sample->is_current(table, context)) return sample;
  sample = std::make_shared<TableSample>(table, context);
  const std::scoped_lock lock(mutex_);
  // The rows of another transaction that is loading the table may be committed soon.
  if (!sample->get_rows().empty()) samples_.insert_value(key, sample, sample->get_size_bytes());
  return sample;
}

}  // namespace holdfast::sql
