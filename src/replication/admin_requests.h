#pragma once

// Requests of an operator's command to a node, on its peer address. A connection carries one, in a
// PeerRequest that names the pair. The replies are in failover/admin_messages.h.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/ids.h"
#include "coordination/configuration.h"
#include "replication/backup_request.h"

namespace holdfast {

// Answered with ReplicaStatus.
struct StatusRequest {};

// Asks a primary to hand over to its standby. Answered with SwitchoverReply once commits have
// resumed, or have waited for as long as they may.
struct SwitchoverRequest {};

// Answered with NodeInspection, by any node: also an arbiter, a retired node or one of the pool.
struct InspectionRequest {
  // Unless the node is or hears a running primary, it first stops acting on the records of all
  // lineages before this one. That lasts until it restarts.
  Epoch forced_epoch{};
};

// Has no effect if the record has a higher `name_version`, and fails if it has another name for it.
struct PairRename {
  std::string name;
  NameVersion name_version{};
};

struct PairDeletion {};

// A member cannot be removed. An added voter that exists already gets the given address and kind.
struct VoterChange {
  std::vector<Voter> added_voters;
  std::vector<std::string> removed_node_names;
  std::optional<std::uint32_t> spare_count;
};

struct ArchiveChange {
  std::optional<ArchiveSettings> settings;
};

// Names the other pair to a new replica, or to a pair that thereby becomes its source.
struct SiteAttachment {
  PairId other_pair_id{};
  std::vector<std::string> addresses;
  DataId data_id{};
  // For the source. A detached replica keeps the epoch of its last time as the source.
  Epoch replica_source_epoch{};
};

// Only for a source.
struct SiteDetachment {};

// Starts draining a source or promoting a replica, or with kSource gives a source its
// `next_source_epoch` at once. The other fields are those of SiteSettings. It fails if
// `source_epoch` differs, so that a delayed request has no effect.
struct SiteRoleChange {
  SiteRole role = SiteRole::kDraining;
  Epoch source_epoch{};
  Position required_position;
  Epoch other_site_epoch{};
  Epoch next_source_epoch{};
};

using RecordChange = std::variant<PairRename, PairDeletion, VoterChange, ArchiveChange,
                                  SiteAttachment, SiteDetachment, SiteRoleChange>;

// To any voter. Answered with RecordReply once a record with the change is chosen. After an
// AdminError for lack of a quorum, the change may still take effect; repeating it is harmless.
struct RecordChangeRequest {
  RecordChange change;
};

// To any node: VoterHost::install_record(). Answered with RecordReply once the node has synced its
// newest record, which may be a later one.
struct InstallRecordRequest {
  Configuration record;
};

// The operator states that no running node has an old disk. Until the epoch changes, the receiving
// data node recovers without a spare, and with any majority of the voters. Send it to every running
// data node. Answered with RecordReply.
struct RecoveryConfirmation {};

// A BackupRequest is answered with BackupPiece, and a LogRequest with LogPiece.
using AdminRequest =
    std::variant<StatusRequest, SwitchoverRequest, InspectionRequest, BackupRequest,
                 RecordChangeRequest, InstallRecordRequest, RecoveryConfirmation, LogRequest>;

}  // namespace holdfast
