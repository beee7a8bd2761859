#pragma once

#include <cstdint>

namespace holdfast {

// How the workers' locks, writes and commits have reached the write thread.
struct WriteListStatistics {
  std::uint64_t applied_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t call_count = 0;
};

}  // namespace holdfast
