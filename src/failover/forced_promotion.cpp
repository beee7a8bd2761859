#include "failover/forced_promotion.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "failover/recovery.h"

namespace holdfast {
namespace {

using Inspections = std::vector<NodeInspection>;

// Without a current record, an absent node may have seen any number of epochs that the others have
// not. Logs and clients order primaries by epoch, so the new one must exceed those too.
constexpr std::uint64_t kUnseenEpochAllowance = 1'000'000'000'000;

void check_node(const std::optional<Configuration>& record, const NodeInspection& inspection) {
  const PeerStatus& node = inspection.status;
  const auto refuse = [&](std::string_view cause) {
    throw std::runtime_error(
        fmt::format("cannot promote: node {} {}", node.member.node_name, cause));
  };
  // Such a node may be repeating a write, and rejects answers from an etcd with a lower Raft term.
  if (node.configuration && (!record || node.configuration->configuration.epoch > record->epoch)) {
    refuse("still uses a record that etcd has lost; restart every node of the pair first");
  }
  if (node.is_primary) refuse("is a running primary");
  if (inspection.hears_primary) refuse("hears from a running primary");
  if (record && record->get_mirror() == node.member)
    refuse("is the standby, and takes over by itself");
  if (node.log.condition == DataCondition::kClosed) refuse("is still opening its data; retry");
}

// Returns the nodes with intact data, the longest log first.
std::vector<PeerStatus> list_intact_nodes(const std::optional<Configuration>& record,
                                          const Inspections& inspections) {
  std::vector<PeerStatus> nodes;
  for (const NodeInspection& inspection : inspections) {
    if (inspection.status.log.condition != DataCondition::kIntact) continue;
    const PeerStatus& node = nodes.emplace_back(inspection.status);
    const DataId expected_id = record ? record->data_id : nodes.front().log.data_id;
    if (node.log.data_id != expected_id) {
      throw std::runtime_error(fmt::format(
          "cannot promote: node {} has data id {}, but the pair's is {}; stop that node",
          node.member.node_name, to_integer(node.log.data_id), to_integer(expected_id)));
    }
  }
  if (nodes.empty()) {
    throw std::runtime_error(
        "cannot promote: no running node has intact data; start one that has, or restore a backup");
  }
  std::ranges::stable_sort(nodes, std::greater(),
                           [](const PeerStatus& node) { return node.log.end_position; });
  return nodes;
}

// Returns the newest record in etcd or in a data directory. Its epoch is 0 if there is none.
Configuration find_latest_record(const std::optional<Configuration>& record,
                                 const Inspections& inspections, DataId data_id) {
  Configuration latest = record.value_or(Configuration{.data_id = data_id});
  for (const NodeInspection& inspection : inspections) {
    const std::optional<Configuration>& stored = inspection.stored_record;
    if (stored && stored->data_id == data_id && stored->epoch > latest.epoch) latest = *stored;
  }
  return latest;
}

std::vector<WitnessedCommit> list_witnessed_commits(const Configuration& record,
                                                    const Inspections& inspections) {
  std::vector<WitnessedCommit> commits;
  for (const NodeInspection& inspection : inspections) {
    commits.push_back(get_last_commit(inspection.status.log, inspection.status.member.node_name));
    std::ranges::copy(inspection.witnessed_commits, std::back_inserter(commits));
  }
  std::erase_if(commits, [&](const auto& commit) { return !is_binding(commit, record); });
  std::ranges::stable_sort(commits, {}, &WitnessedCommit::position);
  return commits;
}

// Returns a node that has published commits which `log` lacks, or null.
const PeerStatus* find_node_ahead(const std::vector<PeerStatus>& nodes, const LogDescription& log,
                                  const Configuration& record) {
  const auto node = std::ranges::find_if(
      nodes, [&](const PeerStatus& other) { return has_commits_beyond(other.log, log, record); });
  return node == nodes.end() ? nullptr : &*node;
}

// Returns the longest log with the commits of all others, or null. A later epoch does not suffice,
// because it may have begun on old disks.
const PeerStatus* find_complete_log(const std::vector<PeerStatus>& nodes,
                                    std::vector<WitnessedCommit> commits,
                                    const Configuration& record) {
  // A log may hold a commit without the record of its publication.
  std::erase_if(commits, [&](const WitnessedCommit& commit) {
    return std::ranges::none_of(
        nodes, [&](const auto& node) { return node.log.contains_position(commit.position); });
  });
  const auto node = std::ranges::find_if(nodes, [&](const PeerStatus& candidate) {
    const auto is_missing = [&](const auto& commit) {
      return candidate.log.lacks_position(commit.position);
    };
    return find_node_ahead(nodes, candidate.log, record) == nullptr &&
           std::ranges::none_of(commits, is_missing);
  });
  return node == nodes.end() ? nullptr : &*node;
}

struct Settlement {
  // Commit records up to here become published, in addition to those known to be.
  Lsn published_lsn{};
  LossRisk loss_risk = LossRisk::kUnknown;
};

// A commit record at the end of the log is published only if no later epoch can have voided it,
// because its transaction may then have been refused.
Settlement settle_commits(const Configuration& record, const PeerStatus& node) {
  const LogDescription& log = node.log;
  if (!record.standby && covers_published_commits(log, record)) {
    return {record.published_lsn, LossRisk::kNone};
  }
  if (log.end_position.epoch < record.start_position.epoch) {
    const bool is_in_published_history =
        log.end_position.epoch == record.published_epoch || has_published_position(log, record);
    return {is_in_published_history ? record.published_lsn : Lsn{}, LossRisk::kBeforeRecord};
  }
  if (!record.standby) return {record.published_lsn, LossRisk::kBeforeRecord};
  if (log.end_position < record.start_position)
    return {log.end_position.lsn, LossRisk::kBeforeRecord};
  return {log.end_position.lsn, record.has_member(node.member.node_name)
                                    ? LossRisk::kOnlyIfDiskIsOld
                                    : LossRisk::kAfterRecord};
}

// Returns whether `nodes` include both members of the epoch in which `log` ends. Only they could
// have started a later one.
bool has_last_members(const std::vector<PeerStatus>& nodes, const LogDescription& log,
                      const Configuration& record) {
  return record.standby && record.start_position.epoch == log.end_position.epoch &&
         log.end_position >= record.start_position &&
         find_node(nodes, record.primary.node_name) != nullptr &&
         find_node(nodes, record.standby->node_name) != nullptr;
}

}  // namespace

PromotionPlan plan_forced_promotion(const std::optional<Configuration>& record,
                                    const Inspections& inspections, std::size_t absent_node_count,
                                    const std::optional<std::string>& node_name) {
  for (const NodeInspection& inspection : inspections) check_node(record, inspection);
  const std::vector<PeerStatus> nodes = list_intact_nodes(record, inspections);
  const Configuration latest = find_latest_record(record, inspections, nodes.front().log.data_id);
  const std::vector<WitnessedCommit> commits = list_witnessed_commits(latest, inspections);
  const PeerStatus* complete_node = find_complete_log(nodes, commits, latest);
  const PeerStatus* node = node_name ? find_node(nodes, *node_name) : complete_node;
  if (node == nullptr) {
    throw std::runtime_error(
        node_name
            ? fmt::format("cannot promote: no running node named {} has intact data of the pair",
                          *node_name)
            : "cannot promote: the logs have diverged, and each lacks acknowledged commits of "
              "another; choose one with --node");
  }
  const LogDescription& log = node->log;

  const Position last_commit = commits.empty() ? Position{} : commits.back().position;
  Configuration previous{
      .epoch = std::max({latest.epoch, nodes.front().log.end_position.epoch, last_commit.epoch}),
      .data_id = log.data_id};
  // A node serves only under a record that includes every promotion that it has heard of.
  for (const NodeInspection& inspection : inspections) {
    previous.epoch = std::max(previous.epoch, inspection.status.forced_epoch);
  }
  Settlement settlement;
  // The record then belongs to epochs that began without some of this log's commits.
  const bool was_bypassed = node == complete_node && node != &nodes.front();
  if (record && record->epoch == previous.epoch && !was_bypassed &&
      (record->standby || last_commit.lsn <= record->published_lsn)) {
    settlement = settle_commits(*record, *node);
  } else {
    previous.epoch = Epoch{to_integer(previous.epoch) + kUnseenEpochAllowance};
    const bool has_every_log = absent_node_count == 0 && nodes.size() == inspections.size();
    if (node == complete_node && (has_every_log || has_last_members(nodes, log, latest))) {
      settlement = {log.end_position.lsn, LossRisk::kOnlyIfDiskIsOld};
    }
  }

  PromotionPlan plan{.loss_risk = settlement.loss_risk};
  Lsn published_lsn = std::max(settlement.published_lsn, log.published_lsn);
  for (const WitnessedCommit& commit : commits) {
    if (log.lacks_position(commit.position)) {
      plan.lost_commit = commit;
    } else {
      published_lsn = std::max(published_lsn, commit.position.lsn);
    }
  }
  if (const PeerStatus* other = find_node_ahead(nodes, log, latest)) {
    plan.lost_commit = get_last_commit(other->log, other->member.node_name);
  }
  // No incarnation is named, so the node acts as a restarted member.
  plan.record = make_solo_configuration(
      previous, {node->member.node_name, Incarnation{}, node->member.resources}, log.end_position,
      published_lsn);
  plan.record.forced_epoch = plan.record.epoch;
  set_published_epoch(plan.record, previous, log);
  return plan;
}

}  // namespace holdfast
