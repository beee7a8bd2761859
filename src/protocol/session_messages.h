#pragma once

// Messages between a client and the primary's engine. docs/session-protocol.md specifies them, and
// common/encoding.h defines their encoding. A client may repeat any message at any time.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>

#include "common/event_loop.h"
#include "common/ids.h"

namespace holdfast {

// The largest message from an application, and so the largest statement or set of parameter values.
inline constexpr std::size_t kMaxPostgresMessageSize = std::size_t{64} << 20;
// The largest message to an application. It holds the text of the largest stored row.
inline constexpr std::size_t kMaxBackendMessageSize = std::size_t{258} << 20;
// A client adds no further message to a request of this size, and the engine no further row to a
// reply.
inline constexpr std::size_t kChunkSize = std::size_t{256} << 10;

// Chosen by the client, and unique for its ClientId.
enum class CallId : std::uint64_t {};

// Asks for the SCRAM parameters of `user`. An unknown user gets plausible, stable ones.
struct SaltRequest {
  CallId call_id;
  std::string user;
};

struct SaltReply {
  CallId call_id;
  std::string salt;
  std::uint32_t iteration_count;
};

// Opens a session if `client_proof` is the user's SCRAM-SHA-256 proof of `auth_message`.
struct OpenRequest {
  CallId call_id;
  std::string user;
  std::string auth_message;
  std::string client_proof;
  // PostgreSQL startup parameters other than user and database.
  std::map<std::string, std::string> parameters;
};

struct OpenReply {
  CallId call_id;
  std::optional<SessionToken> token;  // Absent if the request was refused.
  std::string server_signature;       // Empty if authentication failed.
  // ParameterStatus, BackendKeyData and ReadyForQuery messages, or a FATAL ErrorResponse.
  std::string payload;
};

// A session has at most one request without a reply.
struct Request {
  SessionToken token;
  SequenceNumber sequence_number;
  // The highest number whose reply the client has. The engine discards replies up to it.
  SequenceNumber acknowledged_number;
  // Time since the client first sent this request.
  Duration age;
  // An LSN that was published before the client first sent this request, and so precedes each
  // commit of the request.
  Lsn known_commit_lsn;
  // Whole PostgreSQL frontend messages. Empty after a reply with the status kPartial.
  std::string payload;
};

enum class ReplyStatus : std::uint8_t {
  kComplete,  // Every message of the request was processed.
  kPartial,   // More output follows; fetch it with an empty request that has the next number.
  // The session has ended or is unknown. The payload ends with a FATAL ErrorResponse; it is
  // preceded by the original reply if this request committed a transaction.
  kSessionEnded,
  kRejected,  // The number is too old or leaves a gap. Nothing ran. The payload is an
              // ErrorResponse.
};

struct Reply {
  SessionToken token;
  SequenceNumber sequence_number;
  ReplyStatus status;
  std::string payload;  // Whole PostgreSQL backend messages, possibly none.
};

// Asks for the number that a CancelRequest with the same `call_id` must name to cancel what the
// session is running now. It cancels nothing. The key is the content of BackendKeyData.
struct CancelTargetRequest {
  CallId call_id;
  SessionId session_id;
  std::uint32_t secret_key;
};

struct CancelTargetReply {
  CallId call_id;
  std::optional<SequenceNumber> sequence_number;  // Absent if no session has the key.
};

// Cancels a request in progress. The key is the content of BackendKeyData.
struct CancelRequest {
  CallId call_id;
  SessionId session_id;
  std::uint32_t secret_key;
  // Absent: the number that a CancelTargetRequest would get when this call first arrives.
  std::optional<SequenceNumber> sequence_number;
};

// Ends a session, and rolls back its transaction unless a commit record decides the outcome.
struct CloseRequest {
  CallId call_id;
  SessionToken token;
};

// Answers CancelRequest and CloseRequest, whether or not they had an effect.
struct CallCompletion {
  CallId call_id;
};

// The engine ended an idle session. Sent once; the next request would get kSessionEnded.
struct SessionEndNotice {
  SessionToken token;
  std::string payload;  // A FATAL ErrorResponse.
};

using ClientMessage = std::variant<Request, SaltRequest, OpenRequest, CancelRequest, CloseRequest,
                                   CancelTargetRequest>;
using EngineMessage =
    std::variant<Reply, SaltReply, OpenReply, CallCompletion, SessionEndNotice, CancelTargetReply>;

}  // namespace holdfast
