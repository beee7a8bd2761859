#include "txn/lock_index.h"

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <ranges>
#include <utility>

namespace holdfast {
namespace {

constexpr std::size_t kHeadByteCount = 7;
// Empty spaces are kept for reuse up to this count, so that dropped tables do not accumulate.
constexpr std::size_t kMaxRetainedSpaceCount = 256;

std::uint64_t make_sequence_number(LockOwner owner, std::uint32_t ordinal) {
  return (std::uint64_t{owner.generation} << 32) | ordinal;
}

}  // namespace

LockIndex::PointLock LockIndex::PointLock::make_lock(std::string_view key, LockOwner owner) {
  std::array<unsigned char, 8> head{};
  std::copy_n(key.begin(), std::min(key.size(), kHeadByteCount), head.begin());
  head.back() = static_cast<unsigned char>(std::min(key.size(), kHeadByteCount + 1));
  return {boost::endian::load_big_u64(head.data()), std::bit_cast<std::uintptr_t>(key.data()),
          key.size(), owner};
}

std::string_view LockIndex::PointLock::get_key() const {
  return {std::bit_cast<const char*>(std::uintptr_t{key_address}), key_size};
}

bool LockIndex::PointLock::operator<(const PointLock& other) const {
  if (key_head != other.key_head) return key_head < other.key_head;
  if (key_size > kHeadByteCount) {
    if (const int order = get_key().compare(other.get_key()); order != 0) return order < 0;
  }
  return owner < other.owner;
}

LockIndex::ModeLocks& LockIndex::add_entry(const LockRequest& request) {
  std::unique_ptr<Space>& space = spaces_[request.space];
  if (!space) space = std::make_unique<Space>();
  ++space->entry_count;
  space->used_mode_mask |= 1U << to_integer(request.mode);
  return space->modes[to_integer(request.mode)];
}

template <typename Eraser>
void LockIndex::remove_entry(const LockRequest& request, Eraser erase) {
  const auto entry = spaces_.find(request.space);
  Space& space = *entry->second;
  erase(space.modes[to_integer(request.mode)]);
  if (--space.entry_count == 0 && spaces_.size() > kMaxRetainedSpaceCount) spaces_.erase(entry);
}

template <typename Visitor>
bool LockIndex::visit_modes(TreeId space_id, unsigned mode_mask, Visitor visit) const {
  const auto entry = spaces_.find(space_id);
  if (entry == spaces_.end() || entry->second->entry_count == 0) return false;
  for (mode_mask &= entry->second->used_mode_mask; mode_mask != 0; mode_mask &= mode_mask - 1) {
    if (visit(entry->second->modes[std::countr_zero(mode_mask)])) return true;
  }
  return false;
}

void LockIndex::insert_lock(LockOwner owner, const LockRequest& request, std::uint32_t ordinal) {
  ModeLocks& locks = add_entry(request);
  if (request.target.kind == LockTarget::Kind::kKey) {
    // A scan locks ascending keys.
    locks.points.insert(locks.points.end(), PointLock::make_lock(request.target.begin, owner));
  } else {
    locks.ranges.insert_interval({request.target, make_sequence_number(owner, ordinal), owner});
  }
}

void LockIndex::erase_lock(LockOwner owner, const LockRequest& request, std::uint32_t ordinal) {
  remove_entry(request, [&](ModeLocks& locks) {
    if (request.target.kind == LockTarget::Kind::kKey) {
      locks.points.erase(PointLock::make_lock(request.target.begin, owner));
    } else {
      locks.ranges.erase_interval(request.target.begin, make_sequence_number(owner, ordinal));
    }
  });
}

bool LockIndex::find_covering_locks(SessionId session_id, const LockRequest& request,
                                    unsigned mode_mask, HolderVisitor visit,
                                    std::size_t& skip_budget) const {
  const LockTarget& target = request.target;
  const bool is_stopped = visit_modes(request.space, mode_mask, [&](const ModeLocks& locks) {
    if (target.kind == LockTarget::Kind::kKey && !locks.points.empty()) {
      const PointLock first_lock = PointLock::make_lock(target.begin, {session_id, 0});
      for (auto lock = *locks.points.rbegin() < first_lock ? locks.points.end()
                                                           : locks.points.lower_bound(first_lock);
           lock != locks.points.end() && lock->owner.session_id == session_id &&
           lock->get_key() == target.begin;
           ++lock) {
        if (visit(lock->owner)) return true;
      }
    }
    return locks.ranges.find_overlapping(
        LockTarget::make_key(target.begin), [&](const IntervalTree::Interval& interval) {
          if (interval.owner.session_id != session_id) return --skip_budget == 0;
          return interval.target.contains(target) && visit(interval.owner);
        });
  });
  return is_stopped && skip_budget > 0;
}

bool LockIndex::find_conflicting_holders(const LockRequest& request, HolderVisitor visit) const {
  const LockTarget& target = request.target;
  return visit_modes(request.space, get_conflict_mask(request.mode), [&](const ModeLocks& locks) {
    if (!locks.points.empty()) {
      for (auto lock = locks.points.lower_bound(PointLock::make_lock(target.begin, {}));
           lock != locks.points.end() && target.extends_to(lock->get_key()); ++lock) {
        if (visit(lock->owner)) return true;
      }
    }
    return locks.ranges.find_overlapping(
        target, [&](const IntervalTree::Interval& interval) { return visit(interval.owner); });
  });
}

}  // namespace holdfast
