#include "cli/directory_cache.h"

#include <spdlog/spdlog.h>

#include "io/text_file.h"

namespace holdfast::cli {

std::optional<FleetDirectory> read_directory_cache(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    return parse_directory(read_text_file(path));
  } catch (const std::runtime_error& error) {
    spdlog::warn("ignoring {}: {}", path.string(), error.what());
    return std::nullopt;
  }
}

void write_directory_cache(const std::filesystem::path& path, const FleetDirectory& directory) {
  write_private_file(path, format_directory(directory));
}

}  // namespace holdfast::cli
