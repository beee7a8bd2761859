#include "txn/row_tracker.h"

#include "common/encoding.h"
#include "protocol/digest.h"

namespace holdfast {
namespace {

// A key from the size of a digest on is replaced by its digest, so no two keys share a marker.
std::string make_marker_key(TreeId tree_id, std::string_view key) {
  std::string marker_key = encode_value(tree_id);
  return key.size() < kDigestSize ? marker_key.append(key) : marker_key.append(compute_sha256(key));
}

}  // namespace

RowTracker::Change RowTracker::follow_markers() {
  // The row cannot have a marker unless its entry has changed, which refuses the list.
  if (WriteList* list = access_.find_write_list();
      list != nullptr && position_.first >= list->get_header().read_sequence) {
    list->add_read(tree_id_, LockTarget::make_key(key_), ReadMode::kLatest, 1);
    return Change::kNone;
  }
  for (Change result = Change::kNone;; result = Change::kMoved) {
    const Change change = follow_next_marker();
    if (change != Change::kMoved) return change == Change::kNone ? result : change;
  }
}

// A move is a version that holds the new key, below a tombstone of the same command. A tombstone
// without such a version is a reuse of the key.
RowTracker::Change RowTracker::follow_next_marker() {
  access_.assert_write_thread();
  const VersionStore& versions = access_.get_manager().versions;
  const std::string marker_key = make_marker_key(tree_id_, key_);
  access_.check_interrupts();
  TreeLookup lookup;
  std::string_view entry =
      lookup.find_value(versions.get_pages(), kMovedRowTree, marker_key).value_or("");
  access_.get_reader().check_snapshot();

  std::optional<Version> oldest_version;
  Position tombstone_position;
  while (!entry.empty()) {
    const Version version = decode_version(entry);
    const WriteSet* write_set = versions.get_table().find_write_set(version.write_id);
    if (write_set == nullptr) break;
    if (write_set->state == WriteState::kPublished) {
      const Position position(write_set->commit_sequence, write_set->id);
      if (position <= position_) break;
      oldest_version = version;
      if (version.is_tombstone) tombstone_position = position;
    }
    entry = write_set->find_previous_entry(kMovedRowTree, marker_key);
  }
  if (!oldest_version) return Change::kNone;
  if (oldest_version->is_tombstone) return Change::kDeleted;
  key_ = oldest_version->payload;
  position_ = tombstone_position;
  return Change::kMoved;
}

void RowTracker::mark_move(DataAccess& access, TreeId tree_id, std::string_view old_key,
                           std::string_view new_key) {
  const std::string marker_key = make_marker_key(tree_id, old_key);
  access.get_writer().put_entry(kMovedRowTree, marker_key, new_key);
  access.get_writer().erase_keeping_version(kMovedRowTree, marker_key);
}

void RowTracker::mark_key_reuse(DataAccess& access, TreeId tree_id, std::string_view key) {
  const std::string marker_key = make_marker_key(tree_id, key);
  // A move from the key in this command precedes the reuse, and its marker must stay on top.
  if (access.get_reader().has_written_key(kMovedRowTree, marker_key,
                                          access.get_writer().open_write_set()))
    return;
  access.get_writer().put_tombstone(kMovedRowTree, marker_key);
}

}  // namespace holdfast
