#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>

#include "common/ids.h"
#include "txn/lock_request.h"

namespace holdfast {

// Identifies one LockGroup, or the session-scope locks of one session.
struct LockOwner {
  SessionId session_id;
  std::uint32_t generation;  // 0 for session scope.

  friend auto operator<=>(const LockOwner&, const LockOwner&) = default;
};

// A multiset of lock targets with overlap queries: a B+tree ordered by (begin, sequence number), in
// which each inner entry holds the furthest end in its subtree. The nodes hold the first 16 bytes
// of each bound, and refer to the rest.
class IntervalTree {
 public:
  struct Interval {
    LockTarget target;
    // Distinguishes intervals with the same beginning.
    std::uint64_t sequence_number;
    LockOwner owner;
  };
  // The sequence numbers in [begin, end).
  struct NumberRange {
    std::uint64_t begin;
    std::uint64_t end;
  };
  // Returns true to stop the search.
  using Visitor = absl::FunctionRef<bool(const Interval&)>;

  IntervalTree();
  IntervalTree(IntervalTree&&) noexcept;
  IntervalTree& operator=(IntervalTree&&) noexcept;
  ~IntervalTree();

  void insert_interval(const Interval& interval);
  // Precondition: the interval is present.
  void erase_interval(std::string_view begin, std::uint64_t sequence_number);
  // Visits the intervals that overlap `target`, in order. Returns whether `visit` stopped the
  // search.
  bool find_overlapping(const LockTarget& target, Visitor visit) const {
    return root_ != nullptr && search_tree(target, visit);
  }
  // Like find_overlapping(), for the intervals with a sequence number in `numbers`. It descends
  // first where the highest of those is likely to be. Adds the visited nodes to `node_count`.
  bool find_latest_overlapping(const LockTarget& target, NumberRange numbers, Visitor visit,
                               std::uint64_t& node_count) const;
  [[nodiscard]] bool is_empty() const { return root_ == nullptr; }

 private:
  class Node;

  [[nodiscard]] bool search_tree(const LockTarget& target, Visitor visit) const;

  std::unique_ptr<Node> root_;
};

}  // namespace holdfast
