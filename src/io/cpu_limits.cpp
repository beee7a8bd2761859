#include "io/cpu_limits.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <thread>

namespace holdfast {

std::optional<std::size_t> read_cpu_quota(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::size_t quota_us = 0;
  std::size_t period_us = 0;
  if (!(file >> quota_us >> period_us) || period_us == 0) return std::nullopt;
  return (quota_us + period_us - 1) / period_us;
}

std::size_t get_usable_core_count() {
  cpu_set_t cores;
  // The call fails on a machine with more cores than cpu_set_t holds.
  const std::size_t core_count = sched_getaffinity(0, sizeof(cores), &cores) == 0
                                     ? CPU_COUNT(&cores)
                                     : std::thread::hardware_concurrency();
  return std::min(core_count, read_cpu_quota().value_or(core_count));
}

}  // namespace holdfast
