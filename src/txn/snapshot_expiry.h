#pragma once

#include <cstddef>
#include <optional>

#include "common/event_loop.h"
#include "common/memory_budget.h"

namespace holdfast {

// Decides when the undo that old snapshots retain must give way to other consumers of a budget.
class SnapshotExpiry {
 public:
  SnapshotExpiry(EventLoop& loop, const MemoryBudget& budget) : loop_(loop), budget_(budget) {}

  // Returns how many bytes of `retained_size` to purge although snapshots need them.
  [[nodiscard]] std::size_t compute_excess_size(std::size_t retained_size);

 private:
  struct PressureStart {
    TimePoint time;
    std::size_t used_size;
  };

  EventLoop& loop_;
  const MemoryBudget& budget_;
  std::optional<PressureStart> pressure_start_;
};

// Throws the 72000 of a read whose snapshot has expired.
[[noreturn]] void throw_snapshot_too_old();

}  // namespace holdfast
