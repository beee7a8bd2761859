#pragma once

#include <functional>
#include <optional>

#include "failover/replica_resources.h"
#include "failover/role_policy.h"

namespace holdfast {

// The search of a member for a candidate: a follower that could take over from it, and that the
// record of the next epoch therefore names (journal/bugs/only-member-window.md).
//
// A candidate has every frame on which a reply may depend. Those are the frames of a standby's log,
// or on a primary the frames that its partner has acknowledged. So that they stay the same, a
// primary ignores later acknowledgements during the search, and a standby must stop following in
// the step in which it chooses the candidate.
class CandidateSearch {
 public:
  using Filter = std::function<bool(const Member&)>;

  CandidateSearch(NodeContext& context, ReplicaResources& resources)
      : context_(context), resources_(resources) {}

  // Has no effect during a search.
  void start_search();
  // Precondition: no attempt was made to write a record that names a candidate of this search.
  void cancel_search();
  // Ends the search after such an attempt. Acknowledgements of the former partner stay ignored.
  void finish_search() { start_time_.reset(); }

  // Call before each decision that depends on SearchProgress::follower_duration.
  void observe_followers(const Filter& is_eligible);

  [[nodiscard]] bool is_active() const { return start_time_.has_value(); }
  [[nodiscard]] SearchProgress get_progress(const Filter& is_eligible) const;
  // Returns nothing unless a search is active.
  [[nodiscard]] std::optional<Mirror> find_candidate(const Filter& is_eligible) const;

 private:
  [[nodiscard]] Lsn get_required_lsn() const;
  [[nodiscard]] bool is_responsive(const FollowerFeed& feed) const;

  NodeContext& context_;
  ReplicaResources& resources_;
  std::optional<TimePoint> start_time_;
  std::optional<TimePoint> follower_start_time_;
};

}  // namespace holdfast
