#include "gateway/session_connection.h"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/large_strings.h"
#include "protocol/postgres_messages.h"
#include "protocol/session_errors.h"

#include "gateway/startup_connection.h"

namespace holdfast {
namespace {

// Input is read ahead up to this size while a request is in progress.
constexpr std::size_t kReadAheadSize = 2 * kChunkSize;
// While the output is blocked, the application may be blocked in a write of its own, and read only
// after that. Reading on resolves this deadlock for pipelines of up to this size.
constexpr std::size_t kBlockedReadAheadSize = kMaxPostgresMessageSize;
// The messages before Terminate run although the socket has closed, but a request that takes
// longer than this ends the session, so that it does not keep its locks while it waits for others.
constexpr Duration kOrphanedRequestTimeout = std::chrono::seconds(1);
// An empty request restarts idle_in_transaction_session_timeout.
constexpr Duration kActivityReportInterval = std::chrono::milliseconds(100);
constexpr Duration kCheckpointRetryInterval = std::chrono::milliseconds(250);
// How long the connection of a lost session stays open without input, before and after the
// application can read the error.
constexpr Duration kUnreportedRollbackTimeout = std::chrono::seconds(60);
constexpr Duration kReportedRollbackTimeout = std::chrono::seconds(1);
// No other message that can end a complete reply ends with these bytes.
constexpr std::string_view kIdleReadyForQuery("Z\0\0\0\5I", postgres::kHeaderSize + 1);
constexpr std::string_view kCloseComplete("3\0\0\0\4", postgres::kHeaderSize);

bool ends_with_ready_for_query(std::string_view payload) {
  return !payload.empty() && payload.substr(0, payload.size() - 1)
                                 .ends_with(kIdleReadyForQuery.substr(0, postgres::kHeaderSize));
}

// A procedure or a DO block may have run COMMIT.
bool is_durable_command(std::string_view tag) {
  return tag == "COMMIT" || tag == "PREPARE TRANSACTION" || tag.ends_with(" PREPARED") ||
         tag == "CALL" || tag == "DO";
}

bool starts_with_lost_session_error(std::string_view payload) {
  if (payload.empty()) return false;
  const postgres::BackendMessage message = postgres::take_backend_message(payload);
  return message.type == postgres::BackendType::kErrorResponse &&
         postgres::decode_error(message.body).sqlstate == sqlstate::kSessionLost.code;
}

}  // namespace

void SessionConnection::resume_connection(ConnectionSet& owner, FileDescriptor descriptor,
                                          std::unique_ptr<ConnectionJournal> journal,
                                          PairClient& client, LoginTargets& targets) {
  const ConnectionCheckpoint checkpoint = journal->get_checkpoint();
  const std::string routing = journal->read_routing();
  const ConnectionImage image{checkpoint.session, routing.substr(0, checkpoint.login_size),
                              routing.substr(routing.size() - checkpoint.progress_size),
                              journal->read_input()};
  auto socket = std::make_unique<TcpSocket>(owner.get_loop(), std::move(descriptor));
  socket->send_large_bytes(journal->read_output());
  socket->set_recorder(std::move(journal));
  if (auto* connection = restore_connection(owner, std::move(socket), image, client, targets)) {
    connection->cancel_tracker_.record_input(image.session.unsplit_size);
    connection->restore_input(
        std::string_view(image.input).substr(image.input.size() - image.session.unsplit_size));
    connection->process_events();
  }
}

void SessionConnection::adopt_connection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket,
                                         const ConnectionImage& image, PairClient& client,
                                         LoginTargets& targets) {
  if (auto* connection = restore_connection(owner, std::move(socket), image, client, targets))
    connection->process_events(image.input);
}

SessionConnection* SessionConnection::restore_connection(ConnectionSet& owner,
                                                         std::unique_ptr<TcpSocket> socket,
                                                         const ConnectionImage& image,
                                                         PairClient& client,
                                                         LoginTargets& targets) {
  const auto add_connection = [&](const auto& login) {
    auto& connection =
        owner.add_connection<SessionConnection>(std::move(socket), client, targets.cancels, login);
    connection.restore_session(image.session, image.input);
    // The application's host may not have acknowledged the output of the former process.
    owner.watch_output(connection);
    return &connection;
  };
  if (image.routed_login.empty())
    return add_connection(PairLogin{image.session.handle, image.session.cancel_key});
  for (auto& [name, database] : targets.databases) {
    if (!database.has_active_pair(client)) continue;
    return add_connection(InheritedLogin{
        database, {image.routed_login, image.routed_progress}, image.session.cancel_key});
  }
  return nullptr;
}

void SessionConnection::restore_session(const SavedSession& saved, std::string_view input) {
  state_ = saved.conversation;
  // A session that was lost meanwhile sends no hint, so only a request can show that.
  is_poll_due_ = state_.is_listener;
  // The handle does not tell which request a partial reply belongs to.
  state_.has_commit_in_batch |= state_.has_partial_reply;
  if (ClientSession* session = session_.find_pair_session()) {
    if (const ConnectionJournal* journal = find_journal())
      request_offset_ = journal->get_checkpoint().input.start_offset;
    is_request_copy_data_ = saved.is_request_copy_data;
    if (!saved.has_request) {
      session->claim_session();
    } else if (state_.is_polling && !state_.has_partial_reply) {
      poll_notifications();
    } else {
      send_payload(input.substr(0, saved.request_size));
    }
  }
  splitter_ = RequestSplitter(saved.copy_data_size);
  cancel_tracker_.restore_cancel(saved.cancelled_size);
}

FileDescriptor SessionConnection::release_to_successor() {
  ConnectionJournal* journal = find_journal();
  if (journal == nullptr) return {};
  if (!journal->get_checkpoint().is_complete()) {
    discard_journal();
    return {};
  }
  journal->release_slot();
  session_.detach_session();
  return has_socket() ? release_socket()->release_descriptor() : std::move(orphaned_descriptor_);
}

ConnectionJournal* SessionConnection::find_journal() const {
  SocketRecorder* recorder = has_socket() ? get_socket().get_recorder() : orphaned_journal_.get();
  // NOLINTNEXTLINE(*-static-cast-downcast): only this class sets a recorder.
  return static_cast<ConnectionJournal*>(recorder);
}

void SessionConnection::discard_journal() {
  if (has_socket()) get_socket().set_recorder(nullptr);
  orphaned_journal_.reset();
}

void SessionConnection::start_journal() {
  JournalContext* context = get_owner().get_journal_context();
  if (context == nullptr || find_journal() != nullptr) return;
  TcpSocket& socket = get_socket();
  using enum ConnectionJournal::Mode;
  const auto mode = socket.get_tls_stream() != nullptr ? kEncrypted : kResumable;
  auto journal = ConnectionJournal::create_journal(*context, socket.get_descriptor(), mode);
  if (journal && mode == kResumable) journal->record_output(socket.get_unsent_bytes());
  socket.set_recorder(std::move(journal));
}

void SessionConnection::record_input(std::string_view bytes) {
  cancel_tracker_.record_input(bytes.size());
  if (ConnectionJournal* journal = find_journal()) journal->record_input(bytes);
}

SavedSession SessionConnection::make_saved_session(std::size_t unsplit_size) const {
  return {.pair_id = session_.get_pair_id(),
          .handle = session_.get_handle(),
          .cancel_key = session_.get_cancel_key(),
          .conversation = state_,
          .has_request = session_.has_request(),
          .is_request_copy_data = is_request_copy_data_,
          .request_size = request_size_,
          .unsplit_size = static_cast<std::uint32_t>(unsplit_size),
          .copy_data_size = static_cast<std::uint32_t>(splitter_.get_copy_data_size()),
          .cancelled_size = cancel_tracker_.get_cancelled_size(unsplit_size)};
}

void SessionConnection::save_session(std::size_t unsplit_size) {
  ConnectionJournal* journal = find_journal();
  if (journal == nullptr) return;
  RoutedSession* routed = session_.find_routed_session();
  const auto store_checkpoint = [&] {
    if (routed != nullptr) journal->record_routing(*routed);
    journal->save_session(make_saved_session(unsplit_size),
                          request_size_ > 0
                              ? request_offset_
                              : journal->get_checkpoint().input.end_offset - unsplit_size);
  };
  store_checkpoint();
  if (!journal->lacks_routing()) return;
  store_checkpoint();
  if (!journal->lacks_routing()) return;
  if (!checkpoint_timer_)
    checkpoint_timer_ =
        std::make_unique<Timer>(get_owner().get_loop(), [this] { process_events(); });
  checkpoint_timer_->start_after(kCheckpointRetryInterval);
}

bool SessionConnection::try_hand_over(std::string_view input) {
  ConnectionImage image{.session = make_saved_session(input.size()), .input = std::string(input)};
  if (const RoutedSession* routed = session_.find_routed_session()) {
    image.routed_login = routed->make_login_image();
    routed->append_progress_image(image.routed_progress);
  }
  const HandoverResult result =
      send_connection(*get_owner().get_handover_channel(), get_socket().get_descriptor(), image);
  if (result == HandoverResult::kNoSuccessor) get_owner().set_handover_channel(std::nullopt);
  if (result != HandoverResult::kSent) return false;
  session_.detach_session();
  release_socket();
  return true;
}

void SessionConnection::process_input(std::string_view& input) {
  if (rollback_report_) return continue_rollback_report(input);
  const bool is_handover_due = awaits_handover();
  const bool is_output_blocked =
      get_unsent_size() > (state_.has_partial_reply || is_handover_due ? 0 : kChunkSize);
  if (!session_.has_request() && !is_output_blocked) {
    if (is_handover_due && try_hand_over(input)) return;
    send_next_request(input);
  }
  const std::size_t awaited_size = splitter_.get_awaited_size();
  if (session_.has_request()) {
    set_reading_paused(input.size() >= kReadAheadSize);
  } else if (is_output_blocked) {
    set_reading_paused(input.size() >= kBlockedReadAheadSize);
  } else {
    set_reading_paused(awaited_size > kReadAheadSize && !admit_request(awaited_size));
  }
  watch_activity();
  save_session(input.size());
}

bool SessionConnection::has_unseen_activity() const {
  // In a stream, an empty request would fetch more changes.
  return state_.is_in_transaction && !state_.has_partial_reply && !state_.is_streaming &&
         session_.is_open() && !session_.has_request() &&
         (splitter_.has_held_messages() || get_unsent_size() > kChunkSize);
}

void SessionConnection::watch_activity() {
  if (!has_unseen_activity()) return;
  if (!activity_timer_) {
    activity_timer_ = std::make_unique<Timer>(get_owner().get_loop(), [this] {
      if (!has_unseen_activity()) return;
      state_.is_reporting_activity = true;
      session_.send_request({});
      process_events();
    });
  }
  if (!activity_timer_->is_pending()) activity_timer_->start_after(kActivityReportInterval);
}

void SessionConnection::send_next_request(std::string_view& input) {
  const char* input_end = input.data() + input.size();
  if (state_.has_partial_reply) {
    session_.fetch_partial_reply();
  } else if (state_.has_reached_terminate) {
    finish_phase();
  } else if (const std::optional<RequestBatch> batch = state_.is_streaming
                                                           ? splitter_.take_all_messages(input)
                                                           : splitter_.take_batch(input)) {
    state_.has_reached_terminate = batch->is_last;
    state_.last_sent_type = batch->last_type;
    state_.is_in_query |= state_.last_sent_type == postgres::FrontendType::kQuery;
    if (batch->payload.empty()) return finish_phase();
    if (const ConnectionJournal* journal = find_journal())
      request_offset_ =
          journal->get_checkpoint().input.end_offset - (input_end - batch->payload.data());
    is_request_copy_data_ = batch->is_copy_data;
    if (cancel_tracker_.start_request(get_successor(session_.get_latest_number()),
                                      batch->is_copy_data ? "" : batch->payload,
                                      input_end - batch->payload.data(), !input.empty()))
      session_.cancel_next_request();
    send_payload(batch->payload);
  } else if (is_poll_due_ && !state_.is_in_transaction && !state_.is_in_query) {
    poll_notifications();
  } else if (state_.is_streaming) {
    send_payload({});  // The node answers once it has changes.
  }
}

void SessionConnection::send_payload(std::string_view payload) {
  // A RoutedSession stores its requests itself.
  request_size_ = session_.find_pair_session() != nullptr ? payload.size() : 0;
  if (is_request_copy_data_) {
    std::string message;
    postgres::append_message(message, postgres::FrontendType::kCopyData, payload);
    session_.send_request(message);
  } else if (needs_fragments(payload.size())) {
    session_.send_large_request(take_input(payload));
  } else {
    session_.send_request(payload);
  }
}

void SessionConnection::start_rollback_report() {
  discard_journal();
  rollback_report_.emplace(state_.is_in_query, state_.is_in_transaction
                                                   ? postgres::TransactionStatus::kFailed
                                                   : postgres::TransactionStatus::kIdle);
  if (!state_.is_reporting_activity && !state_.is_polling)
    send_bytes(rollback_report_->answer_request(state_.last_sent_type));
  finish_request(ReplyStatus::kComplete);
}

void SessionConnection::continue_rollback_report(std::string_view& input) {
  while (!state_.has_reached_terminate && !rollback_report_->is_finished()) {
    const std::optional<RequestBatch> batch = splitter_.take_batch(input);
    if (!batch) {
      // A drain waits for the end of a transaction, and so for this report.
      state_.is_in_transaction = rollback_report_->is_input_expected() || get_unsent_size() > 0;
      set_reading_paused(false);
      return start_timeout(state_.is_in_transaction ? kUnreportedRollbackTimeout
                                                    : kReportedRollbackTimeout);
    }
    state_.has_reached_terminate = batch->is_last;
    if (!batch->payload.empty()) send_bytes(rollback_report_->answer_request(batch->last_type));
  }
  finish_phase();
}

bool SessionConnection::has_terminate(std::string_view input) const {
  input.remove_prefix(std::min(input.size(), splitter_.get_copy_data_size()));
  return state_.has_reached_terminate || reaches_terminate(input);
}

// A checkpoint is stored under its descriptor, so that stays open. The next serving process resumes
// the connection as usual, and then finds it closed.
void SessionConnection::prepare_closure(std::string_view input) {
  if (find_journal() == nullptr || !has_terminate(input)) return;
  orphaned_journal_ = get_socket().release_recorder();
  orphaned_descriptor_ = get_socket().release_descriptor();
  shutdown(orphaned_descriptor_.get_value(), SHUT_RDWR);
}

bool SessionConnection::outlives_socket(std::string_view input) {
  if (!has_terminate(input)) return false;
  start_timeout(kOrphanedRequestTimeout);
  return true;
}

void SessionConnection::handle_open_reply(const OpenReply& /*reply*/) { HOLDFAST_UNREACHABLE(); }

void SessionConnection::handle_reply(ReplyStatus status, std::string_view payload) {
  if (status == ReplyStatus::kSessionEnded && !state_.is_streaming &&
      starts_with_lost_session_error(payload)) {
    // An idle listener sends nothing that a rollback report could answer.
    if (!state_.has_commit_in_batch && !state_.is_polling) return start_rollback_report();
    std::string error;
    postgres::append_error(
        error,
        state_.is_polling ? make_lost_session_error() : make_lost_session_after_commit_error(),
        postgres::Severity::kFatal);
    send_bytes(error);
  } else {
    send_bytes(payload.substr(0, get_forwarded_size(status, payload)));
  }
  track_transaction(status, payload);
  finish_request(status);
}

void SessionConnection::handle_large_reply(ReplyStatus status, std::string&& payload) {
  track_transaction(status, payload);
  payload.resize(get_forwarded_size(status, payload));
  send_large_bytes(std::move(payload));
  finish_request(status);
}

SequenceNumber SessionConnection::look_up_cancel_target() {
  if (get_input_size() > 0) cancel_tracker_.mark_input(session_.get_latest_number());
  return session_.get_latest_number();
}

void SessionConnection::handle_relayed_cancel(SequenceNumber target) {
  // On a single pair, the node has cancelled `target` and the rest of its COPY.
  const bool is_target_running =
      session_.find_routed_session() != nullptr &&
      (target == session_.get_latest_number() ||
       (state_.is_in_copy && target >= copy_start_number_ && target != SequenceNumber{}));
  if (cancel_tracker_.extend_cancel(target) || is_target_running) session_.cancel_request();
  save_session(get_input_size());
}

void SessionConnection::cancel_request(std::function<void()> on_finished) {
  std::ignore = cancel_tracker_.extend_cancel(look_up_cancel_target());
  session_.cancel_request(on_finished);
  save_session(get_input_size());
}

void SessionConnection::poll_notifications() {
  is_poll_due_ = false;
  state_.is_polling = true;
  std::string message;
  postgres::append_message(message, postgres::FrontendType::kSync, "");
  session_.send_request(message);
}

void SessionConnection::handle_notification_hint() {
  state_.is_listener = true;
  if (!std::exchange(is_poll_due_, true) && !session_.has_request() && has_socket())
    process_events();
}

std::size_t SessionConnection::get_forwarded_size(ReplyStatus status,
                                                  std::string_view payload) const {
  const bool ends_poll = state_.is_polling && status == ReplyStatus::kComplete &&
                         payload.ends_with(kIdleReadyForQuery);
  return payload.size() - (ends_poll ? kIdleReadyForQuery.size() : 0);
}

void SessionConnection::track_transaction(ReplyStatus status, std::string_view payload) {
  cancel_tracker_.record_reply(payload);
  track_commits(status, payload);
  // Neither Close nor a message without a response, such as the rest of a failed COPY, starts a
  // transaction.
  while (status == ReplyStatus::kComplete && payload.starts_with(kCloseComplete))
    payload.remove_prefix(kCloseComplete.size());
  if (!payload.empty())
    state_.is_in_transaction =
        status == ReplyStatus::kPartial || !payload.ends_with(kIdleReadyForQuery);
}

void SessionConnection::track_commits(ReplyStatus status, std::string_view payload) {
  if (status == ReplyStatus::kComplete && !state_.is_streaming &&
      ends_with_ready_for_query(payload)) {
    state_.has_commit_in_batch = state_.is_in_query = state_.is_in_copy = false;
    state_.is_in_block = !payload.ends_with(kIdleReadyForQuery);
    return;
  }
  while (!payload.empty()) {
    const postgres::BackendMessage message = postgres::take_backend_message(payload);
    if (message.type == postgres::BackendType::kCopyBothResponse) state_.is_streaming = true;
    // A CALL that has committed can also end with these, which name no command.
    if (message.type == postgres::BackendType::kPortalSuspended ||
        message.type == postgres::BackendType::kErrorResponse)
      state_.has_commit_in_batch |= !state_.is_in_block && !state_.is_in_copy;
    if (message.type == postgres::BackendType::kCommandComplete ||
        message.type == postgres::BackendType::kErrorResponse)
      state_.is_in_copy = false;
    if (message.type == postgres::BackendType::kCopyInResponse) {
      state_.is_in_copy = true;
      copy_start_number_ = session_.get_latest_number();
    }
    if (message.type == postgres::BackendType::kReadyForQuery) {
      state_.has_commit_in_batch = false;
      state_.is_in_block = message.body != "I";
      if (std::exchange(state_.is_streaming, false)) state_.is_in_query = false;
    }
    if (message.type != postgres::BackendType::kCommandComplete) continue;
    const auto tag = postgres::decode_command_complete(message.body);
    state_.has_commit_in_batch |= is_durable_command(tag);
    if (tag == "BEGIN" || tag == "START TRANSACTION") state_.is_in_block = true;
    if (tag == "ROLLBACK") state_.is_in_block = false;
  }
}

void SessionConnection::finish_request(ReplyStatus status) {
  request_size_ = 0;
  is_request_copy_data_ = false;
  if (!std::exchange(state_.is_reporting_activity, false) && !state_.is_polling)
    finish_admitted_request();
  state_.has_partial_reply = status == ReplyStatus::kPartial;
  state_.is_polling &= state_.has_partial_reply;
  if (!state_.has_partial_reply && status != ReplyStatus::kComplete) finish_phase();
  if (!has_socket()) start_timeout(kOrphanedRequestTimeout);
  process_events();
}

}  // namespace holdfast
