#include "sql/statement_statistics.h"

#include <algorithm>
#include <vector>

namespace holdfast::sql {
namespace {

void evict_oldest_quarter(absl::flat_hash_map<StatementKey, StatementEntry>& entries) {
  std::vector<std::pair<TimePoint, StatementKey>> calls;
  calls.reserve(entries.size());
  for (const auto& [key, entry] : entries) calls.emplace_back(entry.counters.last_call_time, key);
  const auto end = calls.begin() + std::ssize(calls) / 4;
  std::ranges::nth_element(calls, end);
  for (auto call = calls.begin(); call != end; ++call) entries.erase(call->second);
}

}  // namespace

void StatementCounters::add_counters(const StatementCounters& other) {
  call_count += other.call_count;
  row_count += other.row_count;
  total_duration += other.total_duration;
  min_duration = std::min(min_duration, other.min_duration);
  max_duration = std::max(max_duration, other.max_duration);
  sum_of_squares += other.sum_of_squares;
  last_call_time = std::max(last_call_time, other.last_call_time);
}

void StatementStatisticsShard::record_call(const StatementKey& key, TimePoint end_time,
                                           Duration duration, std::uint64_t row_count,
                                           absl::FunctionRef<std::string()> make_text) {
  const std::scoped_lock lock(mutex_);
  auto entry = entries_.find(key);
  if (entry == entries_.end()) [[unlikely]] {
    if (entries_.size() == kMaxEntryCount) evict_oldest_quarter(entries_);
    entry = entries_.emplace(key, StatementEntry{.text = make_text()}).first;
  }
  const auto duration_us = static_cast<double>(duration.count());
  entry->second.counters.add_counters(
      {1, row_count, duration, duration, duration, duration_us * duration_us, end_time});
}

std::map<StatementKey, StatementEntry> StatementStatistics::merge_entries(
    absl::FunctionRef<void()> yield) {
  std::map<StatementKey, StatementEntry> result;
  for (StatementStatisticsShard& shard : shards_) {
    yield();
    const std::scoped_lock lock(shard.mutex_);
    for (const auto& [key, entry] : shard.entries_) {
      const auto [merged, is_new] = result.try_emplace(key, entry);
      if (!is_new) merged->second.counters.add_counters(entry.counters);
    }
  }
  return result;
}

void StatementStatistics::clear_entries(absl::FunctionRef<void()> yield) {
  for (StatementStatisticsShard& shard : shards_) {
    yield();
    const std::scoped_lock lock(shard.mutex_);
    shard.entries_.clear();
  }
}

}  // namespace holdfast::sql
