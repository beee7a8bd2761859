#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "txn/data_access.h"

namespace holdfast {

// Follows one row of a snapshot through later commits. A key does not identify a row, because an
// update can move the row to another key, and a new row can take the key of a deleted one.
//
// Both events leave a marker for the key in kMovedRowTree. The markers of a key are the versions of
// one entry, and the newest is a tombstone, so each lasts as long as a snapshot that precedes it.
// For the write thread or a write list.
class RowTracker {
 public:
  enum class Change : std::uint8_t {
    kNone,  // If the key has a published row, it is this one.
    kMoved,
    kDeleted,
  };

  // `key` is that of a row that the snapshot of `access` sees. The tracker updates it.
  RowTracker(DataAccess& access, TreeId tree_id, std::string& key)
      : access_(access),
        tree_id_(tree_id),
        key_(key),
        position_(access.get_reader().get_snapshot_sequence(), WriteId{~std::uint64_t{0}}) {}

  // Applies the markers that were published since the snapshot or the previous call. May suspend.
  [[nodiscard]] Change follow_markers();

  // Records that the current command has moved the row `old_key` to `new_key`.
  static void mark_move(DataAccess& access, TreeId tree_id, std::string_view old_key,
                        std::string_view new_key);
  // Records that the current command has inserted a row over the tombstone of `key`.
  static void mark_key_reuse(DataAccess& access, TreeId tree_id, std::string_view key);

 private:
  // The commit and the write set, which order the markers of the keys that one row has had.
  using Position = std::pair<CommitSequence, WriteId>;

  struct Marker {
    Position position;
    std::optional<std::string> new_key;  // Absent for a tombstone.
    Position tombstone_position;         // Of this marker, or of the nearest later one.
  };
  using MarkerList = std::vector<Marker>;

  // Returns the published markers of `key_` after `position_`, newest first.
  bool may_have_markers();
  MarkerList read_markers();
  // Applies the oldest of `markers` that follows `position_`, and drops the older ones.
  Change follow_next_marker(MarkerList& markers);

  DataAccess& access_;
  TreeId tree_id_;
  std::string& key_;
  Position position_;  // The row had `key_` after this write set.
};

}  // namespace holdfast
