#include "gateway/directory_watcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "fleet/registration.h"
#include "gateway/memory_file.h"

namespace holdfast {
namespace {

constexpr const char* kDescriptorName = "directory";

// Returns 0 if there is none.
int find_kept_descriptor(const SharedGatewayState& state) {
  return state.list_kept_descriptors()[kDescriptorName];
}

std::optional<FleetDirectory> read_kept_directory(const SharedGatewayState* state) try {
  const int descriptor = state != nullptr ? find_kept_descriptor(*state) : 0;
  if (descriptor == 0) return std::nullopt;
  return parse_directory(read_memory_file(descriptor));
} catch (const std::runtime_error& error) {
  spdlog::warn("ignoring the fleet directory of the former serving process: {}", error.what());
  return std::nullopt;
}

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

void keep_directory(SharedGatewayState& state, const DirectoryChange& change) {
  const int former_descriptor = find_kept_descriptor(state);
  try {
    state.keep_descriptor(kDescriptorName,
                          create_memory_file(change.directory_text).release_value());
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
    state.forget_descriptor(kDescriptorName);
  }
  if (former_descriptor != 0) close(former_descriptor);
}

// Each check tries each endpoint once, so that a start without etcd is prompt.
DirectoryWatcher::DirectoryWatcher(
    const GatewayOptions& options, std::function<void(DirectoryChange)> on_change,
    std::function<void(std::chrono::steady_clock::time_point)> on_fetch)
    : options_(options),
      on_change_(std::move(on_change)),
      on_fetch_(std::move(on_fetch)),
      fleet_(options.etcd, Duration::zero()),
      kept_directory_(read_kept_directory(options.shared_state)),
      directory_(kept_directory_.value_or(options.cached_directory.value_or(FleetDirectory{}))) {}

Duration DirectoryWatcher::check_directory() {
  // The connections of the former serving process must not wait for etcd.
  if (std::exchange(kept_directory_, std::nullopt)) announce_routes();
  try {
    const auto start_time = std::chrono::steady_clock::now();
    if (fetched_directory_ != fleet_.fetch_directory()) {
      fetched_directory_ = fleet_.get_directory();
      directory_ = merge_directories(directory_, fleet_.get_directory());
      announce_routes();
      is_cache_outdated_ = options_.store_directory && !directory_.pairs.empty();
    }
    on_fetch_(start_time);
    if (is_cache_outdated_) update_cache();
    // A watch can fall silent, and commands rely on the interval. An unchanged head is 100 bytes.
    constexpr Duration kMinFetchInterval = std::chrono::milliseconds(50);
    fleet_.get_etcd().watch_key(kDirectoryKey, kDirectoryPollInterval - kMinFetchInterval);
    return kMinFetchInterval;
  } catch (const EtcdUnavailableError& error) {
    spdlog::debug("{}", error.what());
  } catch (const std::exception& error) {
    log_new_warning(error);
  }
  if (!routes_ && options_.cached_directory) {
    spdlog::warn("using the cached fleet directory until etcd answers");
    announce_routes();
  }
  return kDirectoryPollInterval;
}

void DirectoryWatcher::update_cache() try {
  options_.store_directory(directory_);
  is_cache_outdated_ = false;
} catch (const std::exception& error) {
  log_new_warning(error);
}

void DirectoryWatcher::log_new_warning(const std::exception& error) {
  if (std::exchange(last_warning_, error.what()) != error.what()) spdlog::warn("{}", error.what());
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
  if (options_.shared_state != nullptr) change.directory_text = format_directory(directory_);
  on_change_(std::move(change));
}

}  // namespace holdfast
