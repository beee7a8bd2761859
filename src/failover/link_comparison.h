#pragma once

// Which of two members has the worse network (journal/bugs/lossy-member-wins.md). A lossy link
// passes any single probe now and then, so the members compare when each last had a delay on its
// link to the spare. Both use the spare's measurements, and so agree.

#include <string>

#include "failover/peer_monitor.h"

namespace holdfast {

// Returns whether this node's links to the spares have had a delay lately, and a link of the
// partner has had none since. A partner that is dead or paused therefore never has the better link.
bool has_worse_link(const NodeContext& context, const PeerMonitor& peers,
                    const std::string& partner_name);

// Returns whether a spare that has the sessions reports the opposite.
bool has_better_link(const NodeContext& context, const PeerMonitor& peers,
                     const std::string& partner_name);

}  // namespace holdfast
