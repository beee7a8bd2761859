#include "failover/admission_policy.h"

#include <algorithm>

#include "failover/role_policy.h"

namespace holdfast {
namespace {

constexpr Duration kMinBackoff = std::chrono::seconds(10);
constexpr Duration kMaxBackoff = std::chrono::minutes(10);
// A backoff that began this many of its durations ago is not doubled.
constexpr int kBackoffExpiryFactor = 6;

}  // namespace

void AdmissionPolicy::observe_pair(const Configuration& configuration,
                                   const std::vector<PeerStatus>& live_peers,
                                   bool is_seeking_candidate) {
  if (std::exchange(has_standby_, configuration.get_mirror() && !is_seeking_candidate)) {
    vacancy_time_ = context_.loop.get_time();
  }
  if (has_standby_) preference_end_time_ = {};
  const PeerStatus* primary = find_live_member(live_peers, configuration.primary);
  if (primary == nullptr) return;
  for (const AdmissionBackoff& backoff : primary->backoffs) {
    backoffs_by_node_name_[backoff.node_name] = {context_.loop.get_time() - backoff.elapsed_time,
                                                 backoff.duration};
  }
}

void AdmissionPolicy::start_backoff(const std::string& node_name) {
  const TimePoint now = context_.loop.get_time();
  std::erase_if(backoffs_by_node_name_, [&](const auto& entry) {
    return now - entry.second.start_time > kBackoffExpiryFactor * entry.second.duration;
  });
  Backoff& backoff = backoffs_by_node_name_[node_name];
  backoff = {now, std::clamp(2 * backoff.duration, kMinBackoff, kMaxBackoff)};
}

void AdmissionPolicy::prefer_candidate(const Member& member, Duration duration) {
  preferred_candidate_ = member;
  preference_end_time_ = context_.loop.get_time() + duration;
}

bool AdmissionPolicy::may_admit(const Member& member,
                                const std::vector<PeerStatus>& live_peers) const {
  const TimePoint now = context_.loop.get_time();
  const PeerStatus* status = find_live_member(live_peers, member);
  // A retired node, or a replaced one with the name of a peer, has no status and could not take
  // over.
  if (status == nullptr || status->is_stopping) return false;
  const PeerStatus* preferred = find_live_member(live_peers, preferred_candidate_);
  if (now < preference_end_time_ && preferred != nullptr && !preferred->is_stopping) {
    return member == preferred_candidate_;
  }
  return is_suitable(*status) || now - vacancy_time_ >= context_.timeouts.tick ||
         std::ranges::none_of(live_peers,
                              [&](const PeerStatus& peer) { return is_suitable(peer); });
}

bool AdmissionPolicy::is_suitable(const PeerStatus& spare) const {
  const auto entry = backoffs_by_node_name_.find(spare.member.node_name);
  return !spare.is_stopping && !spare.requests_demotion &&
         (entry == backoffs_by_node_name_.end() ||
          context_.loop.get_time() - entry->second.start_time >= entry->second.duration);
}

std::vector<AdmissionBackoff> AdmissionPolicy::list_backoffs() const {
  std::vector<AdmissionBackoff> backoffs;
  backoffs.reserve(backoffs_by_node_name_.size());
  for (const auto& [node_name, backoff] : backoffs_by_node_name_) {
    backoffs.push_back(
        {node_name, backoff.duration, context_.loop.get_time() - backoff.start_time});
  }
  return backoffs;
}

}  // namespace holdfast
