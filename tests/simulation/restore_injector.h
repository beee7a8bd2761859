#pragma once

#include <vector>

#include "simulation/simulated_operator.h"

namespace holdfast::testing {

// Faults that destroy several copies of a commit, and the operator who deals with them. The clients
// keep running, so every acknowledged commit has a witness, and no node may ever serve without it.
// The functions that inject a fault suspend until a node serves again.
class RestoreInjector {
 public:
  RestoreInjector(SimulatedWorld& world, SimulatedPair& pair) : world_(world), pair_(pair) {}

  // Keeps a copy of etcd and of each disk.
  void take_snapshot();
  // Stops all nodes, returns some of etcd and the disks to earlier snapshots, and starts the nodes.
  void restore_snapshots();
  // Leaves one member, which restarts a few times with its disk and then without it.
  void lose_only_member();

 private:
  struct Snapshot {
    EtcdCopy etcd;
    std::vector<DiskContent> disks;
  };

  const Snapshot& choose_snapshot();
  void stop_nodes();
  void start_nodes();
  bool promote_without_loss();

  SimulatedWorld& world_;
  SimulatedPair& pair_;
  SimulatedOperator operator_{world_, pair_};
  std::vector<Snapshot> snapshots_;
};

}  // namespace holdfast::testing
