#include "node/node.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "engine/engine.h"
#include "failover/replica.h"
#include "io/crash_handler.h"
#include "io/memory_prefaulter.h"
#include "io/step_watchdog.h"
#include "io/system_disk.h"
#include "io/system_event_loop.h"
#include "io/system_random.h"
#include "io/tcp_network.h"
#include "io/termination_signals.h"
#include "node/etcd_configuration_store.h"
#include "node/metrics_format.h"
#include "node/status_format.h"
#include "node/status_server.h"
#include "protocol/scram.h"
#include "replication/node_context.h"

namespace holdfast {
namespace {

// No statement within the limits comes near this; a step that does is taken for an endless loop.
constexpr Duration kMaxStepCpuTime = std::chrono::seconds(10);

EngineOptions make_engine_options(const NodeOptions& options) {
  // A login may get its salt from one primary and send its proof to the next, so every node derives
  // the same salt: the one that the user would get if it were unknown.
  const scram::Verifier mock =
      scram::make_mock_verifier(options.replica.cluster_secret, options.user);
  EngineOptions engine_options;
  engine_options.limits = options.limits;
  engine_options.database_name = options.replica.pair_name;
  engine_options.initial_role_name = options.user;
  engine_options.initial_role_verifier =
      scram::make_verifier(options.password, mock.salt, mock.iteration_count);
  return engine_options;
}

// Skips destructors, which would wait for a stalled disk.
[[noreturn]] void exit_with_error(const std::string& message) {
  spdlog::critical("{}", message);
  spdlog::shutdown();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

void run_node(NodeOptions options) {
  options.replica.logger = spdlog::default_logger();

  SystemEventLoop loop(options.polling_mode);
  Replica* replica_pointer = nullptr;
  const TerminationSignals signals(loop, [&](StopMode mode) {
    if (mode == StopMode::kGraceful) {
      replica_pointer->start_shutdown([&] { loop.request_stop(); });
    } else {
      loop.request_stop();
    }
  });
  Scheduler scheduler(loop, [&](const std::exception_ptr& failure) {
    replica_pointer->handle_task_failure(failure);
  });
  SystemDisk disk(loop, scheduler, options.data_directory);
  MemoryPrefaulter prefaulter(loop, scheduler);
  options.replica.prefault_memory = [&](std::span<std::byte> memory) {
    prefaulter.prefault_memory(memory);
  };
  TcpNetwork network(loop, options.tls_directory, options.replica.client_address);
  SystemRandom random;
  EtcdConfigurationStore configuration_store(loop, scheduler, options.etcd,
                                             make_record_key(options.replica.pair_name));
  Replica replica(
      {.scheduler = scheduler,
       .network = network,
       .disk = disk,
       .random = random,
       .configuration_store = configuration_store,
       .create_state = make_engine_factory(scheduler, random, make_engine_options(options)),
       .on_fatal_error = exit_with_error},
      options.replica);
  replica_pointer = &replica;

  std::optional<StatusServer> status_server;
  if (!options.status_address.empty()) {
    status_server.emplace(
        loop, options.status_address,
        load_tls_context(options.tls_directory, TlsPurpose::kAcceptPeers),
        StatusHandlers{[&] { return format_status(options.replica, replica.get_status()); },
                       format_node_metrics});
  }

  spdlog::info("node of pair {} started: clients on {}, peers on {}, data in {}",
               options.replica.pair_name, options.replica.client_address,
               options.replica.peer_address, options.data_directory.string());
  install_crash_handler();
  const StepWatchdog watchdog(loop, get_tick_interval(options.replica), kMaxStepCpuTime);
  loop.run_until_stopped();
  spdlog::info("stopping on a signal");
}

}  // namespace holdfast
