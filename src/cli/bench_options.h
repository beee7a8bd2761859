#pragma once

#include <vector>

#include "bench/benchmark_options.h"
#include "cli/option_set.h"

namespace holdfast::cli {

// The definitions write to `options`, which must outlive them.
std::vector<OptionDefinition> define_options(bench::BenchmarkOptions& options);

}  // namespace holdfast::cli
