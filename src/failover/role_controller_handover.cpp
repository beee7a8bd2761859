// The steps of RoleController in which a working primary gives up its role.

#include <fmt/core.h>

#include "failover/role_controller.h"

namespace holdfast {

// The standby's takeover is the same as after a crash, so it needs no safety argument of its own.
// If it does not happen, this node takes the role back with a proposal of its own.
void RoleController::execute_transition(const transition::HandOver& hand_over) {
  // An operator's request ends with its first failure, so it gets a second check.
  bool is_confirmed = confirm_transition(hand_over);
  if (!is_confirmed && switchover_.is_requested()) is_confirmed = confirm_transition(hand_over);
  if (!is_confirmed) {
    switchover_.record_failure("the standby or a quorum of the voters did not answer");
    return;
  }
  const std::string standby_name = configuration_.standby->node_name;
  context_.record_mark(CoverageMark::kHandoverStarted);
  set_activity("handing over to node " + standby_name);
  HandoverOffer offer{
      .epoch = configuration_.epoch,
      .cause = hand_over.cause,
      .has_no_candidate = switchover_.is_stopping() && !has_possible_candidate(observe_node())};
  if (const auto replacement = begin_replacement(context_.self))
    offer.successor = replacement->successor;
  resources_.demote_primary();
  if (!offer_handover(offer) && reclaim_role()) {
    context_.record_mark(CoverageMark::kHandoverAbandoned);
    switchover_.record_failure(fmt::format("node {} did not take over", standby_name));
    return;
  }
  resources_.get_source()->set_mirror(nullptr);
  context_.record_mark(CoverageMark::kHandoverFinished);
  switchover_.record_success();
  role_log_.record_role(Role::kSpare, register_.get_epoch(),
                        fmt::format("handed over to node {} in {:.1f} ms, because {}", standby_name,
                                    get_elapsed_milliseconds(), hand_over.cause));
}

// Returns whether the epoch has ended. The offer waits until the standby has the last frame, so
// that this node's log is a prefix of the next primary's and its state stays usable.
bool RoleController::offer_handover(const HandoverOffer& offer) {
  StreamSource& source = *resources_.get_source();
  const Member standby = *configuration_.standby;
  const auto has_epoch_ended = [&] { return register_.get_epoch() > configuration_.epoch; };
  const auto wait_until = [&](Duration timeout, const auto& is_done) {
    const TimePoint start_time = context_.loop.get_time();
    context_.role_event.wait_until([&] {
      if (is_done() || has_epoch_ended() || peers_.is_known_dead(standby)) return true;
      const Duration elapsed_time = context_.clock.get_time_since(start_time);
      // Otherwise a primary that loses packets would keep its role through each failed handover.
      if (detector_.get_link_rating(standby.node_name) == LinkRating::kWorse)
        return elapsed_time > timeout + context_.timeouts.suspect_member_delay;
      // A standby that has lost this node would take over alone, unless this node is first.
      return elapsed_time > timeout ||
             is_partner_lost(detector_.get_partner_health(), context_.timeouts);
    });
    return is_done();
  };

  const bool is_drained = wait_until(context_.timeouts.failure, [&] {
    return source.get_mirror()->progress.received_lsn ==
           resources_.get_data()->get_log().get_end_lsn();
  });
  if (!is_drained) return has_epoch_ended();
  resources_.start_following(standby);
  switchover_.set_offer(offer);
  peers_.broadcast_status();
  return wait_until(context_.timeouts.handover + 2 * register_.get_ballot_duration(),
                    has_epoch_ended);
}

// Returns whether this node is the primary again after a handover that the standby did not accept.
// Either node may be the faulty one. So a spare replaces the standby, or else the standby stays as
// the candidate, and only the usual eviction can leave this node alone.
bool RoleController::reclaim_role() {
  const Member standby = *configuration_.standby;
  if (has_possible_candidate(observe_node())) {
    start_search();
    admission_.observe_pair(configuration_, peers_.get_live_statuses(), true);
    context_.role_event.wait_until([&] {
      const SearchProgress progress = search_.get_progress(make_admission_filter());
      return register_.get_epoch() > configuration_.epoch || progress.has_candidate ||
             progress.duration >= context_.timeouts.failure;
    });
  }
  if (register_.get_epoch() > configuration_.epoch) return false;
  const Mirror candidate = search_.find_candidate(make_admission_filter())
                               .value_or(*resources_.get_source()->get_mirror());
  record_quorum_wait();
  proposal_start_time_ = context_.loop.get_time();
  const Lsn published_lsn = resources_.get_data()->get_state()->get_published_lsn();
  if (start_epoch(resources_.prepare_promotion(), published_lsn, EpochKind::kContinuation,
                  candidate)) {
    return true;
  }
  if (register_.get_record().get_mirror() == context_.self) {
    resources_.start_following(standby);
  }
  return false;
}

// The primary has just reached a quorum, and continues if this node does not.
bool RoleController::is_offered_role() const {
  const std::vector<PeerStatus> live_peers = peers_.get_live_statuses();
  const PeerStatus* primary = find_live_member(live_peers, configuration_.primary);
  return primary != nullptr && primary->handover &&
         primary->handover->epoch == configuration_.epoch;
}

}  // namespace holdfast
