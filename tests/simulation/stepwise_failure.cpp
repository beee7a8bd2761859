#include "simulation/stepwise_failure.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr std::array kRoleChangeMarks = {
    CoverageMark::kPartnerLost,     CoverageMark::kCandidateSearchStarted,
    CoverageMark::kTakeoverStarted, CoverageMark::kEvictionStarted,
    CoverageMark::kHandoverStarted, CoverageMark::kCandidateNamed,
    CoverageMark::kAdmissionStarted};

}  // namespace

void StepwiseFailure::fail_machine(SimulatedNode& node) {
  const std::string& host = node.get_name();
  for (auto count = world_.random.generate_between(1, 4); count > 0; --count) {
    apply_step(node);
    wait_for_next_step();
  }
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
  world_.voter_faults.isolated_hosts.erase(host);
  node.start_process();
}

void StepwiseFailure::handle_mark(CoverageMark mark) {
  mark_count_ += std::ranges::count(kRoleChangeMarks, mark);
}

void StepwiseFailure::apply_step(SimulatedNode& node) {
  const std::string& host = node.get_name();
  std::vector<std::string> peer_hosts;
  for (const auto& other : pair_.nodes) {
    if (other.get() != &node) peer_hosts.push_back(other->get_name());
  }
  const std::uint64_t percentile = world_.random.generate_below(100);
  if (percentile < 8) {
    world_.write_log("faults", "the primary starts a switchover");
    pair_.find_node(Role::kPrimary)->start_switchover();
  } else if (percentile < 45) {
    cut_links(host, {peer_hosts[world_.random.generate_below(peer_hosts.size())]});
  } else if (percentile < 65) {
    cut_links(host, peer_hosts);
  } else if (percentile < 78) {
    cut_links(host, client_hosts_);
  } else if (percentile < 86) {
    world_.write_log("faults", host + " reaches no voter");
    world_.voter_faults.isolated_hosts.insert(host);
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

void StepwiseFailure::wait_for_next_step() {
  if (world_.random.generate_bool(0.5)) {
    world_.scheduler.sleep_for(world_.generate_duration(milliseconds(20), milliseconds(1500)));
    return;
  }
  const std::uint64_t target_count = mark_count_ + world_.random.generate_between(1, 6);
  const TimePoint deadline = world_.clock.get_time() + seconds(1);
  while (mark_count_ < target_count && world_.clock.get_time() < deadline) {
    world_.scheduler.sleep_for(Duration(250));
  }
}

}  // namespace holdfast::testing
