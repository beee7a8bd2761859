#include "simulation/witness_tracker.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <utility>

namespace holdfast::testing {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(20);
// After a fault, a voter reconnects and syncs a generation within this time.
constexpr Duration kReconnectionTime = std::chrono::milliseconds(500);
// FailoverTimeouts::silent_witness, less the interval at which a primary polls the voters.
constexpr Duration kMinUnwitnessedDuration = std::chrono::milliseconds(850);

// Without a standby, the primary needs a witness beside each data node that it could admit.
bool has_witness(const Configuration& record,
                 absl::FunctionRef<bool(const std::string& host)> can_witness) {
  const auto has_witness_beside = [&](const std::string& standby_name) {
    return std::ranges::any_of(record.voters, [&](const Voter& voter) {
      return voter.node_name != record.primary.node_name && voter.node_name != standby_name &&
             can_witness(voter.node_name);
    });
  };
  if (record.standby) return has_witness_beside(record.standby->node_name);
  return std::ranges::all_of(record.voters, [&](const Voter& voter) {
    return voter.is_arbiter || has_witness_beside(voter.node_name);
  });
}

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
  const Configuration& record = world_.get_records(pair_.get_first_record().pair_id).get_latest();
  // A primary also counts the silence from before it had its role, but not from before its start.
  const bool is_any_running = std::ranges::any_of(pair_.nodes, &SimulatedNode::is_running);
  for (const SimulatedNode* node : pair_.list_voters()) {
    const std::string& host = node->get_name();
    const bool is_voter = record.find_voter(host) != nullptr;
    if (!is_voter || !node->is_running() || impaired_hosts_.contains(host))
      last_failure_times_[host] = world_.clock.get_time();
    Duration& absence = absence_durations_[host];
    absence =
        is_voter && is_any_running && !is_available(host) ? absence + kSampleInterval : Duration{};
  }
  const bool is_witnessed =
      is_available(record.primary.node_name) &&
      has_witness(record, [&](const std::string& host) { return is_available(host); });
  unwitnessed_duration_ =
      is_witnessed || !is_any_running ? Duration{} : unwitnessed_duration_ + kSampleInterval;
  const SimulatedNode* primary = pair_.find_node(Role::kPrimary);
  const std::optional<ReplicaStatus> status =
      primary != nullptr ? primary->get_status() : std::nullopt;
  const bool has_primary = status && status->role == Role::kPrimary;
  // The primary may have removed a voter and lost power since the previous sample.
  if (std::exchange(had_primary_, has_primary) || has_primary) {
    // A removed voter is no witness from that moment on, because a recovery does not ask it.
    const auto is_recent = [&](const std::string& host) {
      return absence_durations_[host] < kMinUnwitnessedDuration;
    };
    if (!has_witness(record, is_recent)) is_unwitnessed_ = true;
  }
  if (!has_primary) return;
  if (unwitnessed_duration_ >= kMinUnwitnessedDuration) is_unwitnessed_ = true;
  if (is_witnessed && (!record.standby || is_available(record.standby->node_name)))
    is_unwitnessed_ = false;
}

bool WitnessTracker::is_available(const std::string& host) const {
  const auto entry = last_failure_times_.find(host);
  return entry == last_failure_times_.end() ||
         world_.clock.get_time() - entry->second >= kReconnectionTime;
}

}  // namespace holdfast::testing
