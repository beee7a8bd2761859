#include "engine/session_prefetcher.h"

#include <algorithm>
#include <iterator>

#include "common/prefetch.h"

namespace holdfast {
namespace {

constexpr std::size_t kPrefetchedMessageSize = 256;

}  // namespace

void SessionPrefetcher::enqueue_session(Session& session) {
  session.start_hook.unlink();
  // start_session() prefetches a session two starts ahead, which is too late for the first two.
  if (queued_sessions_.empty() || &queued_sessions_.front() == &queued_sessions_.back()) {
    prefetch_memory(&session, sizeof(Session));
  }
  queued_sessions_.push_back(session);
}

void SessionPrefetcher::start_session(Session& session) {
  session.start_hook.unlink();
  prefetch_referenced_state(session);
  if (queued_sessions_.empty()) return;
  prefetch_referenced_state(queued_sessions_.front());
  if (const auto second = std::next(queued_sessions_.begin()); second != queued_sessions_.end()) {
    prefetch_memory(&*second, sizeof(Session));
  }
}

void SessionPrefetcher::prefetch_referenced_state(const Session& session) {
  const std::string_view reply = session.reply.get_accepted_bytes();
  prefetch_memory(reply.data(), std::min(reply.size(), kPrefetchedMessageSize));
  session.portals.prefetch_first_slot();
  session.portal_positions.prefetch_first_slot();
  if (!session.queued_request) return;
  if (const auto name = postgres::peek_bound_statement_name(session.queued_request->payload)) {
    session.statements.prefetch_slot(*name);
  }
}

}  // namespace holdfast
