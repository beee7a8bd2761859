#pragma once

// Decides which request a cancel hits. A cancel names its target by sequence number, so it can be
// delayed or repeated without hitting a later request, and can overtake its target. Each function
// uses only the given session, and the caller marks that session as changed.

#include <optional>
#include <utility>

#include "session/session.h"

namespace holdfast {

using CancelCall = std::pair<ClientId, CallId>;

// Returns the number of the latest request, or nothing if the session is idle.
std::optional<SequenceNumber> find_active_number(const Session& session);

// The result has a deadline if a further request may be in transit.
CancelTarget look_up_cancel_target(const Session& session, WallTime now);

// Has no effect if `call` is a repetition.
void handle_cancel_call(Session& session, CancelCall call, const CancelTarget& target,
                        WallTime now);

// Has no effect unless the request, or one that continues its reply or its COPY, is active or next.
void cancel_request(Session& session, SequenceNumber number);

// Applies `early_cancel` of the session's attachment, if the request after its number has arrived.
void resolve_early_cancel(Session& session, WallTime now);

// Called just before the request `number` starts.
void prepare_cancellation(Session& session, SequenceNumber number);

}  // namespace holdfast
