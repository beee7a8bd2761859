#include "failover/restart_tracker.h"

namespace holdfast {
namespace {

// A node can receive the sessions before its first write fails.
constexpr Duration kMinStableDuration = std::chrono::seconds(5);
// A restart that finds corrupt data has two incarnations.
constexpr int kMinLoopStartCount = 4;
// An incarnation that lasts longer may be copying or replaying much data.
constexpr Duration kMaxLoopInterval = std::chrono::seconds(30);

}  // namespace

void RestartTracker::record_status(const PeerStatus& status, TimePoint now) {
  NodeHistory& history =
      histories_.try_emplace(status.member.node_name, status.member, now, now).first->second;
  if (history.member != status.member) {
    history.member = status.member;
    history.start_time = now;
    ++history.start_count;
  }
  if (status.has_volatile_state && now - history.start_time >= kMinStableDuration) {
    history.stable_time = now;
    history.start_count = 0;
  }
}

Duration RestartTracker::get_loop_duration(const std::string& node_name, TimePoint now) const {
  const auto entry = histories_.find(node_name);
  if (entry == histories_.end()) return {};
  const NodeHistory& history = entry->second;
  const bool is_in_loop =
      history.start_count >= kMinLoopStartCount && now - history.start_time < kMaxLoopInterval;
  return is_in_loop ? now - history.stable_time : Duration{};
}

}  // namespace holdfast
