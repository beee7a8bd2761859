#include "failover/promotion_fence.h"

#include <algorithm>

#include "failover/recovery.h"
#include "replication/notice_signature.h"

namespace holdfast {
namespace {

// These are not options, because the replaced node and the promoted one must agree on them.
constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr Duration kReplyPeriod = std::chrono::milliseconds(2500);
constexpr Duration kPromotionDelay = std::chrono::seconds(3);
// From the inspection of a node until `promote` has written the record, or has given up.
constexpr Duration kMaxPromotionTime = std::chrono::minutes(2);
// Each request of a check may go to another member of the store.
constexpr int kRequestsPerCheck = 4;
constexpr Duration kRequestTimeout = kCheckInterval / kRequestsPerCheck;

static_assert(2 * kCheckInterval < kReplyPeriod && kReplyPeriod < kPromotionDelay);

}  // namespace

PromotionFence::PromotionFence(NodeContext& context, const ReplicaResources& resources,
                               ConfigurationTracker& tracker)
    : context_(context),
      resources_(resources),
      tracker_(tracker),
      attempt_deadline_(context.loop.get_time() + kReplyPeriod),
      task_(context.scheduler.start_task([this] { check_periodically(); }, TaskPriority::kHigh)),
      majority_task_(context.scheduler.start_task([this] { renew_lease_from_majority(); },
                                                  TaskPriority::kHigh)) {
  update_reply_deadline();
}

void PromotionFence::handle_tick(const PeerMonitor& peers) {
  renew_lease(peers);
  const Epoch forced_epoch = tracker_.get_forced_epoch();
  if (std::exchange(announced_epoch_, forced_epoch) != forced_epoch) {
    pending_end_time_ = context_.loop.get_time() + kPromotionDelay;
  }
  if (forced_epoch == Epoch{} || context_.notice_key.empty()) return;
  resources_.get_clients().set_last_promotion(
      sign_promotion_notice(context_.notice_key, tracker_.get_data_id(), forced_epoch));
}

void PromotionFence::record_inspection() {
  promotion_deadline_ = context_.loop.get_time() + kMaxPromotionTime;
}

bool PromotionFence::may_be_promoted() const {
  const std::optional<VersionedConfiguration>& latest = tracker_.get_latest();
  return promotion_deadline_ || !latest ||
         latest->configuration.promotion_node_name == context_.self.node_name;
}

bool PromotionFence::is_pending() const {
  return announced_epoch_ != tracker_.get_forced_epoch() ||
         context_.loop.get_time() < pending_end_time_;
}

Duration PromotionFence::get_remaining_lease() const {
  return std::max(own_lease_end_time_ - context_.loop.get_time(), Duration{});
}

// The status with an echo would have told of a promotion that its sender had heard of. The echoed
// time is on this node's clock, and precedes that status.
void PromotionFence::renew_lease(const PeerMonitor& peers) {
  if (!tracker_.get_latest() || is_replaced_primary()) return;
  const Configuration& record = tracker_.get_latest()->configuration;
  const std::vector<PeerStatus> live_peers = peers.get_live_statuses();
  std::optional<TimePoint> spare_end_time;
  for (const PeerAddress& peer : context_.options.peers) {
    if (record.has_member(peer.node_name)) continue;
    const std::optional<TimePoint> echo_time = peers.get_echo_time(peer.node_name);
    const PeerStatus* spare = find_node(live_peers, peer.node_name);
    const TimePoint end_time = echo_time && spare != nullptr && !spare->may_be_promoted
                                   ? *echo_time + kReplyPeriod
                                   : TimePoint{};
    spare_end_time = std::min(spare_end_time.value_or(end_time), end_time);
  }
  own_lease_end_time_ = std::max(own_lease_end_time_, spare_end_time.value_or(TimePoint{}));
  if (resources_.get_primary() != nullptr) {
    for (const PeerStatus& peer : live_peers) {
      const std::optional<TimePoint> echo_time = peers.get_echo_time(peer.member.node_name);
      if (peer.member != record.get_mirror() || !echo_time || peer.remaining_lease == Duration{})
        continue;
      relayed_lease_end_time_ =
          std::max(relayed_lease_end_time_, *echo_time + peer.remaining_lease);
    }
  }
  update_reply_deadline();
  const bool is_expired = resources_.get_primary() != nullptr &&
                          context_.loop.get_time() > context_.reply_deadline + kCheckInterval &&
                          context_.reply_deadline < attempt_deadline_;
  if (!std::exchange(is_lease_expired_, is_expired) && is_expired) {
    context_.logger.error(
        "holding all replies, because no member reads its record in etcd or reaches every spare");
  }
}

// The spare's machine may also have the store's leader, and be too slow for both. A promotion is in
// the log of one member of any majority, which applies it unless it loses its leader just then.
void PromotionFence::renew_lease_from_majority() {
  while (true) {
    context_.scheduler.sleep_for(kRequestTimeout);
    // A read that etcd answers leaves more.
    if (!has_spare() || get_remaining_lease() >= kReplyPeriod - kCheckInterval - kRequestTimeout ||
        !tracker_.get_latest() ||
        !tracker_.get_latest()->configuration.has_member(context_.self.node_name)) {
      continue;
    }
    const std::optional<TimePoint> request_time = tracker_.read_majority(kRequestTimeout);
    if (!request_time || is_replaced_primary()) continue;
    own_lease_end_time_ = std::max(own_lease_end_time_, *request_time + kReplyPeriod);
    update_reply_deadline();
  }
}

void PromotionFence::update_reply_deadline() {
  context_.reply_deadline =
      has_spare()
          ? std::min(attempt_deadline_, std::max(own_lease_end_time_, relayed_lease_end_time_))
          : attempt_deadline_;
}

void PromotionFence::check_periodically() {
  while (true) {
    const TimePoint start_time = context_.loop.get_time();
    std::optional<TimePoint> request_time = read_record();
    // After a pause of the process, the first answer may be that of a request from before it.
    if ((request_time || tracker_.is_record_absent()) && start_time >= attempt_deadline_) {
      request_time = read_record();
    }
    if (request_time && promotion_deadline_ && *request_time >= *promotion_deadline_)
      promotion_deadline_.reset();
    if (!is_replaced_primary()) {
      attempt_deadline_ = start_time + kReplyPeriod;
      if (request_time) {
        own_lease_end_time_ = std::max(own_lease_end_time_, *request_time + kReplyPeriod);
      }
      update_reply_deadline();
    }
    // A lease must not expire after an election has ended, or because an answer was late.
    const bool is_current =
        request_time ? *request_time >= start_time : tracker_.is_record_absent();
    const Duration interval = is_current ? kCheckInterval : kRequestTimeout;
    context_.scheduler.sleep_for(
        std::max(start_time + interval - context_.loop.get_time(), Duration{}));
  }
}

// Like ConfigurationTracker::read_record(). Takes at most kCheckInterval.
std::optional<TimePoint> PromotionFence::read_record() {
  for (int count = 0; count < kRequestsPerCheck; ++count) {
    const std::optional<TimePoint> request_time = tracker_.read_record(kRequestTimeout);
    if (request_time || tracker_.is_record_absent()) return request_time;
  }
  return std::nullopt;
}

bool PromotionFence::is_replaced_primary() const {
  if (resources_.get_primary() == nullptr) return false;
  const Configuration& record = tracker_.get_latest()->configuration;
  return record.primary != context_.self || tracker_.get_forced_epoch() > record.forced_epoch;
}

}  // namespace holdfast
