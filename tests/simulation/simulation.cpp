#include "simulation/simulation.h"

#include <fmt/core.h>

#include <algorithm>
#include <list>
#include <map>
#include <tuple>

#include "common/digest.h"
#include "simulation/fault_injector.h"
#include "simulation/invariant_monitor.h"
#include "simulation/journey_simulation.h"
#include "simulation/restore_injector.h"
#include "simulation/simulated_fleet.h"
#include "simulation/stepwise_failure.h"
#include "simulation/workload.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kPollInterval = milliseconds(20);
constexpr Duration kProgressTimeout = seconds(30);

Duration get_stall_limit(Fault fault) {
  switch (fault) {
    case Fault::kSwitchover:
    case Fault::kShutdown:
      return milliseconds(100);
    case Fault::kKill:
    case Fault::kEmptyDisk:
    case Fault::kOldDisk:
    case Fault::kDiskErrors:
    case Fault::kFullDisk:
    case Fault::kEtcdOutage:
    case Fault::kConnectionReset:
      return milliseconds(150);
    case Fault::kPowerLoss:
    case Fault::kPowerLossWithDiskLoss:
    case Fault::kPause:
    case Fault::kSuspension:
      return milliseconds(500);
    default:
      return seconds(3);
  }
}

class Simulation {
 public:
  explicit Simulation(const SimulationOptions& options)
      : scenario_(options.scenario),
        world_(options.seed, options.should_print_log),
        pair_{world_, choose_node_count(), world_.random.generate_bool(0.5) ? 3U : 5U},
        workload_(world_, pair_),
        injector_(world_, pair_, workload_.get_client_hosts()) {
    world_.on_log_line = [this](const std::string& host, std::string_view line) {
      log_digest_.add_values(world_.clock.get_time(), host, line);
    };
    world_.on_mark = [this](const std::string& host, CoverageMark mark) {
      handle_mark(host, mark);
    };
  }
  ~Simulation() {
    world_.on_log_line = nullptr;
    world_.on_mark = nullptr;
  }

  SimulationResult run_scenario() {
    const Task task = world_.scheduler.start_task([this] { run_phases(); });
    const Task monitor_task = world_.scheduler.start_task([this] { monitor_invariants(); });
    world_.clock.run_until([&] { return !task.is_active() || !world_.violations.empty(); });
    check_fatal_errors();
    result_.violations = world_.violations;
    result_.commit_count = workload_.get_commit_count();
    result_.refusal_count = workload_.statistics.refusal_count;
    result_.log_hash = log_digest_.get_hash();
    return result_;
  }

 private:
  std::size_t choose_node_count() {
    if (scenario_ == Scenario::kLastingFaults) return world_.random.generate_between(3, 4);
    if (scenario_ == Scenario::kOverlappingFaults || scenario_ == Scenario::kSwitchovers ||
        scenario_ == Scenario::kRestores || scenario_ == Scenario::kRandomPolicy) {
      return world_.random.generate_between(2, 3);
    }
    return scenario_ == Scenario::kNoStandby ? 2 : 3;
  }

  void run_phases() {
    if (scenario_ == Scenario::kOverlappingFaults && world_.random.generate_bool(0.6)) {
      world_.network_delay.maximum = world_.generate_duration(milliseconds(2), milliseconds(20));
      world_.network.set_delay(world_.network_delay);
      world_.max_disk_latency = milliseconds(30);
    }
    injector_.restart_exited_nodes();
    if (scenario_ == Scenario::kOverlappingFaults && world_.random.generate_bool(0.2)) {
      run_overlapping_faults(seconds(1));
    }
    if (!wait_until_healthy()) return;
    workload_.start_sessions();
    if (!wait_until([&] { return workload_.has_started(); }, "the tables are created")) return;
    switch (scenario_) {
      case Scenario::kPrimaryCrash:
        for (int count = 0; count < 3; ++count) run_single_fault(Fault::kKill, Role::kPrimary);
        break;
      case Scenario::kSingleFaults:
        for (int count = 0; count < 6; ++count) {
          run_single_fault(choose_fault(kLastSingleFault), choose_role());
        }
        break;
      case Scenario::kStepwiseFailures:
        for (int count = 0; count < 3; ++count) run_stepwise_failure();
        break;
      case Scenario::kLastingFaults:
        run_lasting_fault();
        break;
      case Scenario::kDegradedLinks:
      case Scenario::kPacketLoss:
        for (int count = 0; count < 3; ++count) run_degraded_link();
        break;
      case Scenario::kNoStandby:
        run_without_standby();
        break;
      case Scenario::kOverlappingFaults:
        run_overlapping_faults(seconds(15));
        break;
      case Scenario::kJourneyTakeovers:
      case Scenario::kJourneyFaults:
      case Scenario::kMoveTakeovers:
      case Scenario::kMoveFaults:
        HOLDFAST_UNREACHABLE();
      case Scenario::kRandomPolicy:
        world_.has_random_policy = true;
        run_overlapping_faults(seconds(10));
        break;
      case Scenario::kSwitchovers:
        run_switchovers();
        break;
      case Scenario::kRestores:
        run_restores();
        break;
    }
    if (!wait_until_healthy() || !check_digests()) return;
    const std::size_t commit_count = workload_.get_commit_count();
    if (!wait_until([&] { return workload_.get_commit_count() > commit_count; },
                    "commits resume")) {
      return;
    }
    workload_.finish_sessions();
    if (!wait_until([&] { return workload_.has_finished(); }, "the transactions end")) return;
    wait_until(
        [&] { return workload_.has_read_probe_ended(pair_.find_node(Role::kPrimary)->get_name()); },
        "the primary answers its read probe");
  }

  void run_single_fault(Fault fault, Role role) {
    injector_.observe_pair();
    world_.scheduler.sleep_for(world_.generate_duration(milliseconds(200), seconds(1)));
    workload_.statistics.max_commit_latency = {};
    injector_.run_fault(fault, *pair_.find_node(role), choose_fault_duration());
    // A lossy cut leaves silent connections, which time out only later.
    world_.scheduler.sleep_for(milliseconds(1500));
    wait_until_healthy();
    const WorkloadStatistics& statistics = workload_.statistics;
    if (statistics.max_commit_latency > get_stall_limit(fault) || statistics.refusal_count > 0 ||
        world_.recovery_count > 1) {
      world_.report_violation(fmt::format(
          "{} of one node stalled commits for {} ms and caused {} refusals and {} recoveries",
          get_fault_name(fault), statistics.max_commit_latency.count() / 1000,
          statistics.refusal_count, world_.recovery_count - 1));
    }
  }

  void run_stepwise_failure() {
    world_.scheduler.sleep_for(world_.generate_duration(milliseconds(200), seconds(1)));
    SimulatedNode& node = *pair_.find_node(choose_role());
    injector_.expect_disk_errors(node);
    stepwise_failure_.fail_machine(node);
    if (!wait_until_healthy()) return;
    if (workload_.statistics.refusal_count > 0 || world_.recovery_count > 1) {
      world_.report_violation(fmt::format("the failure of {} caused {} refusals and {} recoveries",
                                          node.get_name(), workload_.statistics.refusal_count,
                                          world_.recovery_count - 1));
    }
  }

  void run_lasting_fault() {
    constexpr Duration kReplacementLimit = seconds(5);
    constexpr Duration kSettlingTime = SimulatedFleet::kReplacementDelay;
    constexpr Duration kSettledTime = seconds(10);
    fleet_.emplace(world_, pair_);
    world_.scheduler.sleep_for(seconds(4));
    if (!wait_until_healthy()) return;
    SimulatedNode* node = pair_.find_node(Role::kPrimary);
    SimulatedNode* partner = pair_.find_node(Role::kStandby);
    if (world_.random.generate_bool(0.5)) std::swap(node, partner);
    const std::array names = {node->get_name(), partner->get_name()};
    workload_.statistics.max_commit_latency = {};

    const Task fault_task = world_.scheduler.start_task([&] {
      const Duration duration = kReplacementLimit + kSettlingTime + kSettledTime;
      if (world_.random.generate_bool(0.6)) {
        injector_.run_fault(
            world_.random.generate_bool(0.5) ? Fault::kSlowProcess : Fault::kSlowDisk, *node,
            duration);
        return;
      }
      world_.write_log("faults", fmt::format("one-way cut from {} to {}", names[0], names[1]));
      world_.network.cut_one_way(names[0], names[1]);
      world_.scheduler.sleep_for(duration);
      world_.network.heal_all();
    });
    world_.scheduler.sleep_for(kReplacementLimit);
    const Configuration record = world_.records.get_latest();
    if (record.has_member(names[0]) && record.has_member(names[1])) {
      world_.report_violation("no member was replaced within 5 s");
    }
    world_.scheduler.sleep_for(kSettlingTime);
    expect_commit_latency_below(seconds(3));
    const Epoch settled_epoch = world_.records.get_latest().epoch;
    world_.scheduler.sleep_for(kSettledTime);
    expect_commit_latency_below(milliseconds(100));
    // When its backoff ends, a node that the primary reaches may replace one on a spare host.
    if (world_.records.count_epochs_after(settled_epoch) > 2) {
      world_.report_violation("the roles did not settle");
    }
    while (fault_task.is_active()) world_.scheduler.sleep_for(kPollInterval);
    world_.scheduler.sleep_for(seconds(3));
    fleet_->stop_agents();
    world_.scheduler.sleep_for(milliseconds(1500));
  }

  LinkFaults choose_link_faults() {
    if (scenario_ == Scenario::kPacketLoss) {
      const auto max_percent = world_.random.generate_bool(0.6) ? 25 : 90;
      const auto direction = world_.random.generate_below(3);
      return {.loss_probability =
                  0.01 * static_cast<double>(world_.random.generate_between(1, max_percent)),
              .loses_inbound_packets = direction != 0,
              .loses_outbound_packets = direction != 1};
    }
    const std::array kinds = {
        LinkFaults{.loss_probability =
                       0.01 * static_cast<double>(world_.random.generate_between(5, 50))},
        LinkFaults{.max_message_size = 1500},
        LinkFaults{.bytes_per_second = world_.generate_magnitude(20'000, 2'000'000)}};
    return kinds.at(world_.random.generate_below(kinds.size()));
  }

  void run_degraded_link() {
    world_.scheduler.sleep_for(world_.generate_duration(milliseconds(200), seconds(1)));
    const std::string host = pair_.find_node(choose_role())->get_name();
    const LinkFaults faults = choose_link_faults();
    world_.write_log(
        "faults",
        fmt::format(
            "the link of {} loses {} of its packets (inbound: {}, outbound: {}), passes {} bytes "
            "at once and {} a second (0: no limit)",
            host, faults.loss_probability, faults.loses_inbound_packets,
            faults.loses_outbound_packets, faults.max_message_size, faults.bytes_per_second));
    world_.network.set_link_faults(host, faults);
    const bool has_switchovers = world_.random.generate_bool(0.5);
    for (int count = 0; count < 7; ++count) {
      if (has_switchovers) pair_.find_node(Role::kPrimary)->start_switchover();
      expect_never_alone(host, seconds(1));
    }
    world_.network.set_link_faults(host, {});
    world_.scheduler.sleep_for(milliseconds(1500));
    if (!wait_until_healthy()) return;
    expect_commit_latency_below(seconds(3));
    if (world_.recovery_count > 1) world_.report_violation("a degraded link ended the sessions");
  }

  // A node may continue alone only while another is rebuilding its state.
  void expect_never_alone(const std::string& host, Duration duration) {
    constexpr Duration kInterval = milliseconds(2);
    for (Duration elapsed{}; elapsed < duration; elapsed += kInterval) {
      const Configuration previous = world_.records.get_latest();
      const bool were_all_ready = std::ranges::all_of(
          pair_.nodes, [](const auto& node) { return node->get_status()->has_volatile_state; });
      world_.scheduler.sleep_for(kInterval);
      const Configuration record = world_.records.get_latest();
      if (were_all_ready && previous.get_mirror() && !record.get_mirror() &&
          record.primary.node_name == host) {
        world_.report_violation(host + " has become the only member although its link is degraded");
      }
    }
  }

  // Covers the commits since the last call.
  void expect_commit_latency_below(Duration limit) {
    const Duration latency = std::exchange(workload_.statistics.max_commit_latency, {});
    if (latency < limit && workload_.statistics.refusal_count == 0) return;
    world_.report_violation(fmt::format(
        "a commit took {} ms, expected under {} ms; {} were refused", latency.count() / 1000,
        limit.count() / 1000, workload_.statistics.refusal_count));
  }

  void run_switchovers() {
    has_replayed_wal_ = false;
    for (int count = 0; count < 3; ++count) {
      const SimulatedNode* standby = pair_.find_node(Role::kStandby);
      run_single_fault(Fault::kSwitchover, Role::kPrimary);
      if (pair_.find_node(Role::kPrimary) != standby) {
        world_.report_violation("a switchover did not make the standby primary");
      }
    }
    if (has_replayed_wal_) world_.report_violation("a switchover rebuilt a node's state");
    if (!check_digests()) return;
    Task task = world_.scheduler.start_task([this] {
      while (true) {
        world_.scheduler.sleep_for(world_.generate_duration(milliseconds(1), seconds(1)));
        if (SimulatedNode* node = pair_.find_node(Role::kPrimary)) node->start_switchover();
      }
    });
    run_overlapping_faults(seconds(8));
    task = {};
    world_.scheduler.sleep_for(seconds(3));
  }

  void run_restores() {
    constexpr std::array kFaults = {Fault::kKill, Fault::kPause, Fault::kSwitchover,
                                    Fault::kEtcdOutage};
    RestoreInjector restores(world_, pair_);
    for (auto count = world_.random.generate_between(1, 4); count > 0; --count) {
      enabled_faults_ = {kFaults.at(world_.random.generate_below(kFaults.size()))};
      start_fault(choose_node(), Duration{});
      world_.scheduler.sleep_for(world_.generate_duration(milliseconds(1), seconds(1)));
      restores.take_snapshot();
      while (fault_tasks_.back().is_active()) world_.scheduler.sleep_for(kPollInterval);
      if (!wait_until_healthy()) return;
    }
    world_.scheduler.sleep_for(world_.generate_duration(milliseconds(1), seconds(2)));
    restores.restore_snapshots();
    if (!wait_until_healthy()) return;
    world_.scheduler.sleep_for(world_.generate_duration(milliseconds(1), seconds(1)));
    restores.lose_only_member();
  }

  void run_without_standby() {
    constexpr Duration kMaxRefusalLatency = milliseconds(5200);
    world_.scheduler.sleep_for(world_.generate_duration(milliseconds(200), seconds(1)));
    const Fault fault = world_.random.generate_bool(0.5) ? Fault::kKill : Fault::kPause;
    const Role role = world_.random.generate_bool(0.5) ? Role::kPrimary : Role::kStandby;
    injector_.run_fault(fault, *pair_.find_node(role), seconds(8));
    const WorkloadStatistics& statistics = workload_.statistics;
    if (statistics.refusal_count == 0 || statistics.max_commit_latency > kMaxRefusalLatency) {
      world_.report_violation(
          fmt::format("without a standby, {} commits were refused and one waited {} ms",
                      statistics.refusal_count, statistics.max_commit_latency.count() / 1000));
    }
    injector_.run_fault(Fault::kPowerLossAll, *pair_.nodes.front(), choose_fault_duration());
  }

  void run_overlapping_faults(Duration duration) {
    // A run that uses only some kinds of fault combines them far more often.
    enabled_faults_ = {choose_fault(kLastFault)};
    for (auto count = world_.generate_magnitude(1, 20); count > 0; --count) {
      enabled_faults_.push_back(choose_fault(kLastFault));
    }
    trigger_probability_ = 0.05 * static_cast<double>(world_.random.generate_below(5));
    const Duration max_gap = world_.generate_duration(seconds(1), seconds(6));
    const TimePoint end_time = world_.clock.get_time() + duration;
    while (world_.clock.get_time() < end_time) {
      SimulatedNode* node = pair_.find_node(choose_role());
      start_fault(node != nullptr && world_.random.generate_bool(0.8) ? *node : choose_node(),
                  Duration{});
      world_.scheduler.sleep_for(world_.generate_duration(milliseconds(50), max_gap));
      injector_.restart_exited_nodes();
      injector_.observe_pair();
    }
    trigger_probability_ = 0;
    world_.has_random_policy = false;
    while (std::ranges::any_of(fault_tasks_, &Task::is_active)) {
      world_.scheduler.sleep_for(kPollInterval);
    }
    // A proposal that is still on its way may yet change the roles.
    world_.scheduler.sleep_for(seconds(3));
  }

  void start_fault(SimulatedNode& node, Duration delay) {
    const Fault fault = enabled_faults_[world_.random.generate_below(enabled_faults_.size())];
    fault_tasks_.push_back(world_.scheduler.start_task([this, &node, fault, delay] {
      world_.scheduler.sleep_for(delay);
      injector_.run_fault(fault, node, choose_fault_duration());
    }));
  }

  void handle_mark(const std::string& host, CoverageMark mark) {
    const auto* point = std::ranges::find(kCoveragePoints, mark, &CoveragePoint::mark);
    ++result_.coverage_counts.at(point - kCoveragePoints.data());
    stepwise_failure_.handle_mark(mark);
    has_replayed_wal_ |= mark == CoverageMark::kWalReplayFinished;
    if (mark == CoverageMark::kRecoveryFinished) ++world_.recovery_count;
    if (mark == CoverageMark::kInvalidPeerMessage ||
        (mark == CoverageMark::kCorruptDataDiscarded && !injector_.has_corrupted_disk())) {
      world_.report_violation(fmt::format("{} without an injected fault: {}", host, point->name));
    }
    if (point->fault_weight > 0 &&
        world_.random.generate_bool(trigger_probability_ * point->fault_weight)) {
      const std::vector<SimulatedNode*> voters = pair_.list_voters();
      const auto node = std::ranges::find(voters, host, &SimulatedNode::get_name);
      start_fault(world_.random.generate_bool(0.5) ? **node : choose_node(),
                  world_.generate_duration(Duration(10), milliseconds(20)));
    }
  }

  void monitor_invariants() {
    InvariantMonitor monitor(world_, pair_);
    while (true) {
      world_.scheduler.sleep_for(kPollInterval);
      monitor.check_invariants();
    }
  }

  // Compares the nodes while transactions are open and others wait for their locks.
  bool check_digests() {
    constexpr int kMaxAttemptCount = 3;
    workload_.set_held(true);
    for (int attempt_count = 1;; ++attempt_count) {
      world_.scheduler.sleep_for(milliseconds(500));
      if (!wait_until([&] { return has_equal_positions(); }, "all nodes reach the same position")) {
        return false;
      }
      // Reading every page would expose corruption that has stayed latent so far.
      if (injector_.has_corrupted_disk()) break;
      const Epoch epoch = world_.records.get_latest().epoch;
      const std::optional<DigestDifference> difference = find_digest_difference();
      if (!difference) break;
      // A digest reads pages, so a slow member can be replaced meanwhile. The new epoch changes the
      // state, and the digests are then of different positions.
      if (difference->is_at_one_position || world_.records.get_latest().epoch == epoch ||
          attempt_count == kMaxAttemptCount) {
        world_.report_violation(difference->message);
        return false;
      }
    }
    workload_.set_held(false);
    return true;
  }

  [[nodiscard]] bool has_equal_positions() const {
    return pair_.is_healthy() && std::ranges::all_of(pair_.nodes, [&](const auto& node) {
             return node->get_status()->applied_lsn ==
                    pair_.find_node(Role::kPrimary)->get_status()->end_position.lsn;
           });
  }

  struct DigestDifference {
    std::string message;
    // Neither node changed its LSN or role before its digest was complete.
    bool is_at_one_position = false;
  };

  std::optional<DigestDifference> find_digest_difference() {
    const auto get_progress = [](const SimulatedNode& node) {
      const ReplicaStatus status = node.get_status().value();
      return std::tuple(status.end_position.lsn, status.applied_lsn, status.role_change_count,
                        status.has_volatile_state);
    };
    std::map<std::string, decltype(get_progress(*pair_.nodes.front()))> initial_progress;
    for (const auto& node : pair_.nodes) initial_progress[node->get_name()] = get_progress(*node);
    const auto is_unchanged = [&](const SimulatedNode& node) {
      return get_progress(node) == initial_progress.at(node.get_name());
    };

    SimulatedNode& primary = *pair_.find_node(Role::kPrimary);
    const std::uint64_t expected_digest = primary.compute_digest();
    const bool is_primary_unchanged = is_unchanged(primary);
    for (const auto& node : pair_.nodes) {
      if (node->compute_digest() != expected_digest) {
        return DigestDifference{fmt::format("the state of {} differs from that of the primary {}",
                                            node->get_name(), primary.get_name()),
                                is_primary_unchanged && is_unchanged(*node)};
      }
    }
    return std::nullopt;
  }

  bool wait_until_healthy() {
    return wait_until([&] { return pair_.is_healthy(); }, "the pair is healthy");
  }

  // Returns false if the run cannot continue. Corruption that stays latent until its node is the
  // only member is a double failure, after which the pair may wait for an operator.
  bool wait_until(const std::function<bool()>& is_done, std::string_view description) {
    const TimePoint deadline = world_.clock.get_time() + kProgressTimeout;
    while (!is_done()) {
      if (has_lost_only_member()) return false;
      if (world_.clock.get_time() > deadline) {
        world_.report_violation(
            fmt::format("no progress: expected that {};{}", description, describe_nodes()));
        return false;
      }
      world_.scheduler.sleep_for(kPollInterval);
      injector_.restart_exited_nodes();
      injector_.confirm_unwitnessed_disks();
    }
    return true;
  }

  [[nodiscard]] bool has_lost_only_member() const {
    const SimulatedNode* primary = pair_.find_node(Role::kPrimary);
    return injector_.has_corrupted_disk() && pair_.find_node(Role::kStandby) == nullptr &&
           primary != nullptr && !primary->fatal_errors.empty() &&
           primary->fatal_errors.back().starts_with("the data is corrupt");
  }

  [[nodiscard]] std::string describe_nodes() const {
    std::string description;
    for (const auto& node : pair_.nodes) {
      const std::optional<ReplicaStatus> status = node->get_status();
      description += fmt::format(" {}: {}.", node->get_name(), status ? status->activity : "down");
    }
    return description;
  }

  void check_fatal_errors() {
    for (const auto& node : pair_.nodes) {
      for (const std::string& message : node->fatal_errors) {
        if (injector_.is_expected_error(*node, message)) continue;
        world_.report_violation(fmt::format("{} exited: {}", node->get_name(), message));
        return;
      }
    }
  }

  Fault choose_fault(Fault last_fault) {
    return static_cast<Fault>(world_.random.generate_between(0, to_integer(last_fault)));
  }
  Role choose_role() {
    constexpr std::array kRoles = {Role::kPrimary, Role::kPrimary, Role::kPrimary,
                                   Role::kStandby, Role::kStandby, Role::kSpare};
    return kRoles.at(world_.random.generate_below(kRoles.size()));
  }
  SimulatedNode& choose_node() {
    const std::vector<SimulatedNode*> voters = pair_.list_voters();
    return *voters[world_.random.generate_below(voters.size())];
  }
  Duration choose_fault_duration() {
    return world_.generate_duration(milliseconds(30), seconds(7));
  }

  Scenario scenario_;
  SimulationResult result_;
  Digest log_digest_;
  std::vector<Fault> enabled_faults_;
  double trigger_probability_ = 0;
  bool has_replayed_wal_ = false;
  SimulatedWorld world_;
  SimulatedPair pair_;
  Workload workload_;
  FaultInjector injector_;
  StepwiseFailure stepwise_failure_{world_, pair_, workload_.get_client_hosts()};
  std::optional<SimulatedFleet> fleet_;
  std::list<Task> fault_tasks_;
};

}  // namespace

SimulationResult run_simulation(const SimulationOptions& options) {
  if (options.scenario == Scenario::kJourneyTakeovers ||
      options.scenario == Scenario::kJourneyFaults ||
      options.scenario == Scenario::kMoveTakeovers || options.scenario == Scenario::kMoveFaults)
    return run_journey_simulation(options);
  return Simulation(options).run_scenario();
}

}  // namespace holdfast::testing
