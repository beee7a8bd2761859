#pragma once

#include "bench/benchmark_options.h"

namespace holdfast::bench {

// Runs the booking workload, with progress on standard error and the report on standard output.
// Throws std::runtime_error if the run cannot start, or, after the report, if it had an error or a
// wrong answer. Forks, so the process must have only one thread.
void run_benchmark(BenchmarkOptions options);

}  // namespace holdfast::bench
