#pragma once

// A simulated pair and a client for scripted schedules. Set HOLDFAST_SIMULATION_LOG to see the log.

#include <string>
#include <utility>
#include <vector>

#include <cstdlib>
#include <future>

#include "simulation/simulated_operator.h"
#include "simulation/sql_connection.h"

namespace holdfast::testing {

// A scripted test should pass with any HOLDFAST_SEED_OFFSET.
inline std::uint64_t get_seed_offset() {
  const char* text = std::getenv("HOLDFAST_SEED_OFFSET");
  return text != nullptr ? std::stoull(text) : 0;
}

struct Cluster {
  Cluster(std::uint64_t seed, std::size_t node_count, std::size_t voter_count = 5)
      : world(seed + get_seed_offset(), std::getenv("HOLDFAST_SIMULATION_LOG") != nullptr),
        pair(world, node_count, voter_count) {}

  void start_nodes() {
    for (SimulatedNode* node : pair.list_voters()) node->start_process();
  }

  // Runs `command` with the operator while the clock advances, and returns its result.
  template <typename Command>
  auto run_command(Command command) {
    SimulatedOperator simulated_operator(world, pair);
    std::packaged_task<decltype(command(simulated_operator))()> call(
        [&] { return command(simulated_operator); });
    const Task task = world.scheduler.start_task([&] { call(); });
    world.clock.run_until([&] { return !task.is_active(); });
    return call.get_future().get();
  }

  AdminReply change_record(const SimulatedNode& node, const RecordChange& change) {
    return run_command([&](SimulatedOperator& admin) {
      return admin.send_request(node, RecordChangeRequest{change});
    });
  }

  bool wait_until_healthy() {
    for (int attempt = 0; attempt < 500; ++attempt) {
      world.clock.run_for(std::chrono::milliseconds(20));
      if (pair.is_healthy()) return true;
    }
    return false;
  }

  [[nodiscard]] std::vector<std::string> list_client_addresses() const {
    std::vector<std::string> addresses;
    addresses.reserve(pair.nodes.size());
    for (const auto& node : pair.nodes) addresses.push_back(node->get_client_address());
    return addresses;
  }

  SimulatedWorld world;
  SimulatedPair pair;
};

// One session whose calls advance the simulation's clock.
class BlockingClient {
 public:
  BlockingClient(Cluster& cluster, std::string host)
      : BlockingClient(cluster.world, std::move(host), cluster.list_client_addresses()) {}
  BlockingClient(SimulatedWorld& world, std::string host, std::vector<std::string> addresses)
      : world_(world),
        process_(world_, std::move(host), std::move(addresses)),
        connection_(world_, process_, "agent") {}

  // Returns an empty result if there is no reply within 10 s.
  QueryResult run_query(const std::string& text) {
    QueryResult result;
    const Task task = process_.scheduler.start_task([&] { result = connection_.run_query(text); });
    world_.clock.run_until([&] { return !task.is_active(); }, std::chrono::seconds(10));
    return result;
  }

 private:
  SimulatedWorld& world_;
  ClientProcess process_;
  SqlConnection connection_;
};

}  // namespace holdfast::testing
