#pragma once

#include <memory>
#include <set>
#include <string>

#include "common/network.h"
#include "support/seeded_random.h"

namespace holdfast::testing {

// Faults of only the connections that nodes open to voters. They hold up a proposal while the
// stream and the statuses continue. May be changed at any time.
struct VoterFaults {
  std::multiset<std::string> isolated_hosts;  // They reach no other voter, but still answer.
  bool isolates_all_hosts = false;
  double loss_probability = 0;   // Of each request and each reply.
  Duration max_request_delay{};  // Delayed requests overtake each other.
};

// Returns `network`, the interface of a process on `host`, with `faults`. The other arguments must
// outlive the result and its connections.
std::unique_ptr<Network> add_voter_faults(std::unique_ptr<Network> network, std::string host,
                                          const VoterFaults& faults, EventLoop& loop,
                                          SeededRandom& random);

}  // namespace holdfast::testing
