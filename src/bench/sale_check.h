#pragma once

#include "bench/server_connection.h"
#include "bench/statistics.h"

namespace holdfast::bench {

// Throws std::runtime_error unless every seat of the sale is free.
void check_sale_is_unopened(Target& target, Duration timeout);

// Adds a wrong answer to `statistics` for each difference between its acknowledged purchases and
// the stored tickets or the sold seats.
void check_purchases(Target& target, Duration timeout, Statistics& statistics);

}  // namespace holdfast::bench
