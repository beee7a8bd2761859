#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/disk.h"
#include "common/network.h"
#include "common/random.h"
#include "common/scheduler.h"
#include "failover/admin_messages.h"
#include "failover/continuity_memory.h"
#include "replication/replica_options.h"

namespace holdfast {

class PairRegister;
class PeerChannel;
struct NodeContext;
struct PeerRequest;

// Everything that a VoterHost uses from its process. The referenced objects must outlive it.
struct VoterEnvironment {
  Scheduler& scheduler;
  Network& network;
  Disk& disk;  // A directory of its own, which gets one file for each pair.
  ContinuityMemory& memory;
  Random& random;
  // Called on the loop, outside any task: once the stored records are loaded, and after each change
  // of list_records(). It may create or destroy a Replica.
  std::function<void()> on_records_changed;
  // Describes the data directory for an inspection while there is no Replica. May be empty.
  std::function<LogDescription()> describe_stored_log;
};

// The part of a node that runs for the whole life of its process, also in the pool. It listens on
// the peer address, and is a voter of every pair whose record names the node.
//
// The process runs a Replica while a record that is not deleted names it as a data node. A voter
// that was removed keeps its last record, so that it can redirect a node with an older one.
class VoterHost {
 public:
  using RequestHandler = std::function<void(const PeerRequest&, std::unique_ptr<PeerChannel>)>;

  // Binds the peer address, or throws std::runtime_error. Ignores the pair and the client address
  // in `options`.
  VoterHost(VoterEnvironment environment, ReplicaOptions options);
  VoterHost(const VoterHost&) = delete;
  VoterHost& operator=(const VoterHost&) = delete;
  ~VoterHost();

  // Precondition of all functions: on_records_changed has been called.

  // Returns the newest known record of each pair, including those that no longer name this node.
  [[nodiscard]] std::vector<Configuration> list_records() const;

  // Returns whether every record that lists this node, and is not deleted, names its continuity id.
  // After a reboot, the node is not ready before that, because it could not stand in for another.
  [[nodiscard]] bool is_continuous() const;

  // Returns false while a voter's file cannot be written, so that the node cannot vote.
  [[nodiscard]] bool is_disk_working() const;

  // Adopts `record` unless a later one is known. It must be a pair's only first record, a record
  // that the voters chose, or that of a forced promotion. Data nodes pass it on to the other
  // voters. Does not suspend. Throws std::runtime_error with the result of find_record_error().
  void install_record(const Configuration& record);

  // Executes a RecordChangeRequest, and returns RecordReply or AdminError. Suspends for at most
  // `timeout`.
  AdminReply change_record(PairId pair_id, const RecordChange& change, Duration timeout);

  // Sets the current peer addresses by node name, so that nodes which have moved find each other.
  // They are tried in turn with those of the record, so an outdated one only delays a connection.
  void set_address_hints(std::map<std::string, std::string> addresses);

  // The remaining functions are for Replica.

  // Passes on the requests for the pair of `replica` that no voter answers, and gives its
  // incarnation the continuity id. Precondition: the pair has a record, and no replica is attached.
  PairRegister& attach_replica(NodeContext& replica, RequestHandler on_request);
  void detach_replica();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace holdfast
