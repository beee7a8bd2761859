#include "txn/scanner.h"

#include <utility>

namespace holdfast {

Scanner::Scanner(SnapshotReader& reader, TreeId tree_id, KeyRange range, ScanDirection direction,
                 ReadMode mode)
    : reader_(reader),
      task_(reader.task_),
      tree_id_(tree_id),
      range_(std::move(range)),
      direction_(direction),
      mode_(mode),
      is_finished_(range_.is_empty()) {
  if (is_buffered_) return;
  task_.assert_write_thread();
  cursor_.emplace(task_.get_manager().versions.get_pages(), tree_id);
}

bool Scanner::seek_to_start() {
  is_positioned_ = true;
  if (direction_ == ScanDirection::kForward) {
    return cursor_->seek_at_or_after(truncate_bound(range_.begin));
  }
  return cursor_->seek_before(range_.end ? std::optional(truncate_bound(*range_.end))
                                         : std::nullopt);
}

bool Scanner::is_past_range(std::string_view key) const {
  return direction_ == ScanDirection::kForward
             ? range_.end && compare_short_bytes(key, *range_.end) >= 0
             : compare_short_bytes(key, range_.begin) < 0;
}

// Returns whether the cursor is on an entry of the range.
bool Scanner::move_cursor() {
  if (!is_positioned_) return seek_to_start() && !is_past_range(cursor_->get_key());
  if (direction_ == ScanDirection::kBackward) {
    return cursor_->move_previous() && !is_past_range(cursor_->get_key());
  }
  // A run costs a search, which is wasted on a range of one entry or a leaf that keeps changing.
  const bool is_same_leaf = cursor_->try_move_next_in_leaf();
  if ((!is_same_leaf && !cursor_->move_next()) || is_past_range(cursor_->get_key())) return false;
  if (is_same_leaf) {
    cursor_->start_run(range_.end ? std::optional(truncate_bound(*range_.end)) : std::nullopt);
  }
  return true;
}

// Completes `entry_` if it is visible. After a pause or a wait, the next move finds it again.
bool Scanner::resolve_entry() {
  using Kind = VersionResolution::Kind;
  const VersionResolution resolution = reader_.resolver_.resolve_version(
      tree_id_, cursor_->get_value(), mode_, entry_, chain_position_);
  if (resolution.kind == Kind::kVisible) return true;
  if (resolution.kind == Kind::kAbsent) return false;
  if (direction_ == ScanDirection::kForward) {
    range_.begin = entry_.key;
  } else {
    range_.end = get_next_key(entry_.key);
  }
  is_positioned_ = false;
  cursor_->end_run();
  if (resolution.kind == Kind::kBlocked && stops_at_writer_) {
    is_finished_ = has_stopped_at_writer_ = true;
  } else if (resolution.kind == Kind::kBlocked) {
    reader_.locks_.wait_for_transaction(*resolution.blocking_write_set, mode_);
  }
  return false;
}

const Entry* Scanner::read_next() {
  return read_next([](std::string_view /*key*/, std::string_view /*value*/) { return true; });
}

}  // namespace holdfast
