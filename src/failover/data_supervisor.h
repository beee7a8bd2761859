#pragma once

#include <exception>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "failover/peer_monitor.h"
#include "failover/replica_resources.h"
#include "failover/role_log.h"

namespace holdfast {

// Decides when a node closes its data to replace or reload it: because it is corrupt, or does not
// fit the disk. To the other nodes that is a restart. It also tells RemoteLog which nodes have the
// WAL that this one lacks.
class DataSupervisor {
 public:
  // `restart_incarnation` closes the data with the given condition.
  DataSupervisor(NodeContext& context, const ReplicaResources& resources,
                 const PairRegister& pair_register, const PeerMonitor& peers, RoleLog& role_log,
                 std::function<void(DataCondition)> restart_incarnation)
      : context_(context),
        resources_(resources),
        register_(pair_register),
        peers_(peers),
        role_log_(role_log),
        restart_incarnation_(std::move(restart_incarnation)) {
    context.list_peer_logs = [this] { return list_peer_logs(); };
  }

  // Returns the message of `failure`, that of a task, unless a copy from a peer can repair it.
  std::optional<std::string> handle_failure(const std::exception_ptr& failure);

  // Returns the damage that background verification or a reader of a slot's WAL has found, once a
  // peer can replace or repair this node. No statement has needed those pages, so the node
  // continues until then.
  std::exception_ptr check_verification(const std::function<PeerStatus()>& make_status,
                                        bool is_in_sync);

  void handle_tick();

 private:
  // Returns the damage in the WAL of a replication slot, if this node should copy the data for it.
  [[nodiscard]] std::exception_ptr check_slot_log() const;
  [[nodiscard]] std::vector<PeerLogStatus> list_peer_logs() const;
  void reload_data_if_needed();
  [[nodiscard]] bool can_replace_oversized_data() const;
  void replace_oversized_data(const std::string& cause);
  void reopen_oversized_data_if_needed();

  NodeContext& context_;
  const ReplicaResources& resources_;
  const PairRegister& register_;
  const PeerMonitor& peers_;
  RoleLog& role_log_;
  std::function<void(DataCondition)> restart_incarnation_;
  bool has_reloaded_ = false;
  // The data is intact, and treated as corrupt until a copy replaces it.
  bool has_oversized_data_ = false;
};

}  // namespace holdfast
