#include "common/message_queue.h"

#include <algorithm>
#include <mutex>

#include "common/prefetch.h"

namespace holdfast {

MessageQueue::MessageQueue(Poster post_callback)
    : post_callback_(std::move(post_callback)), inbox_(new Inbox) {}

void MessageQueue::send_batch() {
  if (open_batch_.empty()) return;
  std::unique_lock lock(inbox_->latch);
  if (inbox_->messages.empty()) {
    inbox_->messages.swap(open_batch_);
    lock.unlock();
    post_callback_([inbox = inbox_] { inbox->run_messages(); });
  } else {
    std::ranges::move(open_batch_, std::back_inserter(inbox_->messages));
    open_batch_.clear();
  }
}

void MessageQueue::Inbox::run_messages() {
  if (is_closed) return;
  std::vector<Message> batch = std::move(spare_batch);
  {
    const std::lock_guard lock(latch);
    batch.swap(messages);
  }
  // The processor's own prefetching takes over after the first few.
  constexpr std::size_t kMaxPrefetchedCount = 16;
  prefetch_memory(batch.data(), std::min(batch.size(), kMaxPrefetchedCount) * sizeof(Message));
  for (Message& message : batch) message();
  batch.clear();
  spare_batch = std::move(batch);
}

}  // namespace holdfast
