#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "engine/peer_sessions.h"
#include "engine/session_table.h"

namespace holdfast {

// A primary's part in finding deadlocks across pairs; see distributed/wait_graph.h. It reports to
// the first pair that answers, from a preferred one on. Reports repeat, so a takeover need keep
// nothing.
//
// The pairs of a cycle may disagree on which pairs answer. So a primary has kCount reporters with
// different preferences, of which all but the first report only long waits. The last one visits
// each of the further pairs in turn, which the wall clock selects alike on every primary.
class WaitReporter {
 public:
  static constexpr std::size_t kCount = 4;

  // The arguments must outlive the object.
  WaitReporter(TransactionManager& transactions, const SessionTable& sessions, Random& random,
               const EngineOptions& options, const sql::Membership& membership,
               std::size_t preferred_index);

 private:
  struct LocalWait {
    SessionId session_id;
    Ticket ticket;
  };

  // Where a GlobalWait can be ended.
  struct WaitOrigin {
    LocalWait first_wait;
    std::optional<LocalWait> queue_wait;
  };

  [[nodiscard]] bool is_rotating() const { return preferred_index_ == kCount - 1; }
  void report_periodically();
  [[nodiscard]] TransactionRank find_rank(SessionId session_id) const;
  void collect_waits();
  void follow_waits(const Waiter& start, const TransactionRank& rank);
  // Returns whether the next report should follow at once.
  bool send_report();

  TransactionManager& transactions_;
  const SessionTable& sessions_;
  Random& random_;
  const sql::Membership& membership_;
  PeerSessions peers_;
  WaitReport report_;
  std::vector<WaitOrigin> origins_;  // Parallel to WaitReport::waits.
  std::size_t preferred_index_;
  std::size_t receiver_index_ = 0;
  TimePoint receiver_reset_time_;  // From then on, the preferred pair gets another try.
  Duration receiver_reset_delay_{};
  Task task_;
};

}  // namespace holdfast
