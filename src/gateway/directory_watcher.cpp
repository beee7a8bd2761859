#include "gateway/directory_watcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "fleet/registration.h"

namespace holdfast {
namespace {

// Includes reserved nodes, so that a gateway knows a node before it can become the primary.
PairRoutes make_routes(const FleetDirectory& directory) {
  PairRoutes routes;
  for (const PairId pair_id : directory.list_pairs()) {
    const DirectoryPair& pair = directory.pairs.at(pair_id);
    if (directory.list_pairs_named(pair.name).size() > 1) {
      spdlog::warn("not serving pair {}, because another pair also has the name \"{}\"",
                   format_pair_id(pair_id), pair.name);
      continue;
    }
    PairRoute& route = routes[pair.name] = {.pair_id = pair_id, .name_version = pair.name_version};
    for (const auto& [name, node] : directory.nodes) {
      if (pair.has_data_node(name) || (node.pair_id == pair_id && is_reserved(directory, node))) {
        route.addresses.push_back(node.client_address);
      }
    }
  }
  return routes;
}

DatabaseRoutes make_database_routes(const FleetDirectory& directory, const PairRoutes& pairs) {
  DatabaseRoutes routes;
  for (const auto& [name, pair_ids] : directory.list_databases()) {
    std::vector<DatabasePairRoute> route;
    for (std::size_t index = 0; index < pair_ids.size(); ++index) {
      const DirectoryPair* pair = directory.find_pair(pair_ids[index]);
      route.push_back({pair != nullptr && pairs.contains(pair->name) ? pair->name : "",
                       directory.databases.at(name).get_pair_state(index)});
    }
    if (std::ranges::count(route, DatabasePairRoute{"", PairState::kActive}) == 0)
      routes[name] = std::move(route);
  }
  return routes;
}

}  // namespace

// Each check tries each endpoint once, so that a start without etcd is prompt.
DirectoryWatcher::DirectoryWatcher(const GatewayOptions& options,
                                   std::function<void(DirectoryChange)> on_change)
    : options_(options),
      on_change_(std::move(on_change)),
      fleet_(options.etcd, Duration::zero()),
      directory_(options.cached_directory.value_or(FleetDirectory{})) {}

Duration DirectoryWatcher::check_directory() {
  // The connections of the former serving process must not wait for etcd.
  if (!routes_ && options_.cached_directory && options_.shared_state != nullptr &&
      options_.shared_state->start_count > 1)
    announce_routes();
  try {
    if (fetched_directory_ != fleet_.fetch_directory()) {
      fetched_directory_ = fleet_.get_directory();
      directory_ = merge_directories(directory_, fleet_.get_directory());
      announce_routes();
      if (options_.store_directory && !directory_.pairs.empty())
        options_.store_directory(directory_);
    }
    // A watch can fall silent, and commands rely on the interval. An unchanged head is 100 bytes.
    constexpr Duration kMinFetchInterval = std::chrono::milliseconds(50);
    fleet_.get_etcd().watch_key(kDirectoryKey, kDirectoryPollInterval - kMinFetchInterval);
    return kMinFetchInterval;
  } catch (const EtcdUnavailableError& error) {
    spdlog::debug("{}", error.what());
  } catch (const std::exception& error) {
    if (std::exchange(last_warning_, error.what()) != error.what())
      spdlog::warn("{}", error.what());
  }
  if (!routes_ && options_.cached_directory) {
    spdlog::warn("using the cached fleet directory until etcd answers");
    announce_routes();
  }
  return kDirectoryPollInterval;
}

void DirectoryWatcher::announce_routes() {
  DirectoryChange change{make_routes(directory_)};
  change.databases = make_database_routes(directory_, change.pairs);
  if (change.pairs == routes_ && change.databases == database_routes_) return;
  database_routes_ = change.databases;
  spdlog::info("the fleet directory has {} pairs", change.pairs.size());
  for (const auto& [name, route] : routes_.value_or(PairRoutes{})) {
    const auto successor = change.pairs.find(name);
    if (successor == change.pairs.end() || successor->second.pair_id != route.pair_id ||
        successor->second.name_version != route.name_version) {
      change.released_names.push_back(name);
    }
  }
  routes_ = change.pairs;
  on_change_(std::move(change));
}

}  // namespace holdfast
