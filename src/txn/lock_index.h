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

// Finds held locks and queued requests by key. It has a separate structure for each space and mode,
// so that a search never visits compatible locks, however many there are.
//
// It does not copy keys: the bytes of a request must stay in place until the request is erased.
class LockIndex {
 public:
  // Both return true to stop the search.
  using HolderVisitor = absl::FunctionRef<bool(LockOwner)>;
  using WaiterVisitor = absl::FunctionRef<bool(SessionId, Ticket)>;

  // `ordinal` is unique among the ranges that `owner` holds.
  void insert_lock(LockOwner owner, const LockRequest& request, std::uint32_t ordinal);
  void erase_lock(LockOwner owner, const LockRequest& request, std::uint32_t ordinal);
  void insert_waiter(SessionId session_id, const LockRequest& request, Ticket ticket);
  void erase_waiter(const LockRequest& request, Ticket ticket);

  // Visits the locks of `session_id`, in a mode of `mode_mask`, that contain the target of
  // `request`, and returns whether `visit` stopped.
  bool find_covering_locks(SessionId session_id, const LockRequest& request, unsigned mode_mask,
                           HolderVisitor visit) const;
  // These visit what overlaps `request` in a conflicting mode, and return whether `visit` stopped.
  bool find_conflicting_holders(const LockRequest& request, HolderVisitor visit) const;
  bool find_conflicting_waiters(const LockRequest& request, WaiterVisitor visit) const;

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
    IntervalTree waiters;
  };

  struct Space {
    std::array<ModeLocks, kLockModeCount> modes;
    std::size_t entry_count = 0;
  };

  ModeLocks& add_entry(const LockRequest& request);
  template <typename Eraser>
  void remove_entry(const LockRequest& request, Eraser erase);
  template <typename Visitor>
  bool visit_modes(TreeId space_id, unsigned mode_mask, Visitor visit) const;

  absl::btree_map<TreeId, std::unique_ptr<Space>> spaces_;
};

}  // namespace holdfast
