#pragma once

#include <spdlog/logger.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/client_options.h"
#include "common/scheduler.h"
#include "replication/coverage_mark.h"
#include "simulation/process_loop.h"
#include "simulation/record_history.h"
#include "simulation/voter_network.h"
#include "support/simulated_network.h"
#include "support/virtual_event_loop.h"

namespace holdfast::testing {

inline constexpr PairId kPairId{7};
inline constexpr const char* kPairName = "main";
inline constexpr const char* kClusterSecret = "simulated cluster secret";
inline constexpr const char* kUserName = "agent";
inline constexpr const char* kPassword = "simulated password";

// The copy that a primary writes to etcd once a second, and that every data node reads as often.
struct EtcdCopy {
  Configuration record;
  Position last_commit;
};

struct SimulatedEtcd {
  EtcdCopy copy;  // Assign an earlier one for a restored etcd, or the default for an empty one.
  bool is_down = false;
};

// What all processes of one simulation share: time, the network, etcd, the log and the verdict.
struct SimulatedWorld {
  SimulatedWorld(std::uint64_t seed, bool should_print_log);
  ~SimulatedWorld();

  // Returns a logger whose lines go to write_log().
  std::shared_ptr<spdlog::logger> make_logger(const std::string& host);
  void write_log(const std::string& host, std::string_view line);
  void report_violation(const std::string& description);

  std::uint64_t generate_seed() { return random.generate_value<std::uint64_t>(); }
  // The logarithm of the result is uniform, so that short and long values are both common.
  std::uint64_t generate_magnitude(std::uint64_t minimum, std::uint64_t maximum);
  Duration generate_duration(Duration minimum, Duration maximum) {
    return Duration(generate_magnitude(minimum.count(), maximum.count()));
  }

  // For the first pair, these two return `records` and `etcd.copy`.
  RecordHistory& get_records(PairId pair_id) {
    return pair_id == kPairId ? records : further_records_[pair_id];
  }
  EtcdCopy& get_etcd_copy(PairId pair_id) {
    return pair_id == kPairId ? etcd.copy : further_etcd_copies_[pair_id];
  }

  SeededRandom random;
  VirtualEventLoop clock;
  Scheduler scheduler;  // For the tasks that drive the simulation.
  SimulatedNetwork network;
  SimulatedEtcd etcd;
  VoterFaults voter_faults;
  // By their times of arrival; see simulation/simulated_heartbeats.h.
  std::map<std::string, std::multimap<TimePoint, std::string>> datagrams_by_host;
  bool drops_datagrams = false;
  bool has_free_copy_slot = true;
  RecordHistory records;
  // While set, the members take steps at random (simulation/random_policy.h).
  bool has_random_policy = false;
  bool is_printing_log;
  // Without faults. Long delays widen the windows between the steps of a commit.
  NetworkDelay network_delay;
  Duration max_disk_latency = std::chrono::milliseconds(2);
  std::function<void(const std::string& host, std::string_view line)> on_log_line;
  std::function<void(const std::string& host, CoverageMark mark)> on_mark;
  std::map<PairId, ClientOptions> client_options_by_pair;
  // By default, sessions outlive every simulated cut, so only a recovery may end one.
  Duration clock_offset{};  // Each host's wall clock is this much ahead, behind, or right.
  Duration session_grace_period = std::chrono::hours(1);
  std::vector<std::string> violations;
  // The number of epochs that began without the volatile state, and so ended every session.
  std::uint64_t recovery_count = 0;

 private:
  std::map<PairId, RecordHistory> further_records_;
  std::map<PairId, EtcdCopy> further_etcd_copies_;
  // The client library logs through the default logger, which this world replaces while it exists.
  std::shared_ptr<spdlog::logger> previous_default_logger_;
};

// The loop, scheduler, network interface and randomness of one process.
struct SimulatedProcess {
  SimulatedProcess(SimulatedWorld& world, const std::string& host,
                   std::function<void(std::exception_ptr)> on_failure);

  ProcessLoop loop;
  Scheduler scheduler;
  SeededRandom random;
  std::unique_ptr<Network> network;
};

}  // namespace holdfast::testing
