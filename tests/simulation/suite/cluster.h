#pragma once

// A simulated pair and a client for scripted schedules.

#include <string>
#include <utility>
#include <vector>

#include "simulation/simulated_node.h"
#include "simulation/sql_connection.h"

namespace holdfast::testing {

struct Cluster {
  Cluster(std::uint64_t seed, std::size_t node_count)
      : world(seed, false), pair(world, node_count) {}

  void start_nodes() {
    for (const auto& node : pair.nodes) node->start_process();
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
      : world_(cluster.world),
        process_(world_, std::move(host), cluster.list_client_addresses()),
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
