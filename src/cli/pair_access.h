#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/server_options.h"
#include "coordination/fleet_client.h"
#include "node/admin_client.h"

namespace holdfast::cli {

// A command's requests to the nodes of one pair, whose addresses come from the fleet directory.
class PairAccess {
 public:
  static constexpr Duration kRequestTimeout = std::chrono::seconds(2);

  // `fleet` must outlive it. Precondition: its last fetched directory has `pair_id`.
  PairAccess(const AdminOptions& options, FleetClient& fleet, PairId pair_id);

  [[nodiscard]] PairId get_id() const { return pair_id_; }
  // These three return the directory's state at construction.
  [[nodiscard]] const std::string& get_name() const { return entry_.name; }
  [[nodiscard]] const std::vector<DirectoryNode>& get_data_nodes() const { return data_nodes_; }
  [[nodiscard]] const std::vector<DirectoryNode>& get_voters() const { return voters_; }

  AdminReply send_request(const std::string& peer_address, const AdminRequest& request,
                          Duration timeout = kRequestTimeout);
  // Returns the replies in the order of `nodes`.
  std::vector<AdminReply> send_to_nodes(const std::vector<DirectoryNode>& nodes,
                                        const AdminRequest& request,
                                        Duration timeout = kRequestTimeout);

  // Returns the newest record that a voter reports, or else one without roles from the directory.
  Configuration fetch_record();

  // Returns the status of a primary such that no later one had acknowledged a commit before the
  // call. Throws std::runtime_error if none answers within a few seconds.
  ReplicaStatus wait_for_primary();

  // Has the voters choose a record with `change`, and updates the directory. Returns the error if
  // they refuse or do not answer. In the second case, the change may still take effect.
  [[nodiscard]] std::optional<std::string> change_record(const RecordChange& change);

 private:
  // Returns the voters' inspections, with the newest record and then the primary first.
  std::vector<NodeInspection> inspect_voters();
  bool is_last_epoch(const Configuration& record);
  std::optional<ReplicaStatus> find_primary(std::string& node_errors);

  FleetClient& fleet_;
  AdminClient client_;
  PairId pair_id_;
  DirectoryPair entry_;
  std::vector<DirectoryNode> data_nodes_;
  std::vector<DirectoryNode> voters_;
};

}  // namespace holdfast::cli
