#include "node/log_survey.h"

#include <nlohmann/json.hpp>
#include <thread>

namespace holdfast {

// NOLINTNEXTLINE(*-avoid-c-arrays): the library's macro declares one.
NLOHMANN_JSON_SERIALIZE_ENUM(DataCondition, {{DataCondition::kClosed, "closed"},
                                             {DataCondition::kEmpty, "empty"},
                                             {DataCondition::kCorrupt, "corrupt"},
                                             {DataCondition::kIntact, "intact"},
                                             {DataCondition::kLogOnly, "log_only"}})

namespace {

using nlohmann::json;

constexpr Duration kSilentNodeTimeout = std::chrono::seconds(1);
constexpr Duration kOpeningNodeTimeout = std::chrono::seconds(10);
constexpr Duration kPollInterval = std::chrono::milliseconds(100);

NodeLog parse_node_log(const DirectoryNode& node, const json& status) {
  if (!status.contains("log")) return {node};
  const json& fields = status.at("log");
  NodeLog result{.node = node,
                 .has_answered = true,
                 .is_primary = status.at("role") == "primary",
                 .log = {.condition = fields.at("condition"),
                         .data_id = fields.at("data_id"),
                         .published_lsn = fields.at("published_lsn")}};
  for (const json& start : fields.at("epoch_starts")) {
    result.log.history.record_frame({start.at(0), start.at(1)});
  }
  result.log.end_position = result.log.history.get_position(fields.at("end_lsn"));
  // An earlier release reports neither.
  result.log.checkpoint_lsn = fields.value("checkpoint_lsn", result.log.end_position.lsn);
  result.log.last_commit_lsn = fields.value("last_commit_lsn", Lsn{});
  if (const json& record = fields.at("record"); !record.is_null()) {
    result.stored_record = parse_configuration(record.dump());
  }
  return result;
}

}  // namespace

json format_log(const LogDescription& log, const std::optional<Configuration>& stored_record) {
  json record;
  if (stored_record) {
    record = json::parse(format_configuration(*stored_record));
    // Gateways may read the status.
    record.erase("notice_key");
  }
  json epoch_starts = json::array();
  for (const Position start : log.history.epoch_starts)
    epoch_starts.push_back({start.epoch, start.lsn});
  return {{"condition", log.condition},
          {"data_id", log.data_id},
          {"epoch_starts", epoch_starts},
          {"end_lsn", log.end_position.lsn},
          {"published_lsn", log.published_lsn},
          {"checkpoint_lsn", log.checkpoint_lsn},
          {"last_commit_lsn", log.last_commit_lsn},
          {"record", record}};
}

NodeLog fetch_node_log(FleetClient& fleet, const DirectoryNode& node) {
  return parse_node_log(node, fleet.fetch_statuses({node}).front());
}

std::vector<NodeLog> survey_logs(FleetClient& fleet, std::vector<DirectoryNode> nodes) {
  for (const auto& [name, node] : fleet.get_directory().nodes) {
    if (node.state != NodeState::kAssigned) nodes.push_back(node);
  }
  std::vector<NodeLog> logs;
  const auto start_time = std::chrono::steady_clock::now();
  while (!nodes.empty()) {
    const std::vector<json> statuses = fleet.fetch_statuses(nodes);
    const auto elapsed_time = std::chrono::steady_clock::now() - start_time;
    std::vector<DirectoryNode> pending_nodes;
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      NodeLog result = parse_node_log(nodes[index], statuses[index]);
      if (result.log.condition == DataCondition::kClosed && !fleet.is_cancelled() &&
          elapsed_time < (result.has_answered ? kOpeningNodeTimeout : kSilentNodeTimeout)) {
        pending_nodes.push_back(nodes[index]);
      } else {
        logs.push_back(std::move(result));
      }
    }
    nodes = std::move(pending_nodes);
    if (!nodes.empty()) std::this_thread::sleep_for(kPollInterval);
  }
  return logs;
}

void forget_former_pair(FleetClient& fleet, const std::string& node_name, DataId data_id) {
  if (fleet.get_directory().get_node(node_name).pair_name.empty()) return;
  fleet.update_directory([&](FleetDirectory& directory) {
    const DirectoryNode node = directory.get_node(node_name);
    if (node.state != NodeState::kRetired || node.pair_name.empty()) return;
    const std::optional<VersionedConfiguration> record = fleet.fetch_record(node.pair_name);
    if (record && record->configuration.data_id != data_id) {
      directory.nodes.at(node_name).pair_name.clear();
    }
  });
}

}  // namespace holdfast
