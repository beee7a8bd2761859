#include "failover/replica.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/check.h"
#include "common/overloaded.h"
#include "failover/admin_server.h"
#include "failover/data_supervisor.h"
#include "failover/record_maintainer.h"
#include "failover/restart_tracker.h"
#include "failover/role_controller.h"
#include "failover/witnesses.h"
#include "replication/client_relay.h"
#include "replication/notice_signature.h"
#include "txn/version_store.h"

namespace holdfast {
namespace {

// Commits are refused after this time without a standby.
constexpr Duration kMaxAdmissionWaitTime = std::chrono::seconds(5);
// With the time above, less than the switchover command waits for its reply.
constexpr Duration kMaxWarmingWaitTime = std::chrono::seconds(4);
// Less than the promote command waits for its reply.
constexpr Duration kMaxStateLoadWaitTime = std::chrono::milliseconds(1500);

AdminReply catch_admin_error(const std::function<AdminReply()>& make_reply) try {
  return make_reply();
} catch (const std::runtime_error& error) {
  return AdminError{error.what()};
}

}  // namespace

class Replica::Implementation {
 public:
  Implementation(ReplicaEnvironment environment, ReplicaOptions options);
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation() { voter_host_.detach_replica(); }

  void handle_task_failure(const std::exception_ptr& failure);
  [[nodiscard]] ReplicaStatus get_status() const;
  [[nodiscard]] NodeInspection inspect_node() const;
  [[nodiscard]] PeerActivity get_peer_activity() const;
  bool start_switchover();
  void start_shutdown(std::function<void()> on_finished);
  void start_exit(std::function<void()> on_finished, Duration max_duration = Duration::max());
  void mark_distributed() { is_distributed_ = true; }
  [[nodiscard]] Witnesses& get_witnesses() { return witnesses_; }
  void set_witness_pending(bool is_pending) {
    controller_requests_.is_witness_pending = is_pending;
  }
  void start_resignation(std::vector<std::string> successor_names) {
    switchover_.start_resigning(std::move(successor_names));
  }
  [[nodiscard]] ReplicatedState* get_state() const;

 private:
  [[nodiscard]] ClientServerHandlers make_client_handlers();
  void probe_with_large_packets();
  [[nodiscard]] PeerStatus make_peer_status() const;
  bool handle_commit_notice(const CommitNotice& notice);
  void handle_peer_request(const PeerRequest& request, std::unique_ptr<PeerChannel> channel);
  AdminReply handle_admin_request(const AdminRequest& request);
  AdminReply run_switchover();
  NodeInspection run_inspection(const InspectionRequest& request);
  RecordReply confirm_recovery();
  [[nodiscard]] bool has_cold_standby() const;
  [[nodiscard]] bool does_standby_lack_clients() const;
  void wait_for_standby_clients();
  [[nodiscard]] bool must_wait_for_successor() const;
  void handle_tick();
  void share_commits_and_promotions();
  void update_site_state();
  void extend_timeout_for_stalled_step();
  void sample_sync_latency();
  void release_frames_of_dead_peers();
  [[nodiscard]] bool is_named_in_record() const;
  [[nodiscard]] bool is_working_member() const;
  void restart_incarnation(DataCondition condition);
  void start_controller();
  void stop_node(const std::string& message);

  ReplicaOptions options_;
  std::function<void(const std::string&)> on_fatal_error_;
  NodeContext context_;
  std::uint32_t reachable_client_count_ = 0;  // From the last tick. See PeerStatus.
  bool is_source_silent_ = false;
  bool is_distributed_ = false;
  TimePoint next_large_probe_time_;
  std::optional<WallTime> last_complete_time_;  // The last NodeContext::log_complete_time.
  RoleLog role_log_{context_};
  SwitchoverPolicy switchover_{context_};
  AdmissionPolicy admission_{context_};
  LatencyWindow sync_latencies_;
  Timer tick_timer_;
  ClientServer clients_;
  ClientRelay relay_{context_, clients_};
  ReplicaResources resources_;
  VoterHost& voter_host_;
  PairRegister& register_;
  Witnesses witnesses_{context_, register_};
  RestartTracker restarts_;
  ControllerRequests controller_requests_;
  // These are absent after a fatal error.
  std::optional<PeerMonitor> peers_;
  std::optional<RecordMaintainer> maintainer_;
  std::optional<DataSupervisor> data_supervisor_;
  std::optional<RoleController> controller_;
  std::optional<AdminServer> admin_server_;
  Task shutdown_task_;
  Task exit_task_;
};

Replica::Implementation::Implementation(ReplicaEnvironment environment, ReplicaOptions options)
    : options_(std::move(options)),
      on_fatal_error_(std::move(environment.on_fatal_error)),
      context_(make_node_context(environment.scheduler, environment.network, environment.disk,
                                 environment.random, options_)),
      tick_timer_(context_.loop, [this] { handle_tick(); }),
      clients_(context_.loop, context_.network, context_.random,
               {.listen_address = options_.client_address,
                .cluster_secret = options_.cluster_secret,
                .pair_name = options_.pair_name,
                .pair_id = options_.pair_id,
                .silence_timeout = 4 * context_.timeouts.failure},
               make_client_handlers()),
      resources_(context_, clients_, std::move(environment.create_state)),
      voter_host_(environment.voter_host),
      register_(voter_host_.attach_replica(
          context_,
          [this](const PeerRequest& request, std::unique_ptr<PeerChannel> channel) {
            handle_peer_request(request, std::move(channel));
          })),
      controller_requests_{.policy = std::move(environment.role_policy)} {
  context_.on_commit_published = [this](Position position) {
    const LocalLog& log = resources_.get_data()->get_log();
    register_.get_voter().advance_last_commit(position, log.get_description().history);
  };
  context_.request_witness = [this](WitnessRequest kind) {
    return register_.request_witness(kind);
  };
  context_.on_witness = [this](Position position) {
    if (PrimaryStream* primary = resources_.get_primary()) primary->handle_witness(position);
  };
  peers_.emplace(
      context_, register_, environment.create_heartbeat_transport,
      [this] { return make_peer_status(); },
      [this](const PeerStatus& peer) {
        witnesses_.add_peer_status(peer, resources_.describe_log());
        if (!peer.configuration.is_replica())
          context_.replica_needed_lsn =
              std::max(context_.replica_needed_lsn, peer.replica_needed_lsn);
        restarts_.record_status(peer, context_.loop.get_time());
      });
  maintainer_.emplace(context_, resources_, register_, *peers_);
  data_supervisor_.emplace(context_, resources_, register_, *peers_, role_log_,
                           [this](DataCondition condition) { restart_incarnation(condition); });
  start_controller();
  admin_server_.emplace(context_);
  tick_timer_.start_after(context_.timeouts.tick);
}

ClientServerHandlers Replica::Implementation::make_client_handlers() {
  const auto handle_message = [this](ClientId client_id, ClientMessage message) {
    resources_.get_primary()->handle_message(client_id, std::move(message));
  };
  const auto handle_connection_change = [this](ClientId client_id, bool is_connected) {
    if (resources_.get_primary() == nullptr) return;
    get_state()->set_client_connected(client_id, is_connected);
    if (!is_connected) probe_with_large_packets();
  };
  return {.on_message = handle_message,
          .on_connection_change = handle_connection_change,
          .on_commit_notice = [this](const auto& notice) { return handle_commit_notice(notice); },
          .on_promotion_notice =
              [this](const PromotionNotice& notice) { witnesses_.add_notice(notice); },
          .on_client_end = [this](ClientId client_id) { get_state()->end_grace_period(client_id); },
          .on_tunnel =
              [this](std::unique_ptr<Connection> tunnel) {
                relay_.set_primary(register_.get_record().primary.node_name);
                relay_.relay_tunnel(std::move(tunnel));
              }};
}

// If this node's link drops a large reply, the client reconnects at once and so is still heard. The
// padded statuses then get stuck too, which shows the standby that the fault is not the client's.
void Replica::Implementation::probe_with_large_packets() {
  if (!peers_ || context_.loop.get_time() < next_large_probe_time_) return;
  next_large_probe_time_ = context_.loop.get_time() + context_.timeouts.large_probe_interval;
  peers_->request_echoes();
  if (!register_.get_record().has_spare()) register_.request_padded_replies();
}

PeerStatus Replica::Implementation::make_peer_status() const {
  PeerStatus status{
      .member = context_.self,
      .configuration = register_.get_record(),
      .forced_epoch = witnesses_.get_forced_epoch(),
      .is_primary = resources_.get_primary() != nullptr,
      .reachable_client_count = reachable_client_count_,
      .sync_latency = sync_latencies_.get_range(),
      .peer_latencies = peers_ ? peers_->list_latencies() : std::vector<PeerLatency>{},
      .backoffs = admission_.list_backoffs(),
      .successor_names = switchover_.get_successor_names(),
      .log = resources_.describe_log(),
      .is_stopping = switchover_.is_stopping(),
      .requests_demotion = switchover_.requests_demotion(),
      .handover = switchover_.get_offer(),
      .is_seeking_candidate = controller_ && controller_->is_seeking_candidate(),
      .requests_takeover = controller_ && controller_->requests_takeover(),
      .quorum = register_.get_quorum_state(),
      .generation = register_.get_voter().get_generation(),
      .site_link = controller_ ? controller_->get_site_link() : SiteLink::kNone,
      .replica_needed_lsn = context_.replica_needed_lsn};
  status.disk_wait_time = context_.disk.get_wait_time(context_.clock);
  status.is_promotion_overdue =
      status.forced_epoch > status.configuration.forced_epoch &&
      context_.loop.get_time() - witnesses_.get_promotion_time() >= context_.timeouts.promotion;
  const WitnessedCommits& commits = witnesses_.get_commits();
  status.missing_commits = commits.list_missing_commits(status.log, status.configuration);
  status.witnessed_lsn = commits.find_last_lsn(status.configuration);
  if (const LocalData* data = resources_.get_data()) {
    const DiskSpace& space = data->get_store().get_disk_space();
    status.has_volatile_state = data->has_volatile_state();
    status.is_cache_warm = data->get_cache_warmer().is_warm();
    status.available_disk_size = space.get_available_size();
    status.disk_reserve_size = space.get_reserve_size();
  }
  return status;
}

PeerActivity Replica::Implementation::get_peer_activity() const {
  if (!peers_) return {};
  PeerActivity activity = peers_->get_activity();
  for (const PeerStatus& peer : peers_->get_live_statuses()) {
    if (peer.disk_wait_time <= context_.timeouts.disk) continue;
    Duration& silence = activity.silences_by_peer[peer.member.node_name];
    silence = std::max(silence, peer.disk_wait_time);
  }
  for (auto& [node_name, silence] : activity.silences_by_peer)
    silence = std::max(silence, restarts_.get_loop_duration(node_name, context_.loop.get_time()));
  return activity;
}

bool Replica::Implementation::handle_commit_notice(const CommitNotice& notice) {
  witnesses_.add_notice(notice);
  if (resources_.get_primary() == nullptr || make_peer_status().missing_commits.empty())
    return true;
  context_.role_event.notify_all();
  return false;
}

void Replica::Implementation::handle_peer_request(const PeerRequest& request,
                                                  std::unique_ptr<PeerChannel> channel) {
  channel->set_clock(context_.clock);
  std::visit(
      Overloaded{
          [&](const WatchRequest& watch) { peers_->accept_watcher(watch, std::move(channel)); },
          [&](const StreamRequest& stream) {
            resources_.handle_stream_request(stream, std::move(channel));
          },
          [&](const CopyRequest& copy) {
            resources_.handle_copy_request(copy, std::move(channel));
          },
          [&](const AdminRequest& admin) {
            admin_server_->start_call(std::move(channel),
                                      [this, admin] { return handle_admin_request(admin); });
          },
          [&](const SiteRequest& site) {
            resources_.handle_site_request(site, register_.get_record(), std::move(channel));
          },
          [&](const RelayRequest&) { relay_.accept_trunk(std::move(channel)); },
          [](const VoterSubscription&) { HOLDFAST_UNREACHABLE(); }},
      request.body);
}

// Runs in a task. The controller may be replaced whenever it suspends.
AdminReply Replica::Implementation::handle_admin_request(const AdminRequest& request) {
  return std::visit(
      Overloaded{[&](const StatusRequest&) -> AdminReply { return get_status(); },
                 [&](const SwitchoverRequest&) { return run_switchover(); },
                 [&](const InspectionRequest& inspection) -> AdminReply {
                   return run_inspection(inspection);
                 },
                 [&](const RecoveryConfirmation&) -> AdminReply { return confirm_recovery(); },
                 // The VoterHost answers these two.
                 [](const RecordChangeRequest&) -> AdminReply { HOLDFAST_UNREACHABLE(); },
                 [](const InstallRecordRequest&) -> AdminReply { HOLDFAST_UNREACHABLE(); },
                 [&](const BackupRequest& backup) {
                   return catch_admin_error(
                       [&] { return resources_.wait_for_backup_piece(backup); });
                 },
                 [&](const LogRequest& log) {
                   return catch_admin_error([&] { return resources_.wait_for_log_piece(log); });
                 }},
      request);
}

NodeInspection Replica::Implementation::inspect_node() const {
  NodeInspection inspection{.status = make_peer_status(),
                            .peer_address = options_.peer_address,
                            .has_reachable_primary = peers_->has_reachable_primary(),
                            .is_working_member = is_working_member(),
                            .last_frame_time = resources_.get_last_frame_time(),
                            .witnessed_commits = witnesses_.get_commits().get_commits()};
  register_.get_voter().complete_inspection(inspection);
  for (const Configuration& record : voter_host_.list_records()) {
    if (record.is_deleted && record.data_id == inspection.status.log.data_id &&
        record.has_data_node(options_.node_name) &&
        (!inspection.deleted_record || record.epoch > inspection.deleted_record->epoch)) {
      inspection.deleted_record = record;
    }
  }
  if (const ReplicatedState* state = get_state();
      state != nullptr &&
      resources_.get_data()->get_applied_lsn() == inspection.status.log.end_position.lsn) {
    inspection.pending_commit_lsns = state->list_pending_commits();
  }
  return inspection;
}

NodeInspection Replica::Implementation::run_inspection(const InspectionRequest& request) {
  if (is_working_member() ||
      (peers_->has_reachable_primary() && register_.get_quorum_state() == QuorumState::kReachable))
    return inspect_node();
  witnesses_.add_promotion(register_.get_record().data_id, request.forced_epoch);
  const TimePoint deadline = context_.loop.get_time() + kMaxStateLoadWaitTime;
  controller_requests_.state_load_deadline = deadline;
  const auto is_complete = [&] {
    const NodeInspection inspection = inspect_node();
    const PeerStatus& status = inspection.status;
    if (status.forced_epoch > status.configuration.forced_epoch && is_named_in_record())
      return false;
    return status.log.condition == DataCondition::kIntact
               ? inspection.pending_commit_lsns.has_value()
               : status.log.condition != DataCondition::kClosed;
  };
  while (!is_complete() && context_.role_event.wait_until_deadline(deadline)) {
  }
  return inspect_node();
}

// A confirmation that nothing waits for must not apply to a later reboot.
RecordReply Replica::Implementation::confirm_recovery() {
  const bool has_primary = resources_.get_primary() != nullptr || peers_->has_reachable_primary();
  if (!has_primary || register_.get_quorum_state() == QuorumState::kUnconfirmedMajority) {
    context_.logger.warn("the operator has confirmed that no running node has an old disk");
    register_.confirm_disks();
  }
  return {register_.get_record()};
}

bool Replica::Implementation::has_cold_standby() const {
  if (resources_.get_primary() == nullptr) return false;
  const std::optional<Member>& standby = register_.get_record().standby;
  return std::ranges::any_of(peers_->get_live_statuses(), [&](const PeerStatus& peer) {
    return peer.member == standby && !peer.is_cache_warm;
  });
}

bool Replica::Implementation::does_standby_lack_clients() const {
  constexpr std::uint32_t kMaxIgnoredCount = 16;
  if (resources_.get_primary() == nullptr) return false;
  return std::ranges::any_of(peers_->get_live_statuses(), [&](const PeerStatus& peer) {
    return peer.member == register_.get_record().standby &&
           reachable_client_count_ > peer.reachable_client_count + kMaxIgnoredCount;
  });
}

// After its start, a node needs seconds for the TLS handshakes of hundreds of clients.
void Replica::Implementation::wait_for_standby_clients() {
  const TimePoint deadline = context_.loop.get_time() + options_.shutdown_timeout / 2;
  while (does_standby_lack_clients() && context_.role_event.wait_until_deadline(deadline)) {
  }
}

AdminReply Replica::Implementation::run_switchover() {
  wait_for_standby_clients();
  const TimePoint warming_deadline = context_.loop.get_time() + kMaxWarmingWaitTime;
  while (has_cold_standby()) {
    if (!context_.role_event.wait_until_deadline(warming_deadline)) {
      return AdminError{
          fmt::format("the standby of node {} is still loading its cache; retry when it is ready",
                      options_.node_name)};
    }
  }
  const TimePoint start_time = context_.loop.get_time();
  if (!start_switchover()) {
    return AdminError{fmt::format(resources_.get_primary() == nullptr
                                      ? fmt::runtime("node {} is not the primary")
                                      : fmt::runtime("node {} has no standby in sync"),
                                  options_.node_name)};
  }
  context_.role_event.wait_until([&] { return !switchover_.get_cause(); });
  const auto get_configuration = [&] { return register_.get_record(); };
  if (get_configuration().primary.node_name == options_.node_name) {
    return AdminError{fmt::format("node {} remains the primary, because {}", options_.node_name,
                                  switchover_.get_last_failure())};
  }
  while (!get_configuration().standby &&
         context_.role_event.wait_until_deadline(start_time + kMaxAdmissionWaitTime)) {
  }
  const Configuration configuration = get_configuration();
  return SwitchoverReply{
      configuration.primary.node_name,
      configuration.standby ? std::optional(configuration.standby->node_name) : std::nullopt,
      configuration.epoch, context_.loop.get_time() - start_time};
}

void Replica::Implementation::start_shutdown(std::function<void()> on_finished) {
  if (!controller_ || switchover_.is_stopping() || shutdown_task_.is_active()) return;
  const auto start_stopping = [this] {
    if (role_log_.get_role() != Role::kSpare) context_.record_mark(CoverageMark::kMemberStopping);
    switchover_.start_stopping();
    peers_->broadcast_status();
  };
  if (!does_standby_lack_clients()) start_stopping();
  shutdown_task_ = context_.scheduler.start_task([=, this, on_finished = std::move(on_finished)] {
    const TimePoint deadline = context_.loop.get_time() + options_.shutdown_timeout;
    if (!switchover_.is_stopping()) {
      wait_for_standby_clients();
      start_stopping();
    }
    while (must_wait_for_successor() && context_.role_event.wait_until_deadline(deadline)) {
    }
    if (role_log_.get_role() != Role::kSpare) {
      context_.logger.warn("stopping as {}, because no other node has taken that role",
                           get_role_name(role_log_.get_role()));
    }
    start_exit(on_finished, deadline - context_.loop.get_time());
  });
}

void Replica::Implementation::start_exit(std::function<void()> on_finished, Duration max_duration) {
  if (!controller_) return;
  const Duration timeout =
      std::min(std::max(max_duration, context_.timeouts.failure), context_.timeouts.exit_record);
  exit_task_ = context_.scheduler.start_task([this, timeout, on_finished = std::move(on_finished)] {
    // A primary that is handing over has given up its role, but is still in the record.
    const bool is_member = role_log_.get_role() != Role::kSpare || is_named_in_record();
    if (is_member) {
      tick_timer_.cancel();
      controller_.reset();
      if (PrimaryStream* primary = resources_.get_primary()) primary->stop_serving();
      // The log then shows the publication of its last commits.
      if (resources_.describe_log().condition == DataCondition::kIntact)
        resources_.get_data()->get_log().request_sync();
      maintainer_->record_exit(context_.loop.get_time() + timeout);
    }
    // A member that is stopped at the same time needs this node's vote, and must not take this exit
    // for a failure.
    context_.scheduler.sleep_for(2 * context_.timeouts.tick);
    on_finished();
  });
}

bool Replica::Implementation::must_wait_for_successor() const {
  return role_log_.get_role() != Role::kSpare &&
         !std::ranges::all_of(peers_->get_live_statuses(), &PeerStatus::is_stopping);
}

void Replica::Implementation::handle_tick() {
  tick_timer_.start_after(context_.timeouts.tick);
  context_.clock.record_tick();
  sample_sync_latency();
  release_frames_of_dead_peers();
  extend_timeout_for_stalled_step();
  reachable_client_count_ = clients_.count_heard_clients([&](TimePoint receive_time) {
    return context_.clock.get_time_since(receive_time) < context_.timeouts.failure;
  });
  relay_.set_primary(register_.get_record().primary.node_name);
  relay_.handle_tick();
  restarts_.forget_former_nodes(register_.get_record());
  share_commits_and_promotions();
  resources_.handle_tick(peers_->get_needed_lsn(), register_.get_record());
  update_site_state();
  peers_->handle_tick();
  admin_server_->handle_tick();
  context_.role_event.notify_all();
  if (const std::exception_ptr failure = data_supervisor_->check_verification(
          [this] { return make_peer_status(); }, controller_->is_in_sync()))
    return handle_task_failure(failure);
  data_supervisor_->handle_tick();
}

void Replica::Implementation::share_commits_and_promotions() {
  const DataId data_id = register_.get_record().data_id;
  if (const LogDescription log = resources_.describe_log(); log.data_id == data_id)
    register_.get_voter().advance_last_commit(log.get_published_position(), log.history);
  if (const Epoch forced_epoch = witnesses_.get_forced_epoch(); forced_epoch != Epoch{})
    clients_.set_last_promotion(sign_promotion_notice(options_.node_secret, data_id, forced_epoch));
}

void Replica::Implementation::update_site_state() {
  if (context_.log_complete_time) last_complete_time_ = context_.log_complete_time;
  const Configuration& record = register_.get_record();
  context_.is_draining = record.has_site_role(SiteRole::kDraining);
  if (record.site && resources_.get_primary() == nullptr) {
    clients_.set_status({record.has_site_role(SiteRole::kReplica) ? ServingState::kReplica
                                                                  : ServingState::kNotPrimary,
                         record.epoch});
  }
}

// A dead node has lost its sessions, so the WAL serves it as well.
void Replica::Implementation::release_frames_of_dead_peers() {
  const LocalData* data = resources_.get_data();
  for (const Voter& peer : register_.get_record().voters) {
    if (data != nullptr && peers_->is_known_dead({.node_name = peer.node_name}))
      data->get_log().end_retention(peer.node_name);
  }
}

void Replica::Implementation::sample_sync_latency() {
  if (const LocalData* data = resources_.get_data()) {
    sync_latencies_.add_sample(data->get_log().take_max_sync_time());
    // A member that waits for reads delays requests, as one that waits for a sync does.
    sync_latencies_.add_sample(data->get_disk_stall_time());
  }
  sync_latencies_.advance_time(context_.loop.get_time(), context_.timeouts.latency_interval);
}

// A step that silenced earlier primaries may silence this one too, and then needs more time to
// finish. The extension is granted once for each period of silence (journal/long-steps.md).
void Replica::Implementation::extend_timeout_for_stalled_step() {
  const StreamReceiver* receiver = resources_.get_receiver();
  const bool is_silent =
      receiver != nullptr && receiver->get_silence() > context_.timeouts.late_message;
  if (std::exchange(is_source_silent_, is_silent) || !is_silent) return;
  const unsigned stall_count = resources_.get_data()->get_state()->get_max_stall_count();
  if (stall_count > 0)
    context_.clock.suspend_for(stall_count * context_.timeouts.stalled_step_extension);
}

void Replica::Implementation::start_controller() {
  controller_.emplace(context_, resources_, register_, *peers_, role_log_, switchover_, admission_,
                      controller_requests_, [this] {
                        witnesses_.add_voter_commits();
                        return make_peer_status();
                      });
}

void Replica::Implementation::handle_task_failure(const std::exception_ptr& failure) {
  if (!controller_) return;
  if (const std::optional<std::string> message = data_supervisor_->handle_failure(failure))
    stop_node(*message);
}

bool Replica::Implementation::is_named_in_record() const {
  const Configuration& record = register_.get_record();
  return record.primary == context_.self || record.get_mirror() == context_.self;
}

// See NodeInspection.
bool Replica::Implementation::is_working_member() const {
  return is_named_in_record() && (register_.get_quorum_state() == QuorumState::kReachable ||
                                  (controller_ && controller_->is_in_sync()));
}

void Replica::Implementation::restart_incarnation(DataCondition condition) {
  controller_.reset();
  resources_.end_incarnation();
  resources_.close_data(condition);
  peers_->broadcast_status();
  start_controller();
}

// The data stays open, because closing it would wait for a disk that may never answer.
void Replica::Implementation::stop_node(const std::string& message) {
  context_.record_mark(CoverageMark::kFatalError);
  tick_timer_.cancel();
  resources_.end_incarnation();
  voter_host_.detach_replica();
  admin_server_.reset();
  shutdown_task_ = {};
  exit_task_ = {};
  controller_.reset();
  data_supervisor_.reset();
  maintainer_.reset();
  peers_.reset();
  on_fatal_error_(message);
}

ReplicaStatus Replica::Implementation::get_status() const {
  if (!controller_) return {.activity = "stopped", .log = resources_.describe_log()};
  ReplicaStatus status{.activity = controller_->get_activity(),
                       .operator_action = controller_->get_operator_action(),
                       .epoch = register_.get_epoch(),
                       .role_change_count = role_log_.get_change_count()};
  status.log = resources_.describe_log();
  status.record = register_.get_record();
  const std::optional<Member>& standby = status.record->standby;
  if (status.epoch != Epoch{}) status.primary_name = status.record->primary.node_name;
  if (standby) status.standby_name = standby->node_name;
  if (standby == context_.self) status.role = Role::kStandby;
  // A deposed primary may learn of the next epoch some time before it steps down.
  if (resources_.get_primary() != nullptr && status.primary_name == options_.node_name) {
    status.role = Role::kPrimary;
    const FrameBuffer& frames = resources_.get_data()->get_log().get_frames();
    for (const auto& [node_name, feed] : resources_.get_source()->get_feeds()) {
      const Acknowledgement& progress = feed->get_progress();
      status.followers.push_back(
          {node_name, standby == feed->get_follower() ? Role::kStandby : Role::kSpare,
           progress.received_lsn, progress.durable_lsn, progress.has_volatile_state,
           progress.applied_lsn >= frames.get_base_lsn()
               ? std::optional(frames.get_size_after(progress.applied_lsn))
               : std::nullopt});
    }
  }
  const bool is_disk_stalled = context_.disk.get_wait_time(context_.clock) > context_.timeouts.disk;
  if (is_disk_stalled) status.activity += ", but the disk does not answer";
  status.is_in_sync = status.role != Role::kSpare && controller_->is_in_sync() && !is_disk_stalled;
  if (const LocalData* data = resources_.get_data()) {
    const LogDescription& log = data->get_log().get_description();
    status.has_volatile_state = status.role == Role::kPrimary || data->has_volatile_state();
    status.is_cache_warm = data->get_cache_warmer().is_warm();
    status.end_position = log.end_position;
    status.applied_lsn = data->get_applied_lsn();
    status.durable_lsn = log.durable_lsn;
    status.checkpoint_lsn = log.checkpoint_lsn;
    status.stream_byte_count = data->get_stream_byte_count();
    status.verification_count = data->get_verifier().get_completed_pass_count();
    status.page_store = data->get_store().get_statistics();
  }
  if (ReplicatedState* state = get_state()) {
    status.last_commit_time = state->get_versions().get_last_timestamp();
    status.published_lsn = state->get_published_lsn();
    status.engine = state->get_statistics();
  }
  const StreamReceiver* receiver = resources_.get_receiver();
  const bool is_following = receiver != nullptr && receiver->is_established() &&
                            receiver->get_silence() < context_.timeouts.failure;
  status.has_quorum = register_.get_quorum_state() == QuorumState::kReachable;
  // The primary can then change no voter, although its controller waits for nothing.
  if (status.role == Role::kPrimary && status.operator_action == OperatorAction::kNone &&
      register_.get_quorum_state() == QuorumState::kUnconfirmedMajority) {
    status.operator_action = OperatorAction::kConfirmRecovery;
    status.activity += ", but without a quorum, because a voter has rebooted";
  }
  status.voters = register_.list_voters();
  status.is_distributed = is_distributed_;
  if (status.record->is_replica() && last_complete_time_) {
    status.is_replica_current = controller_->get_site_link() == SiteLink::kCurrent;
    status.replica_lag = std::max(context_.loop.get_wall_time() - *last_complete_time_, Duration{});
  }
  status.is_ready = status.is_cache_warm && status.has_quorum &&
                    !register_.has_discontinuous_voter() && !is_disk_stalled &&
                    !switchover_.is_stopping() &&
                    (status.is_in_sync || status.is_replica_current ||
                     (is_following && status.has_volatile_state));
  return status;
}

bool Replica::Implementation::start_switchover() {
  if (resources_.get_primary() == nullptr || !controller_ || !controller_->is_in_sync())
    return false;
  switchover_.request_switchover(register_.get_epoch());
  return true;
}

ReplicatedState* Replica::Implementation::get_state() const {
  const LocalData* data = resources_.get_data();
  return data != nullptr ? data->get_state() : nullptr;
}

Replica::Replica(ReplicaEnvironment environment, ReplicaOptions options)
    : implementation_(
          std::make_unique<Implementation>(std::move(environment), std::move(options))) {}

Replica::~Replica() = default;

void Replica::handle_task_failure(const std::exception_ptr& failure) {
  implementation_->handle_task_failure(failure);
}

PeerActivity Replica::get_peer_activity() const { return implementation_->get_peer_activity(); }

ReplicaStatus Replica::get_status() const { return implementation_->get_status(); }

NodeInspection Replica::inspect_node() const { return implementation_->inspect_node(); }

bool Replica::start_switchover() { return implementation_->start_switchover(); }

void Replica::start_shutdown(std::function<void()> on_finished) {
  implementation_->start_shutdown(std::move(on_finished));
}

void Replica::start_exit(std::function<void()> on_finished) {
  implementation_->start_exit(std::move(on_finished));
}

void Replica::add_witnessed_commit(const WitnessedCommit& commit) {
  implementation_->get_witnesses().add_commit(commit);
}

void Replica::add_witnessed_promotion(DataId data_id, Epoch forced_epoch) {
  implementation_->get_witnesses().add_promotion(data_id, forced_epoch);
}

void Replica::mark_distributed() { implementation_->mark_distributed(); }

void Replica::set_witness_pending(bool is_pending) {
  implementation_->set_witness_pending(is_pending);
}

void Replica::start_resignation(std::vector<std::string> successor_names) {
  implementation_->start_resignation(std::move(successor_names));
}

ReplicatedState* Replica::get_state() { return implementation_->get_state(); }

}  // namespace holdfast
