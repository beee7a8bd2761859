#include "gateway/directory_watcher.h"

#include <spdlog/spdlog.h>

namespace holdfast {

// Each check makes one attempt, so that the gateway can stop promptly.
DirectoryWatcher::DirectoryWatcher(const GatewayOptions& options,
                                   std::function<void(DirectoryChange)> on_change)
    : options_(options), on_change_(std::move(on_change)), fleet_(options.etcd, Duration::zero()) {}

Duration DirectoryWatcher::check_directory() {
  try {
    const FleetDirectory& directory = fleet_.fetch_directory();
    if (announced_revision_ != fleet_.get_directory_revision()) {
      announced_revision_ = fleet_.get_directory_revision();
      announce_pairs(directory);
      if (options_.store_directory &&
          (!directory.pairs.empty() || !directory.release_counts.empty()))
        options_.store_directory(directory);
    }
  } catch (const EtcdUnavailableError& error) {
    spdlog::debug("{}", error.what());
  } catch (const std::exception& error) {
    if (std::exchange(last_warning_, error.what()) != error.what())
      spdlog::warn("{}", error.what());
  }
  if (!announced_revision_ && options_.cached_directory) {
    spdlog::warn("using the cached fleet directory until etcd answers");
    announced_revision_ = 0;
    announce_pairs(*options_.cached_directory);
  }
  return kDirectoryPollInterval;
}

void DirectoryWatcher::announce_pairs(const FleetDirectory& directory) {
  PairAddresses pairs;
  for (const auto& [name, node] : directory.nodes) {
    if (node.state == NodeState::kAssigned) pairs[node.pair_name].push_back(node.client_address);
  }
  spdlog::info("the fleet directory has {} pairs", pairs.size());
  DirectoryChange change{std::move(pairs)};
  for (const auto& [name, count] : directory.release_counts) {
    if (count > release_counts_[name]) change.released_names.push_back(name);
  }
  release_counts_ = directory.release_counts;
  on_change_(std::move(change));
}

}  // namespace holdfast
