// Resumes the sessions of an earlier primary beside new requests; see journal/takeover-stall.md.

#include <algorithm>

#include "engine/session_server.h"

namespace holdfast {
namespace {

// Restarts of this many waiters take about a third of a saturated round.
constexpr std::size_t kWaiterCountPerRound = 16;

}  // namespace

void SessionServer::resume_sessions() {
  std::vector<std::pair<Ticket, SessionId>> waiters;
  for (SessionId session_id{}; Session* session = sessions_.find_next(session_id);) {
    session_id = session->id;
    restore_primary_state(*session);
    if (const Waiter* waiter = find_waiter(*session)) {
      waiters.emplace_back(waiter->ticket, session_id);
    } else {
      resume_request(*session);
    }
    scheduler_.yield_if_due();
  }
  purge_blocker_.reset();

  // The tickets keep the queue order. The heads go first, because only they can be granted.
  std::ranges::sort(waiters);
  for (std::size_t index = 0; index < waiters.size(); ++index) {
    if (index % kWaiterCountPerRound == 0) scheduler_.yield_now();
    if (Session* session = sessions_.find_by_id(waiters[index].second)) resume_request(*session);
  }
}

// The session may already have run requests on this primary.
void SessionServer::restore_primary_state(Session& session) {
  session.restore_primary_state();
  if (!connected_client_ids_.contains(session.attachment->client_id)) {
    set_client_connected(session.attachment->client_id, false);
  }
  if (session.task.is_active() || session.is_request_in_progress()) return;
  if (session.attachment->is_closing) {
    // The earlier primary completed the session's last request, and failed before it closed it.
    queue_closing(session);
  } else {
    start_idle_timer(session);
  }
}

void SessionServer::resume_request(Session& session) {
  if (session.is_request_in_progress() && !session.task.is_active()) start_session_task(session);
}

const Waiter* SessionServer::find_waiter(const Session& session) const {
  if (!session.is_request_in_progress()) return nullptr;
  return environment_.transactions.locks.get_state().find_waiter(session.id);
}

}  // namespace holdfast
