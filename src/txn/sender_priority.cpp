#include "txn/sender_priority.h"

#include "txn/slot_manager.h"

namespace holdfast {

bool has_lagging_sender(const TransactionManager& manager) {
  return manager.slots != nullptr && manager.slots->has_sender_priority();
}

void wait_for_lagging_senders(TransactionManager& manager) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(20);
  constexpr Duration kMaxWaitTime = std::chrono::seconds(1);
  if (!has_lagging_sender(manager)) return;
  EventLoop& loop = manager.scheduler.get_loop();
  for (const TimePoint deadline = loop.get_time() + kMaxWaitTime;
       has_lagging_sender(manager) && loop.get_time() < deadline;)
    manager.scheduler.sleep_for(kPollInterval);
}

}  // namespace holdfast
