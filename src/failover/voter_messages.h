#pragma once

// The messages on a connection that a VoterSubscription has opened. The voter sends a first reply
// without a request, and another when its offered id changes. Both messages describe a state, so
// repeating or dropping one is harmless.

#include <map>
#include <optional>
#include <string>

#include "common/event_loop.h"
#include "failover/disk_generation.h"
#include "failover/membership_protocol.h"
#include "replication/epoch_history.h"

namespace holdfast {

// Answered at once. With `vote_request` or `syncs_last_commit`, a second reply follows when the
// voter has synced.
struct VoterRequest {
  RecordId record_id;                   // Of the sender's newest record.
  std::optional<Configuration> record;  // That record, unless the voter has reported it.
  std::optional<VoteRequest> vote_request;
  Position last_commit;
  // See LocalVoter::get_commit_history(). Empty unless the voter has reported an earlier epoch.
  EpochHistory commit_history;
  bool syncs_last_commit = false;
  DiskGeneration member_generation;  // Only from a primary. Its standby stores it.
  // Both members have synced it, and any other voter stores it. The standby passes it on, in case
  // the primary reaches no other voter.
  DiskGeneration witness_generation;
  TimePoint send_time;
  Duration time_since_delay{};  // On this link; see PeerLatency.
  std::string padding;          // Returned in the reply; see StatusMessage::padding.
};

struct VoterReply {
  std::string node_name;
  VoterCondition condition;
  ContinuityId offered_id{};  // See select_offered_id().
  bool is_disk_working = true;
  // The voter hears the process that the record names for the sender's node, and that is another.
  bool is_sender_rejected = false;
  bool is_sender_proposed = false;    // The accepted successor names the sender's node as a member.
  std::optional<RecordId> record_id;  // Absent if the voter has no record.
  std::optional<Configuration> record;  // If it is later than the sender's.
  std::optional<Vote> vote;
  Position last_commit;
  Position synced_commit;
  DiskGeneration synced_generation;
  bool confirms_commit = false;           // The second reply to VoterRequest::syncs_last_commit.
  std::optional<TimePoint> request_time;  // VoterRequest::send_time, in the immediate reply.
  std::map<std::string, Duration> times_since_delay;  // For the link of each sender, by node name.
  std::string padding;
};

}  // namespace holdfast
