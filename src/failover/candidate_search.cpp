#include "failover/candidate_search.h"

#include <algorithm>

namespace holdfast {

void CandidateSearch::start_search() {
  if (start_time_) return;
  start_time_ = context_.loop.get_time();
  resources_.get_source()->set_mirror_frozen(true);
}

void CandidateSearch::cancel_search() {
  if (!std::exchange(start_time_, std::nullopt)) return;
  resources_.get_source()->set_mirror_frozen(false);
}

void CandidateSearch::observe_followers(const Filter& is_eligible) {
  // Frames that have not arrived may be the fault of this node's link.
  const auto is_following = [&](const auto& entry) {
    const FollowerFeed& feed = *entry.second;
    const Acknowledgement& progress = feed.get_progress();
    return is_responsive(feed) && is_eligible(feed.get_follower()) &&
           (progress.received_lsn >= get_required_lsn() || progress.is_congested ||
            !feed.is_live());
  };
  if (!start_time_ || std::ranges::none_of(resources_.get_source()->get_feeds(), is_following)) {
    follower_start_time_.reset();
  } else if (!follower_start_time_) {
    follower_start_time_ = context_.loop.get_time();
  }
}

SearchProgress CandidateSearch::get_progress(const Filter& is_eligible) const {
  if (!start_time_) return {};
  SearchProgress progress{.duration = context_.clock.get_time_since(*start_time_),
                          .has_candidate = find_candidate(is_eligible).has_value()};
  if (follower_start_time_)
    progress.follower_duration = context_.clock.get_time_since(*follower_start_time_);
  return progress;
}

std::optional<Mirror> CandidateSearch::find_candidate(const Filter& is_eligible) const {
  if (!start_time_) return std::nullopt;
  const Lsn required_lsn = get_required_lsn();
  for (const auto& [node_name, feed] : resources_.get_source()->get_feeds()) {
    const Acknowledgement& progress = feed->get_progress();
    // A follower that cannot apply its backlog would throttle the primary. Nor is its report of the
    // volatile state final, because the start of an epoch may discard that.
    if (feed->is_live() && progress.has_volatile_state && progress.applied_lsn >= required_lsn &&
        is_responsive(*feed) && progress.disk_wait_time < context_.timeouts.candidate_disk &&
        is_eligible(feed->get_follower())) {
      return Mirror{feed->get_follower(), progress};
    }
  }
  return std::nullopt;
}

Lsn CandidateSearch::get_required_lsn() const {
  const std::optional<Mirror>& mirror = resources_.get_source()->get_mirror();
  return mirror ? mirror->progress.received_lsn : resources_.get_data()->get_log().get_end_lsn();
}

bool CandidateSearch::is_responsive(const FollowerFeed& feed) const {
  return feed.is_open() && !feed.is_mirror() &&
         context_.loop.get_time() - feed.get_progress().echoed_send_time <
             context_.timeouts.late_message;
}

}  // namespace holdfast
