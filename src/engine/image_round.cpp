#include "engine/image_round.h"
#include "engine/catalog_maintenance.h"

#include <algorithm>
#include <memory>

namespace holdfast {
namespace {

// For each worker and slice. An image delays the worker's requests by a few microseconds, but each
// slice costs a round trip to the slowest worker, which matters more while commits wait.
constexpr std::size_t kPacedSessionCount = 64;
constexpr std::size_t kUrgentSessionCount = 1024;
// For all workers together. The stream's flow control acts only between slices.
constexpr std::size_t kPacedSliceSize = std::size_t{512} << 10;
constexpr std::size_t kUrgentSliceSize = std::size_t{2} << 20;
constexpr std::size_t kTypicalLockRecordSize = 32;

struct SliceProgress {
  std::size_t finished_count = 0;
  std::size_t appended_size = 0;
};

}  // namespace

void ImageRound::run_round() {
  // An image of an abandoned round would let a follower use dictionary entries that it lacks.
  resources_.workers.wait_for_workers();
  resources_.writer.append_record(RecordClass::kSession, SessionRecord(RoundStartRecord{}));
  reset_encoders();
  while (queue_sessions()) {
    for (const SessionId session_id : append_session_images()) append_lock_image(session_id);
  }
  reset_encoders();  // A session may have ended before its image did.
  // After the sessions, because a transaction may be prepared before its session's image is
  // complete.
  resources_.transactions.versions.get_prepared_transactions().visit_prepared(
      [this](const PreparedTransaction& transaction) { append_lock_image(transaction.holder_id); });
  append_lock_image(kMaintenanceSessionId);
  resources_.transactions.versions.append_undo_images(resources_.pause_round);
  resources_.writer.append_record(RecordClass::kSession, SessionRecord(RoundEndRecord{}));
}

void ImageRound::reset_encoders() {
  for (SessionWorker& worker : resources_.workers.get_workers()) {
    worker.get_link().post_to_worker([&worker] {
      worker.get_encoder().forget_sent_strings();
      worker.get_encoder().abandon_image();
    });
  }
}

bool ImageRound::queue_sessions() {
  const std::size_t max_count =
      queued_ids_.size() *
      (resources_.commits.are_commits_enabled() ? kPacedSessionCount : kUrgentSessionCount);
  std::size_t count = 0;
  for (std::deque<SessionId>& ids : queued_ids_) {
    std::erase_if(ids, [&](SessionId id) { return resources_.sessions.find_by_id(id) == nullptr; });
    count += ids.size();
  }
  for (; count < max_count; ++count) {
    const std::optional<SessionId> id = resources_.sessions.find_next_id(last_queued_id_);
    if (!id) break;
    last_queued_id_ = *id;
    queued_ids_[get_worker_index(*id, queued_ids_.size())].push_back(*id);
  }
  return count > 0;
}

std::vector<SessionId> ImageRound::append_session_images() {
  // Each worker sets one element, also after this task has been cancelled.
  const auto slices = std::make_shared<std::vector<SliceProgress>>(queued_ids_.size());
  const std::size_t max_size =
      (resources_.commits.are_commits_enabled() ? kPacedSliceSize : kUrgentSliceSize) /
      queued_ids_.size();
  for (std::size_t index = 0; index < queued_ids_.size(); ++index) {
    std::vector<Session*> sessions;
    for (const SessionId id : queued_ids_[index])
      sessions.push_back(resources_.sessions.find_by_id(id));
    SessionWorker& worker = resources_.workers.get_workers()[index];
    worker.get_link().post_to_worker(
        [&worker, index, slices, max_size, sessions = std::move(sessions)] {
          SliceProgress& slice = (*slices)[index];
          while (slice.finished_count < sessions.size() && slice.appended_size < max_size) {
            if (Session& session = *sessions[slice.finished_count]; !session.has_ended) {
              const auto [size, is_finished] = worker.get_encoder().continue_image(session);
              slice.appended_size += size;
              if (!is_finished) continue;
            }
            ++slice.finished_count;
          }
        });
  }
  resources_.workers.wait_for_workers();

  std::vector<SessionId> session_ids;
  std::size_t appended_size = 0;
  for (std::size_t index = 0; index < queued_ids_.size(); ++index) {
    appended_size += (*slices)[index].appended_size;
    for (std::size_t count = (*slices)[index].finished_count; count > 0; --count) {
      session_ids.push_back(queued_ids_[index].front());
      queued_ids_[index].pop_front();
    }
  }
  resources_.pause_round(appended_size);
  return session_ids;
}

// The lock records between a session's image and this one are applied twice, with one effect.
void ImageRound::append_lock_image(SessionId session_id) {
  resources_.transactions.locks.get_state().produce_image(
      session_id, [&](const LockRecord& record) {
        resources_.writer.append_record(RecordClass::kLock, record);
        resources_.pause_round(kTypicalLockRecordSize);
      });
  resources_.transactions.attempts.produce_image(session_id, [&](const AttemptRecord& record) {
    resources_.writer.append_record(RecordClass::kAttempt, record);
    const auto* log = std::get_if<AttemptLogRecord>(&record.change);
    resources_.pause_round(log != nullptr ? log->bytes.size() : kTypicalLockRecordSize);
  });
  resources_.pause_round(0);
}

}  // namespace holdfast
