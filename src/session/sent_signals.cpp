#include "session/sent_signals.h"

#include <fmt/core.h>

namespace holdfast {

void record_sent_signal(Session& sender, const SignalMessage& message) {
  sender.sent_signals.edit(sender.sent_signals.get_slots().size()) = message;
}

void start_repeating_signals(Session& sender) {
  sender.unrepeated_signal_count = sender.sent_signals.get_slots().size();
}

std::optional<SignalMessage> take_repeated_signal(Session& sender, SessionId session_id,
                                                  sql::SessionSignal signal) {
  if (sender.unrepeated_signal_count == 0) return std::nullopt;
  const SignalMessage& expected = *sender.sent_signals.find(sender.sent_signals.get_slots().size() -
                                                            sender.unrepeated_signal_count);
  if (expected.session_id != session_id || expected.signal != signal) return std::nullopt;
  --sender.unrepeated_signal_count;
  return expected;
}

void check_signals_repeated(const Session& sender) {
  if (sender.unrepeated_signal_count == 0) return;
  throw SqlException(
      {.sqlstate = sqlstate::kSerializationFailure,
       .message = "could not restart a statement that has cancelled or terminated sessions",
       .detail = fmt::format("It had sent {} signals, and now selects other sessions. No further "
                             "signal was sent.",
                             sender.sent_signals.get_slots().size()),
       .hint = "Check pg_stat_activity before repeating the statement."});
}

void forget_sent_signals(Session& sender) {
  if (sender.sent_signals.get_slots().empty()) return;
  sender.sent_signals.erase_from(0);
  sender.unrepeated_signal_count = 0;
}

}  // namespace holdfast
