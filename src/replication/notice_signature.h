#pragma once

// A notice from a client can stop a primary, so a node accepts only those that a node of its pair
// has signed. The key is ReplicaOptions::node_secret, which no restore of stored data changes.

#include <string_view>

#include "coordination/member.h"
#include "protocol/session_envelopes.h"

namespace holdfast {

CommitNotice sign_commit_notice(std::string_view key, DataId data_id, Position position);
PromotionNotice sign_promotion_notice(std::string_view key, DataId data_id, Epoch forced_epoch);

}  // namespace holdfast
