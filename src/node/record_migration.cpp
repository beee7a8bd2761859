#include "node/record_migration.h"

#include <fmt/core.h>

#include "coordination/directory_records.h"
#include "fleet/placement.h"

namespace holdfast {
namespace {

using nlohmann::json;

constexpr const char* kReleasedDirectoryKey = "/holdfast/directory";
constexpr const char* kReleasedRecordPrefix = "/holdfast/pairs/";

// A member may have been retired just before its admission.
std::vector<DirectoryNode> list_released_nodes(const json& directory, const Configuration& record) {
  std::vector<DirectoryNode> nodes;
  for (const auto& [name, node] : directory.at("nodes").items()) {
    if (record.has_member(name) ||
        (node.at("state") == "assigned" && node.at("pair") == record.name)) {
      nodes.push_back({{.name = name,
                        .peer_address = node.at("peer_address"),
                        .status_address = node.at("status_address"),
                        .machine = node.at("machine"),
                        .zone = node.at("zone")}});
    }
  }
  return nodes;
}

Configuration add_voters(FleetClient& fleet, const json& released_directory,
                         const std::string& pair_name, Configuration record) {
  record.pair_id = PairId{to_integer(record.data_id)};
  record.name = pair_name;
  record.spare_count = released_directory.at("pairs").at(pair_name).at("spare_count");
  const std::vector<DirectoryNode> nodes = list_released_nodes(released_directory, record);
  // While the upgrade waits, the database must count as unavailable and not as absent.
  fleet.update_directory([&](FleetDirectory& directory) {
    Configuration placeholder = record;
    for (const DirectoryNode& node : nodes)
      placeholder.voters.push_back({node.name, node.peer_address});
    publish_record(directory, placeholder);
  });
  // The swap would stop such a node, even if it serves.
  for (const json& status : fleet.fetch_statuses(nodes, FleetClient::kLivenessTimeout)) {
    if (status.is_object() && !status.contains("pair_id")) {
      throw MigrationDelayedError(
          fmt::format("the upgrade waits for node {} to stop, which runs an earlier release",
                      status.at("name").get<std::string>()),
          pair_name);
    }
  }
  const FleetDirectory& directory = fleet.fetch_directory();
  const auto voters = choose_voters(directory, record.pair_id, nodes,
                                    fleet.list_live_nodes(directory.list_nodes()));
  if (!voters) {
    throw MigrationDelayedError(
        "the upgrade waits for a voter on a third machine; start `holdfast arbiter` or another "
        "node there",
        pair_name);
  }
  for (const DirectoryVoter& voter : *voters) {
    record.voters.push_back({voter.node_name, voter.peer_address, voter.is_arbiter});
  }
  if (const auto error = find_record_error(record)) {
    throw std::runtime_error(
        fmt::format("cannot upgrade the record of pair {}: {}", pair_name, *error));
  }
  return record;
}

}  // namespace

std::optional<Configuration> migrate_record(FleetClient& fleet, const std::string& node_name,
                                            const LogDescription& log) {
  EtcdClient& etcd = fleet.get_etcd();
  const StoredValue stored_directory = etcd.read_value(kReleasedDirectoryKey);
  if (stored_directory.revision == 0) return std::nullopt;
  const json released_directory = json::parse(stored_directory.value);
  if (!released_directory.at("nodes").contains(node_name)) return std::nullopt;
  const std::string pair_name = released_directory.at("nodes").at(node_name).at("pair");

  const std::string key = kReleasedRecordPrefix + pair_name;
  for (StoredValue stored = etcd.read_value(key); stored.revision != 0;) {
    Configuration record = parse_configuration(stored.value);
    // The recovery compares the record's positions with the logs, and refuses an outdated one.
    if (log.data_id != DataId{} && log.data_id != record.data_id) break;
    const auto& pairs = fleet.get_directory().pairs;
    const auto entry = pairs.find(PairId{to_integer(record.data_id)});
    if (entry != pairs.end() && (entry->second.is_deleted || entry->second.record_id.second > 0))
      break;
    if (record.pair_id != PairId{}) return record;
    stored = etcd.compare_and_swap(
        key, stored,
        format_configuration(add_voters(fleet, released_directory, pair_name, record)));
  }
  return std::nullopt;
}

std::vector<std::string> list_unmigrated_pairs(FleetClient& fleet) {
  const StoredValue stored_directory = fleet.get_etcd().read_value(kReleasedDirectoryKey);
  if (stored_directory.revision == 0) return {};
  const json released_directory = json::parse(stored_directory.value);
  std::vector<std::string> names;
  for (const auto& [name, pair] : released_directory.at("pairs").items()) {
    if (!fleet.get_directory().list_pairs_named(name).empty()) continue;
    const StoredValue stored = fleet.get_etcd().read_value(kReleasedRecordPrefix + name);
    if (stored.revision == 0) continue;
    const PairId pair_id{to_integer(parse_configuration(stored.value).data_id)};
    if (!fleet.get_directory().pairs.contains(pair_id)) names.push_back(name);
  }
  return names;
}

bool has_released_directory(EtcdClient& etcd) {
  return etcd.read_revision(kReleasedDirectoryKey) != 0;
}

}  // namespace holdfast
