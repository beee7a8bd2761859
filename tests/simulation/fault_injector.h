#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "simulation/simulated_operator.h"
#include "simulation/witness_tracker.h"

namespace holdfast::testing {

enum class Fault : std::uint8_t {
  // One machine fails. With a spare, clients notice only a stall.
  kKill,
  kPowerLoss,
  kPause,
  kSuspension,  // A pause that also stops the clock.
  kIsolation,   // From the other nodes and from all clients but its read probe.
  kPeerCut,     // From one other node, in one or both directions.
  kConnectionReset,
  kSwitchover,
  kShutdown,
  kDiskStall,
  kDiskErrors,
  kFullDisk,
  kEmptyDisk,
  kOldDisk,
  kPowerLossWithDiskLoss,
  kEtcdOutage,  // It returns as it was, empty, or from a snapshot.
  // These may end sessions, refuse commits or stall for as long as they last.
  kClientCut,
  kVoterCut,
  kUnreliableVoters,
  kRename,  // It restarts the replicas.
  kArbiterRemoval,
  kSlowNetwork,
  kSlowProcess,  // Paused for 95% of the time.
  kSlowDisk,
  kBriefCut,     // Between the members, and healed while slow voters handle the resulting change.
  kCutThenKill,  // Clients still hear the node after the other nodes have stopped hearing it.
  kCorruption,
  kKillAll,
  kPowerLossAll,
  kPowerLossAllWithDiskLoss,  // Commits survive only if they were durable on both members.
};

inline constexpr Fault kLastSingleFault = Fault::kEtcdOutage;
inline constexpr Fault kLastFault = Fault::kPowerLossAllWithDiskLoss;

const char* get_fault_name(Fault fault);

// Applies faults and later undoes them. It never destroys the last copy of a commit: at most one
// disk is lost at a time, and never that of a pair's only member.
class FaultInjector {
 public:
  FaultInjector(SimulatedWorld& world, SimulatedPair& pair, std::vector<std::string> client_hosts);

  // Applies `fault` to `node`, suspends for `duration`, and undoes it. May run in several tasks.
  void run_fault(Fault fault, SimulatedNode& node, Duration duration);
  // For a disk fault that the caller injects.
  void expect_disk_errors(const SimulatedNode& node) {
    impaired_disk_hosts_.insert(node.get_name());
  }
  // Restarts the nodes that have exited by themselves.
  void restart_exited_nodes();
  // Confirms the recovery of members that have rebooted, if WitnessTracker agrees with them that
  // they ran without any other voter. Their disks are current, because the faults never damage two.
  void confirm_unwitnessed_disks();
  // Keeps a copy of each disk for kOldDisk, and notices when a lost disk has been replaced.
  void observe_pair();

  [[nodiscard]] bool has_corrupted_disk() const { return has_corrupted_disk_; }
  // Returns whether `message` is a fatal error that an injected fault explains.
  [[nodiscard]] bool is_expected_error(const SimulatedNode& node, const std::string& message) const;

 private:
  void stop_nodes(Fault fault, SimulatedNode& node, Duration duration);
  void damage_disk(Fault fault, SimulatedNode& node);
  void cut_links(const std::string& host, const std::vector<std::string>& other_hosts,
                 bool is_one_way, Duration duration);
  void throttle_process(SimulatedNode& node, Duration duration);
  void remove_arbiter(const SimulatedNode& proposer, Duration duration);
  void stop_etcd(Duration duration);
  void impair_disk(SimulatedNode& node, const DiskFaults& faults, Duration duration);
  [[nodiscard]] std::vector<std::string> get_node_hosts() const;
  template <typename T>
  const T& choose_element(const std::vector<T>& elements) {
    return elements[world_.random.generate_below(elements.size())];
  }

  SimulatedWorld& world_;
  SimulatedPair& pair_;
  SimulatedOperator operator_{world_, pair_};
  WitnessTracker witnesses_{world_, pair_};
  std::vector<std::string> client_hosts_;
  std::map<std::string, DiskContent> old_disks_;
  EtcdCopy old_etcd_copy_;
  std::multiset<std::string> stopped_hosts_;
  std::set<std::string> impaired_disk_hosts_;
  bool has_lost_disk_ = false;
  bool has_corrupted_disk_ = false;
};

}  // namespace holdfast::testing
