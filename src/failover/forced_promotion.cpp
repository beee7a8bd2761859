#include "failover/forced_promotion.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <stdexcept>

#include "failover/recovery.h"

namespace holdfast {
namespace {

using Inspections = std::vector<NodeInspection>;

// No record proves that it is current, so an absent node may have seen any number of epochs that
// the others have not. Logs and clients order primaries by epoch, so the new one must exceed those.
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

// Returns the records of the data `data_id` in etcd and in data directories, the newest first.
std::vector<Configuration> list_records(const std::optional<Configuration>& record,
                                        const Inspections& inspections, DataId data_id) {
  std::vector<Configuration> records;
  if (record) records.push_back(*record);
  for (const NodeInspection& inspection : inspections) {
    const std::optional<Configuration>& stored = inspection.stored_record;
    if (stored && stored->data_id == data_id) records.push_back(*stored);
  }
  std::ranges::stable_sort(records, std::greater(), &Configuration::epoch);
  return records;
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

// What the nodes that answer show.
struct Evidence {
  std::vector<PeerStatus> nodes;       // From list_intact_nodes().
  std::vector<Configuration> records;  // From list_records().
  const PeerStatus* complete_node = nullptr;
  bool is_etcd_current = false;  // Its record is the latest, so its directory lists every node.
  bool has_every_answer = false;
  bool has_every_log = false;  // Each node that answers has intact data.
};

struct Settlement {
  // Commit records up to here become published, in addition to those known to be.
  Lsn published_lsn{};
  LossRisk loss_risk = LossRisk::kUnknown;
  bool may_publish_refused_commits = false;
};

// Returns the epoch in which the members of `record` write their logs.
Epoch get_log_epoch(const Configuration& record) {
  return record.standby ? record.start_position.epoch : record.epoch;
}

// Short of a forced promotion, only the members of `record` could have started a later epoch, and
// their logs would show it.
bool has_all_members(const std::vector<PeerStatus>& nodes, const Configuration& record) {
  const std::optional<Member>& mirror = record.get_mirror();
  return find_node(nodes, record.primary.node_name) != nullptr &&
         (!mirror || find_node(nodes, mirror->node_name) != nullptr);
}

// Returns whether `log` reaches the end of a member's log, which has every acknowledged commit.
bool covers_member_log(const std::vector<PeerStatus>& nodes, const LogDescription& log,
                       const Configuration& record) {
  return std::ranges::any_of(nodes, [&](const PeerStatus& node) {
    const Position end_position = node.log.end_position;
    return record.has_member(node.member.node_name) && end_position >= record.start_position &&
           end_position.epoch == log.end_position.epoch && end_position <= log.end_position;
  });
}

// Precondition: no epoch after that of `record` has voided a commit of `log`.
Settlement settle_by_record(const Configuration& record, const std::vector<PeerStatus>& nodes,
                            const LogDescription& log) {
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
  if (covers_member_log(nodes, log, record)) {
    return {log.end_position.lsn, LossRisk::kOnlyIfDiskIsOld};
  }
  // A spare's log may lack commits anyway, so nothing is gained by trusting the record further.
  return {record.start_position.lsn, LossRisk::kAfterRecord};
}

// For a log whose end no record settles. Its last commits were acknowledged or undecided, unless a
// later epoch has refused them.
Settlement settle_by_members(const Evidence& evidence, const LogDescription& log, Lsn last_lsn) {
  if (evidence.complete_node == nullptr) return {};
  const Position complete_position = evidence.complete_node->log.end_position;
  if (log.end_position.epoch != complete_position.epoch) return {};
  const bool is_longest = log.end_position == complete_position;
  const auto record = std::ranges::find(evidence.records, log.end_position.epoch, get_log_epoch);
  const bool has_record = record != evidence.records.end();
  if (has_record && !has_all_members(evidence.nodes, *record)) return {};
  if (has_record && record->standby) {
    const bool is_complete = log.end_position >= record->start_position &&
                             (is_longest || covers_member_log(evidence.nodes, log, *record));
    return {log.end_position.lsn, is_complete ? LossRisk::kOnlyIfDiskIsOld : LossRisk::kUnknown};
  }
  if (!evidence.has_every_answer) return {};
  if (is_longest && evidence.has_every_log &&
      (evidence.is_etcd_current || (has_record && last_lsn <= record->published_lsn))) {
    return {log.end_position.lsn, LossRisk::kOnlyIfDiskIsOld};
  }
  // The last members are unknown, as for files that were copied without their record.
  if (!evidence.has_every_log && !evidence.records.empty()) return {};
  return {log.end_position.lsn, LossRisk::kUnknown, true};
}

// Returns whether a member shows that `log` has no commit record after `lsn`. A member of `record`
// that answers has opened its log since it last served.
bool has_no_commit_after(Lsn lsn, const LogDescription& log, const std::vector<PeerStatus>& nodes,
                         const Configuration& record) {
  return std::ranges::any_of(nodes, [&](const PeerStatus& node) {
    return record.has_member(node.member.node_name) && node.log.end_position == log.end_position &&
           std::max(node.log.last_commit_lsn, node.log.checkpoint_lsn) <= lsn;
  });
}

// See PromotionPlan::unexamined_node_names.
std::optional<std::vector<std::string>> list_unexamined_nodes(const std::vector<PeerStatus>& nodes,
                                                              std::vector<std::string> node_names) {
  if (node_names.empty()) return node_names;
  std::erase_if(node_names, [&](const auto& name) { return find_node(nodes, name) != nullptr; });
  return node_names.empty() ? std::nullopt : std::optional(node_names);
}

}  // namespace

PromotionPlan plan_forced_promotion(const std::optional<Configuration>& record,
                                    const Inspections& inspections, std::size_t absent_node_count,
                                    const std::optional<std::string>& node_name,
                                    RecordRecency recency) {
  for (const NodeInspection& inspection : inspections) check_node(record, inspection);
  Evidence evidence{.nodes = list_intact_nodes(record, inspections),
                    .has_every_answer = absent_node_count == 0};
  const std::vector<PeerStatus>& nodes = evidence.nodes;
  const DataId data_id = nodes.front().log.data_id;
  evidence.records = list_records(record, inspections, data_id);
  evidence.has_every_log = nodes.size() == inspections.size();
  const Configuration latest =
      evidence.records.empty() ? Configuration{.data_id = data_id} : evidence.records.front();
  const std::vector<WitnessedCommit> commits = list_witnessed_commits(latest, inspections);
  evidence.complete_node = find_complete_log(nodes, commits, latest);
  const PeerStatus* node = node_name ? find_node(nodes, *node_name) : evidence.complete_node;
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
      .data_id = data_id};
  for (const Configuration& other : evidence.records | std::views::reverse) {
    for (const std::string& name : other.node_names) previous.add_node_name(name);
    if (!other.notice_key.empty()) previous.notice_key = other.notice_key;
  }
  // A node serves only under a record that includes every promotion that it has heard of.
  for (const NodeInspection& inspection : inspections) {
    previous.epoch = std::max(previous.epoch, inspection.status.forced_epoch);
  }
  // The latest record then belongs to epochs that began without some of this log's commits.
  const bool was_bypassed =
      evidence.complete_node != nullptr && evidence.complete_node != &nodes.front() &&
      log.end_position.epoch == evidence.complete_node->log.end_position.epoch;
  const bool is_latest_plausible = !evidence.records.empty() && latest.epoch == previous.epoch &&
                                   !was_bypassed &&
                                   (latest.standby || last_commit.lsn <= latest.published_lsn);
  evidence.is_etcd_current =
      record && record->epoch == previous.epoch && recency != RecordRecency::kRestored;
  const bool trusts_record = is_latest_plausible && evidence.is_etcd_current;
  Settlement settlement;
  if (trusts_record || (is_latest_plausible && log.end_position.epoch < get_log_epoch(latest))) {
    settlement = settle_by_record(latest, nodes, log);
    if (!trusts_record && settlement.loss_risk == LossRisk::kNone) {
      settlement.loss_risk =
          has_all_members(nodes, latest) ? LossRisk::kOnlyIfDiskIsOld : LossRisk::kUnknown;
    }
  } else if (!log.is_newly_restored()) {
    settlement = settle_by_members(evidence, log, last_commit.lsn);
  }

  PromotionPlan plan{.loss_risk = settlement.loss_risk,
                     .latest_record = latest,
                     .assumes_current_record = trusts_record && !has_all_members(nodes, latest),
                     .assumes_no_later_promotion =
                         !evidence.is_etcd_current || recency == RecordRecency::kUnknown};
  if (plan.assumes_no_later_promotion) {
    plan.unexamined_node_names = list_unexamined_nodes(nodes, previous.node_names);
  }
  Lsn published_lsn = log.published_lsn;
  if (log.restore_point) published_lsn = std::max(published_lsn, log.restore_point->published_lsn);
  for (const Configuration& other : evidence.records) {
    if (other.standby && log.contains_position(other.start_position)) {
      published_lsn = std::max(published_lsn, other.start_position.lsn);
    }
  }
  for (const WitnessedCommit& commit : commits) {
    if (log.lacks_position(commit.position)) {
      plan.lost_commit = commit;
    } else if (!commit.is_publication_unknown) {
      published_lsn = std::max(published_lsn, commit.position.lsn);
    }
  }
  if (const PeerStatus* other = find_node_ahead(nodes, log, latest)) {
    plan.lost_commit = get_last_commit(other->log, other->member.node_name);
  }
  if (settlement.may_publish_refused_commits && settlement.published_lsn > published_lsn) {
    plan.unconfirmed_position = log.history.get_position(published_lsn);
  }
  if (plan.assumes_current_record && recency == RecordRecency::kUnknown && latest.standby &&
      log.end_position > latest.start_position && settlement.published_lsn > published_lsn) {
    if (!has_no_commit_after(published_lsn, log, nodes, latest)) {
      plan.undecided_position = log.history.get_position(published_lsn);
    }
    settlement.published_lsn = published_lsn;
  }
  previous.epoch = Epoch{to_integer(previous.epoch) + kUnseenEpochAllowance};
  // No incarnation is named, so the node acts as a restarted member.
  plan.record = make_solo_configuration(
      previous, {node->member.node_name, Incarnation{}, node->member.resources}, log.end_position,
      std::max(published_lsn, settlement.published_lsn));
  plan.record.forced_epoch = plan.record.epoch;
  set_published_epoch(plan.record, previous, log);
  return plan;
}

}  // namespace holdfast
