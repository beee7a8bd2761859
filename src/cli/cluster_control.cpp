#include "cli/cluster_control.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <iterator>
#include <ranges>
#include <set>
#include <thread>

#include "cli/cluster_restore.h"
#include "cli/cluster_status.h"
#include "cli/database_commands.h"
#include "cli/directory_cache.h"
#include "cli/option_values.h"
#include "cli/pair_access.h"
#include "cli/process.h"
#include "cli/site_commands.h"
#include "coordination/directory_records.h"
#include "fleet/placement.h"
#include "fleet/registration.h"
#include "io/directory.h"
#include "io/tcp_acceptor.h"
#include "io/text_file.h"
#include "node/data_directory.h"
#include "node/node.h"
#include "node/record_migration.h"

namespace holdfast::cli {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

constexpr milliseconds kPollInterval{20};
constexpr std::chrono::seconds kLockTimeout{30};
constexpr std::chrono::seconds kProgressInterval{10};
// Recovery and copies of large data take minutes.
constexpr std::chrono::minutes kStartTimeout{10};
constexpr std::chrono::seconds kTerminationTimeout{5};
constexpr std::chrono::seconds kKillTimeout{60};

struct ClusterProcess {
  const ProcessLayout* layout;
  Process process;
};

// Serializes the start and stop commands of one cluster.
FileDescriptor lock_cluster(const std::filesystem::path& directory) {
  const auto deadline = Clock::now() + kLockTimeout;
  for (;;) {
    if (FileDescriptor lock = try_lock_directory(directory); lock.is_valid()) return lock;
    if (Clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("{} is locked by another holdfast process; retry when that has finished",
                      directory.string()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

ClusterOptions merge_options(const std::optional<ClusterOptions>& stored_options,
                             const ClusterStartFlags& flags, const ClusterRestore& restore) {
  const bool has_other_data = stored_options && !restore.is_repeated();
  if (has_other_data && !flags.backups.empty()) {
    throw std::runtime_error(
        "--restore creates a new cluster; omit it or choose another --data-dir");
  }
  ClusterOptions options = stored_options.value_or(ClusterOptions{});
  if (!flags.archive_location.url.empty()) {
    if (has_other_data) {
      throw std::runtime_error(
          "--from-archive creates a new cluster; omit it or choose another --data-dir");
    }
    if (!flags.backups.empty()) throw std::runtime_error("--from-archive excludes --restore");
    if (!stored_options)
      options.pair_count =
          flags.archive_sources.empty()
              ? std::max<std::size_t>(
                    archive::list_archived_pairs(archive::Archive(flags.archive_location)).size(),
                    1)
              : flags.archive_sources.size();
  } else if (flags.restore_target.has_limit() || flags.restore_target.timeline ||
             !flags.archive_sources.empty()) {
    throw std::runtime_error("--source, --timeline and the --target options need --from-archive");
  }
  if (!flags.source_directory.empty() && !stored_options) {
    if (!flags.backups.empty() || !flags.archive_location.url.empty() ||
        !flags.database_name.empty()) {
      throw std::runtime_error("--replica-of excludes --restore, --from-archive and --database");
    }
    const ClusterLayout source = ClusterLayout::open_existing(flags.source_directory);
    options.pair_count = source.get_pairs().size();
    options.has_tls = source.load_status_tls_context().has_value();
    options.is_created_as_replica = true;
    if (flags.has_tls && !options.has_tls)
      throw std::runtime_error("a replica cannot use --tls, because its source does not");
  }
  const auto apply_fixed_flag = [&](std::string_view flag, std::optional<std::uint64_t> value,
                                    std::uint64_t& target) {
    if (stored_options && value && *value != target) {
      throw std::runtime_error(
          fmt::format("the cluster was created with {0} {1}, which cannot change to {2}; omit {0} "
                      "or choose another --data-dir",
                      flag, target, *value));
    }
    target = value.value_or(target);
  };
  apply_fixed_flag("--port", flags.port, options.port);
  apply_fixed_flag("--pairs", flags.pair_count, options.pair_count);
  apply_fixed_flag("--spares", flags.spare_count, options.spare_count);
  apply_fixed_flag("--gateways", flags.gateway_count, options.gateway_count);
  if (stored_options && flags.has_tls && !options.has_tls) {
    throw std::runtime_error(
        "the cluster was created without --tls, which cannot change; omit --tls or choose another "
        "--data-dir");
  }
  options.has_tls = options.has_tls || flags.has_tls;
  apply_fixed_flag("--pool-nodes", flags.pool_node_count, options.pool_node_count);
  options.buffer_pool_size = flags.buffer_pool_size.value_or(options.buffer_pool_size);
  return options;
}

AdminOptions read_admin_options(const ClusterLayout& layout) {
  AdminOptions options;
  apply_options(define_options(options), {}, layout.get_admin_config_path());
  return options;
}

std::string find_primary_address(const ClusterLayout& layout, const std::string& pair_name) {
  const AdminOptions options = read_admin_options(layout);
  FleetClient fleet = create_fleet_client(options);
  const PairId pair_id = fleet.fetch_directory().resolve_pair_name(pair_name);
  const Configuration record =
      PairAccess(options, fleet, pair_id).wait_for_primary().record.value();
  return record.find_voter(record.primary.node_name)->peer_address;
}

void attach_replicas(const ClusterLayout& layout, const ClusterLayout& source) {
  const AdminOptions options = read_admin_options(layout);
  FleetClient fleet = create_fleet_client(options);
  for (const PairLayout& pair : layout.get_pairs()) {
    const PairId pair_id = fleet.fetch_directory().resolve_pair_name(pair.name);
    attach_replica(options, fleet, pair_id, find_primary_address(source, pair.name));
  }
}

void create_replica_cluster(const ClusterLayout& layout, const ClusterStartFlags& flags) {
  const ClusterLayout source = ClusterLayout::open_existing(flags.source_directory);
  for (const PairLayout& pair : layout.get_pairs())
    fetch_source_record(read_admin_options(source), find_primary_address(source, pair.name), {});
  layout.create_files(&source);
}

// Waits for killed processes to release their ports and locks.
std::vector<const ProcessLayout*> list_down_processes(const ClusterLayout& layout) {
  std::vector<const ProcessLayout*> processes = layout.list_processes();
  std::erase_if(processes, [](const ProcessLayout* candidate) {
    const std::optional<Process> process = Process::find_by_pid_file(candidate->pid_path);
    return process && !(process->is_exiting() && process->wait_for_exit(kKillTimeout));
  });
  return processes;
}

// Returns the running gateways that a start has replaced, and forgets those that have exited.
std::vector<ClusterProcess> list_replaced_gateways(const ClusterLayout& layout) {
  std::vector<ClusterProcess> processes;
  for (const ProcessLayout& gateway : layout.get_gateways()) {
    std::error_code ignored;  // A new cluster has no such directory.
    for (const auto& entry :
         std::filesystem::directory_iterator(gateway.pid_path.parent_path(), ignored)) {
      if (entry.path().stem() != gateway.pid_path.filename()) continue;
      if (auto process = Process::find_by_pid_file(entry.path())) {
        processes.push_back({&gateway, std::move(*process)});
      } else {
        std::filesystem::remove(entry.path());
      }
    }
  }
  return processes;
}

// Makes each gateway that has had SIGTERM count as down, so that its successor starts beside it.
void replace_draining_gateways(const ClusterLayout& layout) {
  for (const ProcessLayout& gateway : layout.get_gateways()) {
    const std::optional<Process> process = Process::find_by_pid_file(gateway.pid_path);
    if (process && std::filesystem::exists(gateway.ready_path) &&
        read_text_file(gateway.ready_path) == kDrainingMark) {
      std::filesystem::rename(gateway.pid_path,
                              fmt::format("{}.{}", gateway.pid_path.string(), process->get_pid()));
    }
  }
}

// The check binds exclusively, so a gateway never shares its port with another cluster's.
void check_ports_are_free(const ClusterLayout& layout,
                          const std::vector<const ProcessLayout*>& down_processes) {
  const bool is_any_gateway_running =
      !list_replaced_gateways(layout).empty() ||
      std::ranges::count(down_processes, ProcessKind::kGateway, &ProcessLayout::kind) <
          std::ssize(layout.get_gateways());
  for (const ProcessLayout* process : down_processes | std::views::reverse) {
    if (process->kind == ProcessKind::kGateway && is_any_gateway_running) continue;
    for (const std::string& address : process->listen_addresses) {
      try {
        open_listening_socket(address, PortSharing::kExclusive);
      } catch (const std::system_error& error) {
        throw std::runtime_error(fmt::format(
            "{}; {} needs that port, so free it or create a cluster with another --port",
            error.what(), process->name));
      }
    }
  }
}

Process start_process(const ClusterLayout& cluster, const ProcessLayout& layout) {
  std::filesystem::remove(layout.ready_path);
  try {
    return Process::start_detached(cluster.build_command_line(layout), layout.log_path,
                                   layout.pid_path);
  } catch (const std::system_error& error) {
    if (layout.kind != ProcessKind::kEtcd || error.code().value() != ENOENT) throw;
    throw std::runtime_error(
        fmt::format("{}; install etcd (Debian package etcd-server) in PATH", error.what()));
  }
}

// Gives the nodes a moment to archive the commits so far, unless their archive is slow or failing.
void wait_for_archives(const ClusterLayout& layout) try {
  constexpr std::chrono::duration<double> kMaxLag{3};
  constexpr milliseconds kSampleDelay{300};  // Until a node's lag counts a commit.
  HttpClient client(layout.load_status_tls_context());
  for (const auto start_time = Clock::now() + kSampleDelay;;
       std::this_thread::sleep_for(5 * kPollInterval)) {
    const auto elapsed_time = Clock::now() - start_time;
    const auto is_archiving = [&](const NodeStatus& node) {
      if (node.role != "primary" || !node.report->archive_lag) return false;
      return elapsed_time <= *node.report->archive_lag && *node.report->archive_lag < kMaxLag;
    };
    if (std::ranges::none_of(
            fetch_cluster_status(layout, client).pairs,
            [&](const PairStatus& pair) { return std::ranges::any_of(pair.nodes, is_archiving); }))
      return;
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "holdfast: cannot wait for the archives: {}\n", error.what());
}

// Stops the gateways first, so that they close their sessions, and the arbiters and etcd last, so
// that the primaries record their last commits. Unlike SIGTERM, SIGINT starts no drain and no
// handover.
void stop_processes(
    const std::vector<ClusterProcess>& processes,
    const std::function<void()>& before_nodes = [] {}) {
  for (const ProcessKind kind :
       {ProcessKind::kGateway, ProcessKind::kNode, ProcessKind::kArbiter, ProcessKind::kEtcd}) {
    if (kind == ProcessKind::kNode) before_nodes();
    auto group = processes | std::views::filter([kind](const ClusterProcess& entry) {
                   return entry.layout->kind == kind;
                 });
    for (const ClusterProcess& entry : group) {
      entry.process.send_signal(SIGINT);
      entry.process.send_signal(SIGCONT);
    }
    const auto deadline = Clock::now() + kTerminationTimeout;
    for (const auto& [layout, process] : group) {
      const auto timeout = std::chrono::ceil<milliseconds>(deadline - Clock::now());
      if (process.wait_for_exit(std::max(timeout, milliseconds::zero()))) continue;
      process.send_signal(SIGKILL);
      if (!process.wait_for_exit(kKillTimeout)) {
        fmt::print(stderr, "holdfast: {} (pid {}) has not exited after SIGKILL\n", layout->name,
                   process.get_pid());
      }
    }
  }
}

std::string read_log_tail(const std::filesystem::path& path) {
  constexpr std::size_t kLineCount = 5;
  std::deque<std::string> lines;
  std::ifstream log(path);
  for (std::string line; std::getline(log, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kLineCount) lines.pop_front();
  }
  return fmt::format("  {}", fmt::join(lines, "\n  "));
}

// A process that was running before is waited for only as far as its pair needs it to be in sync.
bool is_cluster_ready(const ClusterStatus& status,
                      const std::vector<ClusterProcess>& started_processes) {
  std::set<const ProcessLayout*> ready_nodes;
  for (const PairStatus& pair : status.pairs) {
    // A replica must start while its source is lost.
    if (!pair.is_in_sync && std::ranges::count(pair.nodes, "replica", &NodeStatus::role) == 0)
      return false;
    for (const NodeStatus& node : pair.nodes) {
      // A voter that has rebooted could not take part in the next takeover yet.
      if (node.role == "primary" &&
          std::ranges::any_of(started_processes, [&](const ClusterProcess& entry) {
            return node.report->unready_voter_names.contains(entry.layout->name);
          })) {
        return false;
      }
      if (node.role == "replica" || (node.report && node.report->is_cache_warm &&
                                     (node.role != "spare" || node.report->has_volatile_state))) {
        ready_nodes.insert(node.layout);
      }
    }
  }
  for (const auto* nodes : {&status.pool_nodes, &status.arbiters}) {
    for (const NodeStatus& node : *nodes) {
      if (node.report && node.report->activity != kRegisteringActivity)
        ready_nodes.insert(node.layout);
    }
  }
  return std::ranges::all_of(started_processes, [&](const ClusterProcess& entry) {
    if (entry.layout->is_voter()) return ready_nodes.contains(entry.layout);
    return entry.layout->kind == ProcessKind::kEtcd ||
           std::filesystem::exists(entry.layout->ready_path);
  });
}

void check_processes_are_running(const std::vector<ClusterProcess>& processes) {
  for (const auto& [layout, process] : processes) {
    if (process.wait_for_exit({})) {
      throw std::runtime_error(fmt::format("{} exited during startup; {} ends with:\n{}",
                                           layout->name, layout->log_path.string(),
                                           read_log_tail(layout->log_path)));
    }
  }
}

bool has_records(const ProcessLayout& node) {
  return !list_voter_files(node.data_directory).empty();
}

// The upgrade of a pair must find the arbiters, even if they start after its nodes.
void register_voters(const ClusterLayout& layout, FleetDirectory& directory) {
  for (const ProcessLayout* voter : layout.list_processes()) {
    if (!voter->is_voter()) continue;
    const bool is_arbiter = voter->kind == ProcessKind::kArbiter;
    register_node(directory,
                  {.name = voter->name,
                   .client_address = is_arbiter ? "" : voter->get_client_address(),
                   .peer_address = voter->get_peer_address(),
                   .status_address = voter->get_status_address(),
                   .machine = voter->name,
                   .is_dedicated_arbiter = is_arbiter},
                  {.has_data = has_node_data(voter->data_directory)});
  }
}

// A pair of which a node has a record returns to the directory by itself, and may have moved to
// nodes of the pool.
void create_missing_pairs(const ClusterLayout& layout, FleetDirectory& directory) {
  if (std::ranges::any_of(layout.get_pool_nodes(), has_node_data, &ProcessLayout::data_directory))
    return;
  const auto arbiter_names = layout.get_arbiters() | std::views::transform(&ProcessLayout::name);
  for (const PairLayout& pair : layout.get_pairs()) {
    if (std::ranges::any_of(pair.nodes, has_records)) continue;
    const auto names = pair.nodes | std::views::transform(&ProcessLayout::name);
    const PairId pair_id = generate_pair_id();
    create_pair(directory, pair_id, pair.name, {names.begin(), names.end()},
                {arbiter_names.begin(), arbiter_names.end()});
    directory.pairs.at(pair_id).is_replica = layout.is_created_as_replica();
  }
}

// The file exists from the creation of etcd's data until etcd has answered.
std::filesystem::path get_new_etcd_marker(const ClusterLayout& layout) {
  return layout.get_etcd().pid_path.parent_path() / "etcd.new";
}

// An etcd that is killed in its first start can leave a WAL from which it elects no leader.
void prepare_etcd_data(const ClusterLayout& layout) {
  const std::filesystem::path member_directory = layout.get_etcd().data_directory / "member";
  if (std::filesystem::exists(get_new_etcd_marker(layout))) {
    std::filesystem::remove_all(member_directory);
  } else if (!std::filesystem::exists(member_directory)) {
    write_private_file(get_new_etcd_marker(layout), "");
  }
}

// Writes the fleet directory if etcd has none.
void initialize_directory(const ClusterLayout& layout,
                          const std::vector<ClusterProcess>& started_processes) {
  FleetClient fleet(layout.build_etcd_options(), Duration::zero());
  const auto write_initial_directory = [&](FleetDirectory& directory) {
    if (!directory.nodes.empty()) return;
    register_voters(layout, directory);
    if (!has_released_directory(fleet.get_etcd())) create_missing_pairs(layout, directory);
  };
  auto progress_time = Clock::now() + kProgressInterval;
  for (const auto deadline = Clock::now() + kStartTimeout;;
       std::this_thread::sleep_for(kPollInterval)) {
    check_processes_are_running(started_processes);
    try {
      fleet.update_directory(write_initial_directory);
      return;
    } catch (const EtcdUnavailableError& error) {
      if (Clock::now() > deadline) throw;
      if (Clock::now() > progress_time) {
        fmt::print(stderr, "waiting for etcd: {}\n", error.what());
        progress_time = Clock::now() + kProgressInterval;
      }
    }
  }
}

// An upgraded pair or a new database enters the directory after the gateways have started. They
// cannot learn of it while etcd is down, so the wait has a timeout.
void wait_for_gateway_directories(const ClusterLayout& layout, std::size_t pair_count,
                                  const std::string& database_name = {}) {
  const auto is_current = [&](const ProcessLayout& gateway) {
    const auto directory = read_directory_cache(gateway.cache_path);
    return directory && directory->pairs.size() >= pair_count &&
           (database_name.empty() || directory->list_databases().contains(database_name));
  };
  const auto deadline = Clock::now() + std::chrono::seconds(2);
  while (!std::ranges::all_of(layout.get_gateways(), is_current) && Clock::now() < deadline)
    std::this_thread::sleep_for(kPollInterval);
}

ClusterStatus wait_until_ready(const ClusterLayout& layout,
                               const std::vector<ClusterProcess>& started_processes) {
  HttpClient client(layout.load_status_tls_context());
  const auto deadline = Clock::now() + kStartTimeout;
  auto progress_time = Clock::now() + kProgressInterval;
  for (;;) {
    check_processes_are_running(started_processes);
    const auto poll_time = Clock::now();
    ClusterStatus status = fetch_cluster_status(layout, client);
    if (is_cluster_ready(status, started_processes)) {
      wait_for_gateway_directories(layout, status.pairs.size());
      return status;
    }
    if (Clock::now() > deadline) {
      throw std::runtime_error(fmt::format("the cluster is not ready after {} minutes:\n{}",
                                           kStartTimeout.count(),
                                           format_status_table(layout, status)));
    }
    if (Clock::now() > progress_time) {
      fmt::print(stderr, "waiting for the cluster:\n{}", format_status_table(layout, status));
      progress_time = Clock::now() + kProgressInterval;
    }
    // Asking hundreds of nodes takes the CPU time that they need to start.
    std::this_thread::sleep_for(std::clamp<Clock::duration>(
        4 * (Clock::now() - poll_time), kPollInterval, std::chrono::seconds(1)));
  }
}

void create_cluster_database(const ClusterLayout& layout, const ClusterStartFlags& flags,
                             const ClusterRestore& restore) {
  DatabaseCreation creation{.name = flags.database_name,
                            .password = read_secret_file(layout.get_password_path(), 1).front(),
                            .is_restored = restore.is_unfinished()};
  FleetClient fleet(layout.build_etcd_options());
  const FleetDirectory& directory = fleet.fetch_directory();
  if (creation.is_restored || !directory.list_databases().contains(creation.name)) {
    for (const PairLayout& pair : layout.get_pairs()) creation.pair_names.push_back(pair.name);
  } else {
    // An earlier start has begun its creation. That is complete if its shard map has changed.
    const DirectoryDatabase& entry = directory.databases.at(creation.name);
    if (entry.map_version > 0) return;
    std::ranges::transform(entry.pair_ids, std::back_inserter(creation.pair_names), format_pair_id);
  }
  create_database(read_admin_options(layout), creation);
  wait_for_gateway_directories(layout, /*pair_count=*/0, creation.name);
}

// Returns the distributed databases, and then the pairs that are part of none.
std::vector<std::string> list_database_names(const ClusterLayout& layout,
                                             const ClusterStatus& status) try {
  FleetClient fleet(layout.build_etcd_options());
  const FleetDirectory& directory = fleet.fetch_directory();
  std::vector<std::string> names;
  std::set<std::string> member_names;
  for (const auto& [name, pair_ids] : directory.list_databases()) {
    names.push_back(name);
    for (const PairId pair_id : pair_ids) {
      if (const DirectoryPair* pair = directory.find_pair(pair_id)) member_names.insert(pair->name);
    }
  }
  for (const PairStatus& pair : status.pairs) {
    if (!member_names.contains(pair.name)) names.push_back(pair.name);
  }
  return names;
} catch (const EtcdUnavailableError&) {
  return layout.read_service_names();
}

}  // namespace

std::vector<std::string> start_cluster(const std::filesystem::path& directory,
                                       const ClusterStartFlags& flags) {
  // A refused connection is expected while processes start, so it is not logged.
  spdlog::set_level(spdlog::level::err);
  create_private_directory(directory);
  const FileDescriptor lock = lock_cluster(directory);
  const std::optional<ClusterOptions> stored_options = ClusterLayout::read_options(directory);
  const ClusterRestore restore(directory, flags);
  const ClusterLayout layout(directory, merge_options(stored_options, flags, restore));
  replace_draining_gateways(layout);
  std::vector<const ProcessLayout*> down_processes = list_down_processes(layout);
  check_ports_are_free(layout, down_processes);
  if (!stored_options) {
    restore.discard_data();
    flags.source_directory.empty() ? restore.create_cluster(layout)
                                   : create_replica_cluster(layout, flags);
  } else if (flags.buffer_pool_size) {
    layout.store_options();
  }
  restore.install_data(layout);
  layout.write_missing_arbiter_configs();

  std::vector<ClusterProcess> started_processes;
  auto stop_on_failure = absl::MakeCleanup([&] { stop_processes(started_processes); });
  started_processes.reserve(down_processes.size());
  const bool is_etcd_down = std::erase(down_processes, &layout.get_etcd()) > 0;
  if (is_etcd_down) {
    prepare_etcd_data(layout);
    started_processes.push_back({&layout.get_etcd(), start_process(layout, layout.get_etcd())});
  }
  // Without the cache, an earlier start may have been interrupted before this step.
  if (is_etcd_down || !std::filesystem::exists(layout.get_gateways().front().cache_path)) {
    initialize_directory(layout, started_processes);
  }
  if (const std::filesystem::path marker = get_new_etcd_marker(layout);
      std::filesystem::remove(marker))
    sync_path(marker.parent_path());
  for (const ProcessLayout* process : down_processes) {
    started_processes.push_back({process, start_process(layout, *process)});
  }
  const ClusterStatus status = wait_until_ready(layout, started_processes);
  if (!flags.database_name.empty()) create_cluster_database(layout, flags, restore);
  restore.finish_restore();

  if (!flags.source_directory.empty())
    attach_replicas(layout, ClusterLayout::open_existing(flags.source_directory));
  // `holdfast pair` may have changed the pairs with which the cluster was created.
  const std::vector<std::string> names = list_database_names(layout, status);
  std::vector<std::string> uris;
  uris.reserve(names.size());
  for (const std::string& name : names) uris.push_back(layout.build_uri(name));
  layout.write_service_file(names);
  std::move(stop_on_failure).Cancel();
  return uris;
}

void stop_cluster(const std::filesystem::path& directory) {
  const ClusterLayout layout = ClusterLayout::open_existing(directory);
  const FileDescriptor lock = lock_cluster(directory);
  std::vector<ClusterProcess> processes = list_replaced_gateways(layout);
  for (const ProcessLayout* process_layout : layout.list_processes()) {
    if (auto process = Process::find_by_pid_file(process_layout->pid_path)) {
      processes.push_back({process_layout, std::move(*process)});
    }
  }
  stop_processes(processes, [&] { wait_for_archives(layout); });
  if (!std::ranges::all_of(processes,
                           [](const auto& entry) { return entry.process.wait_for_exit({}); })) {
    throw std::runtime_error("some processes of the cluster are still running");
  }
  // The files would stay in memory until a reboot. The next start has every voter, so it needs
  // none.
  for (const ProcessLayout* voter : layout.list_processes()) {
    if (voter->is_voter()) std::filesystem::remove_all(layout.get_continuity_path(*voter));
  }
}

}  // namespace holdfast::cli
