#pragma once

// Finds the deadlocks that span pairs. Each pair on which a transaction of several pairs waits for
// another reports that to one pair of the database, whose WaitGraph joins the reports.

#include <chrono>
#include <cstdint>
#include <map>
#include <vector>

#include "common/event_loop.h"
#include "distributed/shard_map.h"

namespace holdfast {

enum class GlobalTransactionId : std::uint64_t {};  // Random. 0: none.

enum class VictimClass : std::uint8_t { kDdl, kOrdinary, kMapChange };

// The greatest one on a cycle fails.
struct TransactionRank {
  VictimClass victim_class = VictimClass::kOrdinary;
  WallTime start_time;
  GlobalTransactionId id{};

  friend auto operator<=>(const TransactionRank&, const TransactionRank&) = default;
};

// `waiter` waits for `blocker_id`, directly or through transactions of one pair.
struct GlobalWait {
  TransactionRank waiter;
  GlobalTransactionId blocker_id{};
  std::uint64_t path_hash = 0;  // Changes if any wait in between ends.
  // One of those waits is only for its turn in a queue, so the waiter could pass instead.
  bool has_queue_edge = false;

  friend auto operator<=>(const GlobalWait&, const GlobalWait&) = default;
};

// Replaces the pair's earlier report. Precondition: the waits were collected after the answer to
// the previous report with the same `reporter_id` had arrived.
struct WaitReport {
  PairIndex pair{};
  std::uint64_t reporter_id = 0;
  std::vector<GlobalWait> waits;
};

struct WaitVerdict {
  // In WaitReport::waits. Each is on a cycle, which the reporter breaks: by letting a waiter pass
  // its queue if the wait has a queue edge, and otherwise by failing the waiter.
  std::vector<std::uint32_t> broken_indexes;
  bool is_cycle_suspected = false;  // A prompt further report would confirm or refute it.
};

// Reports are taken at different times, so a cycle among them may never have existed. It counts
// only if each of its waits is known to have lasted across one and the same report.
class WaitGraph {
 public:
  static constexpr Duration kReportLifetime = std::chrono::seconds(1);

  WaitVerdict apply_report(const WaitReport& report, TimePoint now);

 private:
  // The wait lasted from the arrival of the report with the first number to that with the second.
  struct Observation {
    std::uint64_t first_number;
    std::uint64_t last_number;
  };

  struct PairReport {
    std::uint64_t reporter_id = 0;
    std::uint64_t number = 0;
    TimePoint arrival_time;
    std::map<GlobalWait, Observation> waits;
  };

  class CycleSearch;

  std::uint64_t report_count_ = 0;
  std::map<PairIndex, PairReport> reports_;
};

}  // namespace holdfast
