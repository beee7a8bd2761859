#pragma once

#include <functional>
#include <optional>

#include "coordination/fleet_client.h"
#include "coordination/periodic_thread.h"
#include "gateway/gateway.h"

namespace holdfast {

struct DirectoryChange {
  PairAddresses pairs;
  // The pairs that had these names were deleted or renamed. `pairs` may have their successors.
  std::vector<std::string> released_names;
};

// Follows the fleet directory on its own thread. While etcd is down, nothing changes.
class DirectoryWatcher {
 public:
  // `on_change` is called on that thread: first with the directory in etcd or, if etcd does not
  // answer, the cached one, and then after each change. `options` must outlive the watcher.
  DirectoryWatcher(const GatewayOptions& options, std::function<void(DirectoryChange)> on_change);

 private:
  Duration check_directory();
  void announce_pairs(const FleetDirectory& directory);

  const GatewayOptions& options_;
  std::function<void(DirectoryChange)> on_change_;
  FleetClient fleet_;
  std::optional<std::int64_t> announced_revision_;       // 0 for the cached directory.
  std::map<std::string, std::uint64_t> release_counts_;  // As last announced.
  std::string last_warning_;
  PeriodicThread thread_{"directory", [this] { return check_directory(); }};
};

}  // namespace holdfast
