#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/event_loop.h"
#include "common/ids.h"
#include "replication/member.h"

namespace holdfast {

// A pair's record in the configuration store. Every change of members raises the epoch.
struct Configuration {
  [[nodiscard]] bool has_member(std::string_view node_name) const {
    return primary.node_name == node_name || (standby && standby->node_name == node_name);
  }

  [[nodiscard]] Position get_published_position() const { return {published_epoch, published_lsn}; }

  Epoch epoch{};
  DataId data_id{};
  Member primary;  // It clears its resources when it exits, so that any successor may recover.
  std::optional<Member> standby;
  // Durable on every member before the record was written. A pair recovers only from a log that
  // has it; for the only member, a log that has the published position suffices.
  // While there is a standby, it also advances within the epoch (failover/progress_recorder.h).
  Position start_position;
  // Without a standby: the commit records up to this LSN are published, and later ones are void.
  Lsn published_lsn{};
  Epoch published_epoch{};  // That of the frame at published_lsn, or 0 if it is unknown.
  // The epoch of the last forced promotion, or 0. An older log that diverges is kept aside.
  Epoch forced_epoch{};
  WallTime write_time;  // In whole seconds. Only for operators.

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
