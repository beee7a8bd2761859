#include "node/admin_client.h"

#include <fmt/core.h>

#include "common/encoding.h"
#include "protocol/handshake.h"
#include "replication/peer_messages.h"

namespace holdfast {
namespace {

// A LogPiece has whole frames, whose size grows with the number of sessions.
constexpr std::size_t kMaxReplySize = std::size_t{1} << 30;

AdminError make_call_error(const AdminCall& call, std::string_view cause) {
  return {fmt::format("no reply from {}: {}", call.peer_address, cause)};
}

AdminReply decode_reply(const AdminCall& call, std::string_view message) try {
  return decode_value<AdminReply>(message);
} catch (const DecodeError& error) {
  return make_call_error(call, fmt::format("invalid message: {}", error.what()));
}

std::string_view describe_closure(CloseReason reason) {
  if (reason == CloseReason::kRefused) return "connection refused";
  return reason == CloseReason::kClosed ? "connection closed" : "connection failed";
}

}  // namespace

AdminReply AdminClient::send_request(const AdminCall& call, Duration timeout) {
  return send_requests({call}, timeout).front();
}

std::vector<AdminReply> AdminClient::send_requests(const std::vector<AdminCall>& calls,
                                                   Duration timeout) {
  std::vector<AdminReply> replies;
  replies.reserve(calls.size());
  std::vector<std::unique_ptr<Connection>> connections;
  connections.reserve(calls.size());
  std::size_t pending_count = calls.size();
  for (const AdminCall& call : calls) {
    const auto finish_call = [&, index = replies.size()](AdminReply reply) {
      replies[index] = std::move(reply);
      if (--pending_count == 0) loop_.request_stop();
      connections[index].reset();
    };
    replies.emplace_back(
        make_call_error(call, fmt::format("timed out after {} ms", timeout.count() / 1000)));
    Connection& connection = *connections.emplace_back(authenticate_connection(
        network_.connect_to(call.peer_address), HandshakeRole::kInitiator,
        {.cluster_secret = cluster_secret_,
         .purpose = ConnectionPurpose::kReplication,
         .timeout = 2 * timeout},
        loop_, random_, {.on_failed = [&call, finish_call](const HandshakeFailure& failure) {
          finish_call(make_call_error(call, failure.message));
        }}));
    connection.set_max_message_size(kMaxReplySize);
    connection.set_handlers(
        {.on_message = [&call, finish_call](
                           std::string_view message) { finish_call(decode_reply(call, message)); },
         .on_closed =
             [&call, finish_call](CloseReason reason) {
               finish_call(make_call_error(call, describe_closure(reason)));
             }});
    connection.send_message(encode_value(PeerRequest{call.pair_id, call.request}));
  }
  Timer timeout_timer(loop_, [this] { loop_.request_stop(); });
  timeout_timer.start_after(timeout);
  if (pending_count > 0) loop_.run_until_stopped();
  return replies;
}

}  // namespace holdfast
