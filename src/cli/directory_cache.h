#pragma once

// A gateway's copy of the fleet directory, in a file.

#include <filesystem>
#include <optional>

#include "fleet/directory.h"

namespace holdfast::cli {

// Returns nothing if the file is absent or invalid, since etcd can supply its content again.
std::optional<FleetDirectory> read_directory_cache(const std::filesystem::path& path);
void write_directory_cache(const std::filesystem::path& path, const FleetDirectory& directory);

}  // namespace holdfast::cli
