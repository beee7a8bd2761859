#include "failover/role_controller.h"

#include <fmt/core.h>

#include <algorithm>

#include "failover/link_comparison.h"
#include "failover/recovery.h"

namespace holdfast {
namespace {

// Multiples of failure_timeout.
constexpr int kSuspicionFactor = 40;
constexpr int kReplacementRetryFactor = 40;

// More than the interval of the periodic probes.
constexpr Duration kMaxProbeAge = std::chrono::seconds(3);

std::optional<std::string> get_cause(const std::optional<MemberReplacement>& replacement) {
  return replacement ? std::optional(replacement->cause) : std::nullopt;
}

template <typename... Steps>
bool is_one_of(const Transition& transition) {
  return (std::holds_alternative<Steps>(transition) || ...);
}

}  // namespace

RoleController::RoleController(NodeContext& context, ReplicaResources& resources,
                               ConfigurationTracker& tracker, PeerMonitor& peers, RoleLog& role_log,
                               SwitchoverPolicy& switchover, AdmissionPolicy& admission,
                               const PromotionFence& fence, std::function<PeerStatus()> make_status)
    : context_(context),
      resources_(resources),
      tracker_(tracker),
      peers_(peers),
      role_log_(role_log),
      switchover_(switchover),
      admission_(admission),
      fence_(fence),
      make_status_(std::move(make_status)),
      creation_time_(context.loop.get_time()),
      // Commits wait for an admission, whose steps must not queue behind a backlog of requests.
      task_(context.scheduler.start_task([this] { run_transitions(); }, TaskPriority::kHigh)) {}

bool RoleController::is_in_sync() const {
  const PrimaryStream* primary = resources_.get_primary();
  if (primary != nullptr ? !primary->are_commits_enabled() : !is_standby_) return false;
  const PartnerHealth health = observe_partner();
  return !health.is_known_dead && health.silence < context_.options.failure_timeout;
}

// A node whose write is stuck leaves the spares to its partner.
bool RoleController::is_seeking_candidate() const {
  return search_.is_active() &&
         (!write_start_time_ || context_.clock.get_time_since(*write_start_time_) <
                                    context_.options.failure_timeout + 2 * tracker_.get_latency());
}

bool RoleController::requests_takeover() const {
  return configuration_.primary == context_.self && store_wait_epoch_ == tracker_.get_epoch() &&
         context_.loop.get_time() < store_wait_end_time_ &&
         context_.clock.get_time_since(store_wait_start_time_) >=
             kStoreWaitFactor * context_.options.failure_timeout + 2 * tracker_.get_latency();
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
    if (tracker_.get_epoch() != configuration_.epoch) cancel_search();
    if (tracker_.get_latest()) configuration_ = tracker_.get_latest()->configuration;
    if (!search_.is_active()) transition_start_time_ = context_.loop.get_time();
    log_standby_change();
    update_probe();
    const std::vector<PeerStatus> live_peers = peers_.get_live_statuses();
    admission_.observe_pair(configuration_, live_peers, search_.is_active());
    switchover_.observe_pair(configuration_, make_status_(), live_peers,
                             get_cause(find_replacement(context_.self)));
    const Transition transition = select_transition(observe_node(), get_timeouts());
    if (!is_one_of<transition::SeekCandidate, transition::TakeOver, transition::Evict>(
            transition)) {
      cancel_search();
    }
    std::visit([this](const auto& step) { this->execute_transition(step); }, transition);
    if (!is_one_of<transition::Remain, transition::SeekCandidate>(transition)) {
      peers_.broadcast_status();
    }
  }
}

Observation RoleController::observe_node() const {
  const LocalData* data = resources_.get_data();
  const StreamReceiver* receiver = resources_.get_receiver();
  return {.self = make_status_(),
          .has_store_answered = tracker_.has_answer(),
          .live_peers = peers_.get_live_statuses(),
          .configured_peer_count = context_.options.peers.size(),
          .uptime = context_.loop.get_time() - creation_time_,
          .disk_wait_time = data != nullptr ? data->get_disk_wait_time() : Duration{},
          .partner = observe_partner(),
          .loss = observe_loss(),
          .search = search_.get_progress(make_admission_filter()),
          .source = receiver != nullptr ? std::optional(receiver->get_source()) : std::nullopt,
          .can_open_log = resources_.can_open_log(),
          .is_fence_pending = fence_.is_pending(),
          .has_candidate = can_admit_follower(),
          .switchover_cause = switchover_.get_cause(),
          .replacement = find_replacement(configuration_.standby)};
}

// A working stream outranks evidence of death, which may be about an earlier process.
PartnerHealth RoleController::observe_partner() const {
  const auto observe_member = [&](const Member& member, bool is_connected, Duration silence,
                                  Duration reported_silence) {
    // Congestion also delays echoes. If the partner's stream shows that it still receives, only a
    // lasting delay counts (journal/separate-machines.md).
    const Duration timeout = context_.options.failure_timeout;
    const Duration grace_period =
        is_connected && reported_silence < timeout / 2 ? 3 * timeout : Duration{};
    const bool is_known_dead = !is_connected && peers_.is_known_dead(member);
    // The stream may be stuck in one direction only, while the statuses pass. A silence that this
    // node's own pause has caused does not count.
    const bool is_unheard = context_.clock.get_time_since(context_.loop.get_time() -
                                                          reported_silence) >= timeout * 7 / 5;
    // Congestion makes the echoes old, but a retransmission timeout stops them.
    const bool is_lossy = peers_.have_echoes_stopped(member.node_name) &&
                          has_better_link(context_, peers_, member.node_name);
    return PartnerHealth{.is_known_dead = is_known_dead,
                         .has_restarted = is_known_dead && peers_.has_restarted(member),
                         .is_unreachable = is_unheard || is_lossy ||
                                           peers_.is_unreachable(member.node_name, grace_period),
                         .silence = silence,
                         .reported_silence = reported_silence};
  };
  if (const StreamReceiver* receiver = resources_.get_receiver()) {
    return observe_member(receiver->get_source(), receiver->is_established(),
                          receiver->get_silence(), receiver->get_reported_silence());
  }
  const StreamSource* source = resources_.get_source();
  if (source == nullptr || !source->get_mirror()) return {.is_known_dead = true};
  const Mirror& mirror = *source->get_mirror();
  PartnerHealth health =
      observe_member(mirror.member, source->is_mirror_connected(), source->get_mirror_silence(),
                     mirror.progress.source_silence);
  health.disk_wait_time = mirror.progress.disk_wait_time;
  return health;
}

PartnerLoss RoleController::observe_loss() const {
  if (!probe_) return {};
  // The count includes every client with slow heartbeats, although it may be cut off.
  const auto count_clients = [&](Duration max_silence) {
    return resources_.get_clients().count_heard_clients([&](TimePoint receive_time) {
      return context_.clock.get_time_since(receive_time) < max_silence;
    });
  };
  const PeerStatus* partner = peers_.find_last_status(probe_->get_partner().node_name);
  return {.duration = probe_->get_duration(),
          .has_reached_spare = probe_->has_reached_spare(),
          .has_synced_disk = probe_->has_synced_disk(),
          .hears_client = count_clients(context_.options.failure_timeout / 2) > count_clients({}),
          .client_count = count_clients(context_.options.failure_timeout * 3 / 4),
          .partner_client_count = partner != nullptr ? partner->heard_client_count : 0,
          .has_pool = !context_.options.pool_addresses.empty(),
          .is_repeated = context_.loop.get_time() < suspicion_end_time_,
          .link_rating = rate_own_link(context_, peers_, probe_->get_partner().node_name)};
}

void RoleController::update_probe() {
  std::optional<Member> partner;
  if (configuration_.primary == context_.self) partner = configuration_.get_mirror();
  if (is_mirror()) partner = configuration_.primary;
  if (!partner || !is_partner_lost(observe_partner(), get_timeouts())) {
    probe_.reset();
  } else if (!probe_ || probe_->get_partner() != *partner) {
    probe_.emplace(context_, peers_, *partner);
  }
}

Timeouts RoleController::get_timeouts() const {
  return {context_.options.failure_timeout, context_.options.disk_timeout};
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
    // The spare's backoff does not apply, because it can outlast the sessions of those clients.
    if (switchover_.is_closer_to_clients(spare.member)) {
      if (member != standby->member) return std::nullopt;
      // The backoff keeps a spare host from resigning to the former standby before its handover.
      return MemberReplacement{standby->member, spare.member,
                               fmt::format("node {} hears more clients", spare.member.node_name),
                               true};
    }
    if (!admission_.is_suitable(spare)) continue;
    if (auto replacement = select_replacement(make_status_(), *standby, spare,
                                              context_.options.failure_timeout / 10)) {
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
  role_log_.record_role(is_standby ? Role::kStandby : Role::kSpare, configuration_.epoch,
                        fmt::format("{} by node {}", is_standby ? "admitted" : "evicted",
                                    configuration_.primary.node_name));
}

void RoleController::execute_transition(const transition::Remain& remain) {
  // This node's copy of the record may lag, and must not make an operator force a promotion.
  if (remain.needs_operator && remain.activity != activity_) {
    const Epoch epoch = tracker_.get_epoch();
    if (!tracker_.read_record(context_.options.store_timeout) && !tracker_.is_record_absent()) {
      set_activity("waiting for the configuration store", spdlog::level::warn);
      return sleep_for_tick();
    }
    if (tracker_.get_epoch() != epoch) return;
  }
  // A spare that loses its primary may have been admitted without hearing of it.
  const PartnerHealth health = observe_partner();
  const bool has_lost_source =
      resources_.get_receiver() != nullptr &&
      (health.is_known_dead || health.silence > context_.options.failure_timeout / 2);
  // Frequent answers also show that the store has not been restored meanwhile.
  tracker_.set_polling(remain.needs_polling || has_lost_source || probe_.has_value());
  if (remain.mark && remain.activity != activity_) context_.record_mark(*remain.mark);
  set_activity(remain.activity, remain.needs_operator  ? spdlog::level::err
                                : remain.needs_polling ? spdlog::level::info
                                                       : spdlog::level::debug);
  context_.role_event.wait_for_notification();
}

void RoleController::execute_transition(const transition::SeekCandidate& seek) {
  if (!search_.is_active()) {
    if (!confirm_transition(seek)) return;
    if (seek.preferred_candidate) {
      admission_.prefer_candidate(*seek.preferred_candidate, context_.options.failure_timeout);
    }
    start_search();
    return;
  }
  // Replies wait during a search, which a standby that works does not justify for long.
  if (const Observation observation = observe_node();
      observation.replacement && observation.search.duration >= context_.options.failure_timeout) {
    next_replacement_time_ =
        context_.loop.get_time() + kReplacementRetryFactor * context_.options.failure_timeout;
    return;
  }
  tracker_.set_polling(true);
  context_.role_event.wait_for_notification();
}

void RoleController::execute_transition(const transition::TakeOver& take_over) {
  if (!confirm_transition(take_over)) return;
  context_.record_mark(CoverageMark::kTakeoverStarted);
  set_activity("taking over");
  const PartnerHealth health = observe_partner();
  const bool is_silent = is_partner_lost(health, get_timeouts()) && !health.is_known_dead;
  const EpochKind kind = is_silent ? EpochKind::kTakeoverAfterSilence : EpochKind::kContinuation;
  const std::optional<Mirror> candidate = search_.find_candidate(make_admission_filter());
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
      Role::kPrimary, tracker_.get_epoch(),
      fmt::format("took over at {} in {:.1f} ms, because {}", format_position(start_position),
                  get_elapsed_milliseconds(), take_over.cause));
}

void RoleController::execute_transition(const transition::Evict& evict) {
  if (!confirm_transition(evict)) return;
  context_.record_mark(CoverageMark::kEvictionStarted);
  set_activity("evicting the standby");
  const std::optional<Mirror> candidate = search_.find_candidate(make_admission_filter());
  const Member& partner = *configuration_.get_mirror();
  if (!begin_replacement(partner) && probe_ && !observe_partner().is_known_dead) {
    start_silence_backoff(partner);
  }
  const Lsn published_lsn = resources_.get_primary()->disable_commits();
  const Position start_position = resources_.get_data()->get_log().sync_entries();
  record_store_wait();
  if (!start_epoch(start_position, published_lsn, EpochKind::kContinuation, candidate)) return;
  context_.record_mark(CoverageMark::kEvictionFinished);
  context_.logger.info("epoch {}: evicted the standby in {:.1f} ms, because {}",
                       to_integer(tracker_.get_epoch()), get_elapsed_milliseconds(), evict.cause);
}

void RoleController::execute_transition(const transition::Admit&) {
  // Replies already wait for a candidate, so nothing is lost if the store is unavailable.
  if (!configuration_.candidate && !confirm_transition(transition::Admit{})) return;
  context_.record_mark(CoverageMark::kAdmissionStarted);
  PrimaryStream& primary = *resources_.get_primary();
  if (configuration_.candidate) {
    record_store_wait();
    write_admission(*configuration_.candidate, primary.get_epoch_start());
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
    write_admission(member, barrier);
    return;
  }
  primary.cancel_admission();
  next_admission_time_ = context_.loop.get_time() + context_.options.failure_timeout;
  context_.record_mark(CoverageMark::kAdmissionCancelled);
  context_.logger.warn("cancelled the admission of node {} after {:.1f} ms", member.node_name,
                       get_elapsed_milliseconds());
}

// Precondition: `member` is the mirror, and both nodes have synced `barrier`.
void RoleController::write_admission(const Member& member, Position barrier) {
  if (!tracker_.write_configuration(make_pair_configuration(configuration_, member, barrier),
                                    configuration_.epoch))
    return;
  resources_.get_primary()->enable_commits();
  context_.record_mark(CoverageMark::kAdmissionFinished);
  context_.logger.info("epoch {}: admitted node {} at {} in {:.1f} ms",
                       to_integer(tracker_.get_epoch()), member.node_name, format_position(barrier),
                       get_elapsed_milliseconds());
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

// A check of a slow store costs as much as the write, and a pair with a dead member cannot continue
// without that write anyway.
bool RoleController::may_skip_store_check() const {
  const Duration latency = tracker_.get_last_latency();
  return is_offered_role() || (probe_ && observe_partner().is_known_dead &&
                               latency >= context_.options.store_timeout / 2 &&
                               tracker_.was_writable_within(kMaxProbeAge + latency));
}

// Returns whether the store is writable and the same step is still due afterwards. A member that
// began a change without the store would stop a pair that might have continued.
bool RoleController::confirm_transition(const Transition& step) {
  // A search starts with this check.
  const Duration max_age =
      search_.is_active() ? context_.options.failure_timeout : get_tick_interval(context_.options);
  if (!may_skip_store_check() && !tracker_.check_availability(max_age)) {
    set_activity("waiting for the configuration store", spdlog::level::warn);
    cancel_search();
    sleep_for_tick();
    return false;
  }
  return tracker_.get_epoch() == configuration_.epoch &&
         select_transition(observe_node(), get_timeouts()).index() == step.index();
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
  Configuration next =
      make_solo_configuration(configuration_, context_.self, start_position, published_lsn);
  if (candidate) next.candidate = candidate->member;
  const Epoch unused_epoch = choose_unused_epoch(configuration_, context_.random);
  if (configuration_.primary == context_.self && configuration_.get_mirror()) {
    next.epoch = choose_eviction_epoch(configuration_, context_.random);
  }
  if (kind == EpochKind::kRecovery) next.epoch = unused_epoch;
  if (kind == EpochKind::kRecovery &&
      !resources_.describe_log().contains_position(configuration_.start_position)) {
    next.voided_epoch = configuration_.epoch;
  }
  set_published_epoch(next, configuration_, resources_.describe_log());
  write_start_time_ = context_.loop.get_time();
  const bool is_written = tracker_.write_configuration(next, configuration_.epoch, unused_epoch);
  write_start_time_.reset();
  search_.finish_search();
  if (!is_written) {
    context_.record_mark(CoverageMark::kCompareAndSwapLost);
    context_.logger.info("the record changed before this node replaced epoch {}",
                         to_integer(configuration_.epoch));
    return false;
  }
  if (candidate) context_.record_mark(CoverageMark::kCandidateNamed);
  resources_.start_epoch(tracker_.get_epoch(), kind, next.published_lsn, candidate);
  return true;
}

// The wait counts until `end_time`, or until the epoch changes.
void RoleController::record_store_wait(TimePoint end_time) {
  const TimePoint now = context_.loop.get_time();
  if (store_wait_epoch_ != configuration_.epoch || now >= store_wait_end_time_)
    store_wait_start_time_ = now;
  store_wait_epoch_ = configuration_.epoch;
  store_wait_end_time_ = end_time;
}

void RoleController::start_silence_backoff(const Member& partner) {
  admission_.start_backoff(partner.node_name);
  suspicion_end_time_ =
      context_.loop.get_time() + kSuspicionFactor * context_.options.failure_timeout;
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
    const PartnerHealth health = observe_partner();
    if (health.is_known_dead || health.silence > context_.options.failure_timeout ||
        context_.clock.get_time_since(start_time) > context_.options.disk_timeout) {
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

void RoleController::set_activity(std::string activity, spdlog::level::level_enum level) {
  if (activity == activity_) return;
  activity_ = std::move(activity);
  needs_operator_ = level == spdlog::level::err;
  context_.logger.log(level, "{}", activity_);
}

void RoleController::sleep_for_tick() {
  context_.scheduler.sleep_for(get_tick_interval(context_.options));
}

double RoleController::get_elapsed_milliseconds() const {
  return std::chrono::duration<double, std::milli>(context_.loop.get_time() -
                                                   transition_start_time_)
      .count();
}

}  // namespace holdfast
