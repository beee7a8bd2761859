#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "common/ids.h"
#include "txn/key_range.h"
#include "txn/lock_mode.h"

namespace holdfast {

// For the 64-bit masks that summarize a set of trees or lock spaces.
constexpr std::uint64_t get_tree_bit(TreeId tree_id) {
  return std::uint64_t{1} << (to_integer(tree_id) % 64);
}

// One key, or the keys in [begin, end).
struct LockTarget {
  enum class Kind : std::uint8_t { kKey, kBoundedRange, kUnboundedRange };

  Kind kind;
  std::string_view begin;
  std::string_view end;  // Empty unless the kind is kBoundedRange.

  static LockTarget make_key(std::string_view key) { return {Kind::kKey, key, {}}; }
  static LockTarget make_range(const KeyRange& range) {
    return range.end ? LockTarget{Kind::kBoundedRange, range.begin, *range.end}
                     : LockTarget{Kind::kUnboundedRange, range.begin, {}};
  }

  // Returns whether `key` is in the target or before it.
  [[nodiscard]] bool extends_to(std::string_view key) const {
    return kind == Kind::kKey ? key <= begin : kind == Kind::kUnboundedRange || key < end;
  }
  // Returns whether `other` has a key that is after this target. A range that ends directly after a
  // kKey target counts as having one, which only costs a redundant lock.
  [[nodiscard]] bool ends_before(const LockTarget& other) const {
    if (kind == Kind::kUnboundedRange) return false;
    if (other.kind == Kind::kUnboundedRange) return true;
    if (other.kind == Kind::kKey) return !extends_to(other.begin);
    return (kind == Kind::kKey ? begin : end) < other.end;
  }
  [[nodiscard]] bool contains(const LockTarget& other) const {
    return begin <= other.begin && !ends_before(other);
  }

  friend bool operator==(const LockTarget&, const LockTarget&) = default;
};

// Counts the savepoints that a transaction has created. A rollback to savepoint N releases the
// locks with a number of at least N, so a lock with the number 0 lasts as long as its transaction.
enum class SavepointNumber : std::uint64_t {};

struct LockRequest {
  TreeId space;
  LockMode mode;
  LockScope scope;
  LockTarget target;
  SavepointNumber savepoint_number{};  // 0 in session scope.

  [[nodiscard]] bool conflicts_with(const LockRequest& other) const {
    return space == other.space && ((get_conflict_mask(mode) >> to_integer(other.mode)) & 1) != 0 &&
           target.extends_to(other.target.begin) && other.target.extends_to(target.begin);
  }

  // Returns whether holding this lock makes `other` redundant. Both have transaction scope.
  [[nodiscard]] bool covers(const LockRequest& other) const {
    return space == other.space && is_at_least(mode, other.mode) &&
           savepoint_number <= other.savepoint_number && target.contains(other.target);
  }

  friend bool operator==(const LockRequest&, const LockRequest&) = default;
};

// Orders waiters. Ascending in the order of arrival, and equal on all nodes.
enum class Ticket : std::uint64_t {};

// Whether a lock request waits for the writers of the entries in its target.
enum class WriterWait : std::uint8_t { kNone, kBeforeGrant };

}  // namespace holdfast
