#include "engine/cancellation.h"

#include <algorithm>

#include "request/request_runner.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxCancelCallCount = 64;

SequenceNumber get_latest_number(const Session& session) {
  return session.queued_request ? session.queued_request->sequence_number
                                : session.reply.get_sequence_number();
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

CancelTarget look_up_cancel_target(const Session& session, WallTime now) {
  // The client may already have the reply to a commit that a new primary resumes.
  const bool is_awaited = session.queued_request || (has_unfinished_work(session) &&
                                                     session.progress->phase != Phase::kCommit);
  return {get_latest_number(session),
          is_awaited ? std::nullopt : std::optional(now + kCancelClockTolerance)};
}

void handle_cancel_call(Session& session, CancelCall call, const CancelTarget& target,
                        WallTime now) {
  if (std::ranges::count(session.attachment->cancel_calls, call) > 0) return;
  auto& calls = session.attachment.edit().cancel_calls;
  if (calls.size() == kMaxCancelCallCount) calls.erase(calls.begin());
  calls.push_back(call);
  cancel_request(session, target.sequence_number);
  if (!target.next_send_deadline) return;
  session.attachment.edit().early_cancel = target;
  resolve_early_cancel(session, now);
}

void cancel_request(Session& session, SequenceNumber number) {
  const SequenceNumber last_number = session.reply.get_sequence_number();
  if (number == get_successor(last_number)) {
    session.attachment.edit().cancelled_number = number;
  } else if (has_unfinished_work(session) && number <= last_number &&
             number >= session.attachment->continued_number.value_or(last_number)) {
    session.progress.edit().is_cancel_requested = true;
    session.handle->raise_error(make_cancel_error());
  }
}

void resolve_early_cancel(Session& session, WallTime now) {
  const CancelTarget target = *session.attachment->early_cancel;
  const SequenceNumber number = get_latest_number(session);
  if (number <= target.sequence_number) return;
  session.attachment.edit().early_cancel.reset();
  // Each delay that this omits makes the request look younger, so a later one is never hit.
  const WallTime send_time = (session.queued_request ? now : session.progress->arrival_time) -
                             std::clamp<Duration>(session.request_age, {}, std::chrono::hours(1));
  if (number == get_successor(target.sequence_number) && send_time < target.next_send_deadline)
    cancel_request(session, number);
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
