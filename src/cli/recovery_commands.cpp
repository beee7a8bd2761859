#include "cli/recovery_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "cli/admin_command.h"
#include "cli/option_builders.h"
#include "cli/pair_access.h"
#include "cli/promotion_report.h"
#include "cli/site_commands.h"
#include "coordination/directory_records.h"
#include "failover/recovery.h"
#include "fleet/placement.h"
#include "node/etcd_witness.h"

namespace holdfast::cli {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// A node may first load its state, for up to 1.5 s.
constexpr Duration kInspectionTimeout = std::chrono::seconds(4);
constexpr Duration kOpeningTimeout = std::chrono::seconds(10);
// A node that has been confirmed names any other obstacle within this time.
constexpr Duration kConfirmationTimeout = std::chrono::seconds(2);
// The promoted node first replays its WAL.
constexpr std::chrono::minutes kRecoveryTimeout{10};

struct PromoteCommand {
  std::string pair_name;
  std::optional<std::string> node_name;
  std::vector<std::string> fenced_node_names;
  std::optional<InDoubtChoice> in_doubt_choice;
  bool is_forced = false;
};

// Asks every node of the fleet, because a retired one may hold the pair's last commits.
std::vector<AdminReply> inspect_nodes(PairAccess& pair, const std::vector<DirectoryNode>& nodes,
                                      Epoch forced_epoch) {
  const auto is_opening = [&](const AdminReply& reply) {
    const auto* inspection = std::get_if<NodeInspection>(&reply);
    return inspection != nullptr && inspection->status.log.condition == DataCondition::kClosed;
  };
  const auto deadline = std::chrono::steady_clock::now() + kOpeningTimeout;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    std::vector<AdminReply> replies =
        pair.send_to_nodes(nodes, InspectionRequest{forced_epoch}, kInspectionTimeout);
    if (std::ranges::none_of(replies, is_opening) || std::chrono::steady_clock::now() > deadline)
      return replies;
  }
}

std::vector<NodeInspection> list_inspections(const std::vector<AdminReply>& replies) {
  std::vector<NodeInspection> inspections;
  for (const AdminReply& reply : replies) {
    if (const auto* inspection = std::get_if<NodeInspection>(&reply))
      inspections.push_back(*inspection);
  }
  return inspections;
}

void print_inspections(const PairAccess& pair, const std::vector<DirectoryNode>& nodes,
                       const std::vector<AdminReply>& replies) {
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const DirectoryNode& node = nodes[index];
    const bool may_have_data = node.pair_id == pair.get_id() ||
                               std::ranges::count(pair.get_data_nodes(), node) > 0 ||
                               (node.state == NodeState::kRetired && node.pair_id == PairId{});
    if (!may_have_data && std::ranges::count(pair.get_voters(), node) == 0) continue;
    const auto* inspection = std::get_if<NodeInspection>(&replies[index]);
    const std::string answer = inspection == nullptr ? std::get<AdminError>(replies[index]).message
                                                     : describe_log(*inspection);
    if (may_have_data) {
      fmt::print("  {}: {}{}\n", node.name, node.state == NodeState::kRetired ? "retired, " : "",
                 answer);
    } else {
      fmt::print("  {}: arbiter{}\n", node.name, inspection == nullptr ? ", unreachable" : "");
    }
  }
  std::fflush(stdout);
}

// Without a record, only its name tells whether the operator has grouped the right nodes.
void check_data_name(FleetClient& fleet, const std::string& node_name,
                     const std::string& pair_name) {
  const nlohmann::json status =
      fleet.fetch_statuses({fleet.get_directory().get_node(node_name)}, PairAccess::kRequestTimeout)
          .front();
  if (!status.is_object()) {
    throw std::runtime_error(
        fmt::format("cannot promote: node {} does not answer at its status address", node_name));
  }
  const std::string data_pair_name = status.at("data_pair");
  const FleetDirectory& directory = fleet.get_directory();
  const bool has_successor =
      std::ranges::any_of(directory.list_pairs_named(data_pair_name),
                          [&](PairId pair_id) { return !directory.pairs.at(pair_id).is_new(); });
  if (!data_pair_name.empty() && data_pair_name != pair_name && !has_successor) {
    throw std::runtime_error(fmt::format(
        R"(cannot promote: node {0} has the data of pair "{1}"; run `holdfast pair rename {2} {1}` first)",
        node_name, data_pair_name, pair_name));
  }
}

// A retired node that is promoted may share a machine or a zone with the one that replaced it.
void remove_conflicting_voters(const FleetDirectory& directory, Configuration& record) {
  const DirectoryNode& primary = directory.get_node(record.primary.node_name);
  std::erase_if(record.voters, [&](const Voter& voter) {
    const auto entry = directory.nodes.find(voter.node_name);
    return !voter.is_arbiter && entry != directory.nodes.end() &&
           find_conflict(primary, {entry->second});
  });
}

void wait_until_primary(PairAccess& pair, const std::string& peer_address) {
  const auto start_time = std::chrono::steady_clock::now();
  for (std::string last_activity;; std::this_thread::sleep_for(kPollInterval)) {
    const AdminReply reply = pair.send_request(peer_address, StatusRequest{}, kOpeningTimeout);
    const auto* status = std::get_if<ReplicaStatus>(&reply);
    if (status != nullptr && status->role == Role::kPrimary) return;
    const std::string activity =
        status != nullptr ? status->activity : std::get<AdminError>(reply).message;
    if (std::chrono::steady_clock::now() - start_time >
        (status != nullptr ? kRecoveryTimeout : kOpeningTimeout)) {
      throw std::runtime_error(fmt::format(
          "the promotion is recorded, but the node does not serve yet: {}; see `holdfast status`",
          activity));
    }
    if (std::exchange(last_activity, activity) != activity)
      fmt::print(stderr, "the node reports: {}\n", activity);
  }
}

// Steps 2 and 3 of failover/forced_promotion.h.
void execute_plan(FleetClient& fleet, PairAccess& pair, const std::vector<DirectoryNode>& nodes,
                  PromotionInput input, const PromotionPlan& reported_plan) {
  SystemRandom random;
  input.node_name = reported_plan.record.primary.node_name;
  input.inspections =
      list_inspections(inspect_nodes(pair, nodes, reported_plan.record.forced_epoch));
  PromotionPlan plan = plan_forced_promotion(input, random);
  Configuration& record = plan.record;
  if (!plan.is_executable() || record.start_position != reported_plan.record.start_position ||
      plan.lost_commit.has_value() != reported_plan.lost_commit.has_value()) {
    throw std::runtime_error(
        "cannot promote: the pair has changed meanwhile, and its nodes now wait for a promotion; "
        "repeat the command");
  }
  remove_conflicting_voters(fleet.get_directory(), record);
  record.write_time = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());

  std::vector<DirectoryNode> recipients = nodes;
  std::erase_if(recipients, [&](const DirectoryNode& node) {
    return record.find_voter(node.name) == nullptr &&
           plan.latest_record.find_voter(node.name) == nullptr;
  });
  for (const AdminReply& reply : pair.send_to_nodes(recipients, InstallRecordRequest{record})) {
    if (!std::holds_alternative<RecordReply>(reply)) continue;
    fleet.update_directory([&](FleetDirectory& directory) { publish_record(directory, record); });
    return wait_until_primary(pair, record.find_voter(*input.node_name)->peer_address);
  }
  throw std::runtime_error("no node has confirmed the promotion; repeat the command");
}

void print_database_warning(const FleetDirectory& directory, PairId pair_id) {
  for (const auto& [name, database] : directory.databases) {
    if (std::ranges::count(database.pair_ids, pair_id) == 0) continue;
    fmt::print(
        "The pair is part of distributed database {}, whose other pairs keep their parts of any "
        "lost commit. It serves only once every other pair has answered. It will refuse statements "
        "with SQLSTATE 55000 if it has lost its rows of a transaction across pairs, and while its "
        "definitions, shard map or copied tables differ from theirs; that error names the objects "
        "and their repair. Rows that a lost move had brought to it are gone. It takes half of "
        "another pair's share of each sequence's values, and its own share stays unused. "
        "Advance each sequence with setval before a dump, because last_value may be too low.\n",
        name);
  }
}

void run_promotion(const AdminOptions& options, const PromoteCommand& command) {
  FleetClient fleet = create_fleet_client(options);
  PairAccess pair(options, fleet, select_pair(fleet.fetch_directory(), command.pair_name));
  PromotionInput input{.known_record = make_first_record(
                           pair.get_id(), fleet.get_directory().pairs.at(pair.get_id())),
                       .fenced_node_names = command.fenced_node_names,
                       .node_name = command.node_name,
                       .in_doubt_choice = command.in_doubt_choice};
  if (const std::optional<EtcdWitness> witness = fetch_witness(fleet.get_etcd(), pair.get_id())) {
    input.known_record = witness->record;
    input.witnessed_commits = {witness->last_commit};
  }
  std::vector<DirectoryNode> nodes = fleet.get_directory().list_nodes();
  for (const DirectoryNode& node : nodes) {
    if (node.state == NodeState::kUnassigned || node.pair_id == pair.get_id())
      input.possible_node_names.push_back(node.name);
  }
  std::ranges::copy_if(pair.get_voters(), std::back_inserter(nodes),
                       [&](const DirectoryNode& voter) {
                         return !fleet.get_directory().nodes.contains(voter.name);
                       });
  const std::vector<AdminReply> replies = inspect_nodes(pair, nodes, Epoch{});
  print_inspections(pair, nodes, replies);
  input.inspections = list_inspections(replies);

  SystemRandom random;
  const PromotionPlan plan = plan_forced_promotion(input, random);
  const std::string& node_name = plan.record.primary.node_name;
  if (plan.latest_record.is_replica())
    input.source_epoch = prepare_replica_promotion(options, plan.latest_record);
  if (plan.latest_record.epoch == Epoch{} && !plan.latest_record.is_replica())
    check_data_name(fleet, node_name, pair.get_name());
  fmt::print("{}\nNode {} {}{} the primary. Sessions end.\n{}\n",
             describe_record(plan.latest_record), node_name,
             command.node_name ? "" : "has the longest log, and ",
             command.is_forced && plan.is_executable() ? "becomes" : "would become",
             describe_loss(plan, command.in_doubt_choice));
  print_database_warning(fleet.get_directory(), pair.get_id());
  const std::vector<std::string> statements = list_missing_statements(plan);
  if (!command.is_forced) {
    for (const std::string& statement : statements) fmt::print("{}\n", statement);
    fmt::print("Nothing has changed. Repeat the command with --force to promote that node.\n");
    return;
  }
  std::fflush(stdout);
  if (!statements.empty())
    throw std::runtime_error(fmt::format("cannot promote yet. {}", fmt::join(statements, "\n")));
  execute_plan(fleet, pair, nodes, std::move(input), plan);
  fmt::print("Node {} is the primary. Commits resume once it has admitted a standby.\n", node_name);
}

// Only a forced promotion makes the pair compare itself with the others of its database.
void check_database_disks(const FleetDirectory& directory, const PairAccess& pair,
                          const std::vector<ReplicaStatus>& statuses) {
  if (std::ranges::count(statuses, kOldDiskActivity, &ReplicaStatus::activity) == 0) return;
  for (const auto& [name, pair_ids] : directory.list_databases()) {
    if (std::ranges::count(pair_ids, pair.get_id()) == 0) continue;
    throw std::runtime_error(
        fmt::format("pair {} has old disks, and the other pairs of database {} keep their parts of "
                    "any commits that those lack; "
                    "put a current disk back, or see `holdfast promote --pair {}`",
                    pair.get_name(), name, pair.get_name()));
  }
}

void confirm_recovery(const AdminOptions& options, const std::string& pair_name) {
  FleetClient fleet = create_fleet_client(options);
  PairAccess pair(options, fleet, select_pair(fleet.fetch_directory(), pair_name));
  const auto list_statuses = [&] {
    std::vector<ReplicaStatus> statuses;
    for (const AdminReply& reply : pair.send_to_nodes(pair.get_data_nodes(), StatusRequest{})) {
      if (const auto* status = std::get_if<ReplicaStatus>(&reply)) statuses.push_back(*status);
    }
    return statuses;
  };
  std::vector<ReplicaStatus> statuses = list_statuses();
  // A confirmation in advance could apply to a later failure, about which the operator knew
  // nothing.
  if (std::ranges::count(statuses, OperatorAction::kConfirmRecovery,
                         &ReplicaStatus::operator_action) == 0) {
    throw std::runtime_error(fmt::format(
        "no node of pair {} waits for a confirmation; see `holdfast status`", pair.get_name()));
  }
  check_database_disks(fleet.get_directory(), pair, statuses);
  pair.send_to_nodes(pair.get_data_nodes(), RecoveryConfirmation{});
  const auto deadline = std::chrono::steady_clock::now() + kConfirmationTimeout;
  statuses.clear();
  const auto has_primary = [&] {
    return std::ranges::count(statuses, Role::kPrimary, &ReplicaStatus::role) > 0;
  };
  for (; !has_primary() && std::chrono::steady_clock::now() < deadline; statuses = list_statuses())
    std::this_thread::sleep_for(kPollInterval);
  for (const ReplicaStatus& status : statuses) {
    if (has_primary() || status.operator_action == OperatorAction::kNone) continue;
    throw std::runtime_error(
        fmt::format("the confirmation does not suffice for pair {}: {}; see `holdfast status`",
                    pair.get_name(), status.activity));
  }
  fmt::print("Pair {} recovers without its absent nodes. Follow it with `holdfast status`.\n",
             pair.get_name());
}

InDoubtChoice parse_in_doubt_choice(const std::string& text) {
  if (text == "keep") return InDoubtChoice::kKeep;
  if (text == "discard") return InDoubtChoice::kDiscard;
  throw std::invalid_argument(fmt::format("\"{}\" is neither keep nor discard", text));
}

}  // namespace

void add_recovery_commands(CLI::App& parent) {
  const auto command = std::make_shared<PromoteCommand>();
  CLI::App& promotion = add_admin_command(
      parent, "promote", "Show, and with --force start, the recovery of a pair that has no primary",
      {define_pair_option(command->pair_name),
       define_list("powered_off", "NODE", "The silent data nodes, which are powered off or erased",
                   command->fenced_node_names),
       define_scalar("in_doubt", "keep|discard", "The outcome of commits that no record settles",
                     command->in_doubt_choice, parse_in_doubt_choice)},
      [command](const AdminOptions& options) { run_promotion(options, *command); });
  promotion.add_option("--node", command->node_name,
                       "Promote this node instead of that with the longest log");
  promotion.add_flag("--force", command->is_forced, "Promote the node, and accept the stated loss");
  // Operators' procedures pass these. An intact etcd proves nothing about a commit in doubt.
  promotion.add_flag("--intact-etcd")->group("");
  promotion
      .add_flag_callback("--restored-etcd",
                         [command] { command->in_doubt_choice = InDoubtChoice::kDiscard; })
      ->group("");

  add_admin_command(
      parent, "confirm-recovery",
      "Let rebooted nodes recover without the absent ones; no disk may have been restored",
      {define_pair_option(command->pair_name)},
      [command](const AdminOptions& options) { confirm_recovery(options, command->pair_name); });
}

}  // namespace holdfast::cli
