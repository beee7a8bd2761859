#pragma once

#include <list>
#include <span>
#include <string>
#include <vector>

#include "bench/request_encoder.h"
#include "bench/server_connection.h"

namespace holdfast::bench {

// One session of the load. With several servers, it does what an application of sharded PostgreSQL
// does: service N is on server N modulo their count, and a journey on two uses two-phase commit. It
// logs no decision. The handlers see the messages of one connection.
class ShardedConnection {
 public:
  ShardedConnection(SystemEventLoop& loop, std::span<Target* const> servers,
                    const std::string& source_host, std::uint64_t session_index,
                    ServerConnection::Handlers handlers);

  void send_preparation(RequestEncoder& encoder);
  void send_statement(const Transaction& transaction, RequestEncoder& encoder);

 private:
  enum class Phase : std::uint8_t { kStatement, kBegin, kPrepare, kDecision };

  void handle_message(const postgres::BackendMessage& message);
  void send_to_branches(const std::string& command);

  ServerConnection::Handlers handlers_;
  std::list<ServerConnection> connections_;
  std::uint64_t session_index_;
  std::vector<ServerConnection*> branches_;  // Of the open transaction.
  Phase phase_ = Phase::kStatement;
  std::size_t awaited_count_;  // Of ReadyForQuery messages in the phase.
  bool has_failed_vote_ = false;
};

}  // namespace holdfast::bench
