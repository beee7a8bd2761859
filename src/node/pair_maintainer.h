#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "coordination/fleet_client.h"
#include "failover/replica_status.h"
#include "fleet/replacement.h"
#include "node/admin_client.h"

namespace holdfast {

// What a node that runs a replica tells its agent.
struct ReplicaReport {
  Configuration record;
  PairView view;
  ReplicaStatus status;
};

// Executes the decisions of fleet/replacement.h and fleet/placement.h for the pair of one node. The
// functions block, and use the directory that `fleet` has fetched last.
class PairMaintainer {
 public:
  // `fleet` and `admin_client` must outlive it. `peer_address` is that of the node.
  PairMaintainer(FleetClient& fleet, AdminClient& admin_client, std::string peer_address,
                 Duration replacement_delay)
      : fleet_(fleet),
        admin_client_(admin_client),
        peer_address_(std::move(peer_address)),
        replacement_delay_(replacement_delay) {}

  // These two are for the primary. They throw std::runtime_error if a due change is impossible.
  void repair_data_nodes(const PairView& view);
  // Also updates the addresses of voters that have moved.
  void repair_arbiters(const PairView& view);

  // For the primary. A restore of etcd can bring back the entry of a deleted pair, whose name or
  // nodes this pair has taken. A node that still runs the other pair publishes its entry again.
  void erase_superseded_entries(const Configuration& record);

  // Returns the ready nodes to which the member `node_name` should give its role.
  std::vector<std::string> list_successors(const ReplicaReport& report,
                                           const std::string& node_name);

 private:
  NodeNames list_available_nodes(PairId pair_id, const Repair& repair);
  NodeNames poll_nodes(const std::vector<DirectoryNode>& nodes);
  void poll_arbiter_roles(const PairView& view);
  void change_voters(PairId pair_id, VoterChange change);

  FleetClient& fleet_;
  AdminClient& admin_client_;
  std::string peer_address_;
  Duration replacement_delay_;
  std::map<std::string, int> retirement_counts_;  // By this process, for each failed node.
  // A search for arbiters asks every node of the fleet, so fruitless ones become rarer.
  Duration search_interval_{};
  std::chrono::steady_clock::time_point search_time_;
  std::vector<DirectoryVoter> sought_voters_;
  NodeNames primary_names_;  // The nodes that were primaries when they last answered this one.
  std::chrono::steady_clock::time_point role_poll_time_;
};

}  // namespace holdfast
