#include "txn/row_tracker.h"

#include <map>

#include "common/encoding.h"
#include "protocol/digest.h"
#include "txn/list_recording.h"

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
  if (access_.find_write_list() != nullptr && !may_have_markers()) return Change::kNone;
  // A row may return to a key many times, and each read of the key's markers visits all later ones.
  std::map<std::string, MarkerList> unused_markers;
  for (Change result = Change::kNone;; result = Change::kMoved) {
    access_.check_interrupts();
    if (const auto entry = unused_markers.find(key_); entry != unused_markers.end()) {
      const Change change = follow_next_marker(entry->second);
      if (change == Change::kDeleted) return change;
      if (change == Change::kMoved) continue;
    }
    MarkerList markers = read_markers();
    constexpr std::size_t kMarkerCountPerMove = 2;
    const Change change = follow_next_marker(markers.size() > 2 * kMarkerCountPerMove
                                                 ? unused_markers[key_] = std::move(markers)
                                                 : markers);
    if (change != Change::kMoved) return change == Change::kNone ? result : change;
  }
}

// A move is a version that holds the new key, below a tombstone of the same command. A tombstone
// without such a version is a reuse of the key.
RowTracker::Change RowTracker::follow_next_marker(MarkerList& markers) {
  while (!markers.empty() && markers.back().position <= position_) markers.pop_back();
  if (markers.empty()) return Change::kNone;
  if (!markers.back().new_key) return Change::kDeleted;
  key_ = *markers.back().new_key;
  position_ = markers.back().tombstone_position;
  return Change::kMoved;
}

// For a later part of a write list. A marker that is written after this search refuses the part.
bool RowTracker::may_have_markers() {
  access_.find_write_list()->add_read(tree_id_, LockTarget::make_key(key_), ReadMode::kLatest, 1);
  const TreeReader::Result result = access_.find_worker_link()->get_reader().visit_leaf(
      kMovedRowTree, {make_marker_key(tree_id_, key_), storage::SeekMode::kExact},
      [](const storage::TreeNode& /*leaf*/, std::uint32_t /*index*/) {});
  access_.get_reader().check_snapshot();
  return result != TreeReader::Result::kAbsent;
}

RowTracker::MarkerList RowTracker::read_markers() {
  access_.assert_write_thread();
  const VersionStore& versions = access_.get_manager().versions;
  const std::string marker_key = make_marker_key(tree_id_, key_);
  TreeLookup lookup;
  std::string_view entry =
      lookup.find_value(versions.get_pages(), kMovedRowTree, marker_key).value_or("");
  access_.get_reader().check_snapshot();

  MarkerList markers;
  Position tombstone_position;
  while (!entry.empty()) {
    const Version version = decode_version(entry);
    const WriteSet* write_set = versions.get_table().find_write_set(version.write_id);
    if (write_set == nullptr) break;
    if (write_set->state == WriteState::kPublished) {
      const Position position(write_set->commit_sequence, write_set->id);
      if (position <= position_) break;
      if (version.is_tombstone) tombstone_position = position;
      markers.push_back(
          {position,
           version.is_tombstone ? std::nullopt : std::optional<std::string>(version.payload),
           tombstone_position});
    }
    entry = write_set->find_previous_entry(kMovedRowTree, marker_key);
  }
  return markers;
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
