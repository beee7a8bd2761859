#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "common/event_loop.h"

namespace holdfast {

class TlsStream;

// Computes the steps of one event loop's TLS handshakes in jobs, because each can take
// milliseconds. They run one at a time, so a burst of connections takes at most one further core.
class HandshakeQueue {
 public:
  struct Step {
    std::shared_ptr<TlsStream> stream;
    std::string ciphertext;
    std::function<void()> on_computed;  // Runs on the loop.
    // The first step of a client's connection waits for all other steps. That of another node does
    // not, because a takeover or a relay may need it while hundreds of clients connect.
    bool is_new_client = false;
  };

  explicit HandshakeQueue(EventLoop& loop) : loop_(loop) {}

  // Destroying `step` abandons it.
  void queue_step(const std::shared_ptr<Step>& step);
  [[nodiscard]] bool is_empty() const { return !is_running_; }

 private:
  void start_next_step();

  EventLoop& loop_;
  std::deque<std::weak_ptr<Step>> steps_;
  std::deque<std::weak_ptr<Step>> new_client_steps_;
  bool is_running_ = false;
};

}  // namespace holdfast
