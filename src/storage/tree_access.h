#pragma once

#include <optional>
#include <string_view>

#include "storage/page_store.h"

namespace holdfast {

// One entry of a tree, ready to be read and then changed without suspending, so that the caller can
// make a check, a change and its stream record one atomic step. The slot and its value are valid
// until the task suspends or any tree changes.
class TreeSlot {
 public:
  // Suspends until the entry is resident and a value of `max_value_size` bytes can be stored.
  // `key` must outlive the slot.
  TreeSlot(PageStore& store, TreeId tree_id, std::string_view key, std::size_t max_value_size);

  [[nodiscard]] std::optional<std::string_view> get_value() const;
  // At most one of these may be called, once.
  void put_value(std::string_view value);
  void erase_entry();
};

// Reads a tree in key order. Movement suspends on a page miss and returns whether the cursor is on
// an entry. The key and the value are valid until the task suspends or any tree changes. The cursor
// itself stays valid: it pins nothing, and moves relative to the key that it last returned.
class TreeCursor {
 public:
  TreeCursor(PageStore& store, TreeId tree_id);

  // Moves to the first entry with a key >= `key`.
  bool seek_at_or_after(std::string_view key);
  // Moves to the last entry with a key < `key`, or to the last entry if `key` is absent.
  bool seek_before(std::optional<std::string_view> key);
  // Moves to the entry with exactly `key`, without reading a neighbouring leaf.
  bool seek_exact(std::string_view key);
  bool move_next();
  bool move_previous();

  [[nodiscard]] std::string_view get_key() const;
  [[nodiscard]] std::string_view get_value() const;
};

}  // namespace holdfast
