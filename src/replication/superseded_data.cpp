#include "replication/superseded_data.h"

#include <fmt/core.h>

#include <algorithm>

#include "storage/page_file.h"
#include "storage/wal_directory.h"

namespace holdfast {
namespace {

constexpr std::string_view kPrefixStart = "superseded-";
// A file of this name, after the prefix, exists while the renaming is incomplete.
constexpr std::string_view kMarkerName = "incomplete";

void rename_files(Disk& disk, const std::string& prefix) {
  for (const std::string& name : disk.list_files()) {
    if (name == storage::kDataFileName || name.starts_with(storage::kWalNamePrefix)) {
      disk.rename_file(name, prefix + name);
    }
  }
  disk.sync_directory();
  disk.remove_file(prefix + std::string(kMarkerName));
  disk.sync_directory();
}

}  // namespace

std::optional<std::string> set_aside_data(Disk& disk, Epoch forced_epoch) {
  std::string prefix = fmt::format("{}{}.", kPrefixStart, to_integer(forced_epoch));
  if (std::ranges::any_of(disk.list_files(),
                          [&](const std::string& name) { return name.starts_with(prefix); })) {
    return std::nullopt;
  }
  disk.open_file(prefix + std::string(kMarkerName));
  disk.sync_directory();
  rename_files(disk, prefix);
  return prefix;
}

bool is_superseded_file(std::string_view file_name) { return file_name.starts_with(kPrefixStart); }

void finish_setting_aside(Disk& disk) {
  for (const std::string& name : disk.list_files()) {
    if (is_superseded_file(name) && name.ends_with(kMarkerName)) {
      rename_files(disk, name.substr(0, name.size() - kMarkerName.size()));
    }
  }
}

}  // namespace holdfast
