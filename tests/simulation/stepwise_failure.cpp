#include "simulation/stepwise_failure.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// From the start of a role change to its first record, and to the admission of the next standby.
constexpr Duration kMaxRecordDelay = milliseconds(30);
constexpr Duration kMaxAdmissionDelay = milliseconds(200);

}  // namespace

void StepwiseFailure::fail_machine(SimulatedNode& node) {
  const std::string& host = node.get_name();
  for (auto count = world_.random.generate_between(1, 4); count > 0; --count) {
    wait_for_role_change();
    apply_step(node);
    world_.scheduler.sleep_for(world_.generate_duration(milliseconds(20), milliseconds(1500)));
  }
  wait_for_role_change();
  world_.write_log("faults", host + " dies");
  world_.random.generate_bool(0.5) ? node.kill_process() : node.cut_power();
  world_.scheduler.sleep_for(seconds(3));
  const auto is_in_sync = [](const auto& other) {
    return other->is_running() && other->get_status()->is_in_sync;
  };
  if (std::ranges::count_if(pair_.nodes, is_in_sync) != 2) {
    world_.report_violation(fmt::format("the other nodes formed no pair after {} had died", host));
  }
  world_.network.heal_host(host);
  world_.etcd.faults.unreachable_hosts.erase(host);
  node.start_process();
}

void StepwiseFailure::handle_mark(CoverageMark mark) {
  if (mark == CoverageMark::kPartnerLost || mark == CoverageMark::kHandoverStarted) {
    change_start_time_ = world_.clock.get_time();
  }
}

void StepwiseFailure::apply_step(SimulatedNode& node) {
  const std::string& host = node.get_name();
  std::vector<std::string> peer_hosts;
  for (const auto& other : pair_.nodes) {
    if (other.get() != &node) peer_hosts.push_back(other->get_name());
  }
  const std::uint64_t percentile = world_.random.generate_below(100);
  if (percentile < 45) {
    cut_links(host, {peer_hosts[world_.random.generate_below(peer_hosts.size())]});
  } else if (percentile < 65) {
    cut_links(host, peer_hosts);
  } else if (percentile < 78) {
    cut_links(host, client_hosts_);
  } else if (percentile < 86) {
    world_.write_log("faults", host + " loses etcd");
    world_.etcd.faults.unreachable_hosts.insert(host);
  } else if (percentile < 96) {
    world_.write_log("faults", "the disk of " + host + " stalls");
    node.set_disk_stalled(true);
  } else {
    world_.write_log("faults", host + " pauses");
    node.set_paused(true);
  }
}

void StepwiseFailure::cut_links(const std::string& host,
                                const std::vector<std::string>& other_hosts) {
  const CutMode mode = world_.random.generate_bool(0.5) ? CutMode::kDelay : CutMode::kLoss;
  const bool is_outbound = world_.random.generate_bool(0.7);
  const bool is_inbound = !is_outbound || world_.random.generate_bool(0.6);
  world_.write_log("faults", fmt::format("{} loses {} (outbound: {}, inbound: {})", host,
                                         fmt::join(other_hosts, ", "), is_outbound, is_inbound));
  for (const std::string& other_host : other_hosts) {
    if (is_outbound) world_.network.cut_one_way(host, other_host, mode);
    if (is_inbound) world_.network.cut_one_way(other_host, host, mode);
  }
}

void StepwiseFailure::wait_for_role_change() {
  while (world_.clock.get_time() - change_start_time_ <
         (pair_.find_node(Role::kStandby) != nullptr ? kMaxRecordDelay : kMaxAdmissionDelay)) {
    world_.scheduler.sleep_for(milliseconds(1));
  }
}

}  // namespace holdfast::testing
