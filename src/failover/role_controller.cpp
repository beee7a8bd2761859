#include "failover/role_controller.h"

#include <fmt/core.h>

#include <algorithm>
#include "failover/recovery.h"

namespace holdfast {
namespace {

// For this long after a switchover, the old primary is preferred, so that the spare stays a spare.
constexpr int kPreferenceTickCount = 2;

std::optional<std::string> get_cause(const std::optional<MemberReplacement>& replacement) {
  return replacement ? std::optional(replacement->cause) : std::nullopt;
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

void RoleController::run_transitions() {
  while (true) {
    if (resources_.describe_log().condition == DataCondition::kClosed) {
      resources_.open_data();
      peers_.broadcast_status();
    }
    if (const auto* receiver = resources_.get_receiver(); receiver && receiver->is_rejected()) {
      resources_.stop_following();
      if (!is_standby_) sleep_for_tick();
    }
    if (tracker_.get_latest()) configuration_ = tracker_.get_latest()->configuration;
    transition_start_time_ = context_.loop.get_time();
    log_standby_change();
    update_probe();
    const std::vector<PeerStatus> live_peers = peers_.get_live_statuses();
    admission_.observe_pair(configuration_, live_peers);
    switchover_.observe_pair(configuration_, make_status_(), live_peers,
                             get_cause(find_replacement(context_.self)));
    const Transition transition = select_transition(observe_node(), get_timeouts());
    std::visit([this](const auto& step) { this->execute_transition(step); }, transition);
    if (!std::holds_alternative<transition::Remain>(transition)) peers_.broadcast_status();
  }
}

Observation RoleController::observe_node() const {
  const LocalData* data = resources_.get_data();
  const StreamReceiver* receiver = resources_.get_receiver();
  const PrimaryStream* primary = resources_.get_primary();
  const TimePoint now = context_.loop.get_time();
  return {.self = make_status_(),
          .has_store_answered = tracker_.has_answer(),
          .live_peers = peers_.get_live_statuses(),
          .configured_peer_count = context_.options.peers.size(),
          .uptime = now - creation_time_,
          .disk_wait_time = data != nullptr ? data->get_disk_wait_time() : Duration{},
          .partner = observe_partner(),
          .loss = observe_loss(),
          .source = receiver != nullptr ? std::optional(receiver->get_source()) : std::nullopt,
          .can_open_log = resources_.can_open_log(),
          .is_fence_pending = fence_.is_pending(),
          .has_candidate =
              primary != nullptr && now >= next_admission_time_ && find_candidate() != nullptr,
          .switchover_cause = switchover_.get_cause(),
          .replacement_cause = get_cause(find_replacement(configuration_.standby))};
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
    return PartnerHealth{.is_known_dead = is_known_dead,
                         .has_restarted = is_known_dead && peers_.has_restarted(member),
                         .is_unreachable = peers_.is_unreachable(member.node_name, grace_period),
                         .silence = silence};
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
  return {.duration = probe_->get_duration(),
          .has_reached_spare = probe_->has_reached_spare(),
          .has_synced_disk = probe_->has_synced_disk(),
          .hears_client = count_clients(context_.options.failure_timeout / 2) > count_clients({}),
          .has_pool = !context_.options.pool_addresses.empty()};
}

void RoleController::update_probe() {
  std::optional<Member> partner;
  if (configuration_.primary == context_.self) partner = configuration_.standby;
  if (is_standby_) partner = configuration_.primary;
  if (!partner || !is_partner_lost(observe_partner(), get_timeouts())) {
    probe_.reset();
  } else if (!probe_ || probe_->get_partner() != *partner) {
    probe_.emplace(context_, peers_, *partner);
  }
}

Timeouts RoleController::get_timeouts() const {
  return {context_.options.failure_timeout, context_.options.disk_timeout};
}

const FollowerFeed* RoleController::find_candidate() const {
  return resources_.get_primary()->find_candidate([this](const Member& member) {
    return !peers_.is_unreachable(member.node_name) &&
           admission_.may_admit(member, peers_.get_live_statuses());
  });
}

// Only the primary decides, because only it knows which spare it could admit at once.
std::optional<MemberReplacement> RoleController::find_replacement(
    const std::optional<Member>& member) const {
  const PrimaryStream* primary = resources_.get_primary();
  if (primary == nullptr || !configuration_.standby) return std::nullopt;
  const std::vector<PeerStatus> live_peers = peers_.get_live_statuses();
  const PeerStatus* standby = find_live_member(live_peers, *configuration_.standby);
  if (standby == nullptr) return std::nullopt;
  for (const PeerStatus& spare : live_peers) {
    const auto is_spare = [&](const Member& follower) { return follower == spare.member; };
    if (&spare == standby || !admission_.is_suitable(spare) ||
        primary->find_candidate(is_spare) == nullptr)
      continue;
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
  // A spare that loses its primary may have been admitted without hearing of it.
  const PartnerHealth health = observe_partner();
  const bool has_lost_source =
      resources_.get_receiver() != nullptr &&
      (health.is_known_dead || health.silence > context_.options.failure_timeout / 2);
  tracker_.set_polling(remain.needs_polling || has_lost_source);
  if (remain.mark && remain.activity != activity_) context_.record_mark(*remain.mark);
  set_activity(remain.activity, remain.needs_operator  ? spdlog::level::err
                                : remain.needs_polling ? spdlog::level::info
                                                       : spdlog::level::debug);
  context_.role_event.wait_for_notification();
}

void RoleController::execute_transition(const transition::TakeOver& take_over) {
  if (!confirm_transition<transition::TakeOver>()) return;
  context_.record_mark(CoverageMark::kTakeoverStarted);
  set_activity("taking over");
  const bool is_silent = !take_over.is_handover && !observe_partner().is_known_dead;
  const EpochKind kind = is_silent ? EpochKind::kTakeoverAfterSilence : EpochKind::kContinuation;
  // This stops the acknowledgements before anything else, and so fences the primary.
  const Position start_position = resources_.prepare_promotion();
  const LocalData& data = *resources_.get_data();
  const Lsn published_lsn =
      std::max(data.get_state()->get_published_lsn(), data.get_log().get_flush_marker());
  if (!serve_alone(start_position, published_lsn, kind)) return;
  context_.record_mark(CoverageMark::kTakeoverFinished);
  if (take_over.successor) {
    admission_.prefer_candidate(*take_over.successor, context_.options.failure_timeout);
  } else if (take_over.is_handover) {
    admission_.prefer_candidate(configuration_.primary,
                                kPreferenceTickCount * get_tick_interval(context_.options));
  }
  if (is_silent) admission_.start_backoff(configuration_.primary.node_name);
  role_log_.record_role(
      Role::kPrimary, tracker_.get_epoch(),
      fmt::format("took over at {} in {:.1f} ms, because {}", format_position(start_position),
                  get_elapsed_milliseconds(), take_over.cause));
}

void RoleController::execute_transition(const transition::Evict& evict) {
  if (!confirm_transition<transition::Evict>()) return;
  context_.record_mark(CoverageMark::kEvictionStarted);
  set_activity("evicting the standby");
  const std::optional<MemberReplacement> replacement = begin_replacement(*configuration_.standby);
  if (!replacement && probe_ && !observe_partner().is_known_dead) {
    admission_.start_backoff(configuration_.standby->node_name);
  }
  const Lsn published_lsn = resources_.get_primary()->disable_commits();
  const Position start_position = resources_.get_data()->get_log().sync_entries();
  if (!serve_alone(start_position, published_lsn, EpochKind::kContinuation)) return;
  context_.record_mark(CoverageMark::kEvictionFinished);
  if (replacement) {
    admission_.prefer_candidate(replacement->successor, context_.options.failure_timeout);
  }
  context_.logger.info("epoch {}: evicted the standby in {:.1f} ms, because {}",
                       to_integer(tracker_.get_epoch()), get_elapsed_milliseconds(), evict.cause);
}

void RoleController::execute_transition(const transition::Admit&) {
  if (!confirm_transition<transition::Admit>()) return;
  PrimaryStream& primary = *resources_.get_primary();
  const FollowerFeed* candidate = find_candidate();
  if (candidate == nullptr) return;
  const Member member = candidate->get_follower();
  context_.record_mark(CoverageMark::kAdmissionStarted);
  set_activity("admitting node " + member.node_name);
  const Position barrier = primary.begin_admission(*candidate);
  if (!wait_for_barrier(barrier)) {
    primary.cancel_admission();
    next_admission_time_ = context_.loop.get_time() + context_.options.failure_timeout;
    context_.record_mark(CoverageMark::kAdmissionCancelled);
    context_.logger.warn("cancelled the admission of node {} after {:.1f} ms", member.node_name,
                         get_elapsed_milliseconds());
    return;
  }
  if (!tracker_.write_configuration(make_pair_configuration(configuration_, member, barrier),
                                    configuration_.epoch))
    return;
  primary.enable_commits();
  context_.record_mark(CoverageMark::kAdmissionFinished);
  context_.logger.info("epoch {}: admitted node {} at {} in {:.1f} ms",
                       to_integer(tracker_.get_epoch()), member.node_name, format_position(barrier),
                       get_elapsed_milliseconds());
}

// The standby's takeover is the same as after a crash, so it needs no safety argument of its own.
// If it does not happen, this node takes the role back with the compare-and-swap of an eviction.
void RoleController::execute_transition(const transition::HandOver& hand_over) {
  if (!confirm_transition<transition::HandOver>()) {
    switchover_.record_failure("etcd does not accept writes, or the standby did not answer");
    return;
  }
  const std::string standby_name = configuration_.standby->node_name;
  context_.record_mark(CoverageMark::kHandoverStarted);
  set_activity("handing over to node " + standby_name);
  HandoverOffer offer{configuration_.epoch, hand_over.cause};
  if (const auto replacement = begin_replacement(context_.self))
    offer.successor = replacement->successor;
  resources_.demote_primary();
  if (!offer_handover(offer)) {
    wait_for_precedence();
    const Lsn published_lsn = resources_.get_data()->get_state()->get_published_lsn();
    if (serve_alone(resources_.prepare_promotion(), published_lsn, EpochKind::kContinuation)) {
      context_.record_mark(CoverageMark::kHandoverAbandoned);
      switchover_.record_failure(fmt::format("node {} did not take over", standby_name));
      return;
    }
  }
  resources_.get_source()->set_mirror(nullptr);
  context_.record_mark(CoverageMark::kHandoverFinished);
  switchover_.record_success();
  role_log_.record_role(Role::kSpare, tracker_.get_epoch(),
                        fmt::format("handed over to node {} in {:.1f} ms, because {}", standby_name,
                                    get_elapsed_milliseconds(), hand_over.cause));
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

// Returns whether the store is writable and the same step is still due afterwards. A member that
// began a change without the store would stop a pair that might have continued.
template <typename Step>
bool RoleController::confirm_transition() {
  if (!tracker_.check_availability()) {
    set_activity("waiting for the configuration store", spdlog::level::warn);
    sleep_for_tick();
    return false;
  }
  return tracker_.get_epoch() == configuration_.epoch &&
         std::holds_alternative<Step>(select_transition(observe_node(), get_timeouts()));
}

// Returns false if another node changed the record first.
bool RoleController::serve_alone(Position start_position, Lsn published_lsn, EpochKind kind) {
  Configuration next =
      make_solo_configuration(configuration_, context_.self, start_position, published_lsn);
  if (kind == EpochKind::kRecovery)
    next.epoch = choose_recovery_epoch(configuration_, context_.random);
  set_published_epoch(next, configuration_, resources_.describe_log());
  if (!tracker_.write_configuration(next, configuration_.epoch)) {
    context_.record_mark(CoverageMark::kCompareAndSwapLost);
    context_.logger.info("the record changed before this node wrote epoch {}",
                         to_integer(next.epoch));
    return false;
  }
  resources_.start_epoch(next.epoch, kind, next.published_lsn);
  return true;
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

// Returns whether the epoch has ended. The offer waits until the standby has the last frame, so
// that this node's log is a prefix of the next primary's and its state stays usable.
bool RoleController::offer_handover(const HandoverOffer& offer) {
  StreamSource& source = *resources_.get_source();
  const Member standby = *configuration_.standby;
  const auto has_epoch_ended = [&] { return tracker_.get_epoch() > configuration_.epoch; };
  const auto wait_until = [&](Duration timeout, const auto& is_done) {
    const TimePoint start_time = context_.loop.get_time();
    context_.role_event.wait_until([&] {
      return is_done() || has_epoch_ended() || peers_.is_known_dead(standby) ||
             context_.clock.get_time_since(start_time) > timeout;
    });
    return is_done();
  };

  source.set_observer([&event = context_.role_event](FollowerFeed&) { event.notify_all(); });
  const bool is_drained = wait_until(context_.options.failure_timeout, [&] {
    return source.get_mirror()->progress.received_lsn ==
           resources_.get_data()->get_log().get_end_lsn();
  });
  source.set_observer(nullptr);
  if (!is_drained) return has_epoch_ended();
  switchover_.set_offer(offer);
  peers_.broadcast_status();
  return wait_until(4 * context_.options.failure_timeout, has_epoch_ended);
}

// Taking the role back is an eviction, and so has the same delay.
void RoleController::wait_for_precedence() {
  probe_.emplace(context_, peers_, *configuration_.standby);
  context_.role_event.wait_until([&] {
    return tracker_.get_epoch() > configuration_.epoch ||
           may_replace_partner(observe_node(), get_timeouts());
  });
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
