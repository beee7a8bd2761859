#include "cli/promote_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/admin_command.h"
#include "cli/progress_printer.h"
#include "common/check.h"
#include "failover/recovery.h"
#include "fleet/placement.h"
#include "node/admin_client.h"
#include "node/etcd_uptime.h"
#include "node/log_survey.h"

namespace holdfast::cli {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// A node that has just been reinstated starts to listen when it next reads the fleet directory.
constexpr Duration kAssignmentTimeout = std::chrono::seconds(15);
constexpr Duration kOpeningTimeout = std::chrono::seconds(10);
// The node first replays its WAL.
constexpr std::chrono::minutes kRecoveryTimeout{10};

struct PromoteCommand {
  std::string pair_name;
  std::optional<std::string> node_name;
  std::vector<std::string> fenced_node_names;
  bool is_forced = false;
  bool is_etcd_restored = false;
  bool is_etcd_intact = false;
};

struct Survey {
  std::vector<NodeInspection> inspections;
  std::vector<std::string> absent_node_names;
};

std::string describe_record(const std::optional<Configuration>& record) {
  if (!record) return "etcd has no record of the pair.";
  const std::string members =
      record->standby ? fmt::format("{} is the primary and {} the standby, both at {} or later",
                                    record->primary.node_name, record->standby->node_name,
                                    format_position(record->start_position))
                      : fmt::format("{} is the only member, and the last commit is at LSN {}",
                                    record->primary.node_name, to_integer(record->published_lsn));
  return fmt::format("Record of epoch {}, written {}: {}.", to_integer(record->epoch),
                     format_wall_time(record->write_time), members);
}

std::string describe_node(const NodeInspection& inspection) {
  const LogDescription& log = inspection.status.log;
  if (log.condition == DataCondition::kClosed) return "opening its data";
  if (log.condition == DataCondition::kEmpty) return "no data";
  if (log.condition != DataCondition::kIntact) return "corrupt data";
  std::string text = "the log ends at " + format_position(log.end_position);
  text += ", published up to " + format_position(log.get_published_position());
  if (inspection.last_frame_time)
    text += ", received " + format_wall_time(*inspection.last_frame_time);
  return text;
}

std::string describe_loss(const PromotionPlan& plan) {
  const std::string end = format_position(plan.record.start_position);
  const std::string last_commit = format_position(plan.record.get_published_position());
  const Configuration& record = plan.latest_record;
  if (plan.lost_commit) {
    return fmt::format(
        "Commits ARE LOST: that log ends at {2} without the commit at {0}, which {1} has seen.",
        format_position(plan.lost_commit->position), plan.lost_commit->witness, end);
  }
  if (plan.unexamined_node_names &&
      (plan.loss_risk == LossRisk::kNone || plan.loss_risk == LossRisk::kOnlyIfDiskIsOld)) {
    return fmt::format(
        "Commits after {} MAY BE LOST, if {} served later. Without a record that is known to be "
        "current, only their logs would show that.",
        last_commit,
        plan.unexamined_node_names->empty()
            ? "other nodes"
            : fmt::format("any of the nodes {}", fmt::join(*plan.unexamined_node_names, ", ")));
  }
  switch (plan.loss_risk) {
    case LossRisk::kNone:
      return "No acknowledged commit is lost.";
    case LossRisk::kOnlyIfDiskIsOld:
      return "No acknowledged commit is lost, unless that node's disk was restored from a snapshot "
             "or lost synced writes.";
    case LossRisk::kAfterRecord:
      return fmt::format("Commits after {} MAY BE LOST. Those acknowledged before {} are kept.",
                         last_commit, format_wall_time(record.write_time));
    case LossRisk::kBeforeRecord:
      return fmt::format(
          "Commits after {} ARE LOST, and so may be the last ones before it. The pair had reached "
          "{} by {}.",
          end, format_position(record.start_position), format_wall_time(record.write_time));
    case LossRisk::kUnknown:
      return fmt::format(
          "Commits after {} MAY BE LOST. Without a current record, only the logs of the last two "
          "members show how far the pair got.",
          last_commit);
  }
  HOLDFAST_UNREACHABLE();
}

// The cause for which a plan with an undecided_position is refused.
std::string describe_undecided_commits(const PromotionPlan& plan) {
  return fmt::format(
      "the log's commits after {} were acknowledged if etcd has the latest record, and may have "
      "been refused otherwise. etcd has restarted since that record was written, or no longer has "
      "the one before it. Start the other member. Or add --intact-etcd, which keeps those commits, "
      "if etcd has kept every write; or --restored-etcd, which rolls them back, if it was restored "
      "from a snapshot, forced into a new cluster or given an earlier record",
      format_position(*plan.undecided_position));
}

void print_assumptions(const PromotionPlan& plan, RecordRecency recency) {
  if (plan.assumes_current_record && recency == RecordRecency::kLatest) {
    fmt::print(
        "This relies on etcd having the latest record. If it does not, add --restored-etcd.\n");
  }
  if (plan.unexamined_node_names && recency == RecordRecency::kUnknown) {
    fmt::print(
        "etcd may have restarted since it stored the record, or no longer has the one before it. "
        "If "
        "it has kept every write, add --intact-etcd for an exact report.\n");
  }
  if (plan.assumes_no_later_promotion) {
    fmt::print(
        "This assumes that no node without a log above was promoted with --force since these nodes "
        "last served. If one was, start it and its standby first: otherwise their commits are "
        "lost.\n");
  }
  if (plan.unconfirmed_position) {
    fmt::print("The log's commits after {} are kept, although they MAY HAVE BEEN REFUSED.\n",
               format_position(*plan.unconfirmed_position));
  }
}

void add_inspection(Survey& survey, NodeInspection inspection) {
  fmt::print("  {}: {}\n", inspection.status.member.node_name, describe_node(inspection));
  survey.inspections.push_back(std::move(inspection));
}

// Adds the nodes that hold the pair's data but run no replica of it: retired nodes, those that an
// outdated directory has in other pairs, and those of `silent_nodes` that have not yet learned that
// they are in the pair.
void inspect_other_nodes(Survey& survey, FleetClient& fleet, const std::string& pair_name,
                         const std::optional<Configuration>& record,
                         std::vector<DirectoryNode> silent_nodes) {
  std::set<DataId> data_ids;
  if (record) data_ids.insert(record->data_id);
  for (const NodeInspection& inspection : survey.inspections)
    data_ids.insert(inspection.status.log.data_id);
  data_ids.erase(DataId{});
  for (const auto& [name, node] : fleet.get_directory().nodes) {
    if (node.state == NodeState::kAssigned && node.pair_name != pair_name) {
      silent_nodes.push_back(node);
    }
  }
  for (const NodeLog& other : survey_logs(fleet, std::move(silent_nodes))) {
    const DirectoryNode& node = other.node;
    if (other.log.condition == DataCondition::kClosed) {
      if (!node.pair_name.empty() && node.pair_name != pair_name) continue;
      survey.absent_node_names.push_back(node.name);
      if (node.state == NodeState::kAssigned) continue;
      fmt::print("  {}: {}, and has not reported its log\n", node.name,
                 format_node_state(node.state));
    } else if (data_ids.contains(other.log.data_id) ||
               (node.state == NodeState::kAssigned && node.pair_name == pair_name)) {
      add_inspection(
          survey,
          {.status = {.member = {node.name}, .is_primary = other.is_primary, .log = other.log},
           .stored_record = other.stored_record});
    }
  }
}

Survey inspect_nodes(AdminClient& client, FleetClient& fleet, const std::string& pair_name,
                     const std::optional<Configuration>& record) {
  const std::vector<DirectoryNode> nodes = fleet.get_directory().list_pair_nodes(pair_name);
  std::vector<AdminCall> calls;
  calls.reserve(nodes.size());
  for (const DirectoryNode& node : nodes) {
    calls.push_back({pair_name, node.peer_address, InspectionRequest{}});
  }
  const auto is_opening = [](const AdminReply& reply) {
    const auto* inspection = std::get_if<NodeInspection>(&reply);
    return inspection != nullptr && inspection->status.log.condition == DataCondition::kClosed;
  };
  const auto deadline = std::chrono::steady_clock::now() + kOpeningTimeout;
  std::vector<AdminReply> replies = client.send_requests(calls, kRequestTimeout);
  while (std::ranges::any_of(replies, is_opening) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    replies = client.send_requests(calls, kRequestTimeout);
  }
  Survey survey;
  std::vector<DirectoryNode> silent_nodes;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (const auto* error = std::get_if<AdminError>(&replies[index])) {
      fmt::print("  {}: {}\n", nodes[index].name, error->message);
      silent_nodes.push_back(nodes[index]);
    } else {
      add_inspection(survey, std::get<NodeInspection>(replies[index]));
    }
  }
  inspect_other_nodes(survey, fleet, pair_name, record, std::move(silent_nodes));
  return survey;
}

// Without a record, only its name tells whether the operator has grouped the right nodes.
void check_data_name(FleetClient& fleet, const std::string& node_name,
                     const std::string& pair_name) {
  const nlohmann::json status =
      fleet.fetch_statuses({fleet.get_directory().get_node(node_name)}, kRequestTimeout).front();
  if (!status.is_object()) {
    throw std::runtime_error(
        fmt::format("cannot promote: node {} does not answer at its status address", node_name));
  }
  const std::string data_pair_name = status.value("data_pair", "");
  if (!data_pair_name.empty() && data_pair_name != pair_name) {
    throw std::runtime_error(fmt::format(
        R"(cannot promote: node {0} has the data of pair "{1}"; run `holdfast pair rename {2} {1}` first)",
        node_name, data_pair_name, pair_name));
  }
}

[[noreturn]] void throw_record_changed() {
  throw std::runtime_error(
      "the pair's record changed meanwhile; repeat the command to see the new state");
}

// Sets the record's promotion_node_name, and returns the new revision.
std::int64_t announce_promotion(FleetClient& fleet, const std::string& pair_name,
                                VersionedConfiguration record, const std::string& node_name) {
  record.configuration.promotion_node_name = node_name;
  if (!fleet.write_record(pair_name, record.revision, record.configuration)) throw_record_changed();
  const std::optional<VersionedConfiguration> current = fleet.fetch_record(pair_name);
  if (!current || current->configuration != record.configuration) throw_record_changed();
  return current->revision;
}

// Returns once the node of `record` renews no lease of the members that it replaces: its replica
// has answered an inspection, or it runs none. A replica that starts later reads the announcement.
void stop_lease_renewal(AdminClient& client, FleetClient& fleet, const std::string& pair_name,
                        const Configuration& record) {
  const DirectoryNode node = fleet.get_directory().get_node(record.primary.node_name);
  const auto deadline = std::chrono::steady_clock::now() + kAssignmentTimeout;
  // A replica that has missed a rename answers only under the former name.
  for (std::string replica_pair_name = pair_name;; std::this_thread::sleep_for(kPollInterval)) {
    const AdminReply reply = client.send_request(
        {replica_pair_name, node.peer_address, InspectionRequest{}}, kRequestTimeout);
    if (const auto* inspection = std::get_if<NodeInspection>(&reply)) {
      const std::optional<VersionedConfiguration>& known = inspection->status.configuration;
      // An outdated directory has put the node into another pair.
      if (known && known->configuration.data_id != record.data_id) return;
      const LogDescription& log = inspection->status.log;
      if (inspection->status.is_primary || inspection->hears_primary) {
        throw std::runtime_error(
            fmt::format("cannot promote: node {} is or hears from a running primary", node.name));
      }
      if (log.condition != DataCondition::kClosed && log.end_position != record.start_position) {
        throw std::runtime_error(fmt::format(
            "cannot promote: the log of node {} has changed; repeat the command", node.name));
      }
      return;
    }
    const nlohmann::json status = fleet.fetch_statuses({node}).front();
    if (status.is_object()) replica_pair_name = status.value("pair", pair_name);
    if (replica_pair_name.empty()) return;
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("cannot promote: node {} does not answer at its peer_address: {}", node.name,
                      std::get<AdminError>(reply).message));
    }
  }
}

void wait_until_primary(AdminClient& client, const AdminCall& call) {
  const auto start_time = std::chrono::steady_clock::now();
  const auto assignment_deadline = start_time + kAssignmentTimeout;
  for (std::string activity;; std::this_thread::sleep_for(kPollInterval)) {
    if (std::chrono::steady_clock::now() > start_time + kRecoveryTimeout) {
      throw std::runtime_error(
          fmt::format("the record is written, but after {} minutes the node still reports: {}; see "
                      "`holdfast status`",
                      kRecoveryTimeout.count(), activity));
    }
    const AdminReply reply = client.send_request(call, 5 * kRequestTimeout);
    if (const auto* error = std::get_if<AdminError>(&reply)) {
      if (std::chrono::steady_clock::now() < assignment_deadline) continue;
      throw std::runtime_error(
          fmt::format("the record is written, and the node becomes primary when it runs, but: {}",
                      error->message));
    }
    const auto& status = std::get<ReplicaStatus>(reply);
    if (status.role == Role::kPrimary) return;
    if (std::exchange(activity, status.activity) != status.activity) {
      fmt::print(stderr, "the node reports: {}\n", activity);
    }
  }
}

RecordRecency determine_recency(const FleetClient& fleet, const PromoteCommand& command,
                                const std::optional<VersionedConfiguration>& record) {
  if (!record || command.is_etcd_restored) return RecordRecency::kRestored;
  if (command.is_etcd_intact) return RecordRecency::kLatest;
  const RecordRecency recency =
      fetch_record_recency(fleet.get_etcd_options(), command.pair_name, *record);
  if (recency == RecordRecency::kRestored) {
    fmt::print("The record has overwritten a later one in etcd, so it counts as outdated.\n");
  }
  return recency;
}

// No timeout proves that a node has stopped serving, because its clock may be stopped too.
void check_fencing(const PromoteCommand& command, const FleetDirectory& directory,
                   std::vector<std::string> node_names) {
  std::erase_if(node_names, [&](const std::string& name) {
    return std::ranges::count(command.fenced_node_names, name) > 0 ||
           directory.get_node(name).state == NodeState::kUnassigned;
  });
  if (node_names.empty()) return;
  const std::string message = fmt::format(
      "the nodes that do not answer may still acknowledge commits. Power off or erase them "
      "(pausing "
      "does not suffice), and add: --powered-off {}",
      fmt::join(node_names, " "));
  if (command.is_forced) throw std::runtime_error("cannot promote: " + message);
  fmt::print("Warning: {}\n", message);
}

void run_promotion(const AdminOptions& options, PromoteCommand command) {
  FleetClient fleet = create_fleet_client(options);
  const FleetDirectory& directory = fleet.fetch_directory();
  command.pair_name = select_pair_name(directory, command.pair_name);
  const std::optional<VersionedConfiguration> stored = fleet.fetch_record(command.pair_name);
  const auto record = stored ? std::optional(stored->configuration) : std::nullopt;
  fmt::print("{}\n", describe_record(record));
  std::fflush(stdout);
  AdminClient client(options.cluster_secret, options.tls_directory);
  const Survey survey = inspect_nodes(client, fleet, command.pair_name, record);
  std::fflush(stdout);
  // A node with a later record than `record` would otherwise suggest that etcd has lost it.
  if (const auto current = fleet.fetch_record(command.pair_name);
      current && (!record || current->configuration.epoch != record->epoch)) {
    throw std::runtime_error(
        "cannot promote: the pair is changing its roles by itself; see `holdfast status`");
  }

  const RecordRecency recency = determine_recency(fleet, command, stored);
  PromotionPlan plan = plan_forced_promotion(
      record, survey.inspections, survey.absent_node_names.size(), command.node_name, recency);
  if (plan.undecided_position) {
    throw std::runtime_error("cannot promote: " + describe_undecided_commits(plan));
  }
  const std::string& node_name = plan.record.primary.node_name;
  if (!record) check_data_name(fleet, node_name, command.pair_name);
  // An earlier promotion may have started from the same outdated record.
  SystemRandom random;
  plan.record.forced_epoch = plan.record.epoch = choose_unused_epoch(plan.record, random);
  fmt::print("Node {} {}{} the primary. Sessions end.\n{}\n", node_name,
             command.node_name ? "" : "has the longest log, and ",
             command.is_forced ? "becomes" : "would become", describe_loss(plan));
  print_assumptions(plan, recency);
  check_fencing(command, directory, survey.absent_node_names);
  if (!command.is_forced) {
    fmt::print("Nothing has changed. Repeat the command with --force to promote that node.\n");
    return;
  }
  std::fflush(stdout);
  const std::int64_t revision =
      stored ? announce_promotion(fleet, command.pair_name, *stored, node_name) : 0;
  stop_lease_renewal(client, fleet, command.pair_name, plan.record);
  fleet.update_directory([&](FleetDirectory& changed_directory) {
    const DirectoryNode node = changed_directory.get_node(node_name);
    reinstate_node(changed_directory, node, command.pair_name);
    retire_conflicting_nodes(changed_directory, node_name);
  });
  plan.record.write_time =
      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  if (!fleet.write_record(command.pair_name, revision, plan.record)) throw_record_changed();
  wait_until_primary(
      client, {command.pair_name, directory.get_node(node_name).peer_address, StatusRequest{}});
  fmt::print("Node {} is the primary. Commits resume once it has admitted a standby.\n", node_name);
}

}  // namespace

void add_promote_command(CLI::App& parent) {
  const auto command = std::make_shared<PromoteCommand>();
  CLI::App& subcommand = add_admin_command(
      parent, "promote", "Show, and with --force start, the recovery of a pair that has no primary",
      {define_pair_option(command->pair_name)},
      [command](const AdminOptions& options) { run_promotion(options, *command); });
  subcommand.add_option("--node", command->node_name,
                        "Promote this node instead of that with the longest log");
  subcommand
      .add_option("--powered-off", command->fenced_node_names,
                  "The silent nodes that are powered off or erased")
      ->type_name("NODE");
  CLI::Option* restored_option = subcommand.add_flag(
      "--restored-etcd", command->is_etcd_restored,
      "etcd was restored or forced into a new cluster, so its record may be outdated");
  subcommand
      .add_flag("--intact-etcd", command->is_etcd_intact,
                "etcd has kept every write, so its record is the latest")
      ->excludes(restored_option);
  subcommand.add_flag("--force", command->is_forced,
                      "Promote the node, and accept the stated loss");
}

}  // namespace holdfast::cli
