#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "engine/worker_pool.h"

namespace holdfast {

// Writes the volatile state into the stream, for a follower that lacks it; see session_mirror.h.
// It proceeds in slices: the workers encode some sessions, and the write thread adds their locks.
class ImageRound {
 public:
  struct Resources {
    RecordWriter& writer;
    TransactionManager& transactions;
    const CommitCoordinator& commits;
    const SessionTable& sessions;
    WorkerPool& workers;
    std::function<void(std::size_t)> pause_round;  // See ReplicatedState::start_image_round().
  };

  explicit ImageRound(Resources resources)
      : resources_(std::move(resources)), queued_ids_(resources_.workers.get_workers().size()) {}

  // Runs in a task of the write thread, which may be cancelled at any suspension.
  void run_round();

 private:
  void reset_encoders();
  // Returns false if no session is left.
  bool queue_sessions();
  // Returns the sessions whose images are now in the stream.
  std::vector<SessionId> append_session_images();
  void append_lock_image(SessionId session_id);

  const Resources resources_;
  std::vector<std::deque<SessionId>> queued_ids_;  // For each worker.
  SessionId last_queued_id_{};
};

}  // namespace holdfast
