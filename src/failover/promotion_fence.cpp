#include "failover/promotion_fence.h"

#include <algorithm>

namespace holdfast {
namespace {

// These are not options, because the replaced node and the promoted one must agree on them.
constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr Duration kReplyPeriod = std::chrono::milliseconds(2500);
constexpr Duration kPromotionDelay = std::chrono::seconds(3);
// Each request of a check may go to another member of the store.
constexpr int kRequestsPerCheck = 4;

static_assert(2 * kCheckInterval < kReplyPeriod && kReplyPeriod < kPromotionDelay);

}  // namespace

PromotionFence::PromotionFence(NodeContext& context, const ReplicaResources& resources,
                               ConfigurationTracker& tracker)
    : context_(context),
      resources_(resources),
      tracker_(tracker),
      task_(context.scheduler.start_task([this] { check_periodically(); }, TaskPriority::kHigh)) {
  context.reply_deadline = context.loop.get_time() + kReplyPeriod;
}

void PromotionFence::handle_tick() {
  const Epoch forced_epoch = tracker_.get_forced_epoch();
  if (std::exchange(announced_epoch_, forced_epoch) == forced_epoch) return;
  pending_end_time_ = context_.loop.get_time() + kPromotionDelay;
  resources_.get_clients().set_last_promotion({to_integer(tracker_.get_data_id()), forced_epoch});
}

bool PromotionFence::is_pending() const {
  return announced_epoch_ != tracker_.get_forced_epoch() ||
         context_.loop.get_time() < pending_end_time_;
}

void PromotionFence::check_periodically() {
  while (true) {
    const TimePoint start_time = context_.loop.get_time();
    // After a pause of the process, the first answer may be that of a request from before it.
    if (read_record() && start_time >= context_.reply_deadline) read_record();
    if (!is_replaced_primary()) context_.reply_deadline = start_time + kReplyPeriod;
    context_.scheduler.sleep_for(
        std::max(start_time + kCheckInterval - context_.loop.get_time(), Duration{}));
  }
}

// Returns whether the store answered. Takes at most kCheckInterval.
bool PromotionFence::read_record() {
  for (int count = 0; count < kRequestsPerCheck; ++count) {
    if (tracker_.read_record(kCheckInterval / kRequestsPerCheck)) return true;
  }
  return false;
}

bool PromotionFence::is_replaced_primary() const {
  if (resources_.get_primary() == nullptr) return false;
  const Configuration& record = tracker_.get_latest()->configuration;
  return record.primary != context_.self || tracker_.get_forced_epoch() > record.forced_epoch;
}

}  // namespace holdfast
