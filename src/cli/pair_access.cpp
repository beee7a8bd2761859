#include "cli/pair_access.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <thread>

#include "coordination/directory_records.h"

namespace holdfast::cli {

PairAccess::PairAccess(const AdminOptions& options, FleetClient& fleet, PairId pair_id)
    : fleet_(fleet),
      client_(options.cluster_secret, options.tls_directory),
      pair_id_(pair_id),
      entry_(fleet.get_directory().pairs.at(pair_id)),
      data_nodes_(fleet.get_directory().list_data_nodes(pair_id)),
      voters_(data_nodes_) {
  std::ranges::move(fleet.get_directory().list_arbiters(pair_id), std::back_inserter(voters_));
}

AdminReply PairAccess::send_request(const std::string& peer_address, const AdminRequest& request,
                                    Duration timeout) {
  return client_.send_request({pair_id_, peer_address, request}, timeout);
}

std::vector<AdminReply> PairAccess::send_to_nodes(const std::vector<DirectoryNode>& nodes,
                                                  const AdminRequest& request, Duration timeout) {
  std::vector<AdminCall> calls;
  calls.reserve(nodes.size());
  for (const DirectoryNode& node : nodes) calls.push_back({pair_id_, node.peer_address, request});
  return client_.send_requests(calls, timeout);
}

std::vector<NodeInspection> PairAccess::inspect_voters() {
  std::vector<NodeInspection> inspections;
  for (AdminReply& reply : send_to_nodes(voters_, InspectionRequest{})) {
    auto* inspection = std::get_if<NodeInspection>(&reply);
    if (inspection != nullptr && inspection->status.configuration.pair_id == pair_id_) {
      inspections.push_back(std::move(*inspection));
    }
  }
  std::ranges::stable_sort(inspections, std::greater(), [](const NodeInspection& inspection) {
    return std::pair(inspection.status.configuration.get_id(), inspection.status.is_primary);
  });
  return inspections;
}

Configuration PairAccess::fetch_record() {
  const std::vector<NodeInspection> inspections = inspect_voters();
  return inspections.empty() ? make_first_record(pair_id_, entry_)
                             : inspections.front().status.configuration;
}

// Every majority has a voter that accepted the successor of `record`, if one was chosen.
bool PairAccess::is_last_epoch(const Configuration& record) {
  const auto has_no_successor = [&](const NodeInspection& inspection) {
    const Voter* voter = record.find_voter(inspection.status.member.node_name);
    return voter != nullptr && voter->has_vote() && !inspection.is_empty_voter &&
           inspection.status.configuration.get_id() == record.get_id() &&
           !inspection.accepted_record;
  };
  return std::ranges::count_if(inspect_voters(), has_no_successor) > std::ssize(record.voters) / 2;
}

// A deposed primary that is cut off keeps its role, so the only node that could have replaced it,
// or else the voters, must confirm the epoch. Sets `node_errors` to the failed requests.
std::optional<ReplicaStatus> PairAccess::find_primary(std::string& node_errors) {
  node_errors.clear();
  const std::vector<AdminReply> replies = send_to_nodes(data_nodes_, StatusRequest{});
  std::map<std::string, Epoch> epochs_by_node;
  Epoch last_epoch = entry_.record_id.first;
  const ReplicaStatus* primary = nullptr;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const auto* status = std::get_if<ReplicaStatus>(&replies[index]);
    if (status == nullptr) {
      node_errors += "\n  " + std::get<AdminError>(replies[index]).message;
      continue;
    }
    epochs_by_node[data_nodes_[index].name] = status->epoch;
    last_epoch = std::max(last_epoch, status->epoch);
    if (status->role == Role::kPrimary && (primary == nullptr || status->epoch > primary->epoch))
      primary = status;
  }
  if (primary == nullptr || primary->epoch != last_epoch || !primary->record) return std::nullopt;
  const std::optional<Member>& mirror = primary->record->get_mirror();
  if (mirror && epochs_by_node[mirror->node_name] != last_epoch && !is_last_epoch(*primary->record))
    return std::nullopt;
  return *primary;
}

ReplicaStatus PairAccess::wait_for_primary() {
  std::string node_errors;
  std::optional<ReplicaStatus> primary = find_primary(node_errors);
  // The time for a role change starts now, because a silent node has held up that attempt.
  const auto deadline = std::chrono::steady_clock::now() + kRequestTimeout;
  while (!primary) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("no primary of pair {} answers in the current epoch; see `holdfast status`{}",
                      get_name(), node_errors));
    }
    std::this_thread::sleep_for(kRequestTimeout / 20);
    primary = find_primary(node_errors);
  }
  return *primary;
}

std::optional<std::string> PairAccess::change_record(const RecordChange& change) {
  constexpr Duration kChangeTimeout = std::chrono::seconds(15);
  const std::vector<NodeInspection> inspections = inspect_voters();
  if (inspections.empty()) return fmt::format("no voter of pair {} answers", get_name());
  const AdminReply reply =
      send_request(inspections.front().peer_address, RecordChangeRequest{change}, kChangeTimeout);
  if (const auto* error = std::get_if<AdminError>(&reply)) return error->message;
  fleet_.update_directory([&](FleetDirectory& directory) {
    publish_record(directory, std::get<RecordReply>(reply).record);
  });
  return std::nullopt;
}

}  // namespace holdfast::cli
