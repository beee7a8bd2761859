#include "simulation/simulated_node.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/pair_client.h"
#include "engine/engine.h"
#include "simulation/random_policy.h"
#include "simulation/simulated_heartbeats.h"
#include "storage/page_file.h"

#include "support/simulated_worker_threads.h"

namespace holdfast::testing {
namespace {

EngineOptions make_engine_options(SimulatedWorld& world, SimulatedProcess& process,
                                  Network& network, PairId own_pair_id,
                                  std::vector<WorkerThread*> worker_threads) {
  static const scram::Verifier verifier = scram::make_verifier(kPassword, "simulated salt", 1);
  return {.database_name = kPairName,
          .initial_role_name = kUserName,
          .initial_role_verifier = verifier,
          .session_grace_period = world.session_grace_period,
          .worker_threads = std::move(worker_threads),
          .pair_id = own_pair_id,
          .connect_to_pair =
              [&](PairId pair_id) {
                return std::make_unique<PairClient>(process.loop, network, process.random,
                                                    world.client_options_by_pair.at(pair_id));
              },
          .on_database_found = [](const auto&, const auto&) {}};
}

ReplicaOptions generate_pair_options(SimulatedWorld& world) {
  constexpr std::uint64_t kKibibyte = 1024;
  return {.pair_id = kPairId,
          .pair_name = kPairName,
          .cluster_secret = kClusterSecret,
          .node_secret = "simulated node secret",
          .resources = {.directory_id = 1, .socket_id = 1, .hardware_id = 1},
          .buffer_pool_size = world.generate_magnitude(256 * kKibibyte, 4096 * kKibibyte),
          .wal_segment_size = 64 * kKibibyte << world.random.generate_below(3),
          .checkpoint_wal_size = world.generate_magnitude(8 * kKibibyte, 1024 * kKibibyte),
          .checkpoint_interval = std::chrono::seconds(world.generate_magnitude(1, 30)),
          .verification_interval = std::chrono::seconds(3),
          .wal_retention_size = world.generate_magnitude(16 * kKibibyte, 4096 * kKibibyte),
          .frame_buffer_size = world.generate_magnitude(256 * kKibibyte, 4096 * kKibibyte)};
}

}  // namespace

struct SimulatedNode::Process : SimulatedProcess {
  explicit Process(SimulatedNode& owner)
      : SimulatedProcess(owner.world_, owner.get_host(),
                         [this](const std::exception_ptr& failure) { handle_failure(failure); }),
        node(owner),
        faulty_network(add_voter_faults(std::move(network), node.get_host(), world.voter_faults,
                                        loop, random)),
        disk(scheduler, node.disk_content, world.generate_seed()),
        workers(scheduler.get_loop(), world.generate_seed(), random.generate_below(4)),
        voter_host(
            {scheduler, *faulty_network, disk, node.memory, random, [this] { follow_records(); }},
            make_voter_options()) {
    disk.faults.max_latency = world.generate_duration(Duration(100), world.max_disk_latency);
  }

  ReplicaOptions make_voter_options() {
    ReplicaOptions options = node.options_;
    options.on_mark = [this](CoverageMark mark) {
      if (mark == CoverageMark::kBallotStarted)
        world.get_records(node.options_.pair_id).add_ballot(report_record().get_id());
      if (mark == CoverageMark::kRecordChosen) replaced_record = report_record();
      node.options_.on_mark(mark);
    };
    return options;
  }

  Configuration report_record() {
    Configuration record = voter_host.list_records().at(0);
    if (const auto violation = world.get_records(record.pair_id).add_record(record))
      world.report_violation(*violation);
    // This holds even after the history of records has been forgotten.
    if (const std::optional<Configuration> previous =
            std::exchange(replaced_record, std::nullopt)) {
      if (const auto violation = check_transition(*previous, record))
        world.report_violation(*violation);
    }
    return record;
  }

  void follow_records() {
    voter_host.install_record(node.first_record_);
    const Configuration record = report_record();
    const bool needs_replica = !record.is_deleted && record.has_data_node(node.get_name());
    if (std::exchange(name_version, record.name_version) != record.name_version || !needs_replica) {
      etcd_task = {};
      replica.reset();
    }
    if (needs_replica && !replica) {
      replica.emplace(
          ReplicaEnvironment{scheduler, *faulty_network, disk, random, voter_host,
                             make_engine_factory(scheduler, random,
                                                 make_engine_options(world, *this, *faulty_network,
                                                                     node.options_.pair_id,
                                                                     workers.list_threads())),
                             [this](const std::string& message) { exit_with_error(message); },
                             make_heartbeat_factory(world, loop, node.get_host()),
                             make_random_policy(world)},
          node.options_);
      replica->set_witness_pending(true);
      etcd_task = scheduler.start_task([this] { exchange_with_etcd(); });
    }
  }

  void exchange_with_etcd() {
    for (;; scheduler.sleep_for(std::chrono::seconds(1))) {
      if (world.etcd.is_down) continue;
      EtcdCopy& copy = world.get_etcd_copy(node.options_.pair_id);
      replica->add_witnessed_commit({copy.record.data_id, copy.last_commit, "etcd"});
      replica->add_witnessed_promotion(copy.record.data_id, copy.record.forced_epoch);
      replica->set_witness_pending(false);
      const ReplicaStatus status = replica->get_status();
      if (status.role == Role::kPrimary && status.record->get_id() >= copy.record.get_id() &&
          (copy.last_commit.epoch < status.record->forced_epoch ||
           !status.log.lacks_position(copy.last_commit))) {
        copy = {*status.record, status.log.get_published_position()};
      }
    }
  }

  void handle_failure(const std::exception_ptr& failure) {
    if (replica) return replica->handle_task_failure(failure);
    try {
      std::rethrow_exception(failure);
    } catch (const std::exception& error) {
      exit_with_error(error.what());
    }
  }

  void exit_with_error(const std::string& message) {
    world.write_log(node.get_host(), "fatal error: " + message);
    node.fatal_errors.push_back(message);
    node.exit_timer_.start_after(Duration(100));
  }

  SimulatedNode& node;
  SimulatedWorld& world = node.world_;
  std::unique_ptr<Network> faulty_network;
  SimulatedDisk disk;
  SimulatedWorkerThreads workers;
  VoterHost voter_host;
  NameVersion name_version{};
  std::optional<Configuration> replaced_record;  // By the last ballot of this node.
  std::optional<Replica> replica;
  Task etcd_task;
};

SimulatedNode::SimulatedNode(SimulatedWorld& world, ReplicaOptions options,
                             Configuration first_record)
    : world_(world),
      options_(std::move(options)),
      first_record_(std::move(first_record)),
      exit_timer_(world.clock, [this] { kill_process(); }) {
  options_.logger = world.make_logger(get_host());
  options_.on_mark = [&world, host = get_host()](CoverageMark mark) {
    if (world.on_mark) world.on_mark(host, mark);
  };
}

SimulatedNode::~SimulatedNode() = default;

void SimulatedNode::start_process() {
  if (process_) return;
  world_.write_log(get_host(), "process starts");
  ++start_count_;
  world_.network.power_on_host(get_host());
  process_ = std::make_unique<Process>(*this);
}

void SimulatedNode::kill_process() {
  if (!process_) return;
  exit_timer_.cancel();
  world_.network.crash_host(get_host());
  process_.reset();
}

void SimulatedNode::cut_power() {
  exit_timer_.cancel();
  world_.network.power_off_host(get_host());
  process_.reset();
  disk_content.lose_power(world_.random);
  memory.regions.clear();
  ++options_.resources.socket_id;
}

void SimulatedNode::replace_hardware() {
  cut_power();
  ++options_.resources.hardware_id;
}

void SimulatedNode::replace_machine() {
  cut_power();
  ++options_.resources.directory_id;
}

std::unique_ptr<SimulatedNode> SimulatedNode::make_clone(const std::string& host) const {
  ReplicaOptions options = options_;
  options.client_address = host + ":1";
  options.peer_address = host + ":2";
  options.resources.socket_id = world_.generate_seed();
  auto clone = std::make_unique<SimulatedNode>(world_, options, first_record_);
  clone->disk_content = disk_content;
  return clone;
}

Replica* SimulatedNode::get_replica() const {
  return process_ && process_->replica ? &*process_->replica : nullptr;
}

std::string SimulatedNode::get_host() const {
  return options_.peer_address.substr(0, options_.peer_address.find(':'));
}

void SimulatedNode::suspend_clock() {
  if (process_) process_->loop.suspend_clock();
}

void SimulatedNode::set_paused(bool is_paused) {
  if (process_) process_->loop.set_paused(is_paused);
}

void SimulatedNode::set_disk_stalled(bool is_stalled) {
  if (process_) process_->disk.set_stalled(is_stalled);
}

void SimulatedNode::stall_data_file(FileOperation operation) {
  if (process_) process_->disk.stall_operation(storage::kDataFileName, operation);
}

void SimulatedNode::set_disk_faults(const DiskFaults& faults) {
  if (process_) process_->disk.faults = faults;
}

bool SimulatedNode::start_switchover() {
  return get_replica() != nullptr && get_replica()->start_switchover();
}

void SimulatedNode::start_resignation(std::vector<std::string> successor_names) {
  if (Replica* replica = get_replica()) replica->start_resignation(std::move(successor_names));
}

bool SimulatedNode::is_continuous() const {
  return process_ && !process_->voter_host.list_records().empty() &&
         process_->voter_host.is_continuous();
}

PeerActivity SimulatedNode::get_peer_activity() const {
  return get_replica() != nullptr ? get_replica()->get_peer_activity() : PeerActivity{};
}

void SimulatedNode::start_shutdown() {
  if (Replica* replica = get_replica())
    replica->start_shutdown([this] { exit_timer_.start_soon(); });
}

std::uint64_t SimulatedNode::compute_digest() {
  const Lsn start_lsn = get_status()->end_position.lsn;
  std::optional<std::uint64_t> digest;
  Signal computed(world_.scheduler);
  const Task task = process_->scheduler.start_task([&] {
    digest = get_replica()->get_state()->compute_digest();
    computed.notify_all();
  });
  computed.wait_until([&] { return digest.has_value(); });
  world_.write_log(get_name(),
                   fmt::format("digest {:016x}, computed from LSN {} to LSN {}", *digest,
                               to_integer(start_lsn), to_integer(get_status()->end_position.lsn)));
  return *digest;
}

std::optional<ReplicaStatus> SimulatedNode::get_status() const {
  if (!process_) return std::nullopt;
  return get_replica() != nullptr ? get_replica()->get_status()
                                  : ReplicaStatus{.activity = "no replica"};
}

SimulatedPair::SimulatedPair(SimulatedWorld& world, std::size_t node_count, std::size_t voter_count,
                             std::size_t pair_index, Kind kind)
    : world_(world) {
  const std::string prefix = pair_index == 0 ? "" : fmt::format("pair{}-", pair_index + 1);
  first_record_.pair_id = PairId{to_integer(kPairId) + pair_index};
  if (kind == Kind::kReplica) {
    first_record_.site = SiteSettings{SiteRole::kReplica};
  } else {
    first_record_.name.insert(0, prefix);
  }
  ClientOptions& client_options = world.client_options_by_pair[first_record_.pair_id] = {
      .pair_name = first_record_.name, .cluster_secret = kClusterSecret};
  for (std::size_t index = 0; index < std::max(node_count, voter_count); ++index) {
    const bool is_arbiter = index >= node_count;
    const std::string name = fmt::format("{}{}{}", prefix, is_arbiter ? "arbiter" : "node", index);
    first_record_.voters.push_back({name, name + ":2", is_arbiter});
    if (!is_arbiter) client_options.node_addresses.push_back(name + ":1");
  }
  world.get_records(first_record_.pair_id).add_record(first_record_);
  ReplicaOptions options = generate_pair_options(world);
  options.pair_id = first_record_.pair_id;
  options.pair_name = first_record_.name;
  options.try_acquire_copy_slot = [&world] {
    return world.has_free_copy_slot ? std::make_shared<int>() : nullptr;
  };
  for (const Voter& voter : first_record_.voters) {
    options.node_name = voter.node_name;
    options.client_address = voter.node_name + ":1";
    options.peer_address = voter.peer_address;
    (voter.is_arbiter ? arbiters : nodes)
        .push_back(std::make_unique<SimulatedNode>(world, options, first_record_));
  }
}

std::vector<SimulatedNode*> SimulatedPair::list_voters() const {
  std::vector<SimulatedNode*> voters;
  for (const auto* group : {&nodes, &arbiters}) {
    for (const auto& node : *group) voters.push_back(node.get());
  }
  return voters;
}

SimulatedNode* SimulatedPair::find_node(Role role) const {
  const Configuration& configuration = world_.get_records(first_record_.pair_id).get_latest();
  for (const auto& node : nodes) {
    const bool is_primary = configuration.primary.node_name == node->get_name();
    const bool is_standby =
        configuration.standby && configuration.standby->node_name == node->get_name();
    if (role == (is_primary ? Role::kPrimary : is_standby ? Role::kStandby : Role::kSpare)) {
      return node.get();
    }
  }
  return nullptr;
}

bool SimulatedPair::is_healthy() const {
  const Configuration& configuration = world_.get_records(first_record_.pair_id).get_latest();
  if (!configuration.standby) return false;
  std::size_t member_count = 0;
  std::vector<Epoch> log_epochs;
  for (const auto& node : nodes) {
    const std::optional<ReplicaStatus> status = node->get_status();
    if (!status || !status->has_volatile_state || status->epoch != configuration.epoch)
      return false;
    if (status->is_in_sync) ++member_count;
    log_epochs.push_back(status->end_position.epoch);
  }
  const std::vector<SimulatedNode*> voters = list_voters();
  const ReplicaStatus primary_status = *find_node(Role::kPrimary)->get_status();
  for (const VoterStatus& voter : primary_status.voters) {
    const auto node = std::ranges::find(voters, voter.node_name, &SimulatedNode::get_name);
    if (node != voters.end() && (*node)->is_running() &&
        !(voter.is_reachable && (*node)->is_continuous() && voter.has_record))
      return false;
  }
  return member_count == 2 && std::ranges::min(log_epochs) == std::ranges::max(log_epochs);
}

bool SimulatedPair::has_primary() const {
  return std::ranges::any_of(nodes, [](const auto& node) {
    return node->is_running() && node->get_status()->role == Role::kPrimary;
  });
}

}  // namespace holdfast::testing
