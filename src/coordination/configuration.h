#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/event_loop.h"
#include "common/ids.h"
#include "coordination/member.h"

namespace holdfast {

// A pair's record in the configuration store. Every change of members raises the epoch.
struct Configuration {
  [[nodiscard]] bool has_member(std::string_view node_name) const {
    return primary.node_name == node_name || (get_mirror() && get_mirror()->node_name == node_name);
  }

  // Returns the node for which the primary's replies wait, and which may take over.
  [[nodiscard]] const std::optional<Member>& get_mirror() const {
    return standby ? standby : candidate;
  }

  [[nodiscard]] Position get_published_position() const { return {published_epoch, published_lsn}; }

  // Adds `node_name` to node_names, which drops its oldest entry when it is full.
  void add_node_name(const std::string& node_name);

  Epoch epoch{};
  DataId data_id{};
  Member primary;  // It clears its resources when it exits, so that any successor may recover.
  std::optional<Member> standby;
  // Only without a standby: the follower that is being admitted. It has received every frame on
  // which a reply depends, but may not have synced them.
  std::optional<Member> candidate;
  // Durable on the primary and the standby before the record was written. A pair recovers only from
  // a log that has it; without a standby, a log that has the published position suffices.
  // While there is a standby, it also advances within the epoch (failover/progress_recorder.h).
  Position start_position;
  // Without a standby: the commit records up to this LSN are published, and later ones are void.
  Lsn published_lsn{};
  Epoch published_epoch{};  // That of the frame at published_lsn, or 0 if it is unknown.
  // The epoch of the last forced promotion, or 0. An older log that diverges is kept aside.
  Epoch forced_epoch{};
  // The last epoch whose record an only member recovered from without its start position, or 0. The
  // pair's history may lack epochs up to this one, whose commit records are then void.
  Epoch voided_epoch{};
  WallTime write_time;  // In whole seconds. Only for operators and their commands.
  // The nodes that have been in the pair, and so may have been promoted by force. Empty in the
  // records of earlier releases.
  std::vector<std::string> node_names;
  // A secret of the nodes; see replication/notice_signature.h. The first write by a node sets it.
  std::string notice_key;
  // The node that `promote --force` is about to promote, or empty. It renews no lease. A serving
  // primary clears the name, and any write of the record makes that promotion fail.
  std::string promotion_node_name;

  friend bool operator==(const Configuration&, const Configuration&) = default;
};

struct VersionedConfiguration {
  Configuration configuration;
  std::int64_t revision = 0;
};

// The stored form is JSON, so that an operator can read it with etcdctl.
std::string format_configuration(const Configuration& configuration);
// Throws std::runtime_error if `text` is not a record of this format version.
Configuration parse_configuration(std::string_view text);

}  // namespace holdfast
