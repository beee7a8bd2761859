#pragma once

#include <functional>

#include "io/system_event_loop.h"

namespace holdfast {

// Blocks SIGTERM and SIGINT in the calling thread, and so in the threads that it starts later.
void block_termination_signals();

enum class StopMode {
  kGraceful,   // The first SIGTERM.
  kImmediate,  // SIGINT, and any signal after the first.
};

// Calls `on_signal` on the event loop for SIGTERM and SIGINT. Construct it, or call
// block_termination_signals(), before starting any thread.
class TerminationSignals final : private PolledDescriptor {
 public:
  TerminationSignals(SystemEventLoop& loop, std::function<void(StopMode)> on_signal);

 private:
  void handle_events(std::uint32_t events) override;

  std::function<void(StopMode)> on_signal_;
  bool has_received_signal_ = false;
  std::uint32_t sender_id_ = 0;
  TimePoint signal_time_;
};

}  // namespace holdfast
