#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "bench/benchmark_options.h"
#include "bench/load_plan.h"
#include "bench/server_connection.h"
#include "bench/statistics.h"

namespace holdfast::bench {

inline constexpr std::size_t kMaxConcurrentLogins = 32;  // Of one group, before the start.
inline constexpr Duration kStartPollInterval = std::chrono::milliseconds(10);

// Lies in memory that a worker process shares with its parent.
struct alignas(64) WorkerProgress {
  // Set by the parent once the sessions of all workers are ready.
  std::atomic<TimePoint> start_time;

  std::atomic<std::int64_t> ready_session_count;
  std::atomic<std::int64_t> statement_count;
  std::atomic<std::int64_t> failure_count;
  std::atomic<std::int64_t> open_transaction_count;
  std::atomic<std::int64_t> locked_row_count;  // Rows that open transactions have fetched.
};

// Opens the sessions of `groups`, waits for `progress.start_time`, and runs their load on one event
// loop. Returns the statistics of each of `targets`. Throws std::runtime_error if a session fails
// before the start.
std::vector<Statistics> run_worker(const BenchmarkOptions& options,
                                   std::span<const SessionGroup> groups,
                                   std::deque<Target>& targets, WorkerProgress& progress);

}  // namespace holdfast::bench
