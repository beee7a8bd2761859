#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "failover/forced_promotion.h"
#include "failover/replica.h"
#include "simulation/simulated_world.h"
#include "support/simulated_disk.h"
#include "support/simulated_memory.h"

namespace holdfast::testing {

// A machine with a data directory, and the node process on it if one is running.
class SimulatedNode {
 public:
  // Each process installs `first_record`, as if from an etcd that was restored to the pair's
  // creation.
  SimulatedNode(SimulatedWorld& world, ReplicaOptions options, Configuration first_record);
  ~SimulatedNode();

  // Each of these has no effect if the process is already in the resulting state.
  void start_process();
  void kill_process();
  void cut_power();
  // Cuts the power. The next process runs on another machine, with a copy of disk_content.
  void replace_machine();
  // Likewise with a block-level copy, so that only the hardware id shows it.
  void replace_hardware();

  // Returns a machine on `host` with a copy of the disk and the ids of this one. Only its listen
  // addresses differ.
  [[nodiscard]] std::unique_ptr<SimulatedNode> make_clone(const std::string& host) const;
  // Applies only to later processes.
  void set_frame_buffer_size(std::size_t size) { options_.frame_buffer_size = size; }

  // These act on the current process, and have no effect without one.
  void set_paused(bool is_paused);
  void suspend_clock();  // Until set_paused(false).
  void set_disk_stalled(bool is_stalled);
  void stall_data_file(FileOperation operation);
  void set_disk_faults(const DiskFaults& faults);
  bool start_switchover();
  void start_resignation(std::vector<std::string> successor_names = {});
  // As on SIGTERM: the process exits by itself.
  void start_shutdown();

  // Suspends. Precondition: the state is loaded and idle, and no fault is injected meanwhile.
  std::uint64_t compute_digest();

  [[nodiscard]] const std::string& get_name() const { return options_.node_name; }
  [[nodiscard]] const std::string& get_client_address() const { return options_.client_address; }
  [[nodiscard]] const std::string& get_peer_address() const { return options_.peer_address; }
  [[nodiscard]] std::uint64_t get_start_count() const { return start_count_; }
  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  [[nodiscard]] std::optional<ReplicaStatus> get_status() const;
  [[nodiscard]] bool is_continuous() const;
  [[nodiscard]] PeerActivity get_peer_activity() const;

  DiskContent disk_content;
  SimulatedMemory memory;
  // The messages with which the process has exited by itself.
  std::vector<std::string> fatal_errors;

 private:
  struct Process;

  [[nodiscard]] Replica* get_replica() const;
  [[nodiscard]] std::string get_host() const;

  SimulatedWorld& world_;
  ReplicaOptions options_;
  Configuration first_record_;
  std::uint64_t start_count_ = 0;
  Timer exit_timer_;
  std::unique_ptr<Process> process_;
};

// The nodes of one pair, with sizes drawn from the world's seed. They are small, so that
// checkpoints, WAL recycling, page eviction and data copies all happen within seconds.
class SimulatedPair {
 public:
  enum class Kind : std::uint8_t { kNew, kReplica };  // A replica has the name of the first pair.

  SimulatedPair(SimulatedWorld& world, std::size_t node_count, std::size_t voter_count = 5,
                std::size_t pair_index = 0, Kind kind = Kind::kNew);

  // Returns the node that the latest record names in `role`, or for kSpare the first that it does
  // not name.
  [[nodiscard]] SimulatedNode* find_node(Role role) const;
  // Returns whether the members are in sync, every data node has the volatile state, and every
  // running voter is continuous.
  [[nodiscard]] bool is_healthy() const;
  // Returns whether any running node is a primary.
  [[nodiscard]] bool has_primary() const;
  [[nodiscard]] const Configuration& get_first_record() const { return first_record_; }
  [[nodiscard]] std::vector<SimulatedNode*> list_voters() const;

  std::vector<std::unique_ptr<SimulatedNode>> nodes;  // The data nodes.
  std::vector<std::unique_ptr<SimulatedNode>> arbiters;

 private:
  SimulatedWorld& world_;
  Configuration first_record_{.pair_id = kPairId, .name = kPairName, .spare_count = 1};
};

}  // namespace holdfast::testing
