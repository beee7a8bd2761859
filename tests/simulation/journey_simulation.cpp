#include "simulation/journey_simulation.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/digest.h"
#include "simulation/shard_map_workload.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPairCount = 3;
constexpr std::size_t kConnectionsPerGateway = 3;
constexpr int kFaultCount = 8;

class JourneySimulation {
 public:
  explicit JourneySimulation(const SimulationOptions& options)
      : world_(options.seed, options.should_print_log),
        has_only_takeovers_(options.scenario == Scenario::kJourneyTakeovers ||
                            options.scenario == Scenario::kMoveTakeovers) {
    if (options.scenario == Scenario::kMoveTakeovers || options.scenario == Scenario::kMoveFaults)
      map_workload_.emplace(world_, workload_);
    if (map_workload_) world_.clock_offset = 1h;
    world_.session_grace_period = 2s;
    world_.on_log_line = [this](const std::string& host, std::string_view line) {
      log_digest_.add_values(world_.clock.get_time(), host, line);
    };
    for (std::size_t index = 0; index < kPairCount; ++index)
      pairs_.emplace_back(world_, 3, 3, index);
  }

  SimulationResult run_to_end() {
    const Task task = world_.scheduler.start_task([this] { run_scenario(); });
    world_.clock.run_until([&] { return !task.is_active() || !world_.violations.empty(); }, 5min);
    if (task.is_active() && world_.violations.empty())
      world_.report_violation("no progress while " + phase_);
    return {world_.violations, workload_.commit_count,
            workload_.messages_by_sqlstate.count("40000"), log_digest_.get_hash()};
  }

 private:
  struct Gateway {
    std::string host;
    std::unique_ptr<SimulatedGateway> process;
    std::vector<Task> tasks;
  };

  void run_scenario() {
    recover_pairs();
    create_database();
    for (Gateway& gateway : gateways_) start_gateway(gateway);
    for (int count = 0; count < kFaultCount; ++count) {
      busy_end_time_ = TimePoint::max();
      sleep_between(20ms, 300ms);
      busy_end_time_ = world_.clock.get_time() + 200ms;
      has_only_takeovers_ ? kill_primaries() : inject_fault();
      if (has_only_takeovers_ || world_.random.generate_bool(0.6)) recover_pairs();
    }
    recover_pairs();
    is_stopping_ = true;
    const auto is_idle = [](const Gateway& gateway) {
      return std::ranges::none_of(gateway.tasks, &Task::is_active);
    };
    wait_until("ending the transactions", [&] { return std::ranges::all_of(gateways_, is_idle); });
    use_connection(std::nullopt, [&](DatabaseConnection& connection) {
      while (map_workload_ && map_workload_->get_stage() != ShardMapWorkload::Stage::kRemoved)
        map_workload_->change_map(connection);
    });
    check_errors();
    check_data();
  }

  void sleep_between(Duration minimum, Duration maximum) {
    world_.scheduler.sleep_for(world_.generate_duration(minimum, maximum));
  }

  void wait_until(std::string phase, const std::function<bool()>& is_finished) {
    phase_ = std::move(phase);
    while (!is_finished()) world_.scheduler.sleep_for(20ms);
  }

  // Runs `function` with a connection of a gateway that has no faults.
  void use_connection(std::optional<PairIndex> only_pair,
                      const std::function<void(DatabaseConnection&)>& function) {
    phase_ = "inspecting the data";
    inspector_->run_task([&] {
      DatabaseConnection connection(world_, *inspector_, "inspector", only_pair);
      function(connection);
    });
  }

  void create_database() {
    inspector_.emplace(world_, "inspector");
    inspector_->run_task([&] {
      join_pairs(world_, *inspector_,
                 map_workload_ ? ShardMapWorkload::kInitialPairCount : kPairCount);
    });
    use_connection(std::nullopt, [&](DatabaseConnection& connection) {
      workload_.create_tables(connection);
      if (map_workload_) map_workload_->create_tables(connection);
    });
  }

  void start_gateway(Gateway& gateway) {
    world_.network.power_on_host(gateway.host);
    gateway.process = std::make_unique<SimulatedGateway>(world_, gateway.host);
    for (std::size_t index = 0; index < kConnectionsPerGateway; ++index)
      start_client(gateway, 3ms,
                   [this](auto& connection) { workload_.run_transaction(connection); });
    if (!map_workload_) return;
    start_client(gateway, 40ms, [this, is_first = &gateway == gateways_.data()](auto& connection) {
      is_first ? map_workload_->change_map(connection) : map_workload_->insert_events(connection);
    });
  }

  void start_client(Gateway& gateway, Duration max_pause,
                    std::function<void(DatabaseConnection&)> run_transaction) {
    const std::string name = fmt::format("{}.{}", gateway.host, gateway.tasks.size());
    gateway.tasks.push_back(gateway.process->scheduler.start_task(
        [=, this, &gateway, run_transaction = std::move(run_transaction)] {
          DatabaseConnection connection(world_, *gateway.process, name);
          while (!is_stopping_) {
            // Only the transactions around a fault are worth their simulation time.
            const bool is_busy = world_.clock.get_time() < busy_end_time_;
            if (is_busy || world_.random.generate_bool(0.05)) run_transaction(connection);
            gateway.process->scheduler.sleep_for(is_busy ? world_.generate_duration(10us, max_pause)
                                                         : 5 * max_pause);
          }
        }));
  }

  void recover_pairs() {
    world_.network.heal_all();
    for (const SimulatedPair& pair : pairs_) {
      for (SimulatedNode* node : pair.list_voters()) node->start_process();
    }
    wait_until("recovering",
               [&] { return std::ranges::all_of(pairs_, &SimulatedPair::is_healthy); });
  }

  void kill_primaries() {
    for (const SimulatedPair& pair : pairs_) {
      if (world_.random.generate_bool(0.3)) continue;
      SimulatedNode& primary = *pair.find_node(Role::kPrimary);
      world_.write_log(primary.get_name(), "fault: the primary dies");
      world_.random.generate_bool(0.5) ? primary.kill_process() : primary.cut_power();
      sleep_between(1us, 20ms);
    }
    sleep_between(200ms, 500ms);
  }

  void inject_fault() {
    const SimulatedPair& pair = pairs_[world_.random.generate_below(kPairCount)];
    SimulatedNode& primary = *pair.find_node(Role::kPrimary);
    Gateway& gateway = gateways_[world_.random.generate_below(gateways_.size())];
    const std::string& host = world_.random.generate_bool(0.5) ? primary.get_name() : gateway.host;
    const std::uint64_t kind = world_.random.generate_below(7);
    world_.write_log(host,
                     fmt::format("fault {} of {} or {}", kind, primary.get_name(), gateway.host));
    if (kind == 0) {
      kill_primaries();
    } else if (kind == 1) {
      const auto set_paused = [&](bool is_paused) {
        host == gateway.host ? gateway.process->loop.set_paused(is_paused)
                             : primary.set_paused(is_paused);
      };
      set_paused(true);
      sleep_between(100ms, 4s);
      set_paused(false);
    } else if (kind == 2) {
      world_.network.isolate_host(
          host, world_.random.generate_bool(0.5) ? CutMode::kDelay : CutMode::kLoss);
      sleep_between(100ms, 7s);
      world_.network.heal_host(host);
    } else if (kind <= 4) {
      world_.network.crash_host(gateway.host);
      gateway.tasks.clear();
      gateway.process.reset();
      start_gateway(gateway);
    } else {
      // The pair loses its sessions, or only its ability to commit.
      for (const auto& node : pair.nodes) {
        if (kind == 5 || node.get() != &primary) node->kill_process();
      }
      sleep_between(50ms, 8s);
      recover_pairs();
    }
  }

  void check_errors() {
    for (const auto& [sqlstate, message] : workload_.messages_by_sqlstate) {
      const bool is_loss = sqlstate == "40000" || sqlstate == "40P02" || sqlstate == "08007";
      if (sqlstate != "40P01" && (has_only_takeovers_ || !is_loss)) {
        world_.report_violation(fmt::format("unexpected error {}: {}", sqlstate, message));
      }
    }
  }

  void check_data() {
    std::vector<std::vector<std::int64_t>> first_state;
    for (std::size_t index = 0; index < kPairCount; ++index) {
      use_connection(static_cast<PairIndex>(index), [&](DatabaseConnection& connection) {
        while (!connection
                    .run_query("SELECT 1 FROM pg_prepared_xacts UNION ALL "
                               "SELECT 1 FROM pg_locks WHERE pid <> pg_backend_pid()")
                    .rows.empty()) {
          inspector_->scheduler.sleep_for(200ms);
        }
        if (map_workload_ && index == 1) return;  // It has left the database.
        const auto state = workload_.read_copied_state(connection);
        if (index == 0) first_state = state;
        if (state != first_state)
          world_.report_violation("the pairs have different catalogs or copies");
      });
    }
    use_connection(std::nullopt, [&](DatabaseConnection& connection) {
      workload_.check_history(connection);
      if (map_workload_) map_workload_->check_events(connection);
    });
  }

  Digest log_digest_;
  SimulatedWorld world_;
  bool has_only_takeovers_;
  std::deque<SimulatedPair> pairs_;
  JourneyWorkload workload_{world_};
  std::optional<ShardMapWorkload> map_workload_;
  std::string phase_;
  TimePoint busy_end_time_;
  bool is_stopping_ = false;
  std::optional<SimulatedGateway> inspector_;
  std::array<Gateway, 2> gateways_{Gateway{"gateway0"}, Gateway{"gateway1"}};
};

}  // namespace

SimulationResult run_journey_simulation(const SimulationOptions& options) {
  return JourneySimulation(options).run_to_end();
}

}  // namespace holdfast::testing
