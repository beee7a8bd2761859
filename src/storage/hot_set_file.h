#pragma once

// A list of the leaves in the buffer pool, from which a restarted node reloads them. It holds only
// hints, so it is never synced, and any old or damaged content is harmless.

#include "storage/page_store.h"

namespace holdfast {

inline constexpr const char* kHotSetFileName = "hot-set";

// Both suspend, and throw DiskError.

// Calls `pause_task` after each leaf.
void save_hot_set(Disk& disk, PageStore& store, const std::function<void()>& pause_task);
// Returns when the listed leaves are loaded or the pool is full. Skips damaged parts of the file.
void load_hot_set(Scheduler& scheduler, Disk& disk, PageStore& store);

}  // namespace holdfast
