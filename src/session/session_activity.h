#pragma once

#include "session/session.h"
#include "sql/session_activity.h"

namespace holdfast {

// Reads only mirrored state, so the result is the same after a takeover. Never suspends.
[[nodiscard]] sql::SessionActivity describe_activity(const Session& session, EventLoop& loop);

}  // namespace holdfast
