#pragma once

// Runs the shipped replica, engine and client library in one process, with virtual time, network,
// disks and etcd. A seed determines the whole run. Each run ends by healing all faults and checking
// that the pair recovers, that all nodes have the same state digest with transactions open, and
// that the tables hold exactly the acknowledged commits.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::testing {

enum class Scenario : std::uint8_t {
  // The primary is killed three times. No session ends, and no commit is refused or stalls 150 ms.
  kPrimaryCrash,
  // One machine fails at a time, in any way. The same holds, with a stall limit for each fault.
  kSingleFaults,
  // A pair without a spare loses a member for 8 s. Commits are refused after 5 s, and never appear.
  kNoStandby,
  // Faults of every kind overlap, and some are aimed at role changes, copies and checkpoints.
  kOverlappingFaults,
  // Three switchovers stall no commit for 100 ms and rebuild no state. Many more then overlap with
  // faults of every kind.
  kSwitchovers,
};

// A code path, recognized by its log line.
struct CoveragePoint {
  std::string_view name;
  std::string_view log_text;
};

inline constexpr std::array kCoveragePoints = std::to_array<CoveragePoint>({
    {"takeover", "took over"},
    {"eviction", "evicted the standby"},
    {"admission", "admitted node"},
    {"cancelled admission", "cancelled the admission"},
    {"handover", "handed over"},
    {"abandoned handover", "did not take over"},
    {"handover for clients", "the standby heard"},
    {"stopping member", "is stopping"},
    {"deposed primary", "deposed by"},
    {"recovery", "recovered at"},
    {"wait in pair recovery", "recovering together"},
    {"lost compare-and-swap", "the record changed before"},
    {"repeated compare-and-swap", "repeating the write"},
    {"log truncation", "truncating the log"},
    {"rebuild of a diverged state", "rebuilding the state"},
    {"catch-up from the WAL", "catches up from the WAL"},
    {"copy to an empty node", "because there is no data"},
    {"copy to a corrupt node", "because the data is corrupt"},
    {"copy after WAL recycling", "no longer has the WAL"},
    {"copy after a diverged checkpoint", "not in that node's history"},
    {"interrupted copy", "was interrupted"},
    {"WAL replaced after an interrupted install", "lacks the checkpoint position"},
    {"checkpoint", "checkpoint at"},
    {"exit on a disk fault", "fatal error"},
});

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
  std::array<std::uint64_t, kCoveragePoints.size()> coverage_counts{};
};

SimulationResult run_simulation(const SimulationOptions& options);

}  // namespace holdfast::testing
