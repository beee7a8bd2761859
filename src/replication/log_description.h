#pragma once

#include <cstdint>
#include <optional>

#include "replication/epoch_history.h"
#include "replication/member.h"

namespace holdfast {

enum class DataCondition : std::uint8_t {
  kClosed,   // Not yet examined.
  kEmpty,    // The directory has never held a checkpoint.
  kCorrupt,  // Kept until a peer's copy replaces it.
  kIntact,
  kLogOnly,  // Corrupt, but the log is readable and other nodes may follow it.
};

// Where restored data ends. A node whose log still ends there has never been in a pair.
struct RestorePoint {
  Position position;
  Lsn published_lsn{};
};

// What a node holds. The fields after `condition` are zero unless it is kIntact or kLogOnly.
struct LogDescription {
  // Returns whether the log holds the frame at `position`, and so the whole stream up to it.
  [[nodiscard]] bool contains_position(Position position) const {
    return position.lsn <= end_position.lsn && history.get_position(position.lsn) == position;
  }

  [[nodiscard]] bool is_newly_restored() const {
    return restore_point && restore_point->position == end_position;
  }

  DataCondition condition = DataCondition::kClosed;
  DataId data_id{};
  EpochHistory history;
  Lsn base_lsn{};  // The node can send every durable record after this LSN.
  Lsn checkpoint_lsn{};
  Lsn durable_lsn{};  // Every durable record up to this LSN is synced.
  Position end_position;
  std::optional<RestorePoint> restore_point;
};

}  // namespace holdfast
