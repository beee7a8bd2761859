#pragma once

#include "bench/worker.h"

namespace holdfast::bench {

// Like run_worker, for the buyers of a sale opening: one for each session of `group`. Every second
// buyer logs in before the start, and the others count as ready at once.
Statistics run_buyer_worker(const BenchmarkOptions& options, const SessionGroup& group,
                            Target& target, WorkerProgress& progress);

}  // namespace holdfast::bench
