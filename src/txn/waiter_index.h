#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <limits>
#include <memory>

#include "txn/interval_tree.h"
#include "txn/waiter.h"

namespace holdfast {

// Selects the waiters with a ticket in [begin_ticket, end_ticket).
struct WaiterFilter {
  Ticket begin_ticket{};
  Ticket end_ticket{std::numeric_limits<std::uint64_t>::max()};
  bool skips_searched = false;  // See Waiter::is_searched.
  bool skips_session_scope = false;
};

// Finds the queued requests that conflict with a request. A query skips whole subtrees of
// compatible, disjoint or filtered requests, and tends to reach later tickets first.
class WaiterIndex {
 public:
  // Returns true to stop the search.
  using Visitor = absl::FunctionRef<bool(SessionId)>;

  // `waiter` must stay in place until it is erased.
  void insert_waiter(const Waiter& waiter);
  void erase_waiter(const Waiter& waiter);
  void set_searched(Waiter& waiter, bool is_searched);

  // Returns whether `visit` stopped the search.
  bool find_conflicting_waiters(const LockRequest& request, const WaiterFilter& filter,
                                Visitor visit) const;
  // Returns a conflicting waiter with an earlier ticket: the nearest one if all have one target,
  // and otherwise usually a near one.
  [[nodiscard]] std::optional<SessionId> find_predecessor(const Waiter& waiter) const;
  // Counts the tree nodes that queries have visited.
  [[nodiscard]] std::uint64_t get_visit_count() const { return visit_count_; }

 private:
  // Keys are apart from ranges, whose ends would make a query descend to keys before its target.
  struct Trees {
    IntervalTree keys;
    IntervalTree ranges;
  };
  struct ModeWaiters {
    Trees unsearched;
    Trees searched;
  };
  struct Space {
    std::array<ModeWaiters, kLockModeCount> transaction_modes;
    std::array<ModeWaiters, kLockModeCount> session_modes;
    std::size_t waiter_count = 0;

    void insert_interval(const Waiter& waiter);
    void erase_interval(const Waiter& waiter);
    IntervalTree& get_tree(const Waiter& waiter);
  };

  bool visit_trees(const LockRequest& request, const WaiterFilter& filter,
                   absl::FunctionRef<bool(const IntervalTree&)> visit) const;

  absl::btree_map<TreeId, std::unique_ptr<Space>> spaces_;
  mutable std::uint64_t visit_count_ = 0;
};

}  // namespace holdfast
