#pragma once

// Reads whole objects of an archive. All functions block, and throw as those of Timeline do.

#include <cstdint>
#include <functional>
#include <istream>
#include <memory>

#include "archive/restore_plan.h"

namespace holdfast::archive {

// Returns a backup file of the state after the plan's last commit. It is built as it is read, from
// the base and the log objects, and the stream passes on their exceptions.
std::unique_ptr<std::istream> open_planned_backup(RestorePlan plan);

// Reads every object, and checks that none is missing between a base and the end of its chain.
// `on_progress` gets the bytes that were read so far.
void verify_timeline(const Timeline& timeline,
                     const std::function<void(std::uint64_t)>& on_progress);

}  // namespace holdfast::archive
