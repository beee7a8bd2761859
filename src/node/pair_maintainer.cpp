#include "node/pair_maintainer.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "coordination/directory_records.h"
#include "node/log_survey.h"

namespace holdfast {
namespace {

constexpr Duration kChangeTimeout = std::chrono::seconds(3);
constexpr Duration kMinSearchInterval = std::chrono::seconds(1);
constexpr Duration kMaxSearchInterval = std::chrono::seconds(30);
constexpr Duration kRolePollInterval = std::chrono::seconds(2);
constexpr Duration kMaxPolledNodeSilence = std::chrono::milliseconds(500);

// A node that is short of space would resign again, and refuse writes until then.
bool has_enough_space(const nlohmann::json& disk, std::uint64_t own_available_size) {
  const auto reserve_size = disk.value("reserve_size", std::uint64_t{});
  return disk.value("available_size", std::uint64_t{}) >=
         std::min(3 * reserve_size, own_available_size);
}

VoterChange make_voter_change(const std::vector<DirectoryVoter>& present_voters,
                              const std::vector<DirectoryVoter>& next_voters) {
  VoterChange change;
  for (const DirectoryVoter& voter : next_voters) {
    if (std::ranges::count(present_voters, voter) == 0) {
      change.added_voters.push_back({voter.node_name, voter.peer_address, voter.is_arbiter});
    }
  }
  for (const DirectoryVoter& voter : present_voters) {
    if (std::ranges::count(next_voters, voter.node_name, &DirectoryVoter::node_name) == 0) {
      change.removed_node_names.push_back(voter.node_name);
    }
  }
  return change;
}

}  // namespace

void PairMaintainer::repair_data_nodes(const PairView& view) {
  const std::optional<Repair> repair =
      select_repair(fleet_.get_directory(), view, replacement_delay_);
  if (!repair) return;
  VoterChange change;
  if (repair->node_to_retire) change.removed_node_names = {*repair->node_to_retire};
  if (repair->needs_node) {
    const NodeNames available_nodes = list_available_nodes(view.pair_id, *repair);
    // The reservation keeps two primaries from taking the same node.
    fleet_.update_directory([&](FleetDirectory& directory) {
      const auto node = choose_replacement(directory, view.pair_id, *repair, available_nodes);
      if (!node) {
        throw std::runtime_error(fmt::format(
            "pair {} needs another node, but the pool has no running node on a suitable machine",
            directory.pairs.at(view.pair_id).name));
      }
      assign_node(directory, node->name, view.pair_id);
      change.added_voters = {{node->name, node->peer_address}};
    });
  }
  change_voters(view.pair_id, change);
  if (repair->needs_node && repair->node_to_retire) ++retirement_counts_[*repair->node_to_retire];
}

// The directory may be stale, so each candidate must confirm that it has no other pair's data.
NodeNames PairMaintainer::list_available_nodes(PairId pair_id, const Repair& repair) {
  const FleetDirectory& directory = fleet_.get_directory();
  NodeNames names;
  for (const NodeLog& candidate :
       fetch_node_logs(fleet_, list_candidates(directory, pair_id, repair.node_to_retire),
                       FleetClient::kLivenessTimeout)) {
    const LogDescription& log = candidate.log;
    const bool has_own_data =
        log.condition == DataCondition::kCorrupt
            ? candidate.node.pair_id == pair_id
            : log.data_id != DataId{} && log.data_id == DataId{directory.pairs.at(pair_id).data_id};
    if (!candidate.record && (log.condition == DataCondition::kEmpty || has_own_data)) {
      names.insert(candidate.node.name);
    }
  }
  return select_least_failed_nodes(names, retirement_counts_);
}

// Returns the nodes that answer, and have not moved since the directory was read. Records
// their roles.
NodeNames PairMaintainer::poll_nodes(const std::vector<DirectoryNode>& nodes) {
  const std::vector<nlohmann::json> statuses =
      fleet_.fetch_statuses(nodes, FleetClient::kLivenessTimeout);
  NodeNames names;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const nlohmann::json& status = statuses[index];
    primary_names_.erase(nodes[index].name);
    if (status.is_object() && status.value("role", "") == "primary")
      primary_names_.insert(nodes[index].name);
    if (status.is_object() && status.value("machine", "") == nodes[index].machine &&
        status.value("zone", "") == nodes[index].zone) {
      names.insert(nodes[index].name);
    }
  }
  return names;
}

void PairMaintainer::poll_arbiter_roles(const PairView& view) {
  const FleetDirectory& directory = fleet_.get_directory();
  const auto now = std::chrono::steady_clock::now();
  if (now < role_poll_time_ + kRolePollInterval ||
      !depends_on_roles(directory, view.pair_id, directory.pairs.at(view.pair_id).voters))
    return;
  role_poll_time_ = now;
  std::vector<DirectoryNode> arbiters = directory.list_arbiters(view.pair_id);
  // A silent node would block the caller until its timeout.
  std::erase_if(arbiters, [&](const DirectoryNode& node) {
    return node.status_address.empty() || view.get_silence(node.name) >= kMaxPolledNodeSilence;
  });
  poll_nodes(arbiters);
}

void PairMaintainer::repair_arbiters(const PairView& view) {
  poll_arbiter_roles(view);
  const FleetDirectory& directory = fleet_.get_directory();
  const std::vector<DirectoryVoter>& present_voters = directory.pairs.at(view.pair_id).voters;
  // A present arbiter is judged only by its silence.
  const auto choose_next_voters = [&](NodeNames live_nodes) {
    for (const DirectoryNode& arbiter : directory.list_arbiters(view.pair_id)) {
      live_nodes.insert(arbiter.name);
      if (view.get_silence(arbiter.name) >= replacement_delay_) live_nodes.erase(arbiter.name);
    }
    return choose_voters(directory, view.pair_id, directory.list_data_nodes(view.pair_id),
                         live_nodes, primary_names_)
        .value_or(present_voters);
  };

  const auto names = std::views::keys(directory.nodes);
  const std::vector<DirectoryVoter> best_voters = choose_next_voters({names.begin(), names.end()});
  if (std::exchange(sought_voters_, best_voters) != best_voters) search_interval_ = {};
  const auto now = std::chrono::steady_clock::now();
  // The known roles of other nodes may be outdated, so a pair that is at risk keeps searching.
  if ((std::ranges::is_permutation(best_voters, present_voters) &&
       survives_loss_of_primaries(present_voters, primary_names_)) ||
      now < search_time_ + search_interval_)
    return;
  search_time_ = now;
  search_interval_ = std::clamp(2 * search_interval_, kMinSearchInterval, kMaxSearchInterval);

  const NodeNames live_nodes = poll_nodes(directory.list_nodes());
  // A voter that has just restarted may be in another zone than the directory shows.
  const auto is_location_uncertain = [&](const DirectoryVoter& voter) {
    return !live_nodes.contains(voter.node_name);
  };
  const auto is_lost = [&](const DirectoryVoter& voter) {
    return view.get_silence(voter.node_name) >= replacement_delay_;
  };
  if (best_voters.size() == present_voters.size() &&
      std::ranges::any_of(present_voters, is_location_uncertain) &&
      std::ranges::none_of(present_voters, is_lost))
    return;
  VoterChange change = make_voter_change(present_voters, choose_next_voters(live_nodes));
  // The registered address of a silent voter may be older than that in the record, and that of any
  // voter may be a clone's. The link to a voter that has moved finds its new address first.
  std::erase_if(change.added_voters, [&](const Voter& voter) {
    const auto address = view.addresses_by_voter.find(voter.node_name);
    return !live_nodes.contains(voter.node_name) ||
           (address != view.addresses_by_voter.end() && address->second != voter.peer_address);
  });
  if (change.added_voters.empty() && change.removed_node_names.empty()) return;
  change_voters(view.pair_id, change);
}

void PairMaintainer::erase_superseded_entries(const Configuration& record) {
  const FleetDirectory& directory = fleet_.get_directory();
  for (const auto& [pair_id, entry] : directory.pairs) {
    const bool has_same_name = entry.name == record.name;
    if (pair_id == record.pair_id || entry.is_deleted || entry.is_new() ||
        (!has_same_name && !entry.has_data_node(record.primary.node_name)))
      continue;
    const auto has_left = [&, data_id = DataId{entry.data_id}, id = pair_id](const NodeLog& node) {
      if (node.record) return node.record->pair_id != id && node.log.data_id != data_id;
      return has_same_name && node.log.condition == DataCondition::kEmpty;
    };
    if (!std::ranges::all_of(fetch_node_logs(fleet_, directory.list_data_nodes(pair_id),
                                             FleetClient::kLivenessTimeout),
                             has_left))
      continue;
    spdlog::info("erasing the entry of pair {} (id {}), because none of its nodes has its data",
                 entry.name, format_pair_id(pair_id));
    fleet_.update_directory([id = pair_id, stale_entry = entry](FleetDirectory& current) {
      if (current.pairs.contains(id) && current.pairs.at(id) == stale_entry)
        current.pairs.erase(id);
    });
    return;  // `directory` has changed.
  }
}

void PairMaintainer::change_voters(PairId pair_id, VoterChange change) {
  spdlog::info("changing the voters: adding [{}], removing [{}]",
               fmt::join(change.added_voters | std::views::transform(&Voter::node_name), ", "),
               fmt::join(change.removed_node_names, ", "));
  const AdminReply reply = admin_client_.send_request(
      {pair_id, peer_address_, RecordChangeRequest{std::move(change)}}, kChangeTimeout);
  if (const auto* error = std::get_if<AdminError>(&reply)) {
    throw std::runtime_error("cannot change the voters: " + error->message);
  }
  fleet_.update_directory([&](FleetDirectory& directory) {
    publish_record(directory, std::get<RecordReply>(reply).record);
  });
}

std::vector<std::string> PairMaintainer::list_successors(const ReplicaReport& report,
                                                         const std::string& node_name) {
  const auto is_ready = [&](const nlohmann::json& status) {
    return status.is_object() && status.at("pair_id") == format_pair_id(report.view.pair_id) &&
           status.at("epoch") == report.status.epoch && status.at("ready") == true &&
           has_enough_space(status.at("disk"), report.status.page_store.available_disk_size);
  };
  const auto nodes = list_preferred_members(fleet_.get_directory(), report.view, node_name);
  if (nodes.empty()) return {};
  std::vector<std::string> names;
  for (const nlohmann::json& status : fleet_.fetch_statuses(nodes)) {
    if (is_ready(status)) names.push_back(status.at("name"));
  }
  return names;
}

}  // namespace holdfast
