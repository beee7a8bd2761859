#pragma once

#include <cstdint>
#include <optional>

#include "coordination/member.h"
#include "replication/epoch_history.h"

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

  // Returns the position of published_lsn, with epoch 0 if the history does not reach back to it.
  [[nodiscard]] Position get_published_position() const {
    return history.get_position(published_lsn);
  }

  // Returns whether the log provably lacks the frame at `position`.
  [[nodiscard]] bool lacks_position(Position position) const {
    return !contains_position(position) && !history.has_forgotten(position);
  }

  // Returns the last LSN up to which the log agrees with `other`, or with what `other` may append.
  [[nodiscard]] Lsn find_common_lsn(const LogDescription& other) const {
    return history.find_common_lsn(end_position.lsn, other.history);
  }

  // Returns whether the log has published commits after the point at which `other` diverges.
  [[nodiscard]] bool has_diverged_commits(const LogDescription& other) const {
    return find_common_lsn(other) < published_lsn &&
           !other.history.has_forgotten(get_published_position());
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
  Lsn published_lsn{};  // The log shows that the commits up to this LSN were published.
  std::optional<RestorePoint> restore_point;
  // Of the last commit record that the WAL had when it was opened, or 0. The commit may have been
  // acknowledged although the log does not show its publication.
  Lsn last_commit_lsn{};
};

}  // namespace holdfast
