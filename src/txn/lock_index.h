#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <memory>

#include "txn/interval_tree.h"
#include "txn/lock_request.h"

namespace holdfast {

// Finds held locks by key. It has a separate structure for each space and mode,
// so that a search never visits compatible locks, however many there are.
//
// It does not copy keys: the bytes of a request must stay in place until the request is erased.
class LockIndex {
 public:
  // Returns true to stop the search.
  using HolderVisitor = absl::FunctionRef<bool(LockOwner)>;

  // `ordinal` is unique among the ranges that `owner` holds.
  void insert_lock(LockOwner owner, const LockRequest& request, std::uint32_t ordinal);
  void erase_lock(LockOwner owner, const LockRequest& request, std::uint32_t ordinal);

  // Visits the locks of `session_id`, in a mode of `mode_mask`, that contain the target of
  // `request`, and returns whether `visit` stopped. Each range of another session that it passes
  // decrements `skip_budget`, which is positive, and the search is abandoned at 0.
  bool find_covering_locks(SessionId session_id, const LockRequest& request, unsigned mode_mask,
                           HolderVisitor visit, std::size_t& skip_budget) const;
  // Visits what overlaps `request` in a conflicting mode, and returns whether `visit` stopped.
  bool find_conflicting_holders(const LockRequest& request, HolderVisitor visit) const;

 private:
  // 24 bytes. Most comparisons are decided without reading the key.
  struct PointLock {
    std::uint64_t key_head;  // The first 7 bytes, then min(size, 8).
    std::uint64_t key_address : 48;
    std::uint64_t key_size : 16;
    LockOwner owner;

    static PointLock make_lock(std::string_view key, LockOwner owner);
    [[nodiscard]] std::string_view get_key() const;
    bool operator<(const PointLock& other) const;
  };

  struct ModeLocks {
    absl::btree_set<PointLock> points;
    IntervalTree ranges;
  };

  struct Space {
    std::array<ModeLocks, kLockModeCount> modes;
    std::size_t entry_count = 0;
    unsigned used_mode_mask = 0;  // Bit N: the mode N has had a lock. Searches skip the others.
  };

  ModeLocks& add_entry(const LockRequest& request);
  template <typename Eraser>
  void remove_entry(const LockRequest& request, Eraser erase);
  template <typename Visitor>
  bool visit_modes(TreeId space_id, unsigned mode_mask, Visitor visit) const;

  absl::btree_map<TreeId, std::unique_ptr<Space>> spaces_;
};

}  // namespace holdfast
