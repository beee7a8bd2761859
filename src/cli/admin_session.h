#pragma once

#include <deque>
#include <optional>
#include <stdexcept>
#include <string>

#include "cli/server_options.h"
#include "distributed/routed_session.h"
#include "io/system_event_loop.h"
#include "io/system_random.h"
#include "io/tcp_network.h"

namespace holdfast::cli {

// A pair has answered with an error.
class AdminSqlError : public std::runtime_error {
 public:
  AdminSqlError(const std::string& message, const postgres::ErrorFields& fields)
      : std::runtime_error(message),
        sqlstate(fields.sqlstate),
        detail(fields.detail),
        hint(fields.hint) {}

  std::string sqlstate;
  std::string detail;
  std::string hint;
};

// A command's SQL session on one pair or in a distributed database, without a gateway. Its
// functions block, and throw AdminSqlError.
class AdminSession final : private SessionObserver {
 public:
  AdminSession(const AdminOptions& options, const FleetDirectory& directory, PairId pair_id);
  AdminSession(const AdminOptions& options, const FleetDirectory& directory,
               const std::string& database_name);
  ~AdminSession() override;

  void log_in(std::string user, std::string password);
  [[nodiscard]] bool is_open() const;
  // Returns the first value of the result as text, or an empty string.
  std::string run_query(std::string_view text);

 private:
  void handle_open_reply(const OpenReply& reply) override;
  void handle_reply(ReplyStatus status, std::string_view payload) override;
  PairClient& add_client(const AdminOptions& options, const FleetDirectory& directory,
                         PairId pair_id);
  std::string wait_for_result();

  SystemEventLoop loop_{PollingMode::kOff};
  TcpNetwork network_;
  SystemRandom random_;
  std::string name_;  // Of the pair or the database.
  std::deque<PairClient> clients_;
  std::optional<DatabaseClient> database_;
  std::optional<ClientSession> pair_session_;
  std::optional<RoutedSession> routed_session_;
  std::string output_;
};

}  // namespace holdfast::cli
