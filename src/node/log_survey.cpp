#include "node/log_survey.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "failover/recovery.h"

namespace holdfast {

// NOLINTNEXTLINE(*-avoid-c-arrays): the library's macro declares one.
NLOHMANN_JSON_SERIALIZE_ENUM(DataCondition, {{DataCondition::kClosed, "closed"},
                                             {DataCondition::kEmpty, "empty"},
                                             {DataCondition::kCorrupt, "corrupt"},
                                             {DataCondition::kIntact, "intact"},
                                             {DataCondition::kLogOnly, "log_only"}})

namespace {

using nlohmann::json;

// A forced promotion gives up the commits that its log lacks, and may roll back its last ones.
bool may_have_abandoned_commits(const LogDescription& log, const LogDescription& primary_log,
                                Epoch forced_epoch) {
  return log.has_diverged_commits(primary_log) || is_superseded(log, primary_log, forced_epoch) ||
         (log.end_position.epoch < forced_epoch && log.last_commit_lsn > log.published_lsn);
}

NodeLog parse_node_log(const DirectoryNode& node, const json& status) {
  if (!status.contains("log")) return {node};
  const json& fields = status.at("log");
  NodeLog result{.node = node,
                 .is_primary = status.at("role") == "primary",
                 .log = {.condition = fields.at("condition"),
                         .data_id = fields.at("data_id"),
                         .published_lsn = fields.at("published_lsn")}};
  for (const json& start : fields.at("epoch_starts")) {
    result.log.history.record_frame({start.at(0), start.at(1)});
  }
  result.log.end_position = result.log.history.get_position(fields.at("end_lsn"));
  result.log.checkpoint_lsn = fields.at("checkpoint_lsn");
  result.log.last_commit_lsn = fields.at("last_commit_lsn");
  if (const json& record = fields.at("record"); !record.is_null()) {
    result.record = parse_configuration(record.dump());
  }
  return result;
}

}  // namespace

json format_log(const LogDescription& log, const std::optional<Configuration>& record) {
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
          {"record", record ? json::parse(format_configuration(*record)) : json()}};
}

std::vector<NodeLog> fetch_node_logs(FleetClient& fleet, const std::vector<DirectoryNode>& nodes,
                                     Duration idle_timeout) {
  if (nodes.empty()) return {};
  const std::vector<json> statuses = fleet.fetch_statuses(nodes, idle_timeout);
  std::vector<NodeLog> logs;
  logs.reserve(nodes.size());
  for (const DirectoryNode& node : nodes)
    logs.push_back(parse_node_log(node, statuses[logs.size()]));
  return logs;
}

std::vector<WitnessedCommit> survey_retired_nodes(FleetClient& fleet, const Configuration& record) {
  std::vector<DirectoryNode> nodes;
  for (const auto& [name, node] : fleet.get_directory().nodes) {
    if (node.pair_id == record.pair_id && !record.has_data_node(name)) nodes.push_back(node);
  }
  std::vector<WitnessedCommit> commits;
  for (const NodeLog& other : fetch_node_logs(fleet, nodes)) {
    if (other.log.data_id == DataId{} || other.log.data_id != record.data_id) continue;
    WitnessedCommit commit = get_last_commit(other.log, other.node.name);
    commits.push_back(commit);
    // A later epoch counts even without a commit, because gateways that saw it refuse earlier ones.
    if (other.log.end_position.epoch > record.epoch) {
      commit.position = other.log.history.epoch_starts.back();
      commits.push_back(commit);
    }
  }
  return commits;
}

bool is_log_redundant(FleetClient& fleet, PairId pair_id, const LogDescription& log) {
  const auto has_every_commit = [&](const NodeLog& primary) {
    if (!primary.is_primary || !primary.record || primary.log.data_id != log.data_id) return false;
    const Configuration& record = *primary.record;
    const auto bypassed_commit = find_bypassed_commit(log, "", primary.log);
    return record.standby && !has_commits_beyond(log, primary.log, record) &&
           !(bypassed_commit && is_binding(*bypassed_commit, record)) &&
           !may_have_abandoned_commits(log, primary.log, record.forced_epoch);
  };
  return std::ranges::any_of(fetch_node_logs(fleet, fleet.get_directory().list_data_nodes(pair_id)),
                             has_every_commit);
}

}  // namespace holdfast
