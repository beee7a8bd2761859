#pragma once

// Runs the shipped voter, replica, engine and client library in one process, with virtual time,
// network, disks and etcd. A seed determines the whole run. Each run ends by healing all faults and
// checking that the pair recovers, that all nodes have the same state digest with transactions
// open, and that the tables hold exactly the acknowledged commits.

#include <cstdint>
#include <string>
#include <vector>

#include "simulation/coverage.h"

namespace holdfast::testing {

enum class Scenario : std::uint8_t {
  // The primary is killed three times. No session ends, and no commit is refused or stalls 150 ms.
  kPrimaryCrash,
  // One machine fails at a time, in any way. The same holds, with a stall limit for each fault.
  kSingleFaults,
  // One machine fails in several steps, and dies. The others form a pair without it, no session
  // ends, and no commit is refused.
  kStepwiseFailures,
  // In a fleet with spare hosts and a pool, a member stays slow, or cut off from its partner in one
  // direction. One is replaced within 5 s, and the roles then settle.
  kLastingFaults,
  // The link of one member loses packets, passes only small messages, or has little bandwidth. No
  // session ends, and no commit is refused or stalls for 3 s.
  kDegradedLinks,
  // The same for a loss of 1% to 90% of the packets, in one direction or both.
  kPacketLoss,
  // A pair without a spare loses a member for 8 s. Commits are refused after 5 s, and never appear.
  kNoStandby,
  // Faults of every kind overlap, and some are aimed at role changes, copies and checkpoints.
  kOverlappingFaults,
  // Three switchovers stall no commit for 100 ms and rebuild no state. Many more then overlap with
  // faults of every kind.
  kSwitchovers,
  // Disks and etcd return to snapshots, and the only member loses its disk. No client sees a lost
  // commit, and a forced promotion loses none unless it says so.
  kRestores,
  // The members change roles at random, while faults of every kind overlap.
  kRandomPolicy,
  // In a database of three pairs, primaries die together or in quick succession. Transactions fail
  // only by deadlock, and their history is strictly serializable.
  kJourneyTakeovers,
  // The history stays so, and no lock remains, if primaries and gateways are also paused or cut
  // off,
  // gateways die, and pairs lose their standby or all their nodes.
  kJourneyFaults,
  // The faults of those two, while shards move, a pair joins and another leaves.
  kMoveTakeovers,
  kMoveFaults,
};

struct SimulationOptions {
  std::uint64_t seed = 0;
  Scenario scenario = Scenario::kOverlappingFaults;
  bool should_print_log = false;  // To standard error.
};

struct SimulationResult {
  std::vector<std::string> violations;
  std::uint64_t commit_count = 0;
  std::uint64_t refusal_count = 0;
  // A hash of every log line and its time, which is equal for equal seeds.
  std::uint64_t log_hash = 0;
  CoverageCounts coverage_counts{};
};

SimulationResult run_simulation(const SimulationOptions& options);

}  // namespace holdfast::testing
