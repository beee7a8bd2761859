#pragma once

#include <functional>

#include "io/system_event_loop.h"

namespace holdfast {

// Calls `on_signal` on the event loop for SIGTERM and SIGINT. Construct it before starting any
// thread, because threads inherit the signal mask that it sets.
class TerminationSignals final : private PolledDescriptor {
 public:
  TerminationSignals(SystemEventLoop& loop, std::function<void()> on_signal);

 private:
  void handle_events(std::uint32_t events) override;

  std::function<void()> on_signal_;
};

}  // namespace holdfast
