#pragma once

// A signal to a session takes effect at once and cannot be undone, so a step records each one in
// the mirrored state before it ends. A repetition of the step must make the same calls in the same
// order, and they send the recorded messages again, which have no second effect. If it does not, as
// when a terminated session is now absent from pg_stat_activity, it fails with 40001 instead of
// signalling other sessions or omitting rows.

#include "session/session.h"

namespace holdfast {

void record_sent_signal(Session& sender, const SignalMessage& message);
// Called before the unfinished step runs again.
void start_repeating_signals(Session& sender);
// Returns the next recorded signal, if this call repeats it.
[[nodiscard]] std::optional<SignalMessage> take_repeated_signal(Session& sender,
                                                                SessionId session_id,
                                                                sql::SessionSignal signal);
// Throws 40001 if a recorded signal has not been repeated.
void check_signals_repeated(const Session& sender);
// Called when the step has ended, with or without an error.
void forget_sent_signals(Session& sender);

}  // namespace holdfast
