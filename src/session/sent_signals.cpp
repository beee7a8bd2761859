#include "session/sent_signals.h"

#include <fmt/core.h>

namespace holdfast {

void record_sent_signal(Session& sender, const SignalMessage& message) {
  sender.attachment.edit().sent_signals.push_back(message);
}

void start_repeating_signals(Session& sender) {
  sender.unrepeated_signal_count = sender.attachment->sent_signals.size();
}

bool take_repeated_signal(Session& sender, SessionId session_id, sql::SessionSignal signal) {
  if (sender.unrepeated_signal_count == 0) return false;
  const std::vector<SignalMessage>& messages = sender.attachment->sent_signals;
  const SignalMessage& expected = messages[messages.size() - sender.unrepeated_signal_count];
  if (expected.session_id != session_id || expected.signal != signal) return false;
  --sender.unrepeated_signal_count;
  return true;
}

void check_signals_repeated(const Session& sender) {
  if (sender.unrepeated_signal_count == 0) return;
  throw SqlException(
      {.sqlstate = sqlstate::kSerializationFailure,
       .message = "could not restart a statement that has cancelled or terminated sessions",
       .detail = fmt::format("It had sent {} signals, and now selects other sessions. No further "
                             "signal was sent.",
                             sender.attachment->sent_signals.size()),
       .hint = "Check pg_stat_activity before repeating the statement."});
}

void forget_sent_signals(Session& sender) {
  if (sender.attachment->sent_signals.empty()) return;
  sender.attachment.edit().sent_signals = std::vector<SignalMessage>();
  sender.unrepeated_signal_count = 0;
}

}  // namespace holdfast
