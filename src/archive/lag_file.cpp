#include "archive/lag_file.h"

#include <spdlog/spdlog.h>

#include "common/encoding.h"
#include "io/text_file.h"

namespace holdfast::archive {

std::optional<LagOrigin> read_lag_file(const std::filesystem::path& path) try {
  if (!std::filesystem::exists(path)) return std::nullopt;
  return decode_value<LagOrigin>(read_text_file(path));
} catch (const std::exception& error) {
  spdlog::warn("ignoring {}: {}", path.string(), error.what());
  return std::nullopt;
}

void write_lag_file(const std::filesystem::path& path, const std::optional<LagOrigin>& origin) try {
  if (origin) {
    std::filesystem::create_directory(path.parent_path());
    write_private_file(path, encode_value(*origin));
  } else {
    std::filesystem::remove(path);
  }
} catch (const std::exception& error) {
  spdlog::warn("cannot update {}: {}", path.string(), error.what());
}

}  // namespace holdfast::archive
