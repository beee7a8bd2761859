#include "failover/role_controller.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/versions.h"
#include "failover/record_change.h"
#include "failover/recovery.h"

namespace holdfast {
namespace {

std::optional<std::string> get_cause(const std::optional<MemberReplacement>& replacement) {
  return replacement ? std::optional(replacement->cause) : std::nullopt;
}

}  // namespace

RoleController::RoleController(NodeContext& context, ReplicaResources& resources,
                               PairRegister& pair_register, PeerMonitor& peers, RoleLog& role_log,
                               SwitchoverPolicy& switchover, AdmissionPolicy& admission,
                               const ControllerRequests& requests,
                               std::function<PeerStatus()> make_status)
    : context_(context),
      resources_(resources),
      register_(pair_register),
      peers_(peers),
      role_log_(role_log),
      switchover_(switchover),
      admission_(admission),
      requests_(requests),
      make_status_(std::move(make_status)),
      creation_time_(context.loop.get_time()),
      // Commits wait for an admission, whose steps must not queue behind a backlog of requests.
      task_(context.scheduler.start_task([this] { run_transitions(); }, TaskPriority::kHigh)) {}

bool RoleController::is_in_sync() const {
  const PrimaryStream* primary = resources_.get_primary();
  if (primary != nullptr ? !primary->are_commits_enabled() : !is_standby_) return false;
  const PartnerHealth health = detector_.get_partner_health();
  return !health.is_known_dead && health.silence < context_.timeouts.failure;
}

// A node whose write is stuck leaves the spares to its partner.
bool RoleController::is_seeking_candidate() const {
  return search_.is_active() &&
         (!proposal_start_time_ ||
          context_.clock.get_time_since(*proposal_start_time_) <
              context_.timeouts.failure + 2 * register_.get_ballot_duration());
}

bool RoleController::requests_takeover() const {
  if (configuration_.primary != context_.self || quorum_wait_epoch_ != register_.get_epoch())
    return false;
  return context_.disk.get_wait_time(context_.clock) > context_.timeouts.disk ||
         context_.clock.get_time_since(quorum_wait_start_time_) >=
             context_.timeouts.quorum_wait + 2 * register_.get_ballot_duration();
}

void RoleController::run_transitions() {
  while (true) {
    if (resources_.describe_log().condition == DataCondition::kClosed) {
      resources_.open_data();
      peers_.broadcast_status();
    }
    if (const auto* receiver = resources_.get_receiver(); receiver && receiver->is_rejected()) {
      resources_.stop_following();
      if (!is_mirror()) sleep_for_tick();
    }
    if (register_.get_epoch() != configuration_.epoch) cancel_search();
    configuration_ = register_.get_record();
    if (configuration_.site &&
        std::exchange(site_role_, configuration_.site->role) != configuration_.site->role)
      site_role_time_ = context_.loop.get_time();
    if (!configuration_.is_replica() && site_link_ != SiteLink::kNone)
      execute_transition(transition::LeaveOtherSite{});
    if (!search_.is_active()) transition_start_time_ = context_.loop.get_time();
    log_standby_change();
    detector_.update_probe(configuration_);
    const std::vector<PeerStatus> live_peers = peers_.get_live_statuses();
    admission_.observe_pair(configuration_, live_peers, search_.is_active());
    search_.observe_followers(make_admission_filter());
    switchover_.observe_pair(configuration_, make_status_(), live_peers,
                             get_cause(find_replacement(context_.self)));
    const Transition transition = requests_.policy(observe_node(), context_.timeouts);
    if (!is_one_of<transition::SeekCandidate, transition::TakeOver, transition::Evict>(
            transition)) {
      cancel_search();
    }
    std::visit([this](const auto& step) { this->execute_transition(step); }, transition);
    if (!is_one_of<transition::Remain, transition::SeekCandidate, transition::FollowOtherSite>(
            transition)) {
      peers_.broadcast_status();
    }
  }
}

Observation RoleController::observe_node() const {
  const LocalData* data = resources_.get_data();
  const StreamReceiver* receiver = resources_.get_receiver();
  std::vector<PeerStatus> live_peers = peers_.get_live_statuses();
  // A peer's status may arrive before the reply of its voter, which ends the confirmation.
  const auto was_confirmed = [this](const PeerStatus& peer) {
    return register_.was_confirmed(peer.member.node_name, peer.member.continuity_id);
  };
  return {.self = make_status_(),
          .quorum = register_.get_quorum_state(),
          .generation_witnesses = register_.list_generation_witnesses(),
          .is_recovery_confirmed =
              register_.are_disks_confirmed() && std::ranges::all_of(live_peers, was_confirmed),
          .is_witness_pending = requests_.is_witness_pending,
          .detached_member = register_.get_detached_member(),
          .voter_commit = register_.get_voter().get_last_commit(),
          .live_peers = std::move(live_peers),
          .uptime = context_.loop.get_time() - creation_time_,
          .site_role_duration = context_.loop.get_time() - site_role_time_,
          .is_drained = is_drained(),
          .disk_wait_time = data != nullptr ? data->get_disk_wait_time() : Duration{},
          .partner = detector_.get_partner_health(),
          .loss = detector_.get_partner_loss(),
          .search = search_.get_progress(make_admission_filter()),
          .source = receiver != nullptr ? std::optional(receiver->get_source()) : std::nullopt,
          .can_open_log = resources_.can_open_log(),
          .has_candidate = can_admit_follower(),
          .switchover_cause = switchover_.get_cause(),
          .replacement = find_replacement(configuration_.standby)};
}

CandidateSearch::Filter RoleController::make_admission_filter() const {
  return [this](const Member& member) {
    return !peers_.is_unreachable(member.node_name) &&
           admission_.may_admit(member, peers_.get_live_statuses());
  };
}

bool RoleController::can_admit_follower() const {
  const PrimaryStream* primary = resources_.get_primary();
  if (primary == nullptr || configuration_.primary != context_.self || configuration_.standby)
    return false;
  if (configuration_.candidate) return primary->has_reached_barrier(primary->get_epoch_start());
  return context_.loop.get_time() >= next_admission_time_ &&
         primary->find_candidate(make_admission_filter()) != nullptr;
}

// Only the primary decides, because only it knows which spare it could admit at once.
std::optional<MemberReplacement> RoleController::find_replacement(
    const std::optional<Member>& member) const {
  const PrimaryStream* primary = resources_.get_primary();
  if (primary == nullptr || !configuration_.standby ||
      context_.loop.get_time() < next_replacement_time_)
    return std::nullopt;
  const std::vector<PeerStatus> live_peers = peers_.get_live_statuses();
  const PeerStatus* standby = find_live_member(live_peers, *configuration_.standby);
  if (standby == nullptr) return std::nullopt;
  for (const PeerStatus& spare : live_peers) {
    const auto is_spare = [&](const Member& follower) { return follower == spare.member; };
    if (&spare == standby || spare.is_stopping || primary->find_candidate(is_spare) == nullptr)
      continue;
    if (spare.requests_demotion) continue;
    // A backoff keeps the roles from flapping, which does not justify commits of seconds.
    const bool is_in_backoff = !admission_.is_suitable(spare);
    const Duration slow_latency =
        is_in_backoff ? context_.timeouts.working_disk : context_.timeouts.slow_latency;
    if (auto replacement = select_replacement(make_status_(), *standby, spare, slow_latency);
        replacement && (replacement->is_member_slow || !is_in_backoff)) {
      return replacement->member == member ? replacement : std::nullopt;
    }
  }
  return std::nullopt;
}

// These two changes are made by the primary, so this node only learns of them.
void RoleController::log_standby_change() {
  const bool is_standby = configuration_.standby == context_.self;
  if (std::exchange(is_standby_, is_standby) == is_standby) return;
  if (configuration_.primary == context_.self) return;
  if (configuration_.is_replica())
    return role_log_.record_role(Role::kSpare, configuration_.epoch, "the pair became a replica");
  role_log_.record_role(is_standby ? Role::kStandby : Role::kSpare, configuration_.epoch,
                        fmt::format("{} by node {}", is_standby ? "admitted" : "evicted",
                                    configuration_.primary.node_name));
}

void RoleController::execute_transition(const transition::Remain& remain) {
  // This node's copy of the record may lag, and must not make an operator force a promotion.
  if (remain.operator_action == OperatorAction::kPromote && remain.activity != activity_ &&
      !make_status_().is_promotion_overdue) {
    // A member that lacks its partner gains nothing from a confirmation.
    if (!register_.check_quorum({}) &&
        !(register_.get_quorum_state() == QuorumState::kUnconfirmedMajority &&
          configuration_.has_member(context_.self.node_name))) {
      report_step(wait_for_quorum(register_.get_quorum_state()));
      load_state_if_requested();
      return;
    }
    if (register_.get_record().get_id() != configuration_.get_id()) return;
  }
  if (remain.mark && remain.activity != activity_) context_.record_mark(*remain.mark);
  report_step(remain);
  load_state_if_requested();
  context_.role_event.wait_for_notification();
}

void RoleController::load_state_if_requested() {
  if (context_.loop.get_time() < requests_.state_load_deadline &&
      resources_.describe_log().condition == DataCondition::kIntact) {
    resources_.load_state();
  }
}

void RoleController::execute_transition(const transition::SeekCandidate& seek) {
  if (!search_.is_active()) {
    if (!confirm_transition(seek)) return;
    if (seek.preferred_candidate) {
      admission_.prefer_candidate(*seek.preferred_candidate, context_.timeouts.failure);
    }
    start_search();
    return;
  }
  // Replies wait during a search, which a standby that works does not justify for long.
  if (const Observation observation = observe_node();
      observation.replacement && observation.search.duration >= context_.timeouts.failure) {
    next_replacement_time_ = context_.loop.get_time() + context_.timeouts.replacement_backoff;
    return;
  }
  context_.role_event.wait_for_notification();
}

void RoleController::execute_transition(const transition::TakeOver& take_over) {
  if (!confirm_transition(take_over)) return;
  context_.record_mark(CoverageMark::kTakeoverStarted);
  set_activity("taking over");
  const PartnerHealth health = detector_.get_partner_health();
  const bool is_silent = is_partner_lost(health, context_.timeouts) && !health.is_known_dead;
  const EpochKind kind = is_silent ? EpochKind::kTakeoverAfterSilence : EpochKind::kContinuation;
  const std::optional<Mirror> candidate = search_.find_candidate(make_admission_filter());
  proposal_start_time_ = context_.loop.get_time();
  // This stops the acknowledgements before anything else, and so fences the primary.
  const Position start_position = resources_.prepare_promotion();
  const LocalData& data = *resources_.get_data();
  const Lsn published_lsn =
      std::max(data.get_state()->get_published_lsn(), data.get_log().get_flush_marker());
  if (!start_epoch(start_position, published_lsn, kind, candidate)) return;
  context_.record_mark(CoverageMark::kTakeoverFinished);
  if (configuration_.candidate) context_.record_mark(CoverageMark::kCandidateTookOver);
  if (is_silent) start_silence_backoff(configuration_.primary);
  role_log_.record_role(
      Role::kPrimary, register_.get_epoch(),
      fmt::format("took over at {} in {:.1f} ms, because {}", format_position(start_position),
                  get_elapsed_milliseconds(), take_over.cause));
}

void RoleController::execute_transition(const transition::Evict& evict) {
  if (!confirm_transition(evict)) return;
  context_.record_mark(CoverageMark::kEvictionStarted);
  set_activity("evicting the standby");
  const std::optional<Mirror> candidate = search_.find_candidate(make_admission_filter());
  const Member& partner = *configuration_.get_mirror();
  if (!begin_replacement(partner) && detector_.has_lost_partner() &&
      !detector_.get_partner_health().is_known_dead) {
    start_silence_backoff(partner);
  }
  const Lsn published_lsn = resources_.get_primary()->disable_commits();
  // The sync has no timeout, so the standby takes over if it stalls.
  record_quorum_wait();
  proposal_start_time_ = context_.loop.get_time();
  const Position start_position = resources_.get_data()->get_log().sync_entries();
  if (!start_epoch(start_position, published_lsn, EpochKind::kContinuation, candidate)) return;
  context_.record_mark(CoverageMark::kEvictionFinished);
  context_.logger.info("epoch {}: evicted the standby in {:.1f} ms, because {}",
                       to_integer(register_.get_epoch()), get_elapsed_milliseconds(), evict.cause);
}

void RoleController::execute_transition(const transition::Admit&) {
  // Replies already wait for a candidate, so nothing is lost without a quorum.
  if (!configuration_.candidate && !confirm_transition(transition::Admit{})) return;
  context_.record_mark(CoverageMark::kAdmissionStarted);
  PrimaryStream& primary = *resources_.get_primary();
  if (configuration_.candidate) {
    record_quorum_wait();
    propose_admission(*configuration_.candidate, primary.get_epoch_start());
  } else if (const FollowerFeed* feed = primary.find_candidate(make_admission_filter())) {
    admit_follower(*feed);
  }
}

void RoleController::admit_follower(const FollowerFeed& feed) {
  PrimaryStream& primary = *resources_.get_primary();
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the feed may close meanwhile.
  const Member member = feed.get_follower();
  set_activity("admitting node " + member.node_name);
  const Position barrier = primary.begin_admission(feed);
  if (wait_for_barrier(barrier)) {
    propose_admission(member, barrier);
    return;
  }
  primary.cancel_admission();
  next_admission_time_ = context_.loop.get_time() + context_.timeouts.failure;
  context_.record_mark(CoverageMark::kAdmissionCancelled);
  context_.logger.warn("cancelled the admission of node {} after {:.1f} ms", member.node_name,
                       get_elapsed_milliseconds());
}

// Precondition: `member` is the mirror, and both nodes have synced `barrier`.
void RoleController::propose_admission(const Member& member, Position barrier) {
  if (!propose_roles(make_pair_configuration(configuration_, member, barrier))) return;
  resources_.get_primary()->enable_commits();
  context_.record_mark(CoverageMark::kAdmissionFinished);
  context_.logger.info("epoch {}: admitted node {} at {} in {:.1f} ms",
                       to_integer(register_.get_epoch()), member.node_name,
                       format_position(barrier), get_elapsed_milliseconds());
}

void RoleController::execute_transition(const transition::StepDown&) {
  context_.record_mark(CoverageMark::kPrimaryDeposed);
  role_log_.record_role(Role::kSpare, configuration_.epoch,
                        "deposed by node " + configuration_.primary.node_name);
  discard_state();
}

void RoleController::execute_transition(const transition::Stop& stop) {
  throw std::runtime_error(stop.cause);
}

// Returns whether a quorum answers and the same step is still due afterwards. A member that
// began a change without one would stop a pair that might have continued.
bool RoleController::confirm_transition(const Transition& step) {
  // A search starts with this check.
  const Duration max_age = search_.is_active() ? context_.timeouts.failure : context_.timeouts.tick;
  if (!is_offered_role() && !register_.check_quorum(max_age)) {
    report_step(wait_for_quorum(register_.get_quorum_state()));
    cancel_search();
    sleep_for_tick();
    return false;
  }
  return register_.get_epoch() == configuration_.epoch &&
         requests_.policy(observe_node(), context_.timeouts).index() == step.index();
}

void RoleController::start_search() {
  context_.record_mark(CoverageMark::kCandidateSearchStarted);
  set_activity("waiting for a spare to follow");
  search_.start_search();
  peers_.broadcast_status();
}

void RoleController::cancel_search() {
  if (!search_.is_active()) return;
  search_.cancel_search();
  peers_.broadcast_status();
}

// Makes this node the primary of the next epoch. Returns false if another node changed the record
// first.
bool RoleController::start_epoch(Position start_position, Lsn published_lsn, EpochKind kind,
                                 const std::optional<Mirror>& candidate) {
  // That record has settled the commits, and the candidate's log may lack the start of its epoch.
  if (configuration_.candidate) published_lsn = configuration_.published_lsn;
  Configuration next = make_single_member_configuration(configuration_, context_.self,
                                                        start_position, published_lsn);
  if (candidate) next.candidate = candidate->member;
  next.stream_version = kReplicationVersion;
  if (kind == EpochKind::kRecovery)
    next.epoch = choose_unused_epoch(configuration_, context_.random);
  if (kind == EpochKind::kRecovery &&
      !resources_.describe_log().contains_position(configuration_.start_position)) {
    next.voided_epoch = configuration_.epoch;
  }
  set_published_epoch(next, configuration_, resources_.describe_log());
  if (!proposal_start_time_) proposal_start_time_ = context_.loop.get_time();
  const bool is_chosen = propose_roles(next);
  proposal_start_time_.reset();
  search_.finish_search();
  if (!is_chosen) {
    context_.record_mark(CoverageMark::kProposalLost);
    context_.logger.info("the record changed before this node replaced epoch {}",
                         to_integer(configuration_.epoch));
    return false;
  }
  if (candidate) context_.record_mark(CoverageMark::kCandidateNamed);
  context_.forced_epoch = next.forced_epoch;
  resources_.start_epoch(register_.get_epoch(), kind, next.published_lsn, candidate);
  return true;
}

// Returns whether the voters chose the roles of `next`. Suspends until that is certain, however
// long it takes, because another node may complete an unanswered proposal.
bool RoleController::propose_roles(Configuration next) {
  // The follower may have joined since configuration_ was read.
  if (const std::optional<Member>& mirror = next.get_mirror();
      mirror && !next.has_data_node(mirror->node_name))
    next.voters.push_back({mirror->node_name, context_.peer_addresses.at(mirror->node_name)});
  register_.propose_records([&](const Configuration& current) -> std::optional<Configuration> {
    // An exiting primary may have recorded a commit that the log of a recovery lacks.
    if (current.epoch != configuration_.epoch || current.is_deleted ||
        (current.standby && next.start_position < current.start_position)) {
      return std::nullopt;
    }
    if (const QuorumState state = register_.get_quorum_state(); state != QuorumState::kReachable)
      report_step(wait_for_quorum(state));
    return rebase_role_change(next, current);
  });
  return register_.get_epoch() == next.epoch && register_.get_record().primary == context_.self;
}

// The wait counts until the epoch changes.
void RoleController::record_quorum_wait() {
  if (std::exchange(quorum_wait_epoch_, configuration_.epoch) != configuration_.epoch)
    quorum_wait_start_time_ = context_.loop.get_time();
}

void RoleController::start_silence_backoff(const Member& partner) {
  admission_.start_backoff(partner.node_name);
  detector_.record_silent_partner();
}

// Returns the replacement for which `member` is about to leave the pair, if there is one.
std::optional<MemberReplacement> RoleController::begin_replacement(const Member& member) {
  std::optional<MemberReplacement> replacement = find_replacement(member);
  if (!replacement) return std::nullopt;
  context_.record_mark(replacement->is_member_slow ? CoverageMark::kSlowMemberReplaced
                                                   : CoverageMark::kResignationAccepted);
  if (replacement->is_member_slow) admission_.start_backoff(member.node_name);
  return replacement;
}

// Returns false if the candidate fails or either disk stalls.
bool RoleController::wait_for_barrier(Position barrier) {
  const TimePoint start_time = context_.loop.get_time();
  while (!resources_.get_primary()->has_reached_barrier(barrier)) {
    const PartnerHealth health = detector_.get_partner_health();
    if (health.is_known_dead || health.silence > context_.timeouts.failure ||
        context_.clock.get_time_since(start_time) > context_.timeouts.disk) {
      return false;
    }
    context_.role_event.wait_for_notification();
  }
  return true;
}

// Freeing a large state blocks the loop, so the peers and the clients are told first.
void RoleController::discard_state() {
  resources_.end_incarnation();
  peers_.broadcast_status();
  context_.scheduler.sleep_for(std::chrono::milliseconds(1));
  resources_.close_data(DataCondition::kClosed);
}

void RoleController::report_step(const transition::Remain& remain) {
  if (remain.activity == activity_) return;
  activity_ = remain.activity;
  operator_action_ = remain.operator_action;
  const auto level = remain.is_waiting ? spdlog::level::info : spdlog::level::debug;
  context_.logger.log(operator_action_ != OperatorAction::kNone ? spdlog::level::err : level, "{}",
                      activity_);
}

void RoleController::sleep_for_tick() { context_.scheduler.sleep_for(context_.timeouts.tick); }

double RoleController::get_elapsed_milliseconds() const {
  return std::chrono::duration<double, std::milli>(context_.loop.get_time() -
                                                   transition_start_time_)
      .count();
}

}  // namespace holdfast
