#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <string>

#include "common/disk.h"
#include "common/network.h"
#include "common/random.h"
#include "common/scheduler.h"
#include "engine/replicated_state.h"
#include "failover/forced_promotion.h"
#include "failover/heartbeat_transport.h"
#include "failover/replica_status.h"
#include "failover/role_policy.h"
#include "failover/voter_host.h"
#include "replication/replica_options.h"

namespace holdfast {

// Everything that a replica uses from its process. The referenced objects must outlive it.
struct ReplicaEnvironment {
  // Its failure handler must call Replica::handle_task_failure().
  Scheduler& scheduler;
  Network& network;
  Disk& disk;
  Random& random;
  VoterHost& voter_host;  // It must have a record of ReplicaOptions::pair_id.
  ReplicatedStateFactory create_state;
  // Called at most once, when the node cannot continue: a failed or stalled disk, a data directory
  // of another pair, or an unreadable format. The replica has already closed its connections. The
  // callback must not destroy the replica; the process reports `message` and exits.
  std::function<void(const std::string& message)> on_fatal_error;
  HeartbeatTransportFactory create_heartbeat_transport;
  RolePolicy role_policy = select_transition;  // The simulator also runs a random one.
};

// One node of a pair, in whichever role the configuration record gives it. It recovers its data,
// follows or serves, and changes role by itself. Destruction is equivalent to a crash of the
// process: an orderly shutdown only shortens the stall.
class Replica {
 public:
  // Binds the client address, or throws std::runtime_error. All other work runs in tasks.
  Replica(ReplicaEnvironment environment, ReplicaOptions options);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;
  ~Replica();

  // Corrupt data is replaced by a peer's copy; any other failure is fatal.
  void handle_task_failure(const std::exception_ptr& failure);

  // Reports a commit that a witness other than the voters has seen, such as etcd.
  void add_witnessed_commit(const WitnessedCommit& commit);

  // Reports a forced promotion that such a witness has seen. The node does not serve until it has a
  // record of that lineage.
  void add_witnessed_promotion(DataId data_id, Epoch forced_epoch);

  // While set, a recovery waits for such a witness, for at most 4 failure timeouts from the start.
  void set_witness_pending(bool is_pending);
  void mark_distributed();  // See ReplicaStatus::is_distributed.

  [[nodiscard]] ReplicaStatus get_status() const;
  [[nodiscard]] PeerActivity get_peer_activity() const;
  // Precondition: there has been no fatal error.
  [[nodiscard]] NodeInspection inspect_node() const;

  // Starts handing the primary role to the standby. Returns false, and does nothing, unless this
  // node is a primary that is in sync. get_status() shows when the role has changed.
  bool start_switchover();
  // Gives up this node's role without waiting for a timeout: a primary hands over, and a standby is
  // evicted. `on_finished` is called once, on the loop, when the process should exit: the node is
  // no longer a member, no other node could take its role, or shutdown_timeout has passed.
  void start_shutdown(std::function<void()> on_finished);

  // Gives up the role in the same way, but keeps running as a spare. Has no effect unless one of
  // `successor_names`, or any spare if there are none, can be admitted within a few failure
  // timeouts.
  void start_resignation(std::vector<std::string> successor_names = {});

  // Stops serving without a change of roles, and proposes a record with the last
  // commit. `on_finished` is called as for start_shutdown(), which ends with this step.
  void start_exit(std::function<void()> on_finished);

  // Returns the state machine, or null while the data is closed. For diagnostics and tests.
  [[nodiscard]] ReplicatedState* get_state();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace holdfast
