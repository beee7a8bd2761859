#pragma once

// What a gateway and the pairs of a distributed database exchange. Each message has PostgreSQL's
// framing, and travels in the payload of an ordinary request or reply. So it runs at most once,
// obeys the reply rule and survives a takeover.
//
// A *signed* field is opaque to the gateway: see message_signer.h and request/branch_messages.h.

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/event_loop.h"
#include "common/ids.h"
#include "distributed/shard_map.h"
#include "protocol/postgres_messages.h"

namespace holdfast {

inline constexpr auto kRoutingInputType = static_cast<postgres::FrontendType>('!');
inline constexpr auto kDirectiveType = static_cast<postgres::BackendType>('!');

// Startup parameters. The first names the distributed database that the application has asked for.
inline constexpr const char* kDatabaseParameter = "holdfast.database";
// Replaces the password. Its value is that of a LoginTicket.
inline constexpr const char* kTicketParameter = "holdfast.ticket";
// Accompanies a ticket, in case that is outdated. See engine/branch_login.h.
inline constexpr const char* kSponsorParameter = "holdfast.sponsor";

// An open session of the same login.
struct Sponsor {
  PairIndex pair{};
  SessionToken token{};
};

std::string format_sponsor(const Sponsor& sponsor);
// Returns nothing if `text` is malformed.
std::optional<Sponsor> parse_sponsor(const std::string& text);

// What one step may send to, or receive from, other pairs. It must fit a request.
inline constexpr std::size_t kMaxTransferSize = std::size_t{48} << 20;
// Returns the 54000 for more than that.
SqlError make_transfer_size_error();

// From the gateway.

// Gives a session the state of a connection.
struct AttachInput {
  std::string_view profile;  // Signed. Empty if the session has it already.
  std::string_view context;  // Signed.
};

struct WorkInput {
  std::string_view work;  // Signed.
};

struct CallResult {
  PairIndex pair;
  std::string_view output;  // Backend messages.
};

// Continues the partial reply that has made the calls.
struct ResultsInput {
  std::vector<CallResult> results;
};

// The gateway will deliver the calls of the reply; see decision_relay.h.
struct RelayOffer {};

using RoutingInput = std::variant<AttachInput, WorkInput, ResultsInput, RelayOffer>;

// From a pair.

// In the answer to a login: lets the gateway open sessions of the same role on every pair.
struct LoginTicket {
  std::string_view ticket;
};

// The connection's startup settings and named statements, which rarely change.
struct SessionProfile {
  std::string bytes;                                                // Signed.
  std::map<std::string, KeyParameter, std::less<>> key_parameters;  // By statement name.
};

// The session has no state besides the profile and the context. The next request may go to any
// pair, and the session to another connection.
struct MovableNotice {
  std::string_view context;  // Signed. Empty if it is unchanged.
};

// The request continues on another pair.
struct Redirect {
  PairIndex pair;
  bool keeps_session = false;        // Otherwise the connection no longer needs the sender.
  std::string_view context;          // Signed.
  std::string_view messages;         // The rest of the request.
  std::optional<ShardRange> shards;  // Later requests with a key of these should start there.
};

enum class CallMode : std::uint8_t {
  kAwaited,  // The sender gets the results.
  kVote,     // Likewise, but a pair that has no primary for kVoteTimeout gives an error.
  kNotification,
  kNotificationBeforeReply,  // The application gets the reply only after the pairs have answered.
  kDecisionBeforeReply,      // Likewise, except for a pair that has no primary for kVoteTimeout.
  kReleaseBeforeReply,       // Likewise, but at the latest after kReleaseTimeout.
  // The application gets the results in the reply only if the session that has its advisory locks
  // still exists afterwards. It has no effect in a reply that waits for the decision of a commit.
  kCheckBeforeReply,
};

inline constexpr Duration kVoteTimeout = std::chrono::seconds(5);
inline constexpr Duration kReleaseTimeout = std::chrono::seconds(1);

struct CallTarget {
  PairIndex pair;
  bool keeps_session = true;  // Otherwise this is the connection's last use of that session.
};

// Work for the connection's sessions on other pairs, which run it in parallel.
struct BranchCall {
  CallMode mode{};
  std::vector<CallTarget> targets;
  std::string_view context;  // Signed. Empty if the work needs none.
  std::string_view work;     // Signed.
};

// What a WorkInput has returned.
struct WorkAnswer {
  std::string_view bytes;  // Signed.
};

// The transaction has sessions on other pairs, and the sender ends it after being idle for
// `timeout`. The gateway ends those sessions then, even if it never learns of that.
struct IdleTimeout {
  Duration timeout;
};

// The sender has committed writes in this request. They are lost if it was abandoned.
struct CommittedWrites {};

using Directive = std::variant<LoginTicket, SessionProfile, MovableNotice, Redirect, BranchCall,
                               WorkAnswer, IdleTimeout, CommittedWrites>;

void append_routing_input(std::string& output, const RoutingInput& input);
void append_directive(std::string& output, const Directive& directive);
// Throws 08P01 if `body` is malformed.
RoutingInput decode_routing_input(std::string_view body);
// Returns nothing unless `body` is that of a WorkAnswer.
std::optional<std::string_view> decode_work_answer(std::string_view body);

// Moves the directives of `payload` to `directives`, and returns its other messages. The results
// refer to `payload` or to `buffer`.
std::string_view split_directives(std::string_view payload, std::vector<Directive>& directives,
                                  std::string& buffer);

}  // namespace holdfast
