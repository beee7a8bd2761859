#pragma once

#include <string>
#include <vector>

#include "common/ids.h"

namespace holdfast {

// The first frame of each recent epoch of a log. Only one node ever writes an epoch, so two logs
// agree up to the end of the last epoch that they share.
struct EpochHistory {
  // Notes that the log now ends at `position`.
  void record_frame(Position position);

  // Bounds the history, but keeps the epoch of `checkpoint_lsn`: a node that has copied the
  // checkpoint continues from there.
  void forget_old_epochs(Lsn checkpoint_lsn);
  void truncate_after(Lsn lsn);

  // Returns the position of frame `lsn`, with epoch 0 if it precedes the history.
  [[nodiscard]] Position get_position(Lsn lsn) const;
  // Returns whether `position` precedes the oldest epoch of the history.
  [[nodiscard]] bool has_forgotten(Position position) const;
  // Returns the last LSN, at most `end_lsn`, up to which this log agrees with `other`, or 0 if they
  // share no epoch. The last epoch of `other` counts as unbounded, because it may still be growing.
  [[nodiscard]] Lsn find_common_lsn(Lsn end_lsn, const EpochHistory& other) const;

  std::vector<Position> epoch_starts;  // Ascending.
};

// Returns "epoch/LSN". A leading zero, as in "2/040000", keeps it from being a possible result of
// pg_current_wal_lsn().
std::string format_position(Position position);

}  // namespace holdfast
