#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/event_loop.h"
#include "common/ids.h"
#include "common/pair_id.h"
#include "coordination/member.h"

namespace holdfast {

// Includes the nodes that are being added or replaced.
inline constexpr std::size_t kMaxVoterCount = 16;
// A recovery skips at least this many epochs. A lost history that skipped none ends below that.
inline constexpr std::uint64_t kMinSkippedEpochCount = 1'000'000;

// A node that stores the pair's record and takes part in choosing the next one.
struct Voter {
  // A voter that was just added, or fenced by a forced promotion, counts toward no quorum until a
  // record names its continuity id.
  [[nodiscard]] bool has_vote() const { return continuity_id != ContinuityId{}; }

  std::string node_name;
  std::string peer_address;
  bool is_arbiter = false;  // Otherwise it is a data node: the primary, the standby or a spare.
  ContinuityId continuity_id{};  // Set by the protocol.

  friend bool operator==(const Voter&, const Voter&) = default;
};

// The files hold secrets, so the record has only their paths. Either may be empty.
struct ArchiveLocation {
  std::string url;
  std::string key_path;
  std::string s3_config_path;

  friend bool operator==(const ArchiveLocation&, const ArchiveLocation&) = default;
};

struct ArchiveSettings {
  ArchiveLocation location;
  Duration retention{};

  friend bool operator==(const ArchiveSettings&, const ArchiveSettings&) = default;
};

enum class SiteRole : std::uint8_t {
  kSource,      // The pair serves, and the other site follows it.
  kDraining,    // Its primary refuses new transactions, and then proposes kReplica.
  kSuperseded,  // The other site was promoted, so its primary proposes kReplica at once.
  kReplica,     // No node serves, whatever the roles are. Each follows the other site.
  kPromoting,   // The node with the longest log proposes kSource, with itself as the primary.
};

std::string_view get_site_role_name(SiteRole role);

inline constexpr std::size_t kMaxSiteAddressCount = 4;

// A pair's relation to the pair of another fleet that has the same data.
struct SiteSettings {
  SiteRole role = SiteRole::kSource;
  PairId pair_id{};                    // Of the other pair; 0 until a new replica is attached.
  std::vector<std::string> addresses;  // The peer addresses of its data nodes.
  // Ranks the last command that made this pair the source, or is 0. Of two sources, that with the
  // higher one stays. See choose_source_epoch().
  Epoch source_epoch{};
  Epoch other_site_epoch{};    // One that the other pair is known to have reached.
  Position required_position;  // With kPromoting: the last commit of the former source, if known.
  Epoch next_source_epoch{};   // With kPromoting: what `source_epoch` becomes. 0: the new epoch.
  Epoch other_source_epoch{};  // The highest `source_epoch` that the other pair has shown.

  friend bool operator==(const SiteSettings&, const SiteSettings&) = default;
};

// Orders the records of one pair. The epoch matters only if many voters have returned to old disks,
// and so have chosen a second history. It keeps the pair from returning to a lower epoch.
struct RecordId {
  Epoch forced_epoch{};
  Epoch epoch{};
  std::uint64_t version = 0;

  friend auto operator<=>(const RecordId&, const RecordId&) = default;
};

// A pair's record. The voters that it names choose its successor (failover/README.md).
//
// The first record of a new pair sets only the fields up to `voters`. That of a migrated pair also
// has the roles of its record in etcd. Neither names a continuity id.
struct Configuration {
  [[nodiscard]] RecordId get_id() const { return {forced_epoch, epoch, version}; }

  [[nodiscard]] bool has_member(std::string_view node_name) const {
    return primary.node_name == node_name || (get_mirror() && get_mirror()->node_name == node_name);
  }

  // Returns the node for which the primary's replies wait, and which may take over.
  [[nodiscard]] const std::optional<Member>& get_mirror() const {
    return standby ? standby : candidate;
  }

  [[nodiscard]] Position get_published_position() const { return {published_epoch, published_lsn}; }

  // Returns null if `node_name` is not among `voters`.
  [[nodiscard]] const Voter* find_voter(std::string_view node_name) const;

  [[nodiscard]] bool has_data_node(std::string_view node_name) const {
    const Voter* voter = find_voter(node_name);
    return voter != nullptr && !voter->is_arbiter;
  }

  [[nodiscard]] std::size_t count_data_nodes() const;
  [[nodiscard]] bool has_spare() const { return count_data_nodes() > 2; }
  [[nodiscard]] bool has_site_role(SiteRole role) const { return site && site->role == role; }
  [[nodiscard]] bool is_replica() const {
    return has_site_role(SiteRole::kReplica) || has_site_role(SiteRole::kPromoting);
  }
  // Returns whether the nodes of `follower_id` may read this pair's log as replicas.
  [[nodiscard]] bool is_site_follower(PairId follower_id) const {
    return site && (site->pair_id == follower_id || (pair_id == follower_id && is_replica()));
  }

  PairId pair_id{};
  std::string name;
  NameVersion name_version{};
  std::uint32_t spare_count = 0;  // How many spares the fleet should maintain.
  std::vector<Voter> voters;
  bool is_deleted = false;           // No node serves, and the record has no successor.
  std::uint32_t stream_version = 0;  // The replication protocol version of the last primary.
  std::optional<ArchiveSettings> archive;
  std::optional<SiteSettings> site;

  // The lineage id: the epoch of the last forced promotion, or 0. A record of a later lineage
  // supersedes every record of an earlier one, and an older log that diverges is kept aside.
  Epoch forced_epoch{};
  // That promotion gave up the missing commits of the epochs before this one. The commits of a
  // lineage that it did not know of are in later epochs, so they stop the pair instead.
  Epoch first_binding_epoch{};
  std::uint64_t version = 0;  // One more than that of the preceding record.

  // The roles. Every change of members raises the epoch, which is 0 until the pair has a primary.
  Epoch epoch{};
  DataId data_id{};
  Member primary;  // It clears its resources when it exits, so that any successor may recover.
  std::optional<Member> standby;
  // Only without a standby: the follower that is being admitted. It has received every frame on
  // which a reply depends, but may not have synced them.
  std::optional<Member> candidate;
  // Durable on the primary and the standby before the record was proposed. A pair recovers only
  // from a log that has it; without a standby, a log that has the published position suffices.
  // A primary that exits advances it to the last commit.
  Position start_position;
  // Without a standby: the commit records up to this LSN are published, and later ones are void.
  Lsn published_lsn{};
  Epoch published_epoch{};  // That of the frame at published_lsn, or 0 if it is unknown.
  // The last epoch whose record an only member recovered from without its start position, or 0. The
  // pair's history may lack epochs up to this one, whose commit records are then void.
  Epoch voided_epoch{};
  WallTime write_time;  // In whole seconds. Only for operators and their commands.

  friend bool operator==(const Configuration&, const Configuration&) = default;
};

// Returns why no voter may store `record`: no pair id, an invalid list of voters, a member that is
// not a data node, or a name or an address that is too long.
std::optional<std::string> find_record_error(const Configuration& record);

// The stored form is JSON, of format version 2.
std::string format_configuration(const Configuration& configuration);

// Ignores unknown keys. Also reads format version 1, which earlier releases kept in etcd: the
// result then has only the roles and the lineage. Throws std::runtime_error for any other `text`.
Configuration parse_configuration(std::string_view text);

}  // namespace holdfast
