#include "simulation/fault_injector.h"

#include <fmt/core.h>

#include <array>

namespace holdfast::testing {
namespace {

// Returns the hosts whose voter traffic or disk `fault` delays while their processes run.
std::vector<std::string> list_impaired_hosts(Fault fault, const std::string& host,
                                             const SimulatedPair& pair) {
  switch (fault) {
    case Fault::kUnreliableVoters:
    case Fault::kSlowNetwork: {
      std::vector<std::string> hosts;
      for (const SimulatedNode* node : pair.list_voters()) hosts.push_back(node->get_name());
      return hosts;
    }
    case Fault::kPause:
    case Fault::kSuspension:
    case Fault::kIsolation:
    case Fault::kPeerCut:
    case Fault::kDiskStall:
    case Fault::kDiskErrors:
    case Fault::kFullDisk:
    case Fault::kVoterCut:
    case Fault::kSlowProcess:
    case Fault::kSlowDisk:
      return {host};
    default:
      return {};
  }
}

}  // namespace

const char* get_fault_name(Fault fault) {
  static constexpr std::array<const char*, to_integer(kLastFault) + 1> kNames = {
      "kill",
      "power loss",
      "pause",
      "suspension",
      "isolation",
      "peer cut",
      "connection reset",
      "switchover",
      "shutdown",
      "disk stall",
      "disk errors",
      "full disk",
      "empty disk",
      "old disk",
      "power loss with disk loss",
      "etcd outage",
      "client cut",
      "voter cut",
      "unreliable voters",
      "rename",
      "arbiter removal",
      "slow network",
      "slow process",
      "slow disk",
      "brief cut",
      "cut then kill",
      "corruption",
      "kill all",
      "power loss of all",
      "power loss of all with disk loss"};
  return kNames.at(to_integer(fault));
}

FaultInjector::FaultInjector(SimulatedWorld& world, SimulatedPair& pair,
                             std::vector<std::string> client_hosts)
    : world_(world), pair_(pair), client_hosts_(std::move(client_hosts)) {}

void FaultInjector::run_fault(Fault fault, SimulatedNode& node, Duration duration) {
  const std::string& host = node.get_name();
  world_.write_log("faults", fmt::format("{} on {} for {} ms", get_fault_name(fault), host,
                                         duration.count() / 1000));
  std::vector<std::string> peer_hosts = get_node_hosts();
  std::erase(peer_hosts, host);
  std::vector<std::string> other_hosts = peer_hosts;
  other_hosts.insert(other_hosts.end(), client_hosts_.begin(), client_hosts_.end());
  for (const auto& arbiter : pair_.arbiters) {
    if (arbiter.get() != &node) other_hosts.push_back(arbiter->get_name());
  }
  VoterFaults& voter_faults = world_.voter_faults;
  const std::vector<std::string> impaired_hosts = list_impaired_hosts(fault, host, pair_);
  witnesses_.begin_impairment(impaired_hosts);

  switch (fault) {
    case Fault::kKill:
    case Fault::kPowerLoss:
    case Fault::kEmptyDisk:
    case Fault::kOldDisk:
    case Fault::kPowerLossWithDiskLoss:
    case Fault::kCorruption:
    case Fault::kKillAll:
    case Fault::kPowerLossAll:
    case Fault::kPowerLossAllWithDiskLoss:
      stop_nodes(fault, node, duration);
      break;
    case Fault::kPause:
    case Fault::kSuspension:
      fault == Fault::kPause ? node.set_paused(true) : node.suspend_clock();
      world_.scheduler.sleep_for(duration);
      node.set_paused(false);
      break;
    case Fault::kSlowProcess:
      throttle_process(node, duration);
      break;
    case Fault::kSlowDisk: {
      const Duration latency =
          world_.generate_duration(std::chrono::milliseconds(80), std::chrono::milliseconds(500));
      impair_disk(node, {.min_latency = latency, .max_latency = latency * 5 / 4}, duration);
      break;
    }
    case Fault::kIsolation:
      cut_links(host, other_hosts, false, duration);
      break;
    case Fault::kPeerCut:
      cut_links(host, {choose_element(peer_hosts)}, world_.random.generate_bool(0.5), duration);
      break;
    case Fault::kBriefCut:
      voter_faults.max_request_delay = std::chrono::milliseconds(200);
      cut_links(host, {choose_element(peer_hosts)}, true,
                Duration(world_.random.generate_between(230'000, 400'000)));
      world_.scheduler.sleep_for(std::chrono::seconds(1));
      voter_faults.max_request_delay = {};
      break;
    case Fault::kCutThenKill:
      for (const std::string& peer_host : peer_hosts) {
        world_.network.cut_one_way(host, peer_host, CutMode::kLoss);
      }
      world_.scheduler.sleep_for(std::chrono::milliseconds(50));
      for (const std::string& peer_host : peer_hosts) world_.network.heal_link(host, peer_host);
      stop_nodes(Fault::kKill, node, duration);
      break;
    case Fault::kClientCut:
      cut_links(host, client_hosts_, world_.random.generate_bool(0.3), duration);
      break;
    case Fault::kConnectionReset:
      world_.network.reset_connections(host, choose_element(other_hosts));
      break;
    case Fault::kSwitchover:
      node.start_switchover();
      world_.scheduler.sleep_for(duration);
      break;
    case Fault::kShutdown:
      stopped_hosts_.insert(host);
      node.start_shutdown();
      world_.scheduler.sleep_for(duration);
      stopped_hosts_.extract(host);
      break;
    case Fault::kDiskStall:
      impaired_disk_hosts_.insert(host);
      node.set_disk_stalled(true);
      world_.scheduler.sleep_for(duration);
      node.set_disk_stalled(false);
      break;
    case Fault::kDiskErrors:
      impair_disk(node,
                  {.read_error_probability = 0.05,
                   .write_error_probability = 0.05,
                   .sync_error_probability = 0.05},
                  duration);
      break;
    case Fault::kFullDisk:
      impair_disk(node, {.capacity = node.disk_content.get_total_size()}, duration);
      break;
    case Fault::kEtcdOutage:
      stop_etcd(duration);
      break;
    case Fault::kVoterCut:
      voter_faults.isolated_hosts.insert(host);
      world_.scheduler.sleep_for(duration);
      voter_faults.isolated_hosts.extract(host);
      break;
    case Fault::kUnreliableVoters:
      voter_faults.loss_probability = 0.3;
      voter_faults.max_request_delay =
          world_.generate_duration(Duration(100), std::chrono::seconds(1));
      world_.scheduler.sleep_for(3 * duration);
      voter_faults = {.isolated_hosts = voter_faults.isolated_hosts};
      break;
    case Fault::kRename:
      operator_.send_request(
          node, RecordChangeRequest{PairRename{
                    kPairName, get_successor(world_.records.get_latest().name_version)}});
      break;
    case Fault::kArbiterRemoval:
      if (!pair_.arbiters.empty()) remove_arbiter(node, duration);
      break;
    case Fault::kSlowNetwork:
      world_.network.set_delay({.maximum = world_.generate_duration(
                                    std::chrono::milliseconds(2), std::chrono::milliseconds(300))});
      world_.scheduler.sleep_for(duration);
      world_.network.set_delay(world_.network_delay);
      break;
  }
  witnesses_.end_impairment(impaired_hosts);
}

void FaultInjector::stop_nodes(Fault fault, SimulatedNode& node, Duration duration) {
  const bool is_total = fault >= Fault::kKillAll;
  const bool is_power_loss = fault == Fault::kPowerLoss || fault == Fault::kPowerLossWithDiskLoss ||
                             fault >= Fault::kPowerLossAll;
  std::vector<SimulatedNode*> targets;
  for (SimulatedNode* other : pair_.list_voters()) {
    if (!is_total && other != &node) continue;
    targets.insert(targets.begin() + world_.random.generate_between(0, std::ssize(targets)), other);
    stopped_hosts_.insert(other->get_name());
  }
  for (SimulatedNode* target : targets) {
    is_power_loss ? target->cut_power() : target->kill_process();
    // A survivor may begin a takeover or an eviction just before it dies.
    if (fault == Fault::kKillAll) {
      world_.scheduler.sleep_for(world_.generate_duration(Duration(10), Duration(10'000)));
    }
  }
  damage_disk(fault, node);
  for (SimulatedNode* target : targets) {
    world_.scheduler.sleep_for(duration / std::ssize(targets));
    stopped_hosts_.extract(target->get_name());
    if (!stopped_hosts_.contains(target->get_name())) target->start_process();
  }
}

void FaultInjector::damage_disk(Fault fault, SimulatedNode& node) {
  if (fault == Fault::kPowerLossWithDiskLoss || fault == Fault::kPowerLossAllWithDiskLoss) {
    fault = world_.random.generate_bool(0.5) ? Fault::kEmptyDisk : Fault::kOldDisk;
  }
  if (fault != Fault::kEmptyDisk && fault != Fault::kOldDisk && fault != Fault::kCorruption) return;
  const bool is_only_member =
      pair_.find_node(Role::kPrimary) == &node && pair_.find_node(Role::kStandby) == nullptr;
  if (has_lost_disk_ || has_corrupted_disk_ || is_only_member ||
      world_.records.has_undecided_ballot()) {
    return;
  }
  has_lost_disk_ = true;
  world_.write_log("faults", fmt::format("{} is applied", get_fault_name(fault)));
  if (fault != Fault::kCorruption) {
    node.disk_content = fault == Fault::kOldDisk ? old_disks_[node.get_name()] : DiskContent{};
    return;
  }
  has_corrupted_disk_ = true;
  for (const std::string& name : node.disk_content.list_files()) {
    const std::uint64_t size = node.disk_content.get_file_size(name);
    if (size > 0 && world_.random.generate_bool(0.7)) {
      node.disk_content.corrupt_byte(name, world_.random.generate_below(size));
    }
  }
}

void FaultInjector::cut_links(const std::string& host, const std::vector<std::string>& other_hosts,
                              bool is_one_way, Duration duration) {
  const CutMode mode = world_.random.generate_bool(0.5) ? CutMode::kDelay : CutMode::kLoss;
  const bool is_outbound = world_.random.generate_bool(0.5);
  for (const std::string& other_host : other_hosts) {
    if (!is_one_way || is_outbound) world_.network.cut_one_way(host, other_host, mode);
    if (!is_one_way || !is_outbound) world_.network.cut_one_way(other_host, host, mode);
  }
  world_.scheduler.sleep_for(duration);
  for (const std::string& other_host : other_hosts) world_.network.heal_link(host, other_host);
}

void FaultInjector::throttle_process(SimulatedNode& node, Duration duration) {
  const Duration period =
      world_.generate_duration(std::chrono::milliseconds(90), std::chrono::milliseconds(240));
  for (Duration elapsed{}; elapsed < duration; elapsed += period) {
    node.set_paused(true);
    world_.scheduler.sleep_for(period * 19 / 20);
    node.set_paused(false);
    world_.scheduler.sleep_for(period / 20);
  }
}

void FaultInjector::confirm_unwitnessed_disks() {
  if (!witnesses_.was_primary_unwitnessed()) return;
  for (const auto& node : pair_.nodes) {
    const std::optional<ReplicaStatus> status = node->get_status();
    if (status && status->activity.find("no other voter ran") != std::string::npos)
      operator_.send_request(*node, RecoveryConfirmation{});
  }
}

void FaultInjector::remove_arbiter(const SimulatedNode& proposer, Duration duration) {
  const SimulatedNode& arbiter = *choose_element(pair_.arbiters);
  operator_.send_request(
      proposer, RecordChangeRequest{VoterChange{.removed_node_names = {arbiter.get_name()}}});
  world_.scheduler.sleep_for(duration);
  const Voter voter{.node_name = arbiter.get_name(),
                    .peer_address = arbiter.get_peer_address(),
                    .is_arbiter = true};
  operator_.send_request(proposer, RecordChangeRequest{VoterChange{.added_voters = {voter}}});
}

void FaultInjector::stop_etcd(Duration duration) {
  world_.etcd.is_down = true;
  world_.scheduler.sleep_for(duration);
  world_.etcd = {choose_element(std::vector{world_.etcd.copy, old_etcd_copy_, EtcdCopy{}})};
}

void FaultInjector::impair_disk(SimulatedNode& node, const DiskFaults& faults, Duration duration) {
  impaired_disk_hosts_.insert(node.get_name());
  node.set_disk_faults(faults);
  world_.scheduler.sleep_for(duration);
  node.set_disk_faults({});
}

void FaultInjector::restart_exited_nodes() {
  for (SimulatedNode* node : pair_.list_voters()) {
    if (!stopped_hosts_.contains(node->get_name())) node->start_process();
  }
}

void FaultInjector::observe_pair() {
  if (pair_.is_healthy() && std::ranges::all_of(pair_.arbiters, &SimulatedNode::is_running))
    has_lost_disk_ = false;
  const SimulatedNode* node = choose_element(pair_.list_voters());
  if (world_.random.generate_bool(0.2) && !has_corrupted_disk_) {
    old_disks_[node->get_name()] = node->disk_content;
    old_etcd_copy_ = world_.etcd.copy;
  }
}

bool FaultInjector::is_expected_error(const SimulatedNode& node, const std::string& message) const {
  if (message.starts_with("the data is corrupt")) return has_corrupted_disk_;
  return impaired_disk_hosts_.contains(node.get_name()) &&
         (message.starts_with("the disk has not answered") || message.starts_with("could not "));
}

std::vector<std::string> FaultInjector::get_node_hosts() const {
  std::vector<std::string> hosts;
  hosts.reserve(pair_.nodes.size());
  for (const auto& node : pair_.nodes) hosts.push_back(node->get_name());
  return hosts;
}

}  // namespace holdfast::testing
