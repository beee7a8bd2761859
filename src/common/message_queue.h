#pragma once

#include <absl/functional/any_invocable.h>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <functional>
#include <vector>

#include "common/inline_function.h"
#include "common/latch.h"

namespace holdfast {

// Carries functions from one thread to another, in order and in batches. The receiver runs a whole
// batch in one callback of its event loop, so no task and no timer runs between its messages.
class MessageQueue {
 public:
  using Message = InlineFunction;
  using Poster = std::function<void(absl::AnyInvocable<void()>)>;

  // `post_callback` runs a callback on the receiver's event loop.
  explicit MessageQueue(Poster post_callback);
  ~MessageQueue() { inbox_->messages.clear(); }

  // Sender.

  void append_message(Message&& message) { open_batch_.push_back(std::move(message)); }
  void send_batch();

  // Receiver.

  // Runs the batches that were sent, without waiting for their callback.
  void run_sent_batches() { inbox_->run_messages(); }
  // No message runs afterwards. Must precede the destruction, which either thread may then do.
  void close() { inbox_->is_closed = true; }

 private:
  // Outlives the queue while a callback is posted. The count shares the latch's cache line.
  struct alignas(kFalseSharingSize) Inbox : boost::intrusive_ref_counter<Inbox> {
    void run_messages();

    Latch latch;
    std::vector<Message> messages;  // Guarded by `latch`.
    std::vector<Message> spare_batch;
    bool is_closed = false;
  };

  Poster post_callback_;
  std::vector<Message> open_batch_;
  boost::intrusive_ptr<Inbox> inbox_;
};

}  // namespace holdfast
