#pragma once

#include <ostream>
#include <string>

#include "bench/benchmark_options.h"
#include "bench/statistics.h"

namespace holdfast::bench {

std::string format_report(const BenchmarkOptions& options, const Statistics& statistics);
// Writes CSV with a header, and one line for each kTimelineInterval.
void write_timeline(std::ostream& output, const Statistics& statistics);

}  // namespace holdfast::bench
