#pragma once

#include <cstdint>
#include <optional>

#include "replication/failover_timeouts.h"

namespace holdfast {

// Which voters other than the members are asked to sync the position of the last commit.
enum class WitnessRequest : std::uint8_t {
  kOneVoter,   // Nothing waits for it.
  kAllVoters,  // The publication waits for the first.
};

// Decides when the position of a commit must reach a third disk, which can then show that the disks
// of both members have returned to snapshots. A busy pair requests that once in each
// witness_interval. The first commit after a longer gap waits for it, because a snapshot of any age
// would otherwise pass as current. See journal/old-disks.md.
class WitnessRule {
 public:
  explicit WitnessRule(const FailoverTimeouts& timeouts) : timeouts_(timeouts) {}

  // A quorum has just synced a record with the current position.
  void handle_admission(TimePoint now) { publication_time_ = request_time_ = now; }

  // Commits have become publishable. Precondition: no wait is in progress.
  [[nodiscard]] std::optional<WitnessRequest> select_request(TimePoint now) {
    if (now - request_time_ < timeouts_.witness_interval) return std::nullopt;
    request_time_ = now;
    return now - publication_time_ < timeouts_.witness_interval ? WitnessRequest::kOneVoter
                                                                : WitnessRequest::kAllVoters;
  }

  void handle_publication(TimePoint now) { publication_time_ = now; }

 private:
  const FailoverTimeouts& timeouts_;
  TimePoint publication_time_;
  TimePoint request_time_;
};

}  // namespace holdfast
