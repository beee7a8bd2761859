#pragma once

// The rules of failure detection, without I/O. They may raise false alarms, which cost time only.

#include <cstdint>
#include <optional>
#include <vector>

#include "replication/failover_timeouts.h"

namespace holdfast {

// When the two members' links to a third node last had a delay. That node is a spare or, in a pair
// without one, an arbiter. A lossy link passes any single probe now and then, so the members
// compare these times (journal/bugs/lossy-member-wins.md). Both get them from the third node, and
// so agree.
struct LinkReport {
  std::optional<Duration> own_time_since_delay;  // Absent while the third node's echo is overdue.
  Duration partner_time_since_delay{};
  bool justifies_replacement = false;  // False for a spare that could not replace the partner yet.
};

// A member's link to the third nodes, compared with its partner's.
enum class LinkRating : std::uint8_t {
  kGood,       // It has had no delay lately, or the partner's has had one since or is down.
  kUncertain,  // Both had their last delays at about the same time.
  kWorse,      // It has had a delay lately, and the partner's has had none since.
};

// What a node has measured of the other end of its stream.
struct PeerMeasurements {
  bool is_connected = false;
  bool has_refused_connection = false;
  bool has_restarted = false;
  Duration silence{};
  Duration reported_silence{};          // For how long it had not heard this node on the stream.
  Duration reported_running_silence{};  // The same without the pauses of this node.
  Duration echo_age{};                  // Of the last status that it has echoed.
  Duration time_since_new_echo{};
  Duration disk_wait_time{};
  std::vector<LinkReport> link_reports;
  // Set while the heartbeats show it as lost: for how long its stream must have been silent too.
  std::optional<Duration> heartbeat_timeout;
};

// How a member sees the other member.
struct PartnerHealth {
  bool is_known_dead = false;
  bool has_restarted = false;   // Unlike a refused connection, a firewall cannot cause this.
  bool is_unreachable = false;  // It receives nothing from this node, but may still send.
  bool has_missed_heartbeats = false;
  Duration silence{};
  Duration reported_silence{};  // For how long it had not heard this node on the stream.
  Duration disk_wait_time{};
};

PartnerHealth get_peer_health(const PeerMeasurements& measurements,
                              const FailoverTimeouts& timeouts);

// Returns whether a member with this health has failed.
bool is_partner_lost(const PartnerHealth& health, const FailoverTimeouts& timeouts);

// Returns whether a third node reports that the partner's link is the worse one.
bool has_better_link(const std::vector<LinkReport>& reports, const FailoverTimeouts& timeouts);

LinkRating rate_own_link(const std::vector<LinkReport>& reports, const FailoverTimeouts& timeouts);

}  // namespace holdfast
