#pragma once

#include <functional>
#include <memory>

#include "common/credential_ring.h"
#include "gateway/application_connection.h"
#include "gateway/closure_log.h"
#include "gateway/connection_handover.h"
#include "gateway/connection_journal.h"
#include "gateway/gateway.h"
#include "gateway/gateway_status.h"
#include "gateway/startup_connection.h"

namespace holdfast {

// The part of a gateway that one thread runs: a client for each pair, and the application
// connections that use them. Workers share only the BufferBudget and the CancelRegistry.
class GatewayWorker {
 public:
  // `network` leads to the nodes.
  GatewayWorker(SystemEventLoop& loop, Network& network, Random& random, BufferBudget& budget,
                CancelRegistry& cancels, const GatewayOptions& options,
                std::size_t thread_index = 0);

  // Adds pairs and updates their nodes. A pair that is not listed keeps its sessions and nodes.
  void update_pairs(const PairRoutes& pairs);
  // Adds those whose pairs are all known. A database ends with any of its pairs.
  void add_databases(const DatabaseRoutes& databases);
  // Precedes remove_pair(), because one change may both drain a pair and delete it.
  void leave_drained_pairs(const DatabaseRoutes& databases);
  // Ends the pair's connections, and forgets it, because its name may pass to another pair.
  void remove_pair(const std::string& name);
  // See LoginTargets::directory_time.
  void set_directory_time(std::chrono::steady_clock::time_point time) {
    targets_.directory_time = time;
  }
  void serve_socket(std::unique_ptr<TcpSocket> socket);
  // Lets sessions outlive the process, and takes over `inherited`. Call after update_pairs().
  void start_journals(JournalContext& context, const InheritedConnections& inherited);
  void adopt_connection(FileDescriptor descriptor, const ConnectionImage& image);
  // Passes the descriptors of the connections that the next serving process continues to
  // `on_released`, after a brief wait for the logins in progress. The other plaintext connections
  // follow through `handover_channel`.
  void start_release(int handover_channel,
                     std::function<void(std::vector<FileDescriptor>)> on_released);
  // Ends each present connection with 57P01 once it is idle, and the others after `drain_timeout`,
  // and then calls `on_drained`. Later connections are served as usual.
  void start_drain(Duration drain_timeout, std::function<void()> on_drained);
  // Drains all connections. Calls `on_stopped` once the pairs have confirmed the end of the
  // sessions and the output is delivered, or one second after `drain_timeout`. A later call can
  // only shorten the timeout.
  void start_shutdown(Duration drain_timeout, std::function<void()> on_stopped);
  // Like start_shutdown(), but a connection that awaits its handover has no timeout while there is
  // a successor, or until start_shutdown().
  void start_shutdown_after_upgrade(Duration drain_timeout, std::function<void()> on_stopped);

  [[nodiscard]] WorkerStatus get_status() const;
  [[nodiscard]] std::size_t get_connection_count() const {
    return connections_.get_connection_count();
  }

 private:
  void poll_drain();
  void poll_release();
  bool expire_connections();
  [[nodiscard]] PairClient* find_client(PairId pair_id);
  // Returns nothing, which stands for a random id, without a supervisor.
  std::optional<ClientId> allocate_client_id(PairId pair_id);

  SystemEventLoop& loop_;
  Network& network_;
  Random& random_;
  SecretRing cluster_secret_;
  std::size_t max_idle_pair_count_;
  const ClientIdFile* client_ids_;
  std::optional<ClientId> first_client_id_;
  std::size_t thread_count_;
  std::map<PairId, std::size_t> client_counts_;  // A renamed pair gets a new client.
  StartupOptions startup_options_;
  ClosureLog closure_log_;
  LoginTargets targets_;
  ConnectionSet connections_;
  std::uint64_t accepted_count_ = 0;
  std::function<void()> on_drained_;
  std::function<void()> on_stopped_;
  TimePoint earlier_deadline_ = TimePoint::max();  // For the connections that precede the drain.
  TimePoint drain_deadline_ = TimePoint::max();    // For all connections.
  std::optional<TimePoint> shutdown_deadline_;     // Set when the drain ends.
  Timer drain_timer_{loop_, [this] { poll_drain(); }};
  std::function<void(std::vector<FileDescriptor>)> on_released_;
  bool keeps_handovers_ = false;
  int handover_channel_ = -1;
  TimePoint release_deadline_;
  Timer release_timer_{loop_, [this] { poll_release(); }};
};

}  // namespace holdfast
