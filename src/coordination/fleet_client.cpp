#include "coordination/fleet_client.h"

#include "coordination/status_server.h"

namespace holdfast {

FleetClient::FleetClient(EtcdOptions options, Duration timeout,
                         std::filesystem::path node_tls_directory)
    : etcd_(std::move(options), timeout), node_tls_directory_(std::move(node_tls_directory)) {}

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

}  // namespace holdfast
