#pragma once

// Messages between a client and the primary's engine. docs/session-protocol.md specifies them, and
// common/encoding.h defines their encoding. A client may repeat any message at any time.

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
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

// The requests that a cancel hits, if they are unfinished.
struct CancelTarget {
  SequenceNumber sequence_number;
  // If present, also the next request, provided that it was first sent before this time.
  std::optional<WallTime> next_send_deadline;
};

// A CancelTarget's deadline is this long after its lookup, and the client waits twice as long
// before it uses that target. So the clocks of two primaries may differ by this much.
inline constexpr Duration kCancelClockTolerance = std::chrono::milliseconds(500);

// Asks for the target that cancels the session's present request. It cancels nothing. The key is
// the content of BackendKeyData.
struct CancelTargetRequest {
  CallId call_id;
  SessionId session_id;
  std::uint32_t secret_key;
};

// A target with a deadline is provisional: a second reply follows if the session's client answers
// a RequestNumberQuery.
struct CancelTargetReply {
  CallId call_id;
  std::optional<CancelTarget> target;  // Absent if no session has the key.
};

// Asks a session's client for its latest request, on behalf of a CancelTargetRequest.
struct RequestNumberQuery {
  SessionToken token;
  std::pair<ClientId, CallId> lookup_call;
};

struct RequestNumberReport {
  std::pair<ClientId, CallId> lookup_call;
  SequenceNumber sequence_number;
};

// The key is the content of BackendKeyData.
struct CancelRequest {
  CallId call_id;
  SessionId session_id;
  std::uint32_t secret_key;
  CancelTarget target;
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

// The session may have notifications, which the reply to a Sync would deliver. It is repeated as
// needed.
struct NotificationHint {
  SessionToken token;
};

// Relays a call whose key is a result of make_gateway_key() to that client. Without `target`, it is
// a CancelTargetRequest, which the client answers with a RequestNumberReport.
struct CancelNotice {
  std::uint32_t process_id;
  std::uint32_t secret_key;
  std::pair<ClientId, CallId> call;
  std::optional<SequenceNumber> target;
};

using ClientMessage = std::variant<Request, SaltRequest, OpenRequest, CancelRequest, CloseRequest,
                                   CancelTargetRequest, RequestNumberReport>;
using EngineMessage =
    std::variant<Reply, SaltReply, OpenReply, CallCompletion, SessionEndNotice, CancelTargetReply,
                 RequestNumberQuery, NotificationHint, CancelNotice>;

}  // namespace holdfast
