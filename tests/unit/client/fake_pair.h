#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/client_options.h"
#include "protocol/postgres_messages.h"
#include "protocol/scram.h"
#include "replication/client_server.h"
#include "support/seeded_random.h"
#include "support/simulated_network.h"

namespace holdfast::testing {

// Two ClientServers over one session table, which stands for a perfectly mirrored engine.
//
// A request is answered with a CopyData message that holds its payload. One that contains "wait"
// is answered only when it is cancelled, and one that contains "large" with kLargeChunkCount
// chunks. An empty request, with which a gateway reports activity, gets an empty reply.
class FakePair {
 public:
  static constexpr Lsn kMissingCommitLsn{99};

  static constexpr int kLargeChunkCount = 20;
  static constexpr std::uint32_t kSecretKey = 77;
  static constexpr std::string_view kPassword = "password";

  struct Session {
    [[nodiscard]] bool is_waiting() const { return !reply && !executed_payloads.empty(); }

    SessionId id{};
    ClientId client_id{};
    std::vector<std::string> executed_payloads;
    std::optional<Reply> reply;  // Absent while a request waits.
    int remaining_chunk_count = 0;
    Duration last_age{};
    Lsn last_known_commit_lsn{};
    CancelTarget cancel_target{};
  };

  FakePair(EventLoop& loop, SimulatedNetwork& fabric) : loop_(loop), fabric_(fabric) {
    start_node(0);
    start_node(1);
    promote_node(0);
  }

  static std::string get_host(int index) { return "host" + std::to_string(index); }
  static ClientOptions make_client_options() {
    return {
        .pair_name = "main", .cluster_secret = "secret", .node_addresses = {"host0:1", "host1:1"}};
  }

  void start_node(int index) {
    networks_.at(index) = fabric_.attach_process(get_host(index), loop_);
    const auto on_message = [this, index](ClientId client_id, const ClientMessage& message) {
      std::visit([&](const auto& request) { handle_message(*nodes.at(index), client_id, request); },
                 message);
    };
    nodes.at(index) = std::make_unique<ClientServer>(
        loop_, *networks_.at(index), random_,
        ClientServerOptions{get_host(index) + ":1", "secret", "main"},
        ClientServerHandlers{
            on_message,
            [this](ClientId, bool is_connected) { connection_events.push_back(is_connected); },
            [](const CommitNotice& notice) { return notice.position.lsn != kMissingCommitLsn; }});
  }

  void crash_node(int index) {
    fabric_.crash_host(get_host(index));
    nodes.at(index).reset();
  }

  // The previous primary is not told.
  void promote_node(int index) {
    epoch = get_successor(epoch);
    nodes.at(index)->set_status({ServingState::kServing, epoch});
  }

  Session& get_only_session() { return sessions.at(sessions.begin()->first); }

  std::array<std::unique_ptr<ClientServer>, 2> nodes;
  Epoch epoch{};
  std::map<SessionToken, Session> sessions;
  std::map<std::string, std::string> last_parameters;
  std::vector<bool> connection_events;

 private:
  static std::string make_error(SqlState sqlstate, postgres::Severity severity) {
    std::string payload;
    postgres::append_error(payload, {.sqlstate = sqlstate, .message = "error"}, severity);
    return payload;
  }

  static Reply make_cancel_reply(const SessionToken& token, SequenceNumber number) {
    return {token, number, ReplyStatus::kComplete,
            make_error(sqlstate::kQueryCanceled, postgres::Severity::kError)};
  }

  void handle_message(ClientServer& node, ClientId client_id, const SaltRequest& request) {
    node.send_message(client_id,
                      SaltReply{request.call_id, verifier_.salt, verifier_.iteration_count});
  }

  void handle_message(ClientServer& node, ClientId client_id, const OpenRequest& request) {
    const auto [entry, is_new] = open_replies_.try_emplace({client_id, request.call_id});
    if (is_new) entry->second = open_session(request);
    node.send_message(client_id, entry->second);
  }

  OpenReply open_session(const OpenRequest& request) {
    const auto signature = verify_proof(verifier_, request.auth_message, request.client_proof);
    if (!signature) {
      return {.call_id = request.call_id,
              .payload = make_error(sqlstate::kInvalidPassword, postgres::Severity::kFatal)};
    }
    OpenReply reply{request.call_id, random_.generate_value<SessionToken>(), *signature};
    const auto process_id = static_cast<std::uint32_t>(open_replies_.size());
    sessions[*reply.token].id = SessionId{process_id};
    last_parameters = request.parameters;
    postgres::append_backend_key_data(reply.payload, {process_id, kSecretKey});
    postgres::append_ready_for_query(reply.payload, postgres::TransactionStatus::kIdle);
    return reply;
  }

  void handle_message(ClientServer& node, ClientId client_id, const Request& request) {
    const auto entry = sessions.find(request.token);
    if (entry == sessions.end()) {
      node.send_message(
          client_id,
          Reply{request.token, request.sequence_number, ReplyStatus::kSessionEnded,
                make_error(sqlstate::kConnectionDoesNotExist, postgres::Severity::kFatal)});
      return;
    }
    Session& session = entry->second;
    session.client_id = client_id;
    session.last_age = request.age;
    session.last_known_commit_lsn = request.known_commit_lsn;
    if (to_integer(request.sequence_number) == session.executed_payloads.size() + 1) {
      execute_request(session, request);
      if (!session.reply &&
          (session.cancel_target.sequence_number == request.sequence_number ||
           session.cancel_target.next_send_deadline > loop_.get_wall_time() - request.age)) {
        session.reply = make_cancel_reply(request.token, request.sequence_number);
      }
    }
    if (session.reply) node.send_message(client_id, *session.reply);
  }

  static void execute_request(Session& session, const Request& request) {
    session.executed_payloads.push_back(request.payload);
    session.reply.reset();
    if (request.payload.find("wait") != std::string::npos) return;
    if (request.payload.find("large") != std::string::npos) {
      session.remaining_chunk_count = kLargeChunkCount;
    }
    session.reply = {request.token, request.sequence_number, ReplyStatus::kComplete};
    std::string data = request.payload;
    if (session.remaining_chunk_count > 0) {
      data.assign(kChunkSize, 'x');
      if (--session.remaining_chunk_count > 0) session.reply->status = ReplyStatus::kPartial;
    }
    if (data.empty()) return;
    postgres::append_message(session.reply->payload, postgres::BackendType::kCopyData, data);
  }

  void handle_message(ClientServer& node, ClientId client_id, const CancelTargetRequest& request) {
    CancelTargetReply reply{.call_id = request.call_id};
    for (const auto& [token, session] : sessions) {
      if (session.id != request.session_id || request.secret_key != kSecretKey) continue;
      reply.target = {SequenceNumber{session.executed_payloads.size()}};
      if (session.is_waiting()) continue;
      reply.target->next_send_deadline = loop_.get_wall_time() + kCancelClockTolerance;
      node.send_message(session.client_id, RequestNumberQuery{token, {client_id, request.call_id}});
    }
    node.send_message(client_id, reply);
  }

  static void handle_message(ClientServer& node, ClientId, const RequestNumberReport& report) {
    node.send_message(
        report.lookup_call.first,
        CancelTargetReply{report.lookup_call.second, CancelTarget{report.sequence_number}});
  }

  void handle_message(ClientServer& node, ClientId client_id, const CancelRequest& request) {
    for (auto& [token, session] : sessions) {
      const SequenceNumber number{session.executed_payloads.size()};
      if (session.id != request.session_id || request.secret_key != kSecretKey) continue;
      session.cancel_target = request.target;
      if (!session.is_waiting() || request.target.sequence_number != number) continue;
      session.reply = make_cancel_reply(token, number);
      node.send_message(session.client_id, *session.reply);
    }
    node.send_message(client_id, CallCompletion{request.call_id});
  }

  void handle_message(ClientServer& node, ClientId client_id, const CloseRequest& request) {
    sessions.erase(request.token);
    node.send_message(client_id, CallCompletion{request.call_id});
  }

  EventLoop& loop_;
  SimulatedNetwork& fabric_;
  SeededRandom random_{2};
  std::array<std::unique_ptr<Network>, 2> networks_;
  scram::Verifier verifier_ = scram::make_verifier(kPassword, "salt", 2);
  std::map<std::pair<ClientId, CallId>, OpenReply> open_replies_;
};

}  // namespace holdfast::testing
