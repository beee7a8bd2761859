#pragma once

// Every timestamp is a consistent cut of a distributed database. This finds the one that stands for
// the present, whatever the pairs' clocks show.

#include <optional>
#include <string>

#include "sql/distribution/remote_operation.h"

namespace holdfast::sql {

// Returns a time that follows every acknowledged commit. Each pair's commits after this statement
// get later ones. With `name`, the pairs log it as a restore point.
WallTime choose_restore_time(std::optional<std::string> name, ExecutionContext& context);

// Both are for the write thread.
WallTime read_clock(const ClockRead& read, ExecutionContext& context);
void run_operation(const ClockAdvance& advance, ExecutionContext& context);

}  // namespace holdfast::sql
