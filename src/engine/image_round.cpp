#include "engine/image_round.h"

#include <algorithm>
#include <memory>

namespace holdfast {
namespace {

// For each worker and slice. An image delays the worker's requests by a few microseconds, but each
// slice costs a round trip to the slowest worker, which matters more while commits wait.
constexpr std::size_t kPacedSessionCount = 64;
constexpr std::size_t kUrgentSessionCount = 1024;
// For all workers together. The stream's flow control acts only between slices.
constexpr std::size_t kMaxSliceSize = std::size_t{2} << 20;

}  // namespace

void ImageRound::run_round() {
  // An image of an abandoned round would let a follower use dictionary entries that it lacks.
  resources_.workers.wait_for_workers();
  resources_.writer.append_record(RecordClass::kSession, SessionRecord(RoundStartRecord{}));
  for (SessionWorker& worker : resources_.workers.get_workers())
    worker.get_link().post_to_worker([&worker] { worker.get_encoder().forget_sent_strings(); });
  while (queue_sessions()) {
    for (const SessionId session_id : append_session_images()) append_lock_image(session_id);
  }
  resources_.transactions.versions.append_undo_images(resources_.pause_round);
  resources_.writer.append_record(RecordClass::kSession, SessionRecord(RoundEndRecord{}));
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
  const auto image_counts = std::make_shared<std::vector<std::size_t>>(queued_ids_.size());
  for (std::size_t index = 0; index < queued_ids_.size(); ++index) {
    std::vector<Session*> sessions;
    for (const SessionId id : queued_ids_[index])
      sessions.push_back(resources_.sessions.find_by_id(id));
    SessionWorker& worker = resources_.workers.get_workers()[index];
    worker.get_link().post_to_worker(
        [&worker, index, image_counts, sessions = std::move(sessions)] {
          std::size_t count = 0;
          for (std::size_t size = 0;
               count < sessions.size() && size < kMaxSliceSize / image_counts->size(); ++count) {
            if (!sessions[count]->has_ended)
              size += worker.get_encoder().append_image(*sessions[count]);
          }
          (*image_counts)[index] = count;
        });
  }
  resources_.workers.wait_for_workers();

  std::vector<SessionId> session_ids;
  for (std::size_t index = 0; index < queued_ids_.size(); ++index) {
    for (std::size_t count = (*image_counts)[index]; count > 0; --count) {
      session_ids.push_back(queued_ids_[index].front());
      queued_ids_[index].pop_front();
    }
  }
  return session_ids;
}

// The lock records between a session's image and this one are applied twice, with one effect.
void ImageRound::append_lock_image(SessionId session_id) {
  resources_.transactions.locks.get_state().produce_image(
      session_id, [&](const LockRecord& record) {
        resources_.writer.append_record(RecordClass::kLock, record);
        resources_.pause_round();
      });
  resources_.pause_round();
}

}  // namespace holdfast
