#pragma once

// What keeps a pair from committing after holdfast_abandon_pair(). The protocol is described in
// engine/abandonment_monitor.h.

#include <optional>

#include "common/event_loop.h"
#include "distributed/shard_map.h"

namespace holdfast {

// Decides whether the pair may append commit records. For the write thread, and not mirrored.
struct AbandonmentGate {
  [[nodiscard]] bool is_open(EventLoop& loop) const {
    return open_end_time == TimePoint::max() || loop.get_time() < open_end_time;
  }

  TimePoint open_end_time = TimePoint::max();
  bool is_abandoned = false;  // Commits are refused at once.
};

// From the first pair, while a transaction abandons the receiver.
struct AbandonmentNotice {};

// To the first pair.
struct AbandonmentQuery {
  PairIndex pair{};
};

struct AbandonmentAnswer {
  bool is_pending = false;      // An open transaction abandons the pair.
  std::optional<ShardMap> map;  // Present once that has committed.
};

// From an abandoned pair to itself. Replaces its shard map.
struct AbandonmentAdoption {
  ShardMap map;
};

}  // namespace holdfast
