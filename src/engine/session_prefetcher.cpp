#include "engine/session_prefetcher.h"

#include <algorithm>
#include <iterator>

#include "common/load_memory.h"
#include "common/prefetch.h"

namespace holdfast {
namespace {

constexpr std::size_t kPrefetchedMessageSize = 256;

void prefetch_message(std::string_view message) {
  prefetch_memory(message.data(), std::min(message.size(), kPrefetchedMessageSize));
}

template <typename Map>
void prefetch_first_node(const Map& map) {
  constexpr std::size_t kLinksSize = 4 * sizeof(void*);  // They precede the value.
  if (map.empty()) return;
  prefetch_memory(reinterpret_cast<const char*>(&*map.begin()) - kLinksSize,
                  kLinksSize + sizeof(typename Map::value_type));
}

}  // namespace

void SessionPrefetcher::prefetch_admission_state(const Session& session) {
  const auto prefetch_fields = [](const auto&... fields) {
    (prefetch_memory(&fields, sizeof(fields)), ...);
  };
  prefetch_fields(session.attachment, session.transaction->block_state, session.distribution,
                  session.queued_request, session.has_ended, session.queue_entry_time,
                  session.task);
  prefetch_memory(&session.reply, 1);
}

void SessionPrefetcher::enqueue_session(Session& session, TaskClass task_class) {
  session.start_hook.unlink();
  SessionQueue& queue = get_queue(task_class);
  // start_session() prefetches a session two starts ahead, which is too late for the first two.
  if (queue.empty() || &queue.front() == &queue.back()) load_memory(&session, sizeof(Session));
  if (queue.empty()) prefetch_referenced_state(session);
  queue.push_back(session);
}

void SessionPrefetcher::start_session(Session& session, TaskClass task_class) {
  session.start_hook.unlink();
  if (session.queued_request) {
    if (const auto name = postgres::peek_bound_statement_name(session.queued_request->payload))
      session.statements.prefetch_slot(*name);
  }
  const SessionQueue& queue = get_queue(task_class);
  if (queue.empty()) return;
  prefetch_referenced_state(queue.front());
  if (const auto second = std::next(queue.begin()); second != queue.end())
    remaining_memory_ = std::as_bytes(std::span(&*second, 1));
}

void SessionPrefetcher::continue_prefetch() {
  constexpr std::size_t kPartSize = 768;
  const std::size_t size = std::min(remaining_memory_.size(), kPartSize);
  prefetch_memory(remaining_memory_.data(), size);
  remaining_memory_ = remaining_memory_.subspan(size);
}

void SessionPrefetcher::prefetch_referenced_state(const Session& session) {
  session.task.prefetch_state();
  if (session.queued_request) prefetch_message(session.queued_request->payload);
  prefetch_memory(session.reply.get_accepted_bytes().data(), kPrefetchedMessageSize);
  if (session.transaction->block_state == BlockState::kIdle) return;
  prefetch_first_node(session.portals.get_slots());
  prefetch_first_node(session.portal_positions.get_slots());
  prefetch_first_node(session.transaction_portals);
}

}  // namespace holdfast
