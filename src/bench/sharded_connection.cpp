#include "bench/sharded_connection.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::bench {

using postgres::BackendType;

ShardedConnection::ShardedConnection(SystemEventLoop& loop, std::span<Target* const> servers,
                                     const std::string& source_host, std::uint64_t session_index,
                                     ServerConnection::Handlers handlers)
    : handlers_(handlers), session_index_(session_index), awaited_count_(servers.size()) {
  if (servers.size() > 1)
    handlers.on_message = [this](const auto& message) { handle_message(message); };
  for (Target* server : servers) connections_.emplace_back(loop, *server, source_host, handlers);
}

void ShardedConnection::send_preparation(RequestEncoder& encoder) {
  awaited_count_ = connections_.size();
  for (ServerConnection& connection : connections_)
    connection.send_messages(encoder.encode_preparation());
}

void ShardedConnection::send_statement(const Transaction& transaction, RequestEncoder& encoder) {
  using enum StatementKind;
  if (connections_.size() == 1)
    return connections_.front().send_messages(encoder.encode_statement(transaction));
  ServerConnection& connection =
      *std::next(connections_.begin(), transaction.variables.service_id % std::ssize(connections_));
  phase_ = Phase::kStatement;
  if (transaction.statement == kRollback) return send_to_branches("ROLLBACK");
  if (transaction.statement == kJourneyCommit && branches_.size() > 1) {
    phase_ = Phase::kPrepare;
    has_failed_vote_ = false;
    return send_to_branches(fmt::format("PREPARE TRANSACTION '{}'", session_index_));
  }
  awaited_count_ = 1;
  if (transaction.statement == kBegin) branches_ = {&connection};
  std::string messages;
  if (transaction.is_second_booking && std::ranges::count(branches_, &connection) == 0) {
    phase_ = Phase::kBegin;
    branches_.push_back(&connection);
    messages = encoder.encode_statement({kBegin, {}});
  }
  connection.send_messages(messages += encoder.encode_statement(transaction));
}

void ShardedConnection::send_to_branches(const std::string& command) {
  std::string messages;
  postgres::append_query(messages, command);
  awaited_count_ = branches_.size();
  for (ServerConnection* branch : branches_) branch->send_messages(messages);
}

void ShardedConnection::handle_message(const postgres::BackendMessage& message) {
  using namespace std::string_view_literals;
  if (message.type == BackendType::kErrorResponse) {
    // After one failed vote, the rollback of that branch fails too.
    if (phase_ < Phase::kPrepare || !std::exchange(has_failed_vote_, true))
      handlers_.on_message(message);
  } else if (message.type != BackendType::kReadyForQuery) {
    if (phase_ == Phase::kStatement && awaited_count_ == 1) handlers_.on_message(message);
  } else if (phase_ == Phase::kBegin) {
    phase_ = Phase::kStatement;
  } else if (--awaited_count_ > 0) {
    return;
  } else if (phase_ == Phase::kPrepare) {
    phase_ = Phase::kDecision;
    send_to_branches(
        fmt::format("{} PREPARED '{}'", has_failed_vote_ ? "ROLLBACK" : "COMMIT", session_index_));
  } else {
    if (phase_ == Phase::kDecision && !has_failed_vote_)
      handlers_.on_message({BackendType::kCommandComplete, "COMMIT\0"sv});
    handlers_.on_message(message);
  }
}

}  // namespace holdfast::bench
