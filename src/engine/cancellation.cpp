#include "engine/cancellation.h"

#include "request/request_runner.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxCancelCallCount = 64;

void record_cancel_call(Session& session, CancelCall call) {
  if (is_cancel_repeated(session, call)) return;
  auto& calls = session.attachment.edit().cancel_calls;
  if (calls.size() == kMaxCancelCallCount) calls.erase(calls.begin());
  calls.push_back(call);
}

// Also true between the requests of a partial reply or a COPY.
bool has_unfinished_work(const Session& session) {
  return session.reply.get_status() != ReplyStatus::kComplete || session.copy_in->has_value();
}

}  // namespace

std::optional<SequenceNumber> find_active_number(const Session& session) {
  if (session.queued_request) return session.queued_request->sequence_number;
  if (has_unfinished_work(session)) return session.reply.get_sequence_number();
  return std::nullopt;
}

SequenceNumber look_up_cancel_target(Session& session, CancelCall call, TimePoint now) {
  if (!session.early_cancel) session.early_cancel = std::make_unique<EarlyCancel>();
  EarlyCancel& cancel = *session.early_cancel;
  cancel.lookup_call = call;
  cancel.lookup_number =
      find_active_number(session).value_or(get_successor(session.reply.get_sequence_number()));
  // Also needed if a request is active: the client may have the reply to a commit that is resuming.
  cancel.lookup_time = now;
  return cancel.lookup_number;
}

bool is_cancel_repeated(const Session& session, CancelCall call) {
  return std::ranges::count(session.attachment->cancel_calls, call) > 0;
}

void handle_cancel_call(Session& session, CancelCall call, SequenceNumber number) {
  record_cancel_call(session, call);
  cancel_request(session, number);
  if (session.early_cancel) confirm_early_cancel(*session.early_cancel, call, number);
}

void confirm_early_cancel(EarlyCancel& cancel, CancelCall call, SequenceNumber number) {
  if (cancel.lookup_call == call && cancel.lookup_number == number)
    cancel.confirmed_time = cancel.lookup_time;
}

void cancel_request(Session& session, SequenceNumber number) {
  const SequenceNumber last_number = session.reply.get_sequence_number();
  if (session.queued_request && session.queued_request->sequence_number == number) {
    session.attachment.edit().cancelled_number = number;
  } else if (has_unfinished_work(session) && number <= last_number &&
             number >= session.attachment->continued_number.value_or(last_number)) {
    session.progress.edit().is_cancel_requested = true;
    session.handle->raise_error(make_cancel_error());
  }
}

void resolve_early_cancel(Session& session, TimePoint now) {
  const std::unique_ptr<EarlyCancel> cancel = std::move(session.early_cancel);
  // The transit time makes the request look younger, so one that was sent later is never hit.
  const TimePoint latest_send_time =
      now - std::clamp<Duration>(session.queued_request->age, {}, std::chrono::hours(1));
  if (cancel->confirmed_time && latest_send_time < *cancel->confirmed_time) {
    cancel_request(session, session.queued_request->sequence_number);
  } else if (latest_send_time >= cancel->lookup_time &&
             session.queued_request->sequence_number == cancel->lookup_number) {
    record_cancel_call(session, cancel->lookup_call);  // Its CancelRequest may still arrive.
  }
}

void prepare_cancellation(Session& session, SequenceNumber number) {
  const bool is_continuation = has_unfinished_work(session);
  if (is_continuation != session.attachment->continued_number.has_value()) {
    session.attachment.edit().continued_number =
        is_continuation ? std::optional(session.reply.get_sequence_number()) : std::nullopt;
  }
  if (number == session.attachment->cancelled_number) {
    session.progress.edit().is_cancel_requested = true;
  }
}

}  // namespace holdfast
