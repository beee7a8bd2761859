#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/credential_ring.h"
#include "coordination/fleet_client.h"
#include "coordination/periodic_thread.h"
#include "failover/witnessed_commits.h"
#include "fleet/registration.h"
#include "node/known_directory.h"
#include "node/pair_maintainer.h"

namespace holdfast {

struct FleetAgentOptions {
  EtcdOptions etcd;
  std::filesystem::path tls_directory;  // For connections to nodes. Empty: plaintext.
  SecretRing cluster_secret;
  NodeRegistration registration;
  std::filesystem::path data_directory;
  Duration replacement_delay{};
  Duration progress_interval{};  // See ReplicaOptions.
};

// The state of a node, as far as its agent needs it.
struct AgentInput {
  std::vector<Configuration> records;  // VoterHost::list_records().
  bool is_continuous = false;          // VoterHost::is_continuous().
  std::optional<ReplicaReport> replica;
  LogDescription stored_log;     // Without a replica: the data directory, once it has been read.
  DirectoryDatabases databases;  // The one that the replica's catalog names, if any.
};

inline constexpr const char* kVotingActivity = "voting";  // Of a dedicated arbiter.

// What a node without a replica reports.
struct IdleState {
  std::string activity;
  std::string pair_name;  // Of a pair that lists the node, but whose record it lacks.
};

// What etcd and the retired nodes have seen of a pair.
struct WitnessReport {
  PairId pair_id{};
  std::optional<Configuration> record;
  std::vector<WitnessedCommit> commits;
};

// All are called on the agent's thread.
struct FleetAgentHandlers {
  std::function<void(IdleState)> on_idle_state;
  // The peer address of every registered node, by name.
  std::function<void(std::map<std::string, std::string>)> on_peer_addresses;
  // Called at the start and after each change of the directory, if it has several pairs.
  std::function<void(FleetDirectory)> on_directory;
  // The first record of a new or upgraded pair, a deletion, or a record of another voter.
  std::function<void(Configuration)> on_record;
  // Called in each step of a node with a replica, even if no witness answers.
  std::function<void(WitnessReport)> on_witness_report;
  // The node should give up the role that it has in this epoch; see list_preferred_members().
  std::function<void(Epoch, std::vector<std::string> successor_names)> on_resignation_due;
  // The directory refuses the node.
  std::function<void(std::string message)> on_fatal_error;
};

// A node's part in the fleet, on a thread of its own. It keeps the directory's entries of the node
// and of its pairs current, consults the witnesses, and on a primary replaces lost voters. Nothing
// that a pair needs to serve or to change roles waits for it.
class FleetAgent {
 public:
  FleetAgent(FleetAgentOptions options, FleetAgentHandlers handlers);
  ~FleetAgent() { fleet_.get_etcd().cancel_calls(); }

  // All may be called on any thread. The agent does nothing until it has an input.
  void set_input(AgentInput input);
  void request_step() { thread_.request_step(); }
  // Returns whether the last read and the last write in etcd succeeded.
  [[nodiscard]] bool is_etcd_available() const { return is_etcd_available_; }

 private:
  using Clock = std::chrono::steady_clock;

  Duration run_step();
  [[nodiscard]] bool is_refresh_due(const AgentInput& input) const;
  bool run_action(std::string_view name, const std::function<void()>& action);
  void consult_witnesses(const ReplicaReport& report);
  void store_progress(const ReplicaReport& report);
  void maintain_pair(const ReplicaReport& report);
  void update_entries(const AgentInput& input);
  void check_namesake(const DirectoryNode& namesake, const AgentInput& input);
  void register_self(FleetDirectory& directory, const AgentInput& input);
  [[nodiscard]] NodeHoldings get_holdings(const FleetDirectory& directory,
                                          const AgentInput& input) const;
  void update_record(const Configuration& record);
  void follow_directory(const AgentInput& input);
  std::string describe_retirement(PairId pair_id, const LogDescription& log);
  [[nodiscard]] const std::string& get_name() const { return options_.registration.name; }

  FleetAgentOptions options_;
  FleetAgentHandlers handlers_;
  // Each call tries each endpoint once, because the next step repeats it.
  FleetClient fleet_{options_.etcd, Duration::zero(), options_.tls_directory};
  AdminClient admin_client_{options_.cluster_secret, options_.tls_directory};
  PairMaintainer maintainer_{fleet_, admin_client_, options_.registration.peer_address,
                             options_.replacement_delay};

  Duration step_interval_ = std::chrono::milliseconds(50);
  Clock::time_point refresh_time_;  // Of the last successful comparison with the directory.
  std::set<std::string_view> actions_without_etcd_;  // Their last request to etcd failed.
  std::atomic<bool> is_etcd_available_ = true;
  std::map<std::string, std::string> peer_addresses_;  // As last reported.
  KnownDirectory known_directory_{options_.data_directory};
  bool has_reported_directory_ = false;
  bool is_migration_checked_ = false;
  DirectoryDatabases reported_databases_;  // AgentInput::databases at the last comparison.
  std::optional<Clock::time_point> reservation_time_;  // Since when the node has been reserved.
  Clock::time_point witness_time_;                     // Of the last update.
  RecordId witnessed_record_id_;
  std::optional<Lsn> witnessed_lsn_;  // Absent if etcd may have lost it.
  std::map<std::string_view, std::string> last_warnings_by_action_;

  std::mutex input_mutex_;
  std::optional<AgentInput> input_;

  PeriodicThread thread_{"fleet-agent", [this] { return run_step(); }};
};

}  // namespace holdfast
