#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "distributed/routed_session.h"
#include "simulation/simulated_node.h"
#include "simulation/sql_driver.h"

namespace holdfast::testing {

inline constexpr const char* kDatabaseName = "rail";

// A gateway's thread, without the applications' sockets.
struct SimulatedGateway : SimulatedProcess {
  SimulatedGateway(SimulatedWorld& world, const std::string& host);

  // Runs `function` in a task of the gateway, and suspends a task of the world meanwhile.
  void run_task(const std::function<void()>& function);

  Scheduler& world_scheduler;
  std::deque<PairClient> clients;  // One for each pair of the world.
  std::optional<DatabaseClient> database;
};

// Makes the first `pair_count` pairs of the world a database, and prepares any further one for
// its addition. Suspends a task of `gateway`.
void join_pairs(SimulatedWorld& world, SimulatedGateway& gateway, std::size_t pair_count);

// A connection whose calls suspend a task of its gateway.
class DatabaseConnection final : private SessionObserver {
 public:
  // Without `only_pair`, it is a connection to the distributed database.
  DatabaseConnection(SimulatedWorld& world, SimulatedGateway& gateway, std::string name,
                     std::optional<PairIndex> only_pair = std::nullopt);

  // Opens a session if there is none. Reports a violation if a reply breaks the protocol.
  QueryResult run_pipeline(const std::vector<SqlStatement>& statements);
  QueryResult run_query(const std::string& text, std::vector<SqlParameter> parameters = {}) {
    return run_pipeline({{text, std::move(parameters)}});
  }
  [[nodiscard]] bool is_open() const {
    return routed_session_ ? routed_session_->is_open() : pair_session_ && pair_session_->is_open();
  }

  std::string user = kUserName;  // These two apply to the next login.
  std::string password = kPassword;
  std::string login_payload;  // Of the latest one.

 private:
  void open_session();
  std::string exchange_messages(auto& session, std::string_view payload);
  void handle_open_reply(const OpenReply& reply) override;
  void handle_reply(ReplyStatus status, std::string_view payload) override;
  ReplyStatus wait_for_reply();

  SimulatedWorld& world_;
  SimulatedGateway& gateway_;
  std::string name_;
  std::optional<PairIndex> only_pair_;
  std::optional<SqlDriver> driver_;
  std::optional<ReplyStatus> status_;
  std::string received_payload_;
  Signal answered_;
  std::optional<ClientSession> pair_session_;
  std::optional<RoutedSession> routed_session_;
};

}  // namespace holdfast::testing
