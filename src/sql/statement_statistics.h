#pragma once

// The counters of pg_stat_statements. See journal/statement-statistics.md.

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "common/event_loop.h"
#include "sql/privilege.h"

namespace holdfast::sql {

using StatementKey = std::pair<RoleId, std::uint64_t>;  // With the result of get_query_id().

struct StatementCounters {
  void add_counters(const StatementCounters& other);

  std::uint64_t call_count = 0;
  std::uint64_t row_count = 0;
  Duration total_duration{};
  Duration min_duration = Duration::max();
  Duration max_duration{};
  double sum_of_squares = 0;  // Of the durations in microseconds.
  TimePoint last_call_time;
};

struct StatementEntry {
  StatementCounters counters;
  std::string text;
};

// Thread-safe. Only one worker normally writes to a shard, so its mutex is uncontended.
class alignas(64) StatementStatisticsShard {
 public:
  // Beyond this, the least recently called quarter is evicted.
  static constexpr std::size_t kMaxEntryCount = 5000;

  // Calls `make_text` only for a new entry.
  void record_call(const StatementKey& key, TimePoint end_time, Duration duration,
                   std::uint64_t row_count, absl::FunctionRef<std::string()> make_text);

 private:
  friend class StatementStatistics;

  std::mutex mutex_;
  absl::flat_hash_map<StatementKey, StatementEntry> entries_;
};

// The statistics of a node. Thread-safe.
class StatementStatistics {
 public:
  // Returns each shard in turn.
  StatementStatisticsShard& assign_shard() { return shards_[assigned_count_++ % shards_.size()]; }

  // These two call `yield`, which may suspend, before each shard.
  std::map<StatementKey, StatementEntry> merge_entries(absl::FunctionRef<void()> yield);
  void clear_entries(absl::FunctionRef<void()> yield);

 private:
  std::array<StatementStatisticsShard, 64> shards_;
  std::atomic<std::size_t> assigned_count_ = 0;
};

}  // namespace holdfast::sql
