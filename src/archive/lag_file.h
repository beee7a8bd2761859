#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/event_loop.h"
#include "common/ids.h"
#include "coordination/member.h"

namespace holdfast::archive {

// The oldest commits that an archive lacks.
struct LagOrigin {
  std::string url;
  DataId data_id{};
  Epoch forced_epoch{};
  Lsn lsn{};      // The archive lacks the log up to here,
  WallTime time;  // which was published at this time.
};

// Keeps a LagOrigin for the node's next process. It only serves monitoring, so these functions log
// their errors and throw none. They block.

std::optional<LagOrigin> read_lag_file(const std::filesystem::path& path);
// Removes the file if there is no `origin`.
void write_lag_file(const std::filesystem::path& path, const std::optional<LagOrigin>& origin);

}  // namespace holdfast::archive
