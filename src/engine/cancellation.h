#pragma once

// Decides which request a cancel hits. A cancel names its target by sequence number, so it can be
// delayed or repeated without hitting a later request. Each function uses only the given session,
// and the caller marks that session as changed.
//
// A client that has only the session's key looks the number up first. If the session is idle then,
// the target may still be in transit, so the lookup yields the next number. That request is
// cancelled only if its age proves that it had been sent before the lookup.
//
// A follower dates the lookup on its own clock, by the receipt of the frame. That is early enough
// only if the lookup's answer has waited for this receipt. So the primary mirrors a lookup only
// while it has a standby, only that follower dates it, and the next epoch start voids the date.

#include <optional>
#include <utility>

#include "session/session.h"

namespace holdfast {

using CancelCall = std::pair<ClientId, CallId>;

// Returns the number of the latest request, or nothing if the session is idle.
std::optional<SequenceNumber> find_active_number(const Session& session);
SequenceNumber look_up_cancel_target(Session& session, CancelCall call, TimePoint now);
[[nodiscard]] bool is_cancel_repeated(const Session& session, CancelCall call);
// Precondition: `call` is no repetition.
void handle_cancel_call(Session& session, CancelCall call, SequenceNumber number);
// Has no effect unless `call` and `number` are those of the latest lookup.
void confirm_early_cancel(EarlyCancel& cancel, CancelCall call, SequenceNumber number);
// Has no effect unless the request, or one that continues its reply or its COPY, is active.
void cancel_request(Session& session, SequenceNumber number);

// Called when `session.queued_request` has just arrived. Precondition: `session.early_cancel`.
void resolve_early_cancel(Session& session, TimePoint now);
// Called just before the request `number` starts.
void prepare_cancellation(Session& session, SequenceNumber number);

}  // namespace holdfast
