#pragma once

#include <ostream>
#include <string>
#include <vector>

#include "bench/benchmark_options.h"
#include "bench/statistics.h"

namespace holdfast::bench {

struct RunResult {
  std::vector<Statistics> statistics;  // Of each database.
  // Sampled once a second during the measurement.
  std::vector<std::int64_t> open_transaction_counts;
  std::vector<std::int64_t> locked_row_counts;
};

// Writes the JSON that bench/README.md describes. `options.databases` names the databases.
void write_result(std::ostream& output, const BenchmarkOptions& options, const RunResult& result);
std::string format_report(const BenchmarkOptions& options, const Statistics& statistics);
// Writes CSV with a header, and one line for each kTimelineInterval.
void write_timeline(std::ostream& output, const Statistics& statistics);

}  // namespace holdfast::bench
