#pragma once

#include <functional>
#include <optional>

#include "coordination/fleet_client.h"
#include "coordination/periodic_thread.h"
#include "gateway/gateway.h"

namespace holdfast {

struct DirectoryChange {
  PairRoutes pairs;
  DatabaseRoutes databases;
  // The pairs that had these names were deleted or renamed. `pairs` may have their successors.
  std::vector<std::string> released_names;
};

// Follows the fleet directory on its own thread. An absent, empty or restored etcd removes no
// route.
class DirectoryWatcher {
 public:
  // `on_change` is called on that thread: first with the directory in etcd or, if etcd does not
  // answer, the cached one, and then after each change. `options` must outlive the watcher.
  DirectoryWatcher(const GatewayOptions& options, std::function<void(DirectoryChange)> on_change);
  ~DirectoryWatcher() { fleet_.get_etcd().cancel_calls(); }

 private:
  Duration check_directory();
  void announce_routes();

  const GatewayOptions& options_;
  std::function<void(DirectoryChange)> on_change_;
  FleetClient fleet_;
  FleetDirectory directory_;  // See merge_directories().
  std::optional<FleetDirectory> fetched_directory_;
  std::optional<PairRoutes> routes_;  // As last announced.
  DatabaseRoutes database_routes_;
  std::string last_warning_;
  PeriodicThread thread_{"directory", [this] { return check_directory(); }};
};

}  // namespace holdfast
