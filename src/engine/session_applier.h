#pragma once

#include <memory>
#include <vector>

#include "common/worker_thread.h"
#include "engine/session_records.h"
#include "session/session.h"

namespace holdfast {

// Applies the records of one worker's sessions on a follower. Changes are queued and applied in
// batches, on that worker if there is a thread, so that it can prefetch their sessions.
//
// The write thread makes every call. Except after drain_changes(), it may read only the id and the
// identity of a session that it has passed to queue_change(). A DecodeError of a queued change is
// thrown by a later call.
class SessionApplier {
 public:
  // `thread` may be null. `statement_pool` is that of the worker.
  SessionApplier(EventLoop& loop, WorkerThread* thread, StatementPool& statement_pool);
  SessionApplier(const SessionApplier&) = delete;
  SessionApplier& operator=(const SessionApplier&) = delete;
  ~SessionApplier();

  void queue_change(Session& session, const SessionContent& content, TimePoint receive_time);
  void queue_dictionary_entry(const StreamDictionary::Entry& entry);
  // Destroys `session` after its queued changes.
  void queue_destruction(std::unique_ptr<Session> session);
  // Runs `function` while the worker does not use the statement pool. The function may change or
  // destroy sessions that have no queued changes.
  void run_exclusively(absl::FunctionRef<void(StatementPool&)> function);
  // Applies all queued changes before it returns.
  void drain_changes();
  void discard_changes();

 private:
  struct Batch;
  struct SharedState;

  void handle_queued_change();
  void close_batch();
  void submit_batch();

  WorkerThread* thread_;
  std::unique_ptr<Batch> open_batch_;
  std::shared_ptr<SharedState> shared_;  // Outlives this object while a callback is posted.
  Timer submit_timer_;
};

// Applies `content` at once.
void apply_session_content(Session& session, const SessionContent& content, TimePoint receive_time,
                           StatementPool& statement_pool, const StreamDictionary& dictionary);

}  // namespace holdfast
