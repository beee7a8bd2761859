#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "txn/data_access.h"

namespace holdfast {

// Iterates over all keys of a tree, whether they are visible, uncommitted or erased, and waits for
// no writer. It may omit those that lack `prefix`. In a write list it returns only visible keys,
// and another transaction's write refuses the list. For the write thread or a write list.
//
// A call may suspend, and its result is valid until the next suspension or write.
class StoredKeyCursor {
 public:
  // `prefix` must outlive the cursor.
  StoredKeyCursor(DataAccess& access, TreeId tree_id, std::string_view prefix)
      : access_(access), tree_id_(tree_id), prefix_(prefix) {
    if (access.find_write_list() != nullptr) return;
    access.assert_write_thread();
    cursor_.emplace(access.get_manager().versions.get_pages(), tree_id);
  }

  std::optional<std::string_view> seek_key(std::string_view min_key) {
    access_.check_interrupts();
    if (cursor_) return get_key_if(cursor_->seek_at_or_after(truncate_bound(min_key)));
    scanner_.emplace(access_.get_reader(), tree_id_,
                     KeyRange{std::string(min_key), get_prefix_end(prefix_)},
                     ScanDirection::kForward, ReadMode::kCurrent);
    return read_next_key();
  }
  std::optional<std::string_view> read_next_key() {
    access_.check_interrupts();
    if (cursor_) return get_key_if(cursor_->move_next());
    const Entry* entry = scanner_->read_next();
    return entry != nullptr ? std::optional(entry->key) : std::nullopt;
  }

 private:
  [[nodiscard]] std::optional<std::string_view> get_key_if(bool is_found) const {
    return is_found ? std::optional(cursor_->get_key()) : std::nullopt;
  }

  DataAccess& access_;
  TreeId tree_id_;
  std::string_view prefix_;
  std::optional<TreeCursor> cursor_;  // On the write thread.
  std::optional<Scanner> scanner_;    // In a write list.
};

}  // namespace holdfast
