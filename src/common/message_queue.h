#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <memory>
#include <vector>

#include "common/latch.h"

namespace holdfast {

// Carries functions from one thread to another, in order and in batches. The receiver runs a whole
// batch in one callback of its event loop, so no task and no timer runs between its messages.
class MessageQueue {
 public:
  using Message = absl::AnyInvocable<void()>;
  using Poster = std::function<void(std::function<void()>)>;

  // `post_callback` runs a callback on the receiver's event loop.
  explicit MessageQueue(Poster post_callback);
  ~MessageQueue() { inbox_->messages.clear(); }

  // Sender.

  void append_message(Message message) { open_batch_.push_back(std::move(message)); }
  void prepend_message(Message message) {
    open_batch_.insert(open_batch_.begin(), std::move(message));
  }
  void send_batch();

  // Receiver.

  // Runs the batches that were sent, without waiting for their callback.
  void run_sent_batches() { inbox_->run_messages(); }
  // No message runs afterwards. Must precede the destruction, which either thread may then do.
  void close() { inbox_->is_closed = true; }

 private:
  // Outlives the queue while a callback is posted.
  struct alignas(kFalseSharingSize) Inbox {
    void run_messages();

    Latch latch;
    std::vector<Message> messages;  // Guarded by `latch`.
    std::vector<Message> spare_batch;
    bool is_closed = false;
  };

  Poster post_callback_;
  std::vector<Message> open_batch_;
  std::shared_ptr<Inbox> inbox_;
};

}  // namespace holdfast
