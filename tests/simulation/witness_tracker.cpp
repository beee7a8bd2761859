#include "simulation/witness_tracker.h"

#include <algorithm>

namespace holdfast::testing {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(20);
// After a fault, a voter reconnects and syncs a generation within this time.
constexpr Duration kReconnectionTime = std::chrono::milliseconds(500);
// FailoverTimeouts::silent_witness, less the interval at which a primary polls the voters.
constexpr Duration kMinUnwitnessedDuration = std::chrono::milliseconds(850);

}  // namespace

WitnessTracker::WitnessTracker(SimulatedWorld& world, const SimulatedPair& pair)
    : world_(world), pair_(pair), timer_(world.clock, [this] { sample_nodes(); }) {
  timer_.start_after(kSampleInterval);
}

void WitnessTracker::begin_impairment(const std::vector<std::string>& hosts) {
  impaired_hosts_.insert(hosts.begin(), hosts.end());
}

void WitnessTracker::end_impairment(const std::vector<std::string>& hosts) {
  for (const std::string& host : hosts) impaired_hosts_.extract(host);
}

void WitnessTracker::sample_nodes() {
  timer_.start_after(kSampleInterval);
  for (const SimulatedNode* node : pair_.list_voters()) {
    if (!node->is_running() || impaired_hosts_.contains(node->get_name()))
      last_failure_times_[node->get_name()] = world_.clock.get_time();
  }
  const Configuration& record = world_.get_records(pair_.get_first_record().pair_id).get_latest();
  const bool is_witnessed = has_witness(record);
  unwitnessed_duration_ = is_witnessed ? Duration{} : unwitnessed_duration_ + kSampleInterval;
  // A primary also counts the silence from before it had its role, but not from before its start.
  if (std::ranges::none_of(pair_.nodes, &SimulatedNode::is_running)) unwitnessed_duration_ = {};
  const SimulatedNode* primary = pair_.find_node(Role::kPrimary);
  const std::optional<ReplicaStatus> status =
      primary != nullptr ? primary->get_status() : std::nullopt;
  if (!status || status->role != Role::kPrimary) return;
  if (unwitnessed_duration_ >= kMinUnwitnessedDuration) is_unwitnessed_ = true;
  if (is_witnessed && (!record.standby || is_available(record.standby->node_name)))
    is_unwitnessed_ = false;
}

bool WitnessTracker::is_available(const std::string& host) const {
  const auto entry = last_failure_times_.find(host);
  return entry == last_failure_times_.end() ||
         world_.clock.get_time() - entry->second >= kReconnectionTime;
}

// Without a standby, the primary needs a witness beside each data node that it could admit.
bool WitnessTracker::has_witness(const Configuration& record) const {
  const auto has_witness_beside = [&](const std::string& standby_name) {
    return std::ranges::any_of(record.voters, [&](const Voter& voter) {
      return voter.node_name != record.primary.node_name && voter.node_name != standby_name &&
             is_available(voter.node_name);
    });
  };
  if (!is_available(record.primary.node_name)) return false;
  if (record.standby) return has_witness_beside(record.standby->node_name);
  return std::ranges::all_of(record.voters, [&](const Voter& voter) {
    return voter.is_arbiter || has_witness_beside(voter.node_name);
  });
}

}  // namespace holdfast::testing
