#pragma once

#include <memory>
#include <vector>

#include "gateway/shared_state.h"

namespace holdfast {

// Keeps in shared memory the sessions that one thread is closing. No checkpoint has them, so after
// a crash they would hold their locks for the grace period.
class ClosureLog {
 public:
  // Null removes all entries, and stops the log for good.
  void set_thread_state(ThreadState* thread);
  // The entry lasts as long as the result, which must not outlive the log. Null if there is no
  // room.
  [[nodiscard]] std::shared_ptr<void> add_entry(PairId pair_id, const SessionToken& token);

 private:
  ThreadState* thread_ = nullptr;
  std::size_t used_count_ = 0;  // No later entry has been used.
  std::vector<PendingClosure*> free_entries_;
};

// Removes and returns the entries of the former serving process. Call before any thread starts.
std::vector<SavedSession> take_pending_closures(SharedGatewayState& state);

}  // namespace holdfast
