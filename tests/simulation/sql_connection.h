#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/pair_client.h"
#include "simulation/simulated_world.h"

namespace holdfast::testing {

// A process with the client library. Its requests never time out, so every outcome is definite.
struct ClientProcess : SimulatedProcess {
  ClientProcess(SimulatedWorld& world, std::string host_name, std::vector<std::string> addresses);

  std::string host;
  PairClient client;
};

struct QueryResult {
  std::vector<std::vector<std::int64_t>> rows;
  std::string command_tag;  // Empty if the statement did not complete.
  std::string sqlstate;     // Of the first error, or empty.
  std::string error_message;
  Duration latency{};
};

// A session with calls that suspend the calling task. Every selected column must be an integer.
class SqlConnection final : private SessionObserver {
 public:
  SqlConnection(SimulatedWorld& world, ClientProcess& process, std::string name);

  // Uses the simple or the extended protocol at random, and opens a session if there is none.
  // Reports a violation if the session ends although no recovery has happened.
  QueryResult run_query(const std::string& text);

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
  std::uint64_t recovery_count_ = 0;
  std::optional<ReplyStatus> status_;
  std::string received_payload_;
  Signal answered_;
  ClientSession session_;
};

}  // namespace holdfast::testing
