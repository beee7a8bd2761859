#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "coordination/fleet_client.h"
#include "coordination/periodic_thread.h"
#include "failover/replica_status.h"
#include "failover/stored_log.h"
#include "failover/witnessed_commits.h"
#include "fleet/replacement.h"
#include "node/name_claim_file.h"
#include "replication/replica_options.h"

namespace holdfast {

struct FleetAgentOptions {
  EtcdOptions etcd;
  std::filesystem::path tls_directory;  // For the status endpoints. Empty: plaintext.
  NodeRegistration registration;
  std::filesystem::path data_directory;
  Duration replacement_delay{};
};

// What the directory tells a node to do.
struct Assignment {
  std::string pair_name;  // Empty: wait, in the pool or retired.
  bool is_retired = false;
  bool is_data_redundant = false;  // Retired, and a primary has shown that it has every commit.
  std::vector<PeerAddress> peers;

  friend bool operator==(const Assignment&, const Assignment&) = default;
};

// What a node that has a pair tells its agent.
struct ReplicaReport {
  PairView view;
  Role role = Role::kSpare;
  Epoch epoch{};
  bool is_in_sync = false;
  bool has_unknown_peer = false;
  bool has_lost_record = false;  // See PairRecordStore.
  std::uint64_t available_disk_size = 0;
  LogDescription log;
  // The incarnations of this process that renames of the pair have ended.
  std::vector<Member> former_incarnations;
};

// All are called on the agent's thread.
struct FleetAgentHandlers {
  std::function<void(Assignment)> on_assignment;
  // What the nodes outside the pair have seen. Precedes the first assignment of a member.
  std::function<void(std::vector<WitnessedCommit>)> on_witnessed_commits;
  // The node should give up the role that it has in this epoch; see list_preferred_members().
  std::function<void(Epoch, std::vector<std::string> successor_names)> on_resignation_due;
  // The peer addresses of the first few nodes that could join the pair.
  std::function<void(std::vector<std::string>)> on_pool_addresses;
  // The directory refuses the node.
  std::function<void(std::string message)> on_fatal_error;
};

// Returns whether `data_directory` holds any file of a node.
bool has_node_data(const std::filesystem::path& data_directory);

// A node's part in the fleet. It registers the node, follows the directory, and executes the
// decisions of fleet/replacement.h. It has its own thread, and while etcd is down it does nothing,
// so the node continues with its last assignment.
class FleetAgent {
 public:
  FleetAgent(FleetAgentOptions options, FleetAgentHandlers handlers);
  ~FleetAgent() { fleet_.cancel_retries(); }

  // Call at least once per second, on any thread.
  void set_report(ReplicaReport report);
  // Call, on any thread, when a node without a pair has read its data directory.
  void set_stored_log(StoredLog stored_log);
  // Returns the name that the node's data had last, or "" if it is unknown. Call on any thread.
  std::string get_data_pair_name();

 private:
  Duration run_step();
  void register_self();
  void check_name_is_unused();
  void follow_directory();
  bool check_stored_log();
  void survey_other_nodes(const std::string& pair_name);
  [[nodiscard]] bool is_refresh_due(const std::optional<ReplicaReport>& report) const;
  void continue_after_rename(const ReplicaReport& report);
  void update_name_claim();
  void repair_pair(const PairView& view);
  void check_resignation(const ReplicaReport& report);
  [[nodiscard]] const std::string& get_name() const { return options_.registration.name; }

  FleetAgentOptions options_;
  FleetAgentHandlers handlers_;
  FleetClient fleet_;
  NameClaimFile name_claim_{fleet_, options_.registration.name, options_.data_directory};
  bool is_registered_ = false;
  bool is_primary_ = false;  // According to the report of this step.
  std::optional<Assignment> assignment_;
  Duration step_interval_ = std::chrono::milliseconds(50);
  int steps_since_refresh_ = 0;
  std::chrono::steady_clock::time_point step_time_;  // When the last step ended.
  std::string last_warning_;
  std::map<std::string, int> retirement_counts_;  // By this process, for each failed node.
  std::mutex report_mutex_;
  std::optional<ReplicaReport> report_;
  StoredLog stored_log_;        // Also guarded by report_mutex_.
  std::string data_pair_name_;  // Likewise.
  PeriodicThread thread_{"fleet-agent", [this] { return run_step(); }};
};

}  // namespace holdfast
