#pragma once

// Which of two members has the worse network (journal/bugs/lossy-member-wins.md). A lossy link
// passes any single probe now and then, so the members compare when each last had a delay on its
// link to the spare. Both use the spare's measurements, and so agree.

#include <string>

#include "failover/peer_monitor.h"
#include "failover/transitions.h"

namespace holdfast {

LinkRating rate_own_link(const NodeContext& context, const PeerMonitor& peers,
                         const std::string& partner_name);

// Returns whether a spare that has the sessions reports that the partner's link is worse.
bool has_better_link(const NodeContext& context, const PeerMonitor& peers,
                     const std::string& partner_name);

}  // namespace holdfast
