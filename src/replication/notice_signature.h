#pragma once

// A notice from a client can stop a primary, so a node accepts only those that a node of its pair
// has signed. The key is ReplicaOptions::node_secret, which no restore of stored data changes.

#include "common/credential_ring.h"
#include "coordination/member.h"
#include "protocol/session_envelopes.h"

namespace holdfast {

CommitNotice sign_commit_notice(const SecretRing& key, DataId data_id, Position position);
PromotionNotice sign_promotion_notice(const SecretRing& key, DataId data_id, Epoch forced_epoch);

// These accept every value of `key`.
bool is_signature_valid(const SecretRing& key, DataId data_id, const CommitNotice& notice);
bool is_signature_valid(const SecretRing& key, DataId data_id, const PromotionNotice& notice);

}  // namespace holdfast
