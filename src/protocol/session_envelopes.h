#pragma once

// What travels on an authenticated connection between a client and a node: the messages of
// session_messages.h, and those that identify the client and locate the primary.

#include <boost/mp11/algorithm.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/encoding.h"
#include "protocol/session_messages.h"

namespace holdfast {

// The limit on a request's payload: almost a chunk, and then the largest PostgreSQL message.
inline constexpr std::size_t kMaxRequestSize = kChunkSize + kMaxPostgresMessageSize;
// The limit on one encoded envelope.
inline constexpr std::size_t kMaxEnvelopeSize = kMaxBackendMessageSize + 4 * kChunkSize;

// The client's first message.
struct ClientHello {
  ClientId client_id;
  // Increases with each connection of this client, so that a delayed one cannot replace a newer.
  std::uint64_t connection_number;
};

struct ClientHeartbeat {};

// The high 16 bits of a notice's signature tell pairs of the same name apart. The others prove to a
// node that a node of the pair has issued the notice; see replication/notice_signature.h.
inline constexpr std::uint64_t kSignaturePairMask = 0xffff'0000'0000'0000;

constexpr bool is_same_pair(std::uint64_t signature, std::uint64_t other_signature) {
  return ((signature ^ other_signature) & kSignaturePairMask) == 0;
}

// The last published commit. A primary sends it ahead of the first message that may depend on it,
// to the clients that have sent one. A client passes the highest on to the other nodes, so that a
// node which has lost that commit does not serve.
struct CommitNotice {
  std::uint64_t signature = 0;
  Position position;

  friend bool operator==(const CommitNotice&, const CommitNotice&) = default;
};

// The last forced promotion. A node sends it to the clients that have sent one, and a client passes
// the highest on to every node, so that a primary which it has replaced stops.
struct PromotionNotice {
  std::uint64_t signature = 0;
  Epoch forced_epoch{};

  friend bool operator==(const PromotionNotice&, const PromotionNotice&) = default;
};

enum class ServingState : std::uint8_t {
  kNotPrimary,  // Client messages are dropped.
  kServing,
  // The primary accepts messages but cannot answer now, as when it reaches neither its standby nor
  // etcd. Clients count this time toward their timeout.
  kStalled,
  kReplica,  // Like kNotPrimary, and the pair has no primary until its site is promoted.
};

constexpr bool is_primary_state(ServingState state) {
  return state == ServingState::kServing || state == ServingState::kStalled;
}

// The node's heartbeat. Also sent in answer to ClientHello, and at once when it changes.
struct NodeStatus {
  ServingState state = ServingState::kNotPrimary;
  Epoch epoch{};

  friend bool operator==(const NodeStatus&, const NodeStatus&) = default;
};

// Sets the time between the heartbeats of a connection, in both directions. A node slows them down
// when it has many clients. Zero restores the default, with which each connection starts.
struct HeartbeatInterval {
  Duration interval;
};
// A connection with a HeartbeatInterval counts as failed after this many silent intervals.
inline constexpr int kMaxSilentIntervalCount = 3;
// The number of clients with which a node exchanges heartbeats at the default interval.
inline constexpr std::size_t kMaxFastClientCount = 512;

// A part of the payload of the Request or Reply that directly follows the last part.
struct PayloadFragment {
  std::uint32_t payload_size;
  std::uint32_t offset;
  std::string_view bytes;
};

// Answers each PayloadFragment. A node sends fragments only to a client that has sent one of these.
struct FragmentAcknowledgement {};

// Replaces ClientHello on a connection that the node is to pass to the worker of `session_id`.
struct WorkerHello {
  ClientId client_id;
  SessionId session_id;
  CommitNotice last_commit;
};

// Answers WorkerHello. If `worker_count` is 0, the connection is of no use.
struct WorkerAssignment {
  std::uint32_t slot_count;
  std::uint32_t worker_count;

  [[nodiscard]] std::uint32_t get_worker_index(SessionId session_id) const {
    return to_integer(session_id) % slot_count % worker_count;
  }
  friend bool operator==(const WorkerAssignment&, const WorkerAssignment&) = default;
};

// Answers a ClientHeartbeat on a worker connection.
struct WorkerHeartbeat {};

// Asks a node to show that the connection works. It may precede ClientHello.
struct ReceiptRequest {};

struct Receipt {
  NodeStatus status;
};

// Replaces ClientHeartbeat while the primary's heartbeat is overdue.
struct SilenceReport {};

// The primary closes the sessions of these clients, unless they are connected.
struct ClientEndNotice {
  std::vector<ClientId> client_ids;
};

enum class TunnelEvent : std::uint8_t { kOpen, kMessage, kClose };

// Part of a tunnel: a connection of a client to the primary, which another node relays. It carries
// envelopes like any other, but has no handshake.
struct TunnelFrame {
  std::uint64_t tunnel_id = 0;
  TunnelEvent event{};
  std::string_view message;
};

// Request and Reply with the same encoding, but without a copy of the payload.
struct RequestView {
  SessionToken token;
  SequenceNumber sequence_number;
  SequenceNumber acknowledged_number;
  Duration age;
  Lsn known_commit_lsn;
  std::string_view payload;
};

struct ReplyView {
  SessionToken token;
  SequenceNumber sequence_number;
  ReplyStatus status;
  std::string_view payload;
};

using ClientMessageView = boost::mp11::mp_replace<ClientMessage, Request, RequestView>;
using EngineMessageView = boost::mp11::mp_replace<EngineMessage, Reply, ReplyView>;

struct StampedMessage {
  Epoch epoch;
  EngineMessageView message;
};

using ClientEnvelope =
    std::variant<ClientMessage, ClientHello, ClientHeartbeat, CommitNotice, PromotionNotice,
                 PayloadFragment, FragmentAcknowledgement, WorkerHello, ReceiptRequest, TunnelFrame,
                 SilenceReport, ClientEndNotice>;
using NodeEnvelope = std::variant<StampedMessage, NodeStatus, HeartbeatInterval, CommitNotice,
                                  PromotionNotice, PayloadFragment, FragmentAcknowledgement,
                                  WorkerAssignment, WorkerHeartbeat, Receipt, TunnelFrame>;

// Appends the encoding of the ClientEnvelope that would hold `message`.
void append_client_envelope(std::string& output, const ClientMessageView& message);
// Appends the part of a NodeEnvelope's encoding that precedes its EngineMessage.
void append_message_stamp(std::string& output, Epoch epoch);
// Appends the start of a NodeEnvelope's encoding, and returns the rest, which points into
// `message`.
[[nodiscard]] std::string_view start_node_envelope(std::string& output, Epoch epoch,
                                                   const EngineMessage& message);

// Empties a reused buffer, and frees it if an unusually large message has grown it.
inline void clear_encode_buffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > 4 * kChunkSize) buffer.shrink_to_fit();
}

}  // namespace holdfast
