#include "gateway/session_connection.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/large_strings.h"
#include "protocol/postgres_messages.h"
#include "protocol/session_errors.h"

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
// How long the connection of a lost session stays open without input, before and after the
// application can read the error.
constexpr Duration kUnreportedRollbackTimeout = std::chrono::seconds(60);
constexpr Duration kReportedRollbackTimeout = std::chrono::seconds(1);
// No other message that can end a complete reply ends with these bytes.
constexpr std::string_view kIdleReadyForQuery("Z\0\0\0\5I", postgres::kHeaderSize + 1);

bool ends_with_ready_for_query(std::string_view payload) {
  return !payload.empty() && payload.substr(0, payload.size() - 1)
                                 .ends_with(kIdleReadyForQuery.substr(0, postgres::kHeaderSize));
}

bool is_durable_command(std::string_view tag) {
  return tag == "COMMIT" || tag == "PREPARE TRANSACTION" || tag.ends_with(" PREPARED");
}

bool starts_with_lost_session_error(std::string_view payload) {
  if (payload.empty()) return false;
  const postgres::BackendMessage message = postgres::take_backend_message(payload);
  return message.type == postgres::BackendType::kErrorResponse &&
         postgres::decode_error(message.body).sqlstate == sqlstate::kSessionLost.code;
}

}  // namespace

void SessionConnection::process_input(std::string_view& input) {
  if (rollback_report_) return continue_rollback_report(input);
  const bool is_output_blocked = get_unsent_size() > (has_partial_reply_ ? 0 : kChunkSize);
  if (!session_.has_request() && !is_output_blocked) send_next_request(input);
  const std::size_t awaited_size = splitter_.get_awaited_size();
  if (session_.has_request()) {
    set_reading_paused(input.size() >= kReadAheadSize);
  } else if (is_output_blocked) {
    set_reading_paused(input.size() >= kBlockedReadAheadSize);
  } else {
    set_reading_paused(awaited_size > kReadAheadSize && !admit_request(awaited_size));
  }
  watch_activity();
}

bool SessionConnection::has_unseen_activity() const {
  return is_in_transaction_ && !has_partial_reply_ && session_.is_open() &&
         !session_.has_request() &&
         (splitter_.has_held_messages() || get_unsent_size() > kChunkSize);
}

void SessionConnection::watch_activity() {
  if (!has_unseen_activity()) return;
  if (!activity_timer_) {
    activity_timer_ = std::make_unique<Timer>(get_owner().get_loop(), [this] {
      if (!has_unseen_activity()) return;
      is_reporting_activity_ = true;
      session_.send_request({});
    });
  }
  if (!activity_timer_->is_pending()) activity_timer_->start_after(kActivityReportInterval);
}

void SessionConnection::send_next_request(std::string_view& input) {
  if (has_partial_reply_) {
    session_.fetch_partial_reply();
  } else if (has_reached_terminate_) {
    finish_phase();
  } else if (const std::optional<RequestBatch> batch = splitter_.take_batch(input)) {
    has_reached_terminate_ = batch->is_last;
    last_sent_type_ = batch->last_type;
    is_in_query_ |= last_sent_type_ == postgres::FrontendType::kQuery;
    if (batch->payload.empty()) {
      finish_phase();
    } else if (batch->is_copy_data) {
      std::string message;
      postgres::append_message(message, postgres::FrontendType::kCopyData, batch->payload);
      session_.send_request(message);
    } else if (needs_fragments(batch->payload.size())) {
      session_.send_large_request(take_input(batch->payload));
    } else {
      session_.send_request(batch->payload);
    }
  }
}

void SessionConnection::start_rollback_report() {
  rollback_report_.emplace(is_in_query_, is_in_transaction_ ? postgres::TransactionStatus::kFailed
                                                            : postgres::TransactionStatus::kIdle);
  if (!is_reporting_activity_) send_bytes(rollback_report_->answer_request(last_sent_type_));
  finish_request(ReplyStatus::kComplete);
}

void SessionConnection::continue_rollback_report(std::string_view& input) {
  while (!has_reached_terminate_ && !rollback_report_->is_finished()) {
    const std::optional<RequestBatch> batch = splitter_.take_batch(input);
    if (!batch) {
      // A drain waits for the end of a transaction, and so for this report.
      is_in_transaction_ = rollback_report_->is_input_expected() || get_unsent_size() > 0;
      set_reading_paused(false);
      return start_timeout(is_in_transaction_ ? kUnreportedRollbackTimeout
                                              : kReportedRollbackTimeout);
    }
    has_reached_terminate_ = batch->is_last;
    if (!batch->payload.empty()) send_bytes(rollback_report_->answer_request(batch->last_type));
  }
  finish_phase();
}

bool SessionConnection::outlives_socket(std::string_view input) {
  input.remove_prefix(std::min(input.size(), splitter_.get_copy_data_size()));
  if (!has_reached_terminate_ && !reaches_terminate(input)) return false;
  start_timeout(kOrphanedRequestTimeout);
  return true;
}

void SessionConnection::handle_open_reply(const OpenReply& /*reply*/) { HOLDFAST_UNREACHABLE(); }

void SessionConnection::handle_reply(ReplyStatus status, std::string_view payload) {
  if (status == ReplyStatus::kSessionEnded && starts_with_lost_session_error(payload)) {
    if (!has_commit_in_batch_) return start_rollback_report();
    std::string error;
    postgres::append_error(error, make_lost_session_after_commit_error(),
                           postgres::Severity::kFatal);
    send_bytes(error);
  } else {
    send_bytes(payload);
  }
  track_transaction(status, payload);
  finish_request(status);
}

void SessionConnection::handle_large_reply(ReplyStatus status, std::string&& payload) {
  track_transaction(status, payload);
  send_large_bytes(std::move(payload));
  finish_request(status);
}

void SessionConnection::track_transaction(ReplyStatus status, std::string_view payload) {
  track_commits(status, payload);
  // Messages without a response, such as the rest of a failed COPY, start no transaction.
  if (!payload.empty())
    is_in_transaction_ = status == ReplyStatus::kPartial || !payload.ends_with(kIdleReadyForQuery);
}

void SessionConnection::track_commits(ReplyStatus status, std::string_view payload) {
  if (status == ReplyStatus::kComplete && ends_with_ready_for_query(payload)) {
    has_commit_in_batch_ = is_in_query_ = false;
    return;
  }
  while (!payload.empty()) {
    const postgres::BackendMessage message = postgres::take_backend_message(payload);
    if (message.type == postgres::BackendType::kReadyForQuery) has_commit_in_batch_ = false;
    if (message.type == postgres::BackendType::kCommandComplete &&
        is_durable_command(postgres::decode_command_complete(message.body))) {
      has_commit_in_batch_ = true;
    }
  }
}

void SessionConnection::finish_request(ReplyStatus status) {
  if (!std::exchange(is_reporting_activity_, false)) finish_admitted_request();
  has_partial_reply_ = status == ReplyStatus::kPartial;
  if (!has_partial_reply_ && status != ReplyStatus::kComplete) finish_phase();
  if (!has_socket()) start_timeout(kOrphanedRequestTimeout);
  process_events();
}

}  // namespace holdfast
