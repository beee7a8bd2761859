#include "gateway/session_connection.h"

#include <utility>

#include "common/check.h"
#include "common/large_strings.h"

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
// No other message that can end a complete reply ends with these bytes.
constexpr std::string_view kIdleReadyForQuery("Z\0\0\0\5I", postgres::kHeaderSize + 1);

}  // namespace

SessionConnection::SessionConnection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket,
                                     PairClient& client, const SessionHandle& handle)
    : ApplicationConnection(owner, std::move(socket), PollPriority::kNormal),
      session_(client, *this) {
  session_.resume_session(handle);
}

void SessionConnection::process_input(std::string_view& input) {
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
}

void SessionConnection::send_next_request(std::string_view& input) {
  if (has_partial_reply_) {
    session_.fetch_partial_reply();
  } else if (has_reached_terminate_) {
    finish_phase();
  } else if (const std::optional<RequestBatch> batch = splitter_.take_batch(input)) {
    has_reached_terminate_ = batch->is_last;
    if (batch->payload.empty()) {
      finish_phase();
    } else if (needs_fragments(batch->payload.size())) {
      session_.send_large_request(take_input(batch->payload));
    } else {
      session_.send_request(batch->payload);
    }
  }
}

bool SessionConnection::outlives_socket(std::string_view input) {
  if (!has_reached_terminate_ && !reaches_terminate(input)) return false;
  start_timeout(kOrphanedRequestTimeout);
  return true;
}

void SessionConnection::handle_open_reply(const OpenReply& /*reply*/) { HOLDFAST_UNREACHABLE(); }

void SessionConnection::handle_reply(ReplyStatus status, std::string_view payload) {
  send_bytes(payload);
  finish_request(status, payload.ends_with(kIdleReadyForQuery));
}

void SessionConnection::handle_large_reply(ReplyStatus status, std::string&& payload) {
  const bool is_idle = payload.ends_with(kIdleReadyForQuery);
  if (has_socket()) get_socket().send_large_bytes(std::move(payload));
  finish_request(status, is_idle);
}

void SessionConnection::finish_request(ReplyStatus status, bool is_idle) {
  finish_admitted_request();
  has_partial_reply_ = status == ReplyStatus::kPartial;
  is_in_transaction_ = has_partial_reply_ || !is_idle;
  if (!has_partial_reply_ && status != ReplyStatus::kComplete) finish_phase();
  if (!has_socket()) start_timeout(kOrphanedRequestTimeout);
  process_events();
}

}  // namespace holdfast
