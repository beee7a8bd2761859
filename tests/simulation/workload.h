#pragma once

#include <map>
#include <memory>
#include <vector>

#include "simulation/history_checker.h"
#include "simulation/simulated_node.h"
#include "simulation/sql_connection.h"

namespace holdfast::testing {

struct WorkloadStatistics {
  std::uint64_t refusal_count = 0;
  std::uint64_t deadlock_count = 0;
  std::uint64_t lost_session_count = 0;
  // Of an autocommit insert that waits for no lock. The caller may reset it.
  Duration max_commit_latency{};
};

// Clients that run SQL through the client library and check every answer:
//
//   transfer sessions   interactive transactions with lock waits, savepoints and cursors, of
//                       which some have an id or commit in two phases
//   a commit probe      autocommit inserts, which measure the stall
//   a visibility probe  reads of the commit that was acknowledged last
//   read probes         one per node, connected to that node only, which expose a deposed primary
//   statement probes    waiter order, long statements and pipelines; see statement_probes.h
class Workload {
 public:
  Workload(SimulatedWorld& world, const SimulatedPair& pair);

  // Creates the tables, then starts the sessions.
  void start_sessions();
  // While held, sessions stop between statements, also inside their transactions.
  void set_held(bool is_held);
  // Lets the transactions end, then checks the content of the tables.
  void finish_sessions();

  [[nodiscard]] bool has_started() const { return !session_tasks_.empty(); }
  [[nodiscard]] bool has_finished() const { return has_finished_; }
  // The probe of another node than the primary waits until that node becomes the primary.
  [[nodiscard]] bool has_read_probe_ended(const std::string& node_name) const {
    return !read_probe_tasks_.at(node_name).is_active();
  }
  [[nodiscard]] std::size_t get_commit_count() const { return checker_.get_commit_count(); }
  // Returns the hosts of the clients that use all nodes.
  [[nodiscard]] std::vector<std::string> get_client_hosts() const;

  WorkloadStatistics statistics;

 private:
  class Agent;

  void create_tables();
  Task start_agent(ClientProcess& process, void (Agent::*run_step)(),
                   RequestMode mode = RequestMode::kSingleRequest);
  template <typename Probe>
  void start_probe(ClientProcess& process);
  void sleep_between(ClientProcess& process, Duration minimum, Duration maximum);
  void check_tables();

  SimulatedWorld& world_;
  HistoryChecker checker_;
  std::int64_t last_entry_id_ = 0;
  std::size_t agent_count_ = 0;
  // For each account, the ledger entry id of the transaction that was last granted its lock.
  std::vector<std::int64_t> lock_holders_;
  bool is_held_ = false;
  bool is_finishing_ = false;
  bool has_finished_ = false;
  std::vector<std::unique_ptr<ClientProcess>> clients_;
  std::map<std::string, std::unique_ptr<ClientProcess>> pinned_clients_;  // By node name.
  std::vector<Task> session_tasks_;
  std::map<std::string, Task> read_probe_tasks_;  // By node name.
  Task control_task_;
};

}  // namespace holdfast::testing
