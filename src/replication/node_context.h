#pragma once

#include <spdlog/logger.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/network.h"
#include "common/random.h"
#include "common/scheduler.h"
#include "coordination/member.h"
#include "replication/coverage_mark.h"
#include "replication/failover_timeouts.h"
#include "replication/log_description.h"
#include "replication/monitored_disk.h"
#include "replication/replica_options.h"
#include "replication/running_clock.h"
#include "replication/witness_rule.h"
#include "txn/write_set.h"

namespace holdfast {

// The period of heartbeats and of timeout checks. Components get it as a call to handle_tick().
inline Duration get_tick_interval(const ReplicaOptions& options) {
  return FailoverTimeouts{options.failure_timeout, options.disk_timeout}.tick;
}

// Write sets that a log with `position` has rolled back, so that its replay may skip their writes.
struct SkippedWrites {
  DataId data_id{};
  Position position;
  std::set<WriteId> write_ids;
};

// The last status of another data node.
struct PeerLogStatus {
  Member member;
  const LogDescription* log = nullptr;  // Null if there has been none. Valid until a suspension.
  bool is_live = false;
};

// What all components of one replica share.
struct NodeContext {
  void record_mark(CoverageMark mark) const {
    if (options.on_mark) options.on_mark(mark);
  }

  const ReplicaOptions& options;
  FailoverTimeouts timeouts{options.failure_timeout, options.disk_timeout};
  spdlog::logger& logger;
  Scheduler& scheduler;
  EventLoop& loop;
  Network& network;
  Random& random;
  MonitoredDisk disk;
  RunningClock clock;
  Member self;
  // Notified of events that may enable a role change, so that it need not wait for the next tick.
  Signal role_event;
  // On a primary, called with each published position before any reply that depends on it.
  std::function<void(Position)> on_commit_published = [](Position) {};
  // Asks voters other than the members to sync that position. Returns false if none is reachable.
  std::function<bool(WitnessRequest)> request_witness = [](WitnessRequest) { return false; };
  // Called with the position that such a voter has synced.
  std::function<void(Position)> on_witness = [](Position) {};
  std::function<std::vector<PeerLogStatus>()> list_peer_logs = [] {
    return std::vector<PeerLogStatus>();
  };
  // From the latest crash notices of the other nodes.
  std::deque<TaskLabel> crash_labels;
  std::map<std::string, TimePoint> handshake_warning_times;  // By peer name.
  // By node name. Former peers stay, because a stream or a copy from one may still be in progress.
  std::map<std::string, std::string> peer_addresses;
  SkippedWrites skipped_writes;
  Epoch forced_epoch{};      // The lineage in which this node last became the primary.
  Lsn archived_lsn{};        // From the last LogRequest.
  Lsn replica_needed_lsn{};  // The highest SiteAcknowledgement::needed_lsn that a peer knows.
  // Present while this node gets new commits: its log has those acknowledged until about then.
  std::optional<WallTime> log_complete_time;
  std::atomic<bool> is_draining = false;  // See PrimaryHost::is_draining().
};

// Starts a new incarnation. The arguments must outlive the result.
inline NodeContext make_node_context(Scheduler& scheduler, Network& network, Disk& disk,
                                     Random& random, const ReplicaOptions& options) {
  return {.options = options,
          .logger = *options.logger,
          .scheduler = scheduler,
          .loop = scheduler.get_loop(),
          .network = network,
          .random = random,
          .disk{disk, scheduler.get_loop()},
          .clock{scheduler.get_loop(), get_tick_interval(options)},
          .self{options.node_name, random.generate_value<Incarnation>(), options.resources},
          .role_event = Signal(scheduler)};
}

}  // namespace holdfast
