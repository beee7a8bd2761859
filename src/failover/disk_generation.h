#pragma once

// Generations show whether a third voter was a witness for as long as the members ran. A primary
// starts one periodically, also on an idle pair. Both members sync it first, and then the other
// voters. See journal/old-disks.md. A primary without a standby starts them too, because it may
// admit one without a third voter. A candidate counts as another voter.
//
// Invariant: unless a disk has returned to a snapshot, no other voter has a later generation than
// the primary or the standby.

#include <cstddef>
#include <cstdint>

#include "common/event_loop.h"
#include "common/ids.h"
#include "replication/failover_timeouts.h"

namespace holdfast {

struct DiskGeneration {
  // Each epoch starts with generation 0.
  [[nodiscard]] std::uint64_t get_number(Epoch record_epoch) const {
    return epoch == record_epoch ? number : 0;
  }

  [[nodiscard]] bool is_later_than(const DiskGeneration& other, Epoch record_epoch) const {
    return get_number(record_epoch) > other.get_number(record_epoch);
  }

  Epoch epoch{};
  std::uint64_t number = 0;
  bool is_unwitnessed = false;  // At its start, the primary had lost every other voter.
};

// What the voters other than the primary and one possible standby have reported.
struct GenerationWitnesses {
  std::uint64_t number = 0;            // The highest that any of them has synced.
  Duration silence = Duration::max();  // The shortest of any of them.
  std::size_t unheard_count = 0;       // Of those that have not reported their synced state.
};

// Decides, on a primary, when the next generation starts.
class GenerationRule {
 public:
  struct Input {
    std::uint64_t member_number = 0;   // The highest that both members have synced.
    std::uint64_t witness_number = 0;  // The highest that any other voter has synced.
    Duration witness_silence{};        // The shortest of any other voter.
  };

  GenerationRule(const FailoverTimeouts& timeouts, Epoch epoch, TimePoint now)
      : timeouts_(timeouts), current_{epoch}, synced_{epoch}, sync_time_(now) {}

  // Returns whether a generation has started, or has been synced by both members.
  bool handle_tick(const Input& input, TimePoint now) {
    if (synced_.number < current_.number) {
      if (input.member_number < current_.number) return false;
      synced_ = current_;
      sync_time_ = now;
      return true;
    }
    const bool is_unwitnessed = input.witness_silence >= timeouts_.silent_witness ||
                                (current_.is_unwitnessed && input.witness_number < synced_.number);
    if (is_unwitnessed == current_.is_unwitnessed &&
        now - sync_time_ < timeouts_.generation_interval) {
      return false;
    }
    current_ = {current_.epoch, current_.number + 1, is_unwitnessed};
    return true;
  }

  [[nodiscard]] DiskGeneration get_member_generation() const { return current_; }
  [[nodiscard]] DiskGeneration get_witness_generation() const { return synced_; }

 private:
  const FailoverTimeouts& timeouts_;
  DiskGeneration current_;
  DiskGeneration synced_;  // By both members, since sync_time_.
  TimePoint sync_time_;
};

}  // namespace holdfast
