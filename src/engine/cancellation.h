#pragma once

// Decides which request a cancel hits. A cancel names its target by sequence number, so it can be
// delayed or repeated without hitting a later request. Each function uses only the given session,
// and the caller marks that session as changed.
//
// A client that has only the session's key looks the number up first. If the session is idle then,
// the target may still be in transit, so the lookup yields the next number. That request is
// cancelled only if its age proves that it had been sent before the lookup. The proof needs the
// clock of the node that did the lookup, so a new primary drops such a cancel.

#include <optional>
#include <utility>

#include "session/session.h"

namespace holdfast {

using CancelCall = std::pair<ClientId, CallId>;

// Returns the number of the latest request, or nothing if the session is idle.
std::optional<SequenceNumber> find_active_number(const Session& session);
SequenceNumber look_up_cancel_target(Session& session, CancelCall call, TimePoint now);
// Has no effect if `call` is a repetition.
void handle_cancel_call(Session& session, CancelCall call, std::optional<SequenceNumber> number,
                        TimePoint now);
// Has no effect unless the request, or one that continues its reply or its COPY, is active.
void cancel_request(Session& session, SequenceNumber number);

// Called when `session.queued_request` has just arrived. Precondition: `session.early_cancel`.
void resolve_early_cancel(Session& session, TimePoint now);
// Called just before the request `number` starts.
void prepare_cancellation(Session& session, SequenceNumber number);

}  // namespace holdfast
