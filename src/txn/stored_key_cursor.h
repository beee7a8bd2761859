#pragma once

#include <optional>
#include <string_view>

#include "txn/lock_client.h"

namespace holdfast {

// Iterates over all keys of a tree, whether they are visible, uncommitted or erased, and waits for
// no writer. For the write thread. A call may suspend, and its result is valid until the next
// suspension or write.
class StoredKeyCursor {
 public:
  StoredKeyCursor(StatementTask& task, TreeId tree_id)
      : task_(task), cursor_(get_pages(task), tree_id) {}

  std::optional<std::string_view> seek_key(std::string_view min_key) {
    task_.check_interrupts();
    return get_key_if(cursor_.seek_at_or_after(truncate_bound(min_key)));
  }
  std::optional<std::string_view> read_next_key() {
    task_.check_interrupts();
    return get_key_if(cursor_.move_next());
  }

 private:
  static PageStore& get_pages(StatementTask& task) {
    task.assert_write_thread();
    return task.get_manager().versions.get_pages();
  }
  [[nodiscard]] std::optional<std::string_view> get_key_if(bool is_found) const {
    return is_found ? std::optional(cursor_.get_key()) : std::nullopt;
  }

  StatementTask& task_;
  TreeCursor cursor_;
};

}  // namespace holdfast
