#pragma once

#include <atomic>
#include <cstdint>

#include "bench/benchmark_options.h"
#include "bench/server_connection.h"
#include "bench/statistics.h"

namespace holdfast::bench {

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

struct WorkerAssignment {
  std::uint64_t worker_index;
  std::uint64_t worker_count;
  std::int64_t service_count;
};

// Opens this worker's share of the sessions, waits for `progress.start_time`, and runs its share of
// the load. Throws std::runtime_error if a session fails before the start.
Statistics run_worker(const BenchmarkOptions& options, const WorkerAssignment& assignment,
                      Target& target, WorkerProgress& progress);

}  // namespace holdfast::bench
