#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>

namespace holdfast {

// Returns the CPU quota in a cgroup v2 `cpu.max` file, rounded up to whole cores, or nothing if the
// file is missing or sets no quota. The default path is that of a container's own cgroup.
std::optional<std::size_t> read_cpu_quota(
    const std::filesystem::path& path = "/sys/fs/cgroup/cpu.max");

// Returns the number of cores that the affinity mask and the CPU quota allow this process.
std::size_t get_usable_core_count();

// Returns whether the threads that make system calls for an event loop can poll too. With fewer
// cores, they would displace the event loops; see journal/worker-connections.md.
inline bool has_cores_for_io_threads() { return get_usable_core_count() >= 16; }

}  // namespace holdfast
