#include "gateway/closure_log.h"

#include <span>

namespace holdfast {

void ClosureLog::set_thread_state(ThreadState* thread) {
  if (thread_ != nullptr) {
    for (PendingClosure& entry : std::span(thread_->closures).first(used_count_))
      entry.is_used = false;
  }
  thread_ = thread;
}

std::shared_ptr<void> ClosureLog::add_entry(PairId pair_id, const SessionToken& token) {
  if (thread_ == nullptr) return nullptr;
  if (free_entries_.empty()) {
    if (used_count_ == thread_->closures.size()) return nullptr;
    free_entries_.push_back(&thread_->closures.at(used_count_++));
  }
  PendingClosure* entry = free_entries_.back();
  free_entries_.pop_back();
  entry->pair_id = pair_id;
  entry->token = token;
  entry->is_used = true;
  return {entry, [this](PendingClosure* finished_entry) {
            if (thread_ == nullptr) return;
            finished_entry->is_used = false;
            free_entries_.push_back(finished_entry);
          }};
}

std::vector<SavedSession> take_pending_closures(SharedGatewayState& state) {
  std::vector<SavedSession> sessions;
  for (ThreadState& thread : std::span(state.threads).first(state.thread_count)) {
    for (PendingClosure& entry : thread.closures) {
      if (!entry.is_used) continue;
      sessions.push_back({.pair_id = entry.pair_id, .handle = {.token = entry.token}});
      entry.is_used = false;
    }
  }
  return sessions;
}

}  // namespace holdfast
