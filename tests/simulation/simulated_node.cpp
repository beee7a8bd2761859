#include "simulation/simulated_node.h"

#include <fmt/core.h>

#include <algorithm>

#include "engine/engine.h"
#include "storage/page_file.h"

#include "support/simulated_worker_threads.h"

namespace holdfast::testing {
namespace {

EngineOptions make_engine_options(std::vector<WorkerThread*> worker_threads) {
  static const scram::Verifier verifier = scram::make_verifier(kPassword, "simulated salt", 1);
  // Sessions outlive every simulated cut, so only a recovery may end one.
  return {.database_name = kPairName,
          .initial_role_name = kUserName,
          .initial_role_verifier = verifier,
          .session_grace_period = std::chrono::hours(1),
          .worker_threads = std::move(worker_threads)};
}

ReplicaOptions generate_pair_options(SimulatedWorld& world) {
  constexpr std::uint64_t kKibibyte = 1024;
  return {.pair_name = kPairName,
          .cluster_secret = kClusterSecret,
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
  Process(SimulatedNode& node, std::function<void(const std::string&)> on_fatal_error)
      : SimulatedProcess(
            node.world_, node.get_name(),
            [this](const std::exception_ptr& failure) { replica.handle_task_failure(failure); }),
        disk(scheduler, node.disk_content, node.world_.generate_seed()),
        store(node.world_.etcd.attach_process(node.get_name(), scheduler)),
        workers(scheduler.get_loop(), node.world_.generate_seed(), random.generate_below(4)),
        replica(
            {scheduler, *network, disk, random, *store,
             make_engine_factory(scheduler, random, make_engine_options(workers.list_threads())),
             std::move(on_fatal_error)},
            node.options_) {
    disk.faults.max_latency =
        node.world_.generate_duration(Duration(100), node.world_.max_disk_latency);
  }

  SimulatedDisk disk;
  std::unique_ptr<ConfigurationStore> store;
  SimulatedWorkerThreads workers;
  Replica replica;
};

SimulatedNode::SimulatedNode(SimulatedWorld& world, ReplicaOptions options)
    : world_(world),
      options_(std::move(options)),
      exit_timer_(world.clock, [this] { kill_process(); }) {
  options_.resources = {.directory_id = 1, .socket_id = 1};
}

SimulatedNode::~SimulatedNode() = default;

void SimulatedNode::start_process() {
  if (process_) return;
  world_.write_log(get_name(), "process starts");
  ++start_count_;
  world_.network.power_on_host(get_name());
  process_ = std::make_unique<Process>(*this, [this](const std::string& message) {
    world_.write_log(get_name(), "fatal error: " + message);
    fatal_errors.push_back(message);
    exit_timer_.start_after(Duration(100));
  });
}

void SimulatedNode::kill_process() {
  if (!process_) return;
  exit_timer_.cancel();
  world_.network.crash_host(get_name());
  process_.reset();
}

void SimulatedNode::cut_power() {
  exit_timer_.cancel();
  world_.network.power_off_host(get_name());
  process_.reset();
  disk_content.lose_power(world_.random);
  ++options_.resources.socket_id;
}

void SimulatedNode::replace_machine() {
  cut_power();
  ++options_.resources.directory_id;
}

void SimulatedNode::set_peers(const std::vector<PeerAddress>& peers) {
  options_.peers = peers;
  if (process_) process_->replica.set_peers(peers);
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

bool SimulatedNode::start_switchover() { return process_ && process_->replica.start_switchover(); }

void SimulatedNode::start_resignation(std::vector<std::string> successor_names) {
  if (process_) process_->replica.start_resignation(std::move(successor_names));
}

void SimulatedNode::set_pool_addresses(std::vector<std::string> addresses) {
  if (process_) process_->replica.set_pool_addresses(std::move(addresses));
}

PeerActivity SimulatedNode::get_peer_activity() const {
  return process_->replica.get_peer_activity();
}

void SimulatedNode::start_shutdown() {
  if (process_) process_->replica.start_shutdown([this] { exit_timer_.start_soon(); });
}

std::uint64_t SimulatedNode::compute_digest() {
  const Lsn start_lsn = get_status()->end_position.lsn;
  std::optional<std::uint64_t> digest;
  Signal computed(world_.scheduler);
  const Task task = process_->scheduler.start_task([&] {
    digest = process_->replica.get_state()->compute_digest();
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
  return process_->replica.get_status();
}

NodeInspection SimulatedNode::inspect_node() const { return process_->replica.inspect_node(); }

SimulatedPair::SimulatedPair(SimulatedWorld& world, std::size_t node_count) : world_(world) {
  std::vector<PeerAddress> addresses;
  for (std::size_t index = 0; index < node_count; ++index) {
    const std::string name = "node" + std::to_string(index);
    addresses.push_back({name, name + ":2"});
  }
  ReplicaOptions options = generate_pair_options(world);
  for (const PeerAddress& address : addresses) {
    options.node_name = address.node_name;
    options.client_address = address.node_name + ":1";
    options.peer_address = address.address;
    options.peers = addresses;
    std::erase_if(options.peers,
                  [&](const PeerAddress& peer) { return peer.node_name == address.node_name; });
    options.logger = world.make_logger(address.node_name);
    options.on_mark = [&world, host = address.node_name](CoverageMark mark) {
      if (world.on_mark) world.on_mark(host, mark);
    };
    nodes.push_back(std::make_unique<SimulatedNode>(world, options));
  }
}

SimulatedNode* SimulatedPair::find_node(Role role) const {
  const std::optional<Configuration> configuration = world_.etcd.get_configuration();
  if (!configuration) return nullptr;
  for (const auto& node : nodes) {
    const bool is_primary = configuration->primary.node_name == node->get_name();
    const bool is_standby =
        configuration->standby && configuration->standby->node_name == node->get_name();
    if (role == (is_primary ? Role::kPrimary : is_standby ? Role::kStandby : Role::kSpare)) {
      return node.get();
    }
  }
  return nullptr;
}

bool SimulatedPair::is_healthy() const {
  const std::optional<Configuration> configuration = world_.etcd.get_configuration();
  if (!configuration || !configuration->standby) return false;
  std::size_t member_count = 0;
  std::vector<Epoch> log_epochs;
  for (const auto& node : nodes) {
    const std::optional<ReplicaStatus> status = node->get_status();
    if (!status || !status->has_volatile_state || status->epoch != configuration->epoch)
      return false;
    if (status->is_in_sync) ++member_count;
    log_epochs.push_back(status->end_position.epoch);
  }
  return member_count == 2 && std::ranges::min(log_epochs) == std::ranges::max(log_epochs);
}

bool SimulatedPair::has_primary() const {
  return std::ranges::any_of(nodes, [](const auto& node) {
    return node->is_running() && node->get_status()->role == Role::kPrimary;
  });
}

PromotionPlan SimulatedPair::plan_promotion(const std::optional<std::string>& node_name,
                                            bool is_etcd_restored) const {
  std::vector<NodeInspection> inspections;
  for (const auto& node : nodes) {
    if (node->is_running()) inspections.push_back(node->inspect_node());
  }
  return plan_forced_promotion(
      world_.etcd.get_configuration(), inspections, nodes.size() - inspections.size(), node_name,
      is_etcd_restored ? RecordRecency::kRestored : RecordRecency::kLatest);
}

}  // namespace holdfast::testing
