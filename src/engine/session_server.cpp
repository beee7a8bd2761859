#include "engine/session_server.h"

#include <absl/container/btree_set.h>
#include <spdlog/logger.h>

#include <algorithm>
#include <ranges>

#include "common/overloaded.h"
#include "engine/image_round.h"
#include "protocol/gateway_cancel_key.h"
#include "txn/sender_priority.h"

namespace holdfast {
namespace {

// For each worker. A restart maps two stacks, so this many take a quarter of a saturated thread.
constexpr std::size_t kWaiterCountPerRound = 2;
// A round waits for the slowest worker, so on a busy host the restarts follow this schedule
// instead.
// A faster schedule overloads such a host (journal/takeover-stall.md).
constexpr Duration kMaxTimePerWaiter = std::chrono::microseconds(500);
// A request adopts its own session, so the others leave most of the time to the takeover's backlog.
constexpr std::size_t kAdoptionCountPerInterval = 256;
constexpr Duration kAdoptionInterval = std::chrono::milliseconds(1);

// Returns whether the session's commit step has nothing left to read, to write or to wait for.
bool is_commit_finished(const Session& session, const TransactionManager& transactions) {
  const auto is_unread_held_cursor = [&](const auto& entry) {
    return entry.second.value.view && session.portals.find(entry.first)->is_held;
  };
  return session.progress->phase == Phase::kCommit &&
         !transactions.versions.needs_commit_record(session.id) &&
         std::ranges::none_of(session.portal_positions.get_slots(), is_unread_held_cursor);
}

}  // namespace

SessionServer::SessionServer(const Resources& resources)
    : host_(resources.host),
      options_(resources.options),
      transactions_(resources.transactions),
      commits_(resources.commits),
      lock_restorer_(resources.lock_restorer),
      sessions_(resources.sessions),
      scheduler_(transactions_.scheduler),
      ended_sessions_(host_, options_, transactions_, sessions_),
      workers_(sessions_),
      logins_(host_, options_, transactions_, resources.commits.branch_services, lock_restorer_,
              resources.random, sessions_, ended_sessions_, workers_, connected_client_ids_),
      purge_blocker_(transactions_.versions.restore_snapshot(CommitSequence{})),
      client_disconnected_(scheduler_),
      abandonment_task_(scheduler_.start_task([this] { close_abandoned_sessions(); })),
      // After each wait, it queues behind the calls of the restarted waiters and of new requests.
      resumption_task_(
          scheduler_.start_task([this] { resume_sessions(); }, TaskClass::kOpenTransaction)) {
  for (std::size_t index = 0; index < resources.processors.size(); ++index) {
    workers_.add_worker(
        {.index = index,
         .thread = options_.worker_threads.empty() ? nullptr : options_.worker_threads[index],
         .sql = resources.processors[index],
         .statement_pool = resources.statement_pools[index],
         .host = host_,
         .transactions = transactions_,
         .commits = resources.commits,
         .directory = workers_,
         .ended_sessions = ended_sessions_,
         .route_request = [this](ClientId client_id,
                                 Request request) { route_request(client_id, std::move(request)); },
         .shared_view = shared_view_,
         .commit_permit = commit_permit_,
         .options = options_,
         .random = resources.random});
  }
  inherit_locks();
}

// No request may overtake this, so it does not yield.
void SessionServer::inherit_locks() {
  transactions_.attempts.set_snapshot_pins([&](auto snapshot) {
    return std::optional(transactions_.versions.restore_snapshot(snapshot));
  });
  const auto is_committing = [](const Session& session) {
    return session.progress->phase == Phase::kCommit;
  };
  for (const Session* session : sessions_.select_sessions(is_committing)) {
    if (transactions_.locks.get_state().find_session(session->id) != nullptr &&
        transactions_.attempts.find_attempt(session->id) == nullptr &&
        is_commit_finished(*session, transactions_)) {
      // The former primary may have sent the reply before it mirrored the release.
      transactions_.roll_back_transaction(session->id);
    }
  }
}

void SessionServer::postpone_idle_timeouts() {
  for (SessionWorker& worker : workers_.get_workers())
    worker.get_link().post_to_worker([&worker] { worker.postpone_idle_timeouts(); });
}

void SessionServer::stop_serving() {
  workers_.stop_workers();
  // The remaining messages may release locks, and the signals of the waiters are destroyed.
  transactions_.locks.get_state().drop_primary_state();
  for (SessionWorker& worker : workers_.get_workers()) worker.get_link().run_remaining_messages();
  transactions_.attempts.set_snapshot_pins([](auto) { return std::optional<Snapshot>(); });
}

SnapshotHorizon SessionServer::finish_frame() {
  SnapshotHorizon horizon;
  for (SessionWorker& worker : workers_.get_workers()) {
    const auto [oldest_sequence, published_sequence] = worker.get_link().finish_frame();
    horizon = {std::min(horizon.oldest_sequence, oldest_sequence),
               std::min(horizon.published_sequence, published_sequence)};
  }
  return horizon;
}

void SessionServer::handle_message(ClientId client_id, ClientMessage message) {
  std::visit(Overloaded{
                 [&](Request& request) { route_request(client_id, std::move(request)); },
                 [&](SaltRequest& call) { logins_.queue_call(client_id, std::move(call)); },
                 [&](OpenRequest& call) { logins_.queue_call(client_id, std::move(call)); },
                 [&](const CancelTargetRequest& call) {
                   if (relay_cancel({to_integer(call.session_id),
                                     call.secret_key,
                                     {client_id, call.call_id},
                                     std::nullopt}))
                     return;
                   route_call(find_by_key(call.session_id, call.secret_key), client_id, call,
                              CancelTargetReply{.call_id = call.call_id});
                 },
                 [&](const RequestNumberReport& report) {
                   host_.send_message(report.lookup_call.first,
                                      CancelTargetReply{report.lookup_call.second,
                                                        CancelTarget{report.sequence_number}},
                                      host_.get_record_writer().get_lsn());
                 },
                 [&](const CancelRequest& call) {
                   relay_cancel({to_integer(call.session_id),
                                 call.secret_key,
                                 {client_id, call.call_id},
                                 call.target.sequence_number});
                   route_call(find_by_key(call.session_id, call.secret_key), client_id, call,
                              CallCompletion{call.call_id});
                 },
                 [&](const CloseRequest& call) {
                   const SessionRoute* route = sessions_.find_by_token(call.token);
                   route_call(route != nullptr ? route->session : nullptr, client_id, call,
                              CallCompletion{call.call_id});
                 },
             },
             message);
}

void SessionServer::adopt_connection(const WorkerHello& hello,
                                     std::unique_ptr<Connection> connection) {
  const WorkerAssignment assignment{kSessionSlotCount,
                                    static_cast<std::uint32_t>(options_.worker_threads.size())};
  workers_.post_to_owner(
      hello.session_id, [client_id = hello.client_id, connection = std::move(connection),
                         assignment](SessionWorker& worker) mutable {
        worker.get_endpoint().adopt_connection(client_id, std::move(connection), assignment);
      });
}

void SessionServer::release_replies(const ReplyPermit& permit) {
  const TimePoint now = scheduler_.get_loop().get_time();
  for (SessionWorker& worker : workers_.get_workers()) worker.release_replies(permit, now);
}

void SessionServer::route_request(ClientId client_id, Request request) {
  const SessionRoute* route = sessions_.find_by_token(request.token);
  if (route == nullptr) {
    return ended_sessions_.answer_request(make_orphan_request(client_id, request));
  }
  const SessionWorker::Admission admission{
      .is_throttled = !host_.has_stream_capacity() || has_lagging_sender(transactions_),
      .has_crashed_peer =
          host_.has_crashed_peer(make_request_label(*route, request.sequence_number)),
      .is_inherited_waiter =
          resumption_task_.is_active() && request.age > Duration{} &&
          transactions_.locks.get_state().find_waiter(route->session_id) != nullptr};
  workers_.post_to_owner(
      route->session_id, [session = route->session, client_id, request = std::move(request),
                          admission](SessionWorker& worker) mutable {
        worker.handle_request(*session, client_id, std::move(request), admission);
      });
}

template <typename Call, typename DefaultReply>
void SessionServer::route_call(Session* session, ClientId client_id, const Call& call,
                               DefaultReply reply) {
  if (session == nullptr)
    return host_.send_message(client_id, reply, host_.get_record_writer().get_lsn());
  workers_.post_to_owner(
      session->id, [=](SessionWorker& worker) { worker.handle_call(*session, client_id, call); });
}

bool SessionServer::relay_cancel(const CancelNotice& notice) {
  if (!may_be_gateway_key({notice.process_id, notice.secret_key}) ||
      find_by_key(SessionId{notice.process_id}, notice.secret_key) != nullptr)
    return false;
  bool is_relayed = false;
  for (const ClientId client_id : connected_client_ids_) {
    if (make_gateway_key(client_id, notice.secret_key).process_id != notice.process_id) continue;
    host_.send_message(client_id, notice, host_.get_record_writer().get_lsn());
    is_relayed = true;
  }
  return is_relayed;
}

Session* SessionServer::find_by_key(SessionId session_id, std::uint32_t secret_key) const {
  Session* session = sessions_.find_by_id(session_id);
  return session != nullptr && session->identity->secret_key == secret_key ? session : nullptr;
}

void SessionServer::resume_sessions() {
  std::vector<std::pair<Ticket, SessionId>> waiters;
  // Each worker fills one element.
  std::vector<absl::btree_set<ClientId>> client_ids(workers_.get_workers().size());
  std::size_t session_count = 0;
  TimePoint interval_end_time = scheduler_.get_loop().get_time();
  for (SessionId session_id{}; const auto next_id = sessions_.find_next_id(session_id);
       scheduler_.yield_if_due()) {
    session_id = *next_id;
    Session* session = sessions_.find_by_id(session_id);
    const Waiter* waiter = transactions_.locks.get_state().find_waiter(session_id);
    if (waiter != nullptr) waiters.emplace_back(waiter->ticket, session_id);
    workers_.post_to_owner(session_id,
                           [session, is_waiter = waiter != nullptr,
                            &ids = client_ids[get_worker_index(session_id, client_ids.size())]](
                               SessionWorker& worker) {
                             ids.insert(session->attachment->client_id);
                             worker.adopt_session(*session);
                             if (!is_waiter) worker.resume_request(*session);
                           });
    if (++session_count % kAdoptionCountPerInterval != 0) continue;
    // Purges and lock waiters wait for the end, so a late interval does not postpone the next ones.
    interval_end_time += kAdoptionInterval;
    if (const TimePoint now = scheduler_.get_loop().get_time(); now < interval_end_time)
      scheduler_.sleep_for(interval_end_time - now);
  }
  workers_.wait_for_workers();
  purge_blocker_.reset();
  for (const ClientId client_id : client_ids | std::views::join) {
    if (!connected_client_ids_.contains(client_id)) set_client_connected(client_id, false);
  }

  // The tickets keep the queue order. The heads go first, because only they can be granted.
  std::ranges::sort(waiters);
  TimePoint deadline = scheduler_.get_loop().get_time();
  for (std::size_t index = 0; index < waiters.size(); ++index, deadline += kMaxTimePerWaiter) {
    if (index % (kWaiterCountPerRound * client_ids.size()) == 0 &&
        scheduler_.get_loop().get_time() < deadline) {
      workers_.wait_for_workers();
    }
    if (Session* session = sessions_.find_by_id(waiters[index].second)) {
      workers_.post_to_owner(session->id,
                             [session](SessionWorker& worker) { worker.resume_request(*session); });
    }
  }
}

void SessionServer::set_client_connected(ClientId client_id, bool is_connected) {
  if (is_connected) {
    connected_client_ids_.insert(client_id);
    disconnect_times_.erase(client_id);
  } else {
    connected_client_ids_.erase(client_id);
    disconnect_times_.try_emplace(client_id, scheduler_.get_loop().get_time());
    client_disconnected_.notify_all();
    for (SessionWorker& worker : workers_.get_workers()) {
      worker.get_link().post_to_worker(
          [&worker, client_id] { worker.get_endpoint().close_connection(client_id); });
    }
  }
}

void SessionServer::end_grace_period(ClientId client_id) {
  if (connected_client_ids_.contains(client_id)) return;
  disconnect_times_[client_id] = scheduler_.get_loop().get_time() - options_.session_grace_period;
  client_disconnected_.notify_all();
}

void SessionServer::close_abandoned_sessions() {
  while (true) {
    client_disconnected_.wait_until([this] { return !disconnect_times_.empty(); });
    scheduler_.sleep_for(options_.session_grace_period / 10);
    const TimePoint cutoff_time = scheduler_.get_loop().get_time() - options_.session_grace_period;
    const auto is_expired = [&](const auto& entry) { return entry.second <= cutoff_time; };
    if (std::ranges::none_of(disconnect_times_, is_expired)) continue;

    std::deque<ClientId> client_ids;
    workers_.visit_in_slices(
        [&](Session& session) {
          workers_.post_to_owner(session.id,
                                 [&session, &id = client_ids.emplace_back()](SessionWorker&) {
                                   id = session.attachment->client_id;
                                 });
        },
        [&](SessionId session_id) {
          const auto client = disconnect_times_.find(client_ids.front());
          client_ids.pop_front();
          Session* session = sessions_.find_by_id(session_id);
          if (session == nullptr || client == disconnect_times_.end() || !is_expired(*client))
            return;
          workers_.post_to_owner(session_id, [session, id = client->first](SessionWorker& worker) {
            if (session->attachment->client_id == id) worker.close_session(*session);
          });
        });
    absl::erase_if(disconnect_times_, is_expired);
  }
}

void SessionServer::start_image_round(std::function<void(std::size_t)> pause_round) {
  image_task_ = scheduler_.start_task([this, pause = std::move(pause_round)] {
    lock_restorer_.wait_until_finished();
    const TimePoint start_time = scheduler_.get_loop().get_time();
    ImageRound({host_.get_record_writer(), transactions_, commits_, sessions_, workers_, pause})
        .run_round();
    if (!options_.logger) return;
    options_.logger->info("sent the images of {} sessions in {} ms", sessions_.get_session_count(),
                          (scheduler_.get_loop().get_time() - start_time).count() / 1000);
  });
}

}  // namespace holdfast
