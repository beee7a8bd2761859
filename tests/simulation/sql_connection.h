#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/pair_client.h"
#include "simulation/simulated_world.h"
#include "simulation/sql_driver.h"

namespace holdfast::testing {

// A process with the client library. Its requests never time out, so every outcome is definite.
struct ClientProcess : SimulatedProcess {
  ClientProcess(SimulatedWorld& world, std::string host_name, std::vector<std::string> addresses);

  std::string host;
  PairClient client;
};

// Sleeps, for as long as the workload is held.
using PauseFunction = std::function<void()>;

// A session with calls that suspend the calling task.
class SqlConnection final : private SessionObserver {
 public:
  // With `pause`, a statement may take several requests, and `pause` is called between them.
  SqlConnection(SimulatedWorld& world, ClientProcess& process, std::string name,
                PauseFunction pause = {});

  // These use SqlDriver, and open a session if there is none. They report a violation if a reply
  // breaks the protocol, or if the session ends although no recovery has happened.
  QueryResult run_query(const std::string& text, std::vector<SqlParameter> parameters = {});
  QueryResult run_pipeline(const std::vector<SqlStatement>& statements);

  // Returns false before the first query and after the session has ended.
  [[nodiscard]] bool is_open() const { return session_.is_open(); }
  // Returns whether a recovery has ended this session, which the client may not yet know.
  [[nodiscard]] bool is_superseded() const { return world_.recovery_count != recovery_count_; }

 private:
  void open_session();
  std::string exchange_messages(std::string_view payload);
  void handle_open_reply(const OpenReply& reply) override;
  void handle_reply(ReplyStatus status, std::string_view payload) override;

  SimulatedWorld& world_;
  ClientProcess& process_;
  std::string name_;
  PauseFunction pause_;
  std::optional<SqlDriver> driver_;
  std::size_t request_count_ = 0;  // Of the pipeline in progress.
  std::uint64_t recovery_count_ = 0;
  std::optional<ReplyStatus> status_;
  std::string received_payload_;
  Signal answered_;
  ClientSession session_;
};

}  // namespace holdfast::testing
