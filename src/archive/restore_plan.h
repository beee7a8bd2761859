#pragma once

// What an archive can restore. All functions block, and throw as those of Timeline do.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "archive/timeline.h"

namespace holdfast::archive {

// Returns a time such as "2027-01-07 13:20:51.123456+00", which is valid input for a timestamptz.
std::string format_commit_time(WallTime time);

// The timelines of one pair, since its last restore.
struct ArchivedPair {
  [[nodiscard]] std::string format_id() const;

  std::string name;                 // At its last intact log object.
  std::vector<Timeline> timelines;  // Oldest first. Each has a log object.
  DataId source_id{};
};

std::vector<ArchivedPair> list_archived_pairs(const Archive& archive);
// `source` is a name, a result of format_id(), or empty for the only pair. Throws
// std::runtime_error unless exactly one pair matches.
ArchivedPair select_archived_pair(const std::vector<ArchivedPair>& pairs,
                                  const std::string& source);

struct RestorableInterval {
  CommitPoint first_commit;
  CommitPoint last_commit;
};

// Returns the first commit that the base at `base_lsn` restores. Precondition: the log has one.
CommitPoint read_first_commit(const Timeline& timeline, Lsn base_lsn);
// In ascending order. It reads a few headers only, so it knows only the losses that nodes have
// found.
std::vector<RestorableInterval> list_restorable_intervals(const Timeline& timeline);

// A restore includes the commits up to all limits. Without any, it includes all commits.
struct RestoreTarget {
  [[nodiscard]] bool has_limit() const { return time || lsn || name; }

  std::optional<WallTime> time;
  std::optional<Lsn> lsn;
  std::optional<std::string> name;  // Of a NamedPoint.
  std::optional<Epoch> timeline;    // TimelineId::forced_epoch. Absent: any.
  // What the text of `lsn`, a pg_lsn, means as EPOCH/FRAME. Earlier releases printed such text.
  std::optional<Position> other_meaning;
};

// Throws std::runtime_error if `target` has another meaning, unless `pair` has reached `lsn`, and
// its archive excludes the other meaning.
void check_target_meaning(const ArchivedPair& pair, const RestoreTarget& target);

// For `peers` that are known to form one distributed database with `pair`. A pair that has left it
// lacks its later restore points, so this replaces the name of such a point by its time.
RestoreTarget resolve_database_target(const ArchivedPair& pair, RestoreTarget target,
                                      std::span<const ArchivedPair> peers);

struct RestorePlan {
  Timeline timeline;
  Lsn base_lsn;
  CommitPoint last_commit;
  WallTime time;  // The target, if that has selected `last_commit`, or else the time of that.
};

// Throws std::runtime_error, with the candidates, unless `target` is in a restorable interval of
// one timeline and no other has reached it, and unless exactly one point has its name.
// `peers` may belong to the same distributed database, so the name must not mean another time
// there.
RestorePlan plan_restore(const ArchivedPair& pair, const RestoreTarget& target,
                         std::span<const ArchivedPair> peers = {});

}  // namespace holdfast::archive
