#include "txn/waiter_index.h"

#include <bit>

namespace holdfast {

IntervalTree& WaiterIndex::Space::get_tree(const Waiter& waiter) {
  auto& modes = waiter.request.scope == LockScope::kSession ? session_modes : transaction_modes;
  ModeWaiters& mode = modes[to_integer(waiter.request.mode)];
  Trees& trees = waiter.is_searched ? mode.searched : mode.unsearched;
  return waiter.request.target.kind == LockTarget::Kind::kKey ? trees.keys : trees.ranges;
}

void WaiterIndex::Space::insert_interval(const Waiter& waiter) {
  get_tree(waiter).insert_interval(
      {waiter.request.target, to_integer(waiter.ticket), {waiter.session_id, 0}});
}

void WaiterIndex::Space::erase_interval(const Waiter& waiter) {
  get_tree(waiter).erase_interval(waiter.request.target.begin, to_integer(waiter.ticket));
}

void WaiterIndex::insert_waiter(const Waiter& waiter) {
  std::unique_ptr<Space>& space = spaces_[waiter.request.space];
  if (!space) space = std::make_unique<Space>();
  ++space->waiter_count;
  space->insert_interval(waiter);
}

void WaiterIndex::erase_waiter(const Waiter& waiter) {
  const auto entry = spaces_.find(waiter.request.space);
  entry->second->erase_interval(waiter);
  if (--entry->second->waiter_count == 0) spaces_.erase(entry);
}

void WaiterIndex::set_searched(Waiter& waiter, bool is_searched) {
  Space& space = *spaces_.at(waiter.request.space);
  space.erase_interval(waiter);
  waiter.is_searched = is_searched;
  space.insert_interval(waiter);
}

bool WaiterIndex::visit_trees(const LockRequest& request, const WaiterFilter& filter,
                              absl::FunctionRef<bool(const IntervalTree&)> visit) const {
  const auto entry = spaces_.find(request.space);
  if (entry == spaces_.end()) return false;
  const auto visit_pair = [&](const Trees& trees) {
    return (!trees.keys.is_empty() && visit(trees.keys)) ||
           (!trees.ranges.is_empty() && visit(trees.ranges));
  };
  const auto visit_mode = [&](const ModeWaiters& mode) {
    return visit_pair(mode.unsearched) || (!filter.skips_searched && visit_pair(mode.searched));
  };
  for (unsigned mask = get_conflict_mask(request.mode); mask != 0; mask &= mask - 1) {
    const auto index = static_cast<std::size_t>(std::countr_zero(mask));
    if (visit_mode(entry->second->transaction_modes[index]) ||
        (!filter.skips_session_scope && visit_mode(entry->second->session_modes[index]))) {
      return true;
    }
  }
  return false;
}

bool WaiterIndex::find_conflicting_waiters(const LockRequest& request, const WaiterFilter& filter,
                                           Visitor visit) const {
  return visit_trees(request, filter, [&](const IntervalTree& tree) {
    return tree.find_latest_overlapping(
        request.target, {to_integer(filter.begin_ticket), to_integer(filter.end_ticket)},
        [&](const IntervalTree::Interval& interval) { return visit(interval.owner.session_id); },
        visit_count_);
  });
}

std::optional<SessionId> WaiterIndex::find_predecessor(const Waiter& waiter) const {
  std::optional<SessionId> predecessor_id;
  std::uint64_t predecessor_number = 0;
  const auto keep_nearest = [&](const IntervalTree::Interval& interval) {
    if (interval.sequence_number >= predecessor_number) {
      predecessor_number = interval.sequence_number;
      predecessor_id = interval.owner.session_id;
    }
    return true;
  };
  visit_trees(waiter.request, {}, [&](const IntervalTree& tree) {
    tree.find_latest_overlapping(waiter.request.target, {0, to_integer(waiter.ticket)},
                                 keep_nearest, visit_count_);
    return false;
  });
  return predecessor_id;
}

}  // namespace holdfast
