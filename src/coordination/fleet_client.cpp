#include "coordination/fleet_client.h"

#include <algorithm>

#include "coordination/status_server.h"

namespace holdfast {
namespace {

constexpr Duration kMinConflictDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxConflictDelay = std::chrono::seconds(10);
// An etcd that has lost data may give another directory the same revision, and may restart between
// two fetches. So a fetch trusts the revision only for a directory that is expensive to transfer,
// and only for a limited time.
constexpr std::size_t kMinCachedDirectoryBytes = 16'384;
constexpr Duration kMaxTransferInterval = std::chrono::minutes(1);

}  // namespace

FleetClient::FleetClient(EtcdOptions options, Duration timeout,
                         std::filesystem::path node_tls_directory)
    : etcd_(std::move(options), timeout), node_tls_directory_(std::move(node_tls_directory)) {}

const FleetDirectory& FleetClient::fetch_directory() try {
  if (!transfer_time_ || stored_directory_.value.size() < kMinCachedDirectoryBytes ||
      std::chrono::steady_clock::now() - *transfer_time_ > kMaxTransferInterval ||
      etcd_.read_revision(kDirectoryKey) != stored_directory_.revision) {
    set_directory(etcd_.read_value(kDirectoryKey));
  }
  return directory_;
} catch (const EtcdUnavailableError&) {
  // etcd may be restarting with other data.
  transfer_time_.reset();
  throw;
}

const FleetDirectory& FleetClient::update_directory(
    const std::function<void(FleetDirectory&)>& change) {
  for (Duration max_delay = kMinConflictDelay;;
       max_delay = std::min(4 * max_delay, kMaxConflictDelay)) {
    FleetDirectory changed_directory = fetch_directory();
    change(changed_directory);
    if (changed_directory == directory_) return directory_;
    const std::string value = format_directory(changed_directory);
    set_directory(etcd_.compare_and_swap(kDirectoryKey, stored_directory_, value));
    if (stored_directory_.value == value) return directory_;
    etcd_.wait_before_retry(max_delay);
  }
}

std::vector<nlohmann::json> FleetClient::fetch_statuses(const std::vector<DirectoryNode>& nodes,
                                                        Duration idle_timeout) {
  if (!status_client_) {
    status_client_.emplace(load_tls_context(node_tls_directory_, TlsPurpose::kConnectToNode));
  }
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const DirectoryNode& node : nodes) addresses.push_back(node.status_address);
  const std::vector<HttpResult> results =
      status_client_->fetch_from_all(addresses, kStatusPath, idle_timeout);
  std::vector<nlohmann::json> statuses(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    auto status = nlohmann::json::parse(results[index].body, nullptr, /*allow_exceptions=*/false);
    if (status.is_object() && status["name"] == nodes[index].name) {
      statuses[index] = std::move(status);
    }
  }
  return statuses;
}

std::set<std::string> FleetClient::list_live_nodes(const std::vector<DirectoryNode>& nodes) {
  std::set<std::string> names;
  for (const nlohmann::json& status : fetch_statuses(nodes, kLivenessTimeout)) {
    if (!status.is_null()) names.insert(status.at("name").get<std::string>());
  }
  return names;
}

void FleetClient::set_directory(StoredValue stored) {
  if (stored.value != stored_directory_.value) {
    directory_ = stored.revision == 0 ? FleetDirectory{} : parse_directory(stored.value);
  }
  stored_directory_ = std::move(stored);
  transfer_time_ = std::chrono::steady_clock::now();
}

}  // namespace holdfast
