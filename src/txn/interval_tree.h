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

// A multiset of lock targets with overlap queries: a treap ordered by (begin, sequence number), in
// which each node knows the furthest end in its subtree. The bytes of targets are not copied.
class IntervalTree {
 public:
  struct Interval {
    LockTarget target;
    // Distinguishes intervals with the same beginning.
    std::uint64_t sequence_number;
    LockOwner owner;
  };
  // Returns true to stop the search.
  using Visitor = absl::FunctionRef<bool(const Interval&)>;

  void insert_interval(const Interval& interval);
  // Precondition: the interval is present.
  void erase_interval(std::string_view begin, std::uint64_t sequence_number);
  // Visits the intervals that overlap `target`, in order. Returns whether `visit` stopped the
  // search.
  bool find_overlapping(const LockTarget& target, Visitor visit) const {
    return root_ != nullptr && search_subtree(*root_, target, visit);
  }
  [[nodiscard]] bool is_empty() const { return root_ == nullptr; }

 private:
  struct Node {
    Interval interval;
    std::uint64_t priority;
    const LockTarget* furthest_target;
    std::unique_ptr<Node> left;
    std::unique_ptr<Node> right;
  };
  using Link = std::unique_ptr<Node>;

  static bool search_subtree(const Node& node, const LockTarget& target, Visitor visit);
  static void insert_node(Link& link, Link node);
  static void erase_node(Link& link, std::string_view begin, std::uint64_t sequence_number);
  static Link merge_subtrees(Link left, Link right);
  static void rotate_up(Link& link, Link Node::* child_side, Link Node::* other_side);
  static void update_furthest_target(Node& node);

  Link root_;
};

}  // namespace holdfast
