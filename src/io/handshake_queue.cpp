#include "io/handshake_queue.h"

#include <utility>

#include "io/tls_stream.h"

namespace holdfast {

void HandshakeQueue::queue_step(const std::shared_ptr<Step>& step) {
  (step->is_new_client ? new_client_steps_ : steps_).push_back(step);
  if (!is_running_) start_next_step();
}

void HandshakeQueue::start_next_step() {
  std::shared_ptr<Step> step;
  for (auto* queue : {&steps_, &new_client_steps_}) {
    for (; !step && !queue->empty(); queue->pop_front()) step = queue->front().lock();
  }
  is_running_ = step != nullptr;
  if (!step) return;
  loop_.start_job(
      [stream = step->stream, ciphertext = std::move(step->ciphertext)]() mutable {
        stream->compute_handshake_step(std::move(ciphertext));
      },
      [this, weak_step = std::weak_ptr(step)] {
        start_next_step();
        if (const std::shared_ptr<Step> computed_step = weak_step.lock())
          computed_step->on_computed();
      });
}

}  // namespace holdfast
