#pragma once

// When a spare should replace a member that still works, without I/O (journal/slow-members.md).

#include <optional>
#include <string>

#include "failover/peer_status.h"

namespace holdfast {

struct MemberReplacement {
  Member member;
  Member successor;
  std::string cause;
  bool is_member_slow = false;
};

// A member is replaced if it resigns to `spare`, unless that would make the pair slow, or if the
// pair is slow and would be much faster with `spare` instead of it. A pair is slow if its round
// trip or a member's sync usually takes `slow_latency`.
std::optional<MemberReplacement> select_replacement(const PeerStatus& primary,
                                                    const PeerStatus& standby,
                                                    const PeerStatus& spare, Duration slow_latency);

}  // namespace holdfast
