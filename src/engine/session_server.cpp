#include "engine/session_server.h"

#include <fmt/core.h>

#include <boost/endian/conversion.hpp>

#include "common/overloaded.h"
#include "engine/cancellation.h"
#include "engine/login.h"
#include "request/request_runner.h"
#include "request/row_regeneration.h"
#include "session/sent_signals.h"

namespace holdfast {
namespace {

SqlError make_unknown_session_error() {
  return {.sqlstate = sqlstate::kConnectionFailure,
          .message = "session does not exist",
          .detail =
              "It was closed, or both nodes of the pair lost their memory. Its open "
              "transaction was rolled back.",
          .hint = "Connect again."};
}

SqlError make_unknown_outcome_error() {
  return {.sqlstate = sqlstate::kTransactionResolutionUnknown,
          .message = "session does not exist, and the outcome of this request is no longer known",
          .hint = "Reconnect, and check whether the transaction committed before repeating it."};
}

SqlError make_termination_error() {
  return {sqlstate::kAdminShutdown, "terminating connection due to administrator command"};
}

SqlError make_closing_error() { return {sqlstate::kAdminShutdown, "session is closing"}; }

// Unlike a session id, the token is never reused.
TaskLabel make_request_label(const Session& session) {
  TaskLabel label{};
  const std::size_t hash_size = label.size() - sizeof(SequenceNumber);
  std::copy_n(session.identity->token_hash.begin(), hash_size, label.begin());
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(label.data() + hash_size),
                               to_integer(session.reply.get_sequence_number()));
  return label;
}

}  // namespace

SessionServer::SessionServer(PrimaryHost& host, const EngineOptions& options,
                             SessionEnvironment& environment, SessionTable& sessions,
                             SessionMirror& mirror, CommitCoordinator& commits)
    : host_(host),
      options_(options),
      environment_(environment),
      sessions_(sessions),
      mirror_(mirror),
      commits_(commits),
      scheduler_(environment.transactions.scheduler),
      loop_(scheduler_.get_loop()),
      purge_blocker_(environment.transactions.versions.restore_snapshot(Lsn{})),
      client_disconnected_(scheduler_),
      orphan_request_queued_(scheduler_),
      login_call_queued_(scheduler_),
      closing_timer_(loop_, [this] { end_closing_sessions(); }),
      login_task_(scheduler_.start_task([this] { answer_login_calls(); })),
      orphan_task_(scheduler_.start_task([this] { answer_orphan_requests(); })),
      abandonment_task_(scheduler_.start_task([this] { close_abandoned_sessions(); })),
      expiry_task_(scheduler_.start_task([this] { expire_outcomes(); })),
      resumption_task_(scheduler_.start_task([this] { resume_sessions(); })) {}

SessionServer::~SessionServer() {
  for (Session* session : sessions_.list_sessions()) session->drop_primary_state();
}

void SessionServer::handle_message(ClientId client_id, ClientMessage message) {
  std::visit(Overloaded{
                 [&](Request& request) { handle_request(client_id, std::move(request)); },
                 [&](SaltRequest& request) { queue_login_call({client_id, std::move(request)}); },
                 [&](OpenRequest& request) { queue_login_call({client_id, std::move(request)}); },
                 [&](const CancelTargetRequest& request) { handle_cancel(client_id, request); },
                 [&](const CancelRequest& request) { handle_cancel(client_id, request); },
                 [&](const CloseRequest& request) {
                   if (Session* session = sessions_.find_by_token(request.token)) {
                     close_session(*session);
                   }
                   send_message(client_id, CallCompletion{request.call_id});
                 },
             },
             message);
}

void SessionServer::queue_login_call(LoginCall call) {
  login_calls_.push_back(std::move(call));
  login_call_queued_.notify_all();
}

void SessionServer::answer_login_calls() {
  while (true) {
    login_call_queued_.wait_until([this] { return !login_calls_.empty(); });
    const LoginCall call = std::move(login_calls_.front());
    login_calls_.pop_front();
    std::visit([&](const auto& request) { answer_login_call(call.client_id, request); },
               call.request);
    scheduler_.yield_if_due();
  }
}

void SessionServer::answer_login_call(ClientId client_id, const SaltRequest& request) {
  const scram::Verifier verifier = read_login_role(options_, environment_, request.user).verifier;
  send_message(client_id, SaltReply{request.call_id, verifier.salt, verifier.iteration_count});
}

void SessionServer::answer_login_call(ClientId client_id, const OpenRequest& request) {
  const LoginRole role = read_login_role(options_, environment_, request.user);
  OpenReply reply{.call_id = request.call_id};
  try {
    const std::optional<std::string> signature =
        scram::verify_proof(role.verifier, request.auth_message, request.client_proof);
    const Session* session = sessions_.find_by_open_call({client_id, request.call_id});
    if (!signature || (session != nullptr && session->identity->role_id != role.definition.id)) {
      throw_sql_error(sqlstate::kInvalidPassword,
                      fmt::format("password authentication failed for user \"{}\"", request.user));
    }
    reply.server_signature = *signature;
    if (session == nullptr) session = &open_session(client_id, request, role.definition);
    reply.token = session->identity->token;
    reply.payload = make_login_payload(*session);
  } catch (const SqlException& exception) {
    reply.payload = make_fatal_payload(exception.get_error());
  }
  send_message(client_id, std::move(reply));
}

Session& SessionServer::open_session(ClientId client_id, const OpenRequest& request,
                                     const sql::RoleDefinition& role) {
  check_login_allowed(options_.limits, role, sessions_.get_session_count());
  auto session = std::make_unique<Session>(environment_.transactions, sessions_.allocate_id());
  initialize_session(*session, client_id, request, role, environment_.random);
  session->identity.edit().start_time = loop_.get_wall_time();
  session->request_start_time = loop_.get_time();
  outcome_retention_.retain_session(session->identity->token_hash);
  mirror_.announce_session(*session);
  return sessions_.insert_session(std::move(session));
}

void SessionServer::handle_request(ClientId client_id, Request request) {
  Session* session = sessions_.find_by_token(request.token);
  if (session == nullptr) {
    orphan_requests_.push_back({client_id, request.token, request.sequence_number, request.age});
    orphan_request_queued_.notify_all();
    return;
  }
  const SequenceNumber last_number = session->queued_request
                                         ? session->queued_request->sequence_number
                                         : session->reply.get_sequence_number();
  const bool is_busy = session->queued_request || session->is_request_in_progress();
  const bool is_repeated = request.sequence_number == last_number && last_number > SequenceNumber{};
  // After a takeover, the client may already have the reply to a commit that is still resuming.
  const bool is_next = request.sequence_number == get_successor(last_number) &&
                       !session->queued_request &&
                       (!is_busy || request.acknowledged_number == last_number);
  if (!is_repeated && !is_next) {
    reject_request(client_id, *session, request.sequence_number);
    return;
  }

  if (session->attachment->client_id != client_id) {
    session->attachment.edit().client_id = client_id;
    mirror_.mark_changed(*session);
  }
  if (is_next) {
    session->queued_request = std::move(request);
    if (session->early_cancel) resolve_early_cancel(*session, loop_.get_time());
    if (session->idle_timer) session->idle_timer->cancel();
    if (!session->task.is_active()) start_session_task(*session);
  } else if (!is_busy) {
    answer_repeated_request(*session);
  } else if (find_waiter(*session) == nullptr) {
    resume_request(*session);
  }
}

void SessionServer::answer_repeated_request(Session& session) {
  if (!session.reply.lacks_rows()) {
    send_reply(session, host_.get_record_writer().get_lsn());
  } else if (!std::exchange(session.is_regenerating_reply, true)) {
    start_session_task(session);
  }
}

Session* SessionServer::find_by_key(SessionId session_id, std::uint32_t secret_key) const {
  Session* session = sessions_.find_by_id(session_id);
  return session != nullptr && session->identity->secret_key == secret_key ? session : nullptr;
}

void SessionServer::handle_cancel(ClientId client_id, const CancelTargetRequest& request) {
  CancelTargetReply reply{.call_id = request.call_id};
  if (Session* session = find_by_key(request.session_id, request.secret_key)) {
    reply.sequence_number =
        look_up_cancel_target(*session, {client_id, request.call_id}, loop_.get_time());
  }
  send_message(client_id, reply);
}

void SessionServer::handle_cancel(ClientId client_id, const CancelRequest& request) {
  if (Session* session = find_by_key(request.session_id, request.secret_key)) {
    handle_cancel_call(*session, {client_id, request.call_id}, request.sequence_number,
                       loop_.get_time());
    mirror_.mark_changed(*session);
  }
  send_message(client_id, CallCompletion{request.call_id});
}

bool SessionServer::signal_session(Session& sender, bool is_administrator, SessionId session_id,
                                   sql::SessionSignal signal) {
  if (take_repeated_signal(sender, session_id, signal)) return true;
  const Session* session = sessions_.find_by_id(session_id);
  if (session == nullptr) return false;
  if (!is_administrator && session->identity->role_id != sender.identity->role_id) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    fmt::format("process {} belongs to another user", to_integer(session_id)));
  }
  check_signals_repeated(sender);
  // No request has the number 0.
  const SignalMessage message{session_id, find_active_number(*session).value_or(SequenceNumber{}),
                              signal};
  record_sent_signal(sender, message);
  mirror_.mark_changed(sender);
  deliver_signal(message, session == &sender);
  return true;
}

void SessionServer::deliver_signal(const SignalMessage& message, bool is_own_task) {
  Session* session = sessions_.find_by_id(message.session_id);
  if (session == nullptr) return;
  if (message.signal == sql::SessionSignal::kCancel) {
    cancel_request(*session, message.sequence_number);
    mirror_.mark_changed(*session);
    return;
  }
  session->is_terminated = true;
  // A request in progress gets the error in its reply, which may first report a commit.
  if (!session->queued_request && !session->is_request_in_progress()) {
    send_message(
        session->attachment->client_id,
        SessionEndNotice{session->identity->token, make_fatal_payload(make_termination_error())});
  }
  if (is_own_task) {
    start_closing(*session);
  } else {
    close_session(*session);
  }
}

void SessionServer::start_session_task(Session& session) {
  prefetcher_.enqueue_session(session);
  const bool is_open = session.transaction->block_state != BlockState::kIdle;
  session.task =
      scheduler_.start_task([this, &session] { run_requests(session); },
                            is_open ? TaskClass::kOpenTransaction : TaskClass::kNewTransaction);
}

void SessionServer::run_requests(Session& session) {
  prefetcher_.start_session(session);
  session.restore_primary_state();
  if (session.is_regenerating_reply && !regenerate_reply(session)) {
    queue_closing(session);
    return;
  }
  while (session.is_request_in_progress() || session.queued_request) {
    RequestRunner runner(environment_, commits_, session);
    if (session.is_request_in_progress()) {
      runner.undo_step();
    } else {
      host_.wait_for_stream_capacity();
      Request request = *std::exchange(session.queued_request, std::nullopt);
      if (session.reply.get_status() == ReplyStatus::kPartial && !request.payload.empty()) {
        reject_request(session.attachment->client_id, session, request.sequence_number);
        break;
      }
      prepare_cancellation(session, request.sequence_number);
      runner.start_request(std::move(request));
    }
    const TaskLabel label = make_request_label(session);
    if (host_.has_crashed_peer(label)) runner.refuse_remaining_work();
    scheduler_.set_task_label(label);
    runner.run_request();
    scheduler_.set_task_label(std::nullopt);
    if (session.attachment->is_closing) {
      queue_closing(session);
      return;
    }
    send_reply(session, runner.is_reply_implied_by_commit()
                            ? environment_.transactions.versions.get_published_lsn()
                            : host_.get_record_writer().get_lsn());
  }
  start_idle_timer(session);
  mirror_.append_marked_changes(session);
  finished_task_ = std::move(session.task);
}

// Returns false if the session must end, because the client cannot get its reply.
bool SessionServer::regenerate_reply(Session& session) {
  if (regenerate_rows(environment_, session)) {
    send_reply(session, host_.get_record_writer().get_lsn());
  } else if (!session.queued_request) {  // The next request shows that the client has the reply.
    ++environment_.statistics.error_count;
    return false;
  }
  session.is_regenerating_reply = false;
  return true;
}

void SessionServer::send_reply(const Session& session, Lsn required_lsn) {
  host_.send_message(
      session.attachment->client_id,
      Reply{session.identity->token, session.reply.get_sequence_number(),
            *session.reply.get_status(), std::string(session.reply.get_accepted_bytes())},
      required_lsn);
}

void SessionServer::reject_request(ClientId client_id, const Session& session,
                                   SequenceNumber sequence_number) {
  Reply reply{session.identity->token, sequence_number, ReplyStatus::kRejected};
  postgres::append_error(
      reply.payload,
      {.sqlstate = sqlstate::kProtocolViolation,
       .message = fmt::format("request {} is out of sequence", to_integer(sequence_number)),
       .detail = fmt::format("The session's latest request is {}. The next one must follow its "
                             "reply, and must be empty if that reply is partial.",
                             to_integer(session.reply.get_sequence_number()))});
  send_message(client_id, std::move(reply));
}

void SessionServer::send_message(ClientId client_id, EngineMessage message) {
  host_.send_message(client_id, std::move(message), host_.get_record_writer().get_lsn());
}

void SessionServer::start_idle_timer(Session& session) {
  const BlockState state = session.transaction->block_state;
  if (state < BlockState::kExplicit || session.reply.get_status() != ReplyStatus::kComplete ||
      *session.copy_in) {
    return;
  }
  const Duration timeout = session.get_settings().idle_in_transaction_timeout;
  if (timeout == Duration::zero()) return;
  if (!session.idle_timer) {
    session.idle_timer = std::make_unique<Timer>(loop_, [this, &session] {
      send_message(
          session.attachment->client_id,
          SessionEndNotice{session.identity->token,
                           make_fatal_payload({sqlstate::kIdleInTransactionSessionTimeout,
                                               "terminating connection due to idle-in-transaction "
                                               "timeout"})});
      close_session(session);
    });
  }
  session.idle_timer->start_at(session.request_start_time + timeout);
}

void SessionServer::start_closing(Session& session) {
  session.attachment.edit().is_closing = true;
  session.interrupts.raise_error(make_closing_error());
  mirror_.mark_changed(session);
}

void SessionServer::close_session(Session& session) {
  if (commits_.has_pending_commit(session.id)) {
    // Only replication decides this transaction.
    start_closing(session);
    return;
  }
  const SessionId session_id = session.id;
  session.task = {};
  environment_.transactions.roll_back_transaction(session_id);
  environment_.transactions.locks.release_all_locks(session_id);
  // An unanswered request gets the same reply as its retry would.
  if (session.queued_request || session.is_request_in_progress() || session.is_regenerating_reply) {
    orphan_requests_.push_back({session.attachment->client_id, session.identity->token,
                                session.queued_request ? session.queued_request->sequence_number
                                                       : session.reply.get_sequence_number(),
                                Duration::zero(), session.is_terminated});
    orphan_request_queued_.notify_all();
  }
  outcome_retention_.retain_session(session.identity->token_hash);
  mirror_.announce_end(session_id);
  sessions_.erase_session(session_id);
}

void SessionServer::queue_closing(const Session& session) {
  closing_session_ids_.push_back(session.id);
  closing_timer_.start_soon();
}

void SessionServer::end_closing_sessions() {
  for (const SessionId session_id : std::exchange(closing_session_ids_, {})) {
    if (Session* session = sessions_.find_by_id(session_id)) close_session(*session);
  }
}

void SessionServer::answer_orphan_requests() {
  while (true) {
    orphan_request_queued_.wait_until([this] { return !orphan_requests_.empty(); });
    const OrphanRequest request = orphan_requests_.front();
    orphan_requests_.pop_front();
    Reply reply{request.token, request.sequence_number, ReplyStatus::kSessionEnded};
    const SessionToken token_hash = hash_session_token(request.token);
    std::optional<CommitOutcome> outcome =
        find_commit_outcome(environment_.transactions, token_hash);
    if (outcome && outcome->sequence_number == request.sequence_number) {
      reply.payload = std::move(outcome->reply);
    }
    // A session's later commit replaces the outcome of an earlier one.
    const bool is_outcome_known = outcome
                                      ? outcome->sequence_number <= request.sequence_number
                                      : outcome_retention_.covers_request(token_hash, request.age);
    reply.payload += make_fatal_payload(request.is_terminated ? make_termination_error()
                                        : is_outcome_known    ? make_unknown_session_error()
                                                              : make_unknown_outcome_error());
    send_message(request.client_id, std::move(reply));
  }
}

void SessionServer::set_client_connected(ClientId client_id, bool is_connected) {
  if (is_connected) {
    connected_client_ids_.insert(client_id);
    disconnect_times_.erase(client_id);
  } else {
    connected_client_ids_.erase(client_id);
    disconnect_times_.try_emplace(client_id, loop_.get_time());
    client_disconnected_.notify_all();
  }
}

void SessionServer::close_abandoned_sessions() {
  while (true) {
    client_disconnected_.wait_until([this] { return !disconnect_times_.empty(); });
    scheduler_.sleep_for(options_.session_grace_period / 10);
    const TimePoint cutoff_time = loop_.get_time() - options_.session_grace_period;
    const auto is_expired = [&](const auto& entry) { return entry.second <= cutoff_time; };
    if (std::ranges::none_of(disconnect_times_, is_expired)) continue;

    for (SessionId session_id{}; Session* session = sessions_.find_next(session_id);) {
      session_id = session->id;
      const auto client = disconnect_times_.find(session->attachment->client_id);
      if (client != disconnect_times_.end() && is_expired(*client)) close_session(*session);
      scheduler_.yield_if_due();
    }
    absl::erase_if(disconnect_times_, is_expired);
  }
}

void SessionServer::expire_outcomes() {
  while (true) {
    // A whole retention period passes first, because the clients of a recovered pair retry now,
    // however long it was down.
    scheduler_.sleep_for(options_.commit_outcome_retention);
    outcome_retention_.start_period();
    for (SessionId session_id{}; const Session* session = sessions_.find_next(session_id);) {
      session_id = session->id;
      outcome_retention_.retain_session(session->identity->token_hash);
      scheduler_.yield_if_due();
    }
    outcome_retention_.expire_outcomes(environment_.transactions);
  }
}

}  // namespace holdfast
