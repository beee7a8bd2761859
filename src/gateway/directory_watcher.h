#pragma once

#include <chrono>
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
  std::string directory_text;  // For keep_directory(). Empty without a supervisor.
};

// Leaves the directory to the next serving process, which needs it for the connections that it
// continues. Neither etcd nor the disk of the cache file may be available for that.
void keep_directory(SharedGatewayState& state, const DirectoryChange& change);

// Follows the fleet directory on its own thread. An absent, empty or restored etcd removes no
// route.
class DirectoryWatcher {
 public:
  // `on_change` is called on that thread: first with the directory of the former serving process,
  // or else that in etcd, or else the cached one, and then after each change. `options` must
  // outlive the watcher. `on_fetch` follows each successful read of etcd and its `on_change`, with
  // the time at which that read began.
  DirectoryWatcher(const GatewayOptions& options, std::function<void(DirectoryChange)> on_change,
                   std::function<void(std::chrono::steady_clock::time_point)> on_fetch);
  ~DirectoryWatcher() { fleet_.get_etcd().cancel_calls(); }

 private:
  Duration check_directory();
  void announce_routes();
  void update_cache();
  void log_new_warning(const std::exception& error);

  const GatewayOptions& options_;
  std::function<void(DirectoryChange)> on_change_;
  std::function<void(std::chrono::steady_clock::time_point)> on_fetch_;
  FleetClient fleet_;
  std::optional<FleetDirectory> kept_directory_;
  FleetDirectory directory_;  // See merge_directories().
  std::optional<FleetDirectory> fetched_directory_;
  std::optional<PairRoutes> routes_;  // As last announced.
  DatabaseRoutes database_routes_;
  bool is_cache_outdated_ = false;
  std::string last_warning_;
  PeriodicThread thread_{"directory", [this] { return check_directory(); }};
};

}  // namespace holdfast
