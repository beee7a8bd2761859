#include "failover/forced_promotion.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <stdexcept>

#include "failover/membership_protocol.h"
#include "failover/record_change.h"
#include "failover/recovery.h"
#include "failover/site_policy.h"

namespace holdfast {
namespace {

using Inspections = std::vector<NodeInspection>;

// With a quorum, a replica is promoted without a fence.
void check_replica(const Configuration& record, const Inspections& inspections) {
  VoterConditions answers;
  bool is_following = false;
  for (const NodeInspection& inspection : inspections) {
    const Member& node = inspection.status.member;
    answers[node.node_name] = {node.continuity_id, inspection.is_empty_voter};
    is_following |= inspection.status.site_link == SiteLink::kCurrent;
  }
  if (is_quorum(record, answers))
    throw std::runtime_error("cannot promote: the pair is a replica; see `holdfast site promote`");
  if (is_following)
    throw std::runtime_error(
        "cannot promote: the pair is a replica, and the other site is serving");
}

// Returns the known records of the pair, the newest first.
std::vector<Configuration> list_records(const PromotionInput& input) {
  std::vector records{input.known_record};
  for (const NodeInspection& inspection : input.inspections) {
    const Configuration& record = inspection.status.configuration;
    if (record.pair_id == input.known_record.pair_id) records.push_back(record);
  }
  std::ranges::stable_sort(records, std::greater(), &Configuration::get_id);
  if (records.front().is_deleted) throw std::runtime_error("cannot promote: the pair is deleted");
  if (records.front().is_replica()) check_replica(records.front(), input.inspections);
  return records;
}

void check_nodes(const Configuration& record, Inspections inspections) {
  // A running primary is the most useful cause.
  std::ranges::stable_partition(inspections, &PeerStatus::is_primary, &NodeInspection::status);
  const bool has_inspected_primary =
      std::ranges::any_of(inspections, &PeerStatus::is_primary, &NodeInspection::status);
  for (const NodeInspection& inspection : inspections) {
    const PeerStatus& node = inspection.status;
    const auto refuse = [&](std::string_view cause) {
      throw std::runtime_error(
          fmt::format("cannot promote: node {} {}", node.member.node_name, cause));
    };
    if (inspection.is_working_member)
      refuse(node.is_primary ? "is a running primary" : "is the standby, and takes over by itself");
    if (inspection.has_reachable_primary && !has_inspected_primary)
      refuse("hears from a running primary");
    if (node.log.condition == DataCondition::kClosed && record.has_data_node(node.member.node_name))
      refuse("is still opening its data; retry");
  }
}

// Returns the nodes with intact data of the pair, the longest log first.
std::vector<PeerStatus> list_intact_nodes(const Configuration& record,
                                          const PromotionInput& input) {
  std::vector<PeerStatus> nodes;
  for (const NodeInspection& inspection : input.inspections) {
    const PeerStatus& node = inspection.status;
    const bool is_of_pair = record.has_data_node(node.member.node_name) ||
                            node.log.data_id == record.data_id ||
                            node.member.node_name == input.node_name;
    if (node.log.condition != DataCondition::kIntact || !is_of_pair) continue;
    nodes.push_back(node);
    const DataId expected_id = record.epoch != Epoch{} ? record.data_id : nodes.front().log.data_id;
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
  const auto is_deposed = [&](const PeerStatus& node) {
    return record.is_replica() && is_log_deposed(node.log, record);
  };
  if (!std::ranges::all_of(nodes, is_deposed)) std::erase_if(nodes, is_deposed);
  std::ranges::stable_sort(nodes, std::greater(),
                           [](const PeerStatus& node) { return node.log.end_position; });
  return nodes;
}

std::vector<WitnessedCommit> list_witnessed_commits(const Configuration& record,
                                                    const PromotionInput& input) {
  std::vector<WitnessedCommit> commits = input.witnessed_commits;
  for (const NodeInspection& inspection : input.inspections) {
    commits.push_back(get_last_commit(inspection.status.log, inspection.status.member.node_name));
    std::ranges::copy(inspection.witnessed_commits, std::back_inserter(commits));
  }
  std::erase_if(commits, [&](const auto& commit) { return !is_binding(commit, record); });
  std::ranges::stable_sort(commits, {}, &WitnessedCommit::get_rank);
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
  std::vector<Configuration> records;    // From list_records().
  std::vector<PeerStatus> nodes;         // From list_intact_nodes().
  std::vector<WitnessedCommit> commits;  // From list_witnessed_commits().
  bool is_record_plausible = false;      // No log and no witness contradicts the newest record.
  bool is_record_current = false;        // Moreover, a quorum shows that no later epoch was chosen.
  // At most one node that may have been a member shows no log. A commit is in two logs.
  bool shows_every_commit = false;
};

// Returns the epoch in which the members of `record` write their logs.
Epoch get_log_epoch(const Configuration& record) {
  return record.standby ? record.start_position.epoch : record.epoch;
}

// Their logs do not exclude a later epoch: an admission starts none in a log, and a member may lose
// power before it has synced the start of the epoch that it proposed.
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

const NodeInspection* find_inspection(const Inspections& inspections,
                                      const std::string& node_name) {
  const auto inspection = std::ranges::find_if(inspections, [&](const NodeInspection& other) {
    return other.status.member.node_name == node_name;
  });
  return inspection != inspections.end() ? &*inspection : nullptr;
}

bool is_record_plausible(const Evidence& evidence) {
  const Configuration& record = evidence.records.front();
  const auto is_later = [&](const WitnessedCommit& commit) {
    const bool is_in_current_epoch =
        record.standby && commit.position.epoch == get_log_epoch(record);
    return commit.position.epoch > record.epoch ||
           (!is_in_current_epoch && commit.position.lsn > record.published_lsn);
  };
  return record.epoch != Epoch{} && std::ranges::none_of(evidence.commits, is_later) &&
         std::ranges::none_of(evidence.nodes, [&](const PeerStatus& node) {
           return is_record_outdated(record, node.log);
         });
}

bool has_quorum_without_later_epoch(const Configuration& record, const Inspections& inspections) {
  VoterConditions answers;
  for (const NodeInspection& inspection : inspections) {
    if (inspection.accepted_record && inspection.status.configuration.get_id() == record.get_id() &&
        inspection.accepted_record->epoch > record.epoch) {
      return false;
    }
    const Member& node = inspection.status.member;
    answers[node.node_name] = {node.continuity_id, inspection.is_empty_voter};
  }
  // A chosen successor in the same epoch may name other voters, which could choose a later epoch.
  return is_quorum(record, answers) &&
         std::ranges::all_of(inspections, [&](const NodeInspection& inspection) {
           return !inspection.accepted_record || is_quorum(*inspection.accepted_record, answers);
         });
}

// Returns the nodes that may be members under the newest record, or under a later one.
std::set<std::string> list_possible_members(const Evidence& evidence, const PromotionInput& input) {
  const Configuration& record = evidence.records.front();
  std::set<std::string> node_names;
  const auto add_data_nodes = [&](const Configuration& source) {
    for (const Voter& voter : source.voters) {
      if (!voter.is_arbiter) node_names.insert(voter.node_name);
    }
  };
  add_data_nodes(record);
  for (const NodeInspection& inspection : input.inspections) {
    const std::optional<Configuration>& accepted = inspection.accepted_record;
    if (accepted && accepted->get_id() > record.get_id()) add_data_nodes(*accepted);
  }
  if (!evidence.is_record_current)
    node_names.insert(input.possible_node_names.begin(), input.possible_node_names.end());
  return node_names;
}

// A node of the pool that answers without data has not joined the pair.
std::ptrdiff_t count_missing_logs(const Evidence& evidence, const PromotionInput& input) {
  return std::ranges::count_if(list_possible_members(evidence, input), [&](const auto& node_name) {
    if (find_node(evidence.nodes, node_name) != nullptr) return false;
    const NodeInspection* inspection = find_inspection(input.inspections, node_name);
    return inspection == nullptr || evidence.records.front().has_data_node(node_name) ||
           inspection->status.log.condition == DataCondition::kCorrupt ||
           inspection->status.log.condition == DataCondition::kLogOnly;
  });
}

Evidence collect_evidence(const PromotionInput& input) {
  Evidence evidence{.records = list_records(input)};
  Configuration& record = evidence.records.front();
  check_nodes(record, input.inspections);
  evidence.nodes = list_intact_nodes(record, input);
  record.data_id = evidence.nodes.front().log.data_id;
  evidence.commits = list_witnessed_commits(record, input);
  evidence.is_record_plausible = is_record_plausible(evidence);
  evidence.is_record_current =
      evidence.is_record_plausible && has_quorum_without_later_epoch(record, input.inspections);
  evidence.shows_every_commit = count_missing_logs(evidence, input) <= 1;
  return evidence;
}

const PeerStatus& select_node(const Evidence& evidence,
                              const std::optional<std::string>& node_name) {
  const PeerStatus* node =
      node_name ? find_node(evidence.nodes, *node_name)
                : find_complete_log(evidence.nodes, evidence.commits, evidence.records.front());
  if (node != nullptr) return *node;
  throw std::runtime_error(
      node_name
          ? fmt::format("cannot promote: no running node named {} has intact data of the pair",
                        *node_name)
          : "cannot promote: the logs have diverged, and each lacks acknowledged commits of "
            "another; choose one with --node");
}

LossRisk assess_loss_risk(const Evidence& evidence, const LogDescription& log) {
  if (!evidence.is_record_plausible) return LossRisk::kUnknown;
  const Configuration& record = evidence.records.front();
  if (record.standby ? log.end_position < record.start_position
                     : !covers_published_commits(log, record))
    return LossRisk::kBeforeRecord;
  if (evidence.is_record_current && !record.standby) return LossRisk::kNone;
  if (!evidence.is_record_current &&
      !(has_all_members(evidence.nodes, record) && evidence.shows_every_commit))
    return LossRisk::kAfterRecord;
  return covers_member_log(evidence.nodes, log, record) ? LossRisk::kOnlyIfDiskIsOld
                                                        : LossRisk::kAfterRecord;
}

std::optional<WitnessedCommit> find_lost_commit(const Evidence& evidence,
                                                const LogDescription& log) {
  if (const PeerStatus* other = find_node_ahead(evidence.nodes, log, evidence.records.front()))
    return get_last_commit(other->log, other->member.node_name);
  for (const WitnessedCommit& commit : evidence.commits | std::views::reverse) {
    if (log.lacks_position(commit.position)) return commit;
  }
  return std::nullopt;
}

// Returns the LSN up to which `log` itself, a record or a witness shows its commits as published.
Lsn find_confirmed_lsn(const Evidence& evidence, const LogDescription& log) {
  Lsn confirmed_lsn =
      std::max(log.published_lsn, log.restore_point.value_or(RestorePoint{}).published_lsn);
  const auto confirm_position = [&](Position position) {
    if (position.epoch != Epoch{} &&
        (log.contains_position(position) || log.end_position.epoch == position.epoch))
      confirmed_lsn = std::max(confirmed_lsn, position.lsn);
  };
  for (const Configuration& record : evidence.records) {
    if (record.data_id != log.data_id) continue;
    confirm_position(record.get_published_position());
    if (record.standby) confirm_position(record.start_position);
  }
  for (const WitnessedCommit& commit : evidence.commits) {
    if (!commit.is_publication_unknown) confirm_position(commit.position);
  }
  return confirmed_lsn;
}

// Returns the outcome of the commit records of `log` after `confirmed_lsn`, if the records prove
// it.
std::optional<InDoubtChoice> settle_last_commits(const Evidence& evidence,
                                                 const LogDescription& log, Lsn confirmed_lsn) {
  const auto has_voided_them = [&](const Configuration& record) {
    return record.data_id == log.data_id && get_log_epoch(record) > log.end_position.epoch &&
           has_published_position(log, record) && confirmed_lsn == record.published_lsn;
  };
  if (log.is_newly_restored() ||
      (evidence.is_record_plausible && std::ranges::any_of(evidence.records, has_voided_them)))
    return InDoubtChoice::kDiscard;
  // Only a later epoch refuses a commit.
  const Configuration& record = evidence.records.front();
  if (evidence.is_record_current && record.standby &&
      log.end_position.epoch == get_log_epoch(record))
    return InDoubtChoice::kKeep;
  return std::nullopt;
}

std::vector<Position> list_commits_after(Lsn confirmed_lsn, const NodeInspection& inspection) {
  const LogDescription& log = inspection.status.log;
  // A node without a replica has not read its checkpoint, which may hold commit records.
  const std::vector upper_bound{std::max(log.last_commit_lsn, log.checkpoint_lsn)};
  std::vector<Position> positions;
  for (const Lsn lsn : inspection.pending_commit_lsns.value_or(upper_bound)) {
    if (lsn > confirmed_lsn) positions.push_back(log.history.get_position(lsn));
  }
  return positions;
}

std::vector<std::string> list_unfenced_nodes(const Evidence& evidence,
                                             const PromotionInput& input) {
  std::set<std::string> node_names = list_possible_members(evidence, input);
  std::erase_if(node_names, [&](const std::string& node_name) {
    return find_inspection(input.inspections, node_name) != nullptr ||
           std::ranges::count(input.fenced_node_names, node_name) > 0;
  });
  return {node_names.begin(), node_names.end()};
}

// Only the nodes that answer get a vote, because the others may never return.
std::vector<Voter> list_new_voters(const Configuration& record, const Inspections& inspections,
                                   const std::string& promoted_name) {
  std::vector<Voter> voters = record.voters;
  if (record.find_voter(promoted_name) == nullptr) voters.push_back({.node_name = promoted_name});
  for (Voter& voter : voters) {
    const NodeInspection* inspection = find_inspection(inspections, voter.node_name);
    voter.continuity_id =
        inspection != nullptr ? inspection->status.member.continuity_id : ContinuityId{};
    if (inspection != nullptr) voter.peer_address = inspection->peer_address;
    if (voter.node_name == promoted_name) voter.is_arbiter = false;
  }
  return voters;
}

Epoch find_last_epoch(const Evidence& evidence, const Inspections& inspections) {
  Epoch last_epoch =
      std::max(evidence.records.front().epoch, evidence.nodes.front().log.end_position.epoch);
  if (!evidence.commits.empty())
    last_epoch = std::max(last_epoch, evidence.commits.back().position.epoch);
  // A node serves only under a record that includes every promotion that it has heard of.
  for (const NodeInspection& inspection : inspections)
    last_epoch = std::max(last_epoch, inspection.status.forced_epoch);
  return last_epoch;
}

// The record of a replica shows nothing about its log, and no commit of that is in doubt.
PromotionPlan plan_replica_promotion(const Evidence& evidence, const PromotionInput& input,
                                     Random& random) {
  const PeerStatus& node =
      input.node_name ? select_node(evidence, input.node_name) : evidence.nodes.front();
  PromotionPlan plan{.latest_record = evidence.records.front(),
                     .unfenced_node_names = list_unfenced_nodes(evidence, input)};
  Configuration record = plan.latest_record;
  record.site->next_source_epoch =
      std::max(input.source_epoch, choose_source_epoch(*record.site, {}));
  const Member& member = node.member;
  plan.record = make_promoted_configuration(
      record, {member.node_name, Incarnation{}, member.resources, member.continuity_id}, node.log,
      node.log.end_position, random);
  plan.record.voters = list_new_voters(record, input.inspections, member.node_name);
  start_lineage(
      plan.record,
      std::max(find_last_epoch(evidence, input.inspections), record.site->other_site_epoch),
      random);
  ++plan.record.version;
  return plan;
}

}  // namespace

void start_lineage(Configuration& record, Epoch last_epoch, Random& random) {
  record.first_binding_epoch = Epoch{to_integer(last_epoch) + kUnseenEpochAllowance};
  // Two promotions that do not know of each other get different ids, each binding for the other.
  record.epoch = Epoch{to_integer(record.first_binding_epoch) + kUnseenEpochAllowance +
                       random.generate_value<std::uint64_t>() % kUnseenEpochAllowance};
  record.forced_epoch = record.epoch;
}

PromotionPlan plan_forced_promotion(const PromotionInput& input, Random& random) {
  const Evidence evidence = collect_evidence(input);
  const Configuration& latest = evidence.records.front();
  if (latest.is_replica()) return plan_replica_promotion(evidence, input, random);
  const PeerStatus& node = select_node(evidence, input.node_name);
  const LogDescription& log = node.log;
  PromotionPlan plan{.loss_risk = assess_loss_risk(evidence, log),
                     .lost_commit = find_lost_commit(evidence, log),
                     .latest_record = latest,
                     .unfenced_node_names = list_unfenced_nodes(evidence, input)};

  const Lsn confirmed_lsn = find_confirmed_lsn(evidence, log);
  std::optional<InDoubtChoice> outcome = settle_last_commits(evidence, log, confirmed_lsn);
  if (!outcome) {
    plan.commits_in_doubt = list_commits_after(
        confirmed_lsn, *find_inspection(input.inspections, node.member.node_name));
    plan.needs_choice = !plan.commits_in_doubt.empty() && !input.in_doubt_choice;
    outcome = input.in_doubt_choice;
  }

  // No incarnation is named, so the node acts as a restarted member.
  plan.record = make_single_member_configuration(
      latest,
      {node.member.node_name, Incarnation{}, node.member.resources, node.member.continuity_id},
      log.end_position, outcome == InDoubtChoice::kKeep ? log.end_position.lsn : confirmed_lsn);
  plan.record.voters = list_new_voters(latest, input.inspections, node.member.node_name);
  start_lineage(plan.record, find_last_epoch(evidence, input.inspections), random);
  if (latest.epoch == Epoch{}) {
    plan.deleted_record = find_inspection(input.inspections, node.member.node_name)->deleted_record;
    if (plan.deleted_record && !latest.archive) plan.record.archive = plan.deleted_record->archive;
  }
  ++plan.record.version;
  plan.record.published_epoch = log.history.get_position(plan.record.published_lsn).epoch;
  return plan;
}

}  // namespace holdfast
