#include "txn/interval_tree.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <iterator>
#include <optional>
#include <utility>

#include "common/check.h"
#include "common/prefetch.h"
#include "txn/end_frontier.h"
#include "txn/key_bound.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxEntryCount = 16;
// Below kMaxEntryCount, so that the next insertion does not split a merged node again.
constexpr std::size_t kMaxMergedEntryCount = 12;
constexpr std::uint64_t kMinWastedNodeCount = 8;

// In a leaf, an interval. In an inner node, the first interval of a child with the furthest end of
// that child. One cache line.
struct Entry {
  KeyBound begin;
  KeyBound end;
  std::uint64_t sequence_number;
  LockOwner owner;

  [[nodiscard]] bool is_after(const KeyBound& other_begin, std::uint64_t other_number) const {
    const std::strong_ordering order = begin <=> other_begin;
    return std::is_eq(order) ? sequence_number > other_number : std::is_gt(order);
  }

  [[nodiscard]] IntervalTree::Interval get_interval() const {
    const LockTarget::Kind kind =
        end.get_side() == KeyBound::Side::kAfterKey    ? LockTarget::Kind::kKey
        : end.get_side() == KeyBound::Side::kBeforeKey ? LockTarget::Kind::kBoundedRange
                                                       : LockTarget::Kind::kUnboundedRange;
    return {{kind, begin.get_key(),
             kind == LockTarget::Kind::kBoundedRange ? end.get_key() : std::string_view()},
            sequence_number,
            owner};
  }
};

struct EndFrontiers {
  EndFrontier ascending;   // The rank is the sequence number.
  EndFrontier descending;  // The rank is its complement.
};

struct NumberedQuery {
  KeyBound begin;
  KeyBound end;
  IntervalTree::NumberRange numbers;
  IntervalTree::Visitor visit;
  std::uint64_t& node_count;
  std::uint64_t match_count = 0;
};

template <typename Vector>
void move_tail(Vector& source, std::size_t first_index, Vector& target) {
  const auto first = source.begin() + static_cast<std::ptrdiff_t>(first_index);
  std::move(first, source.end(), std::back_inserter(target));
  source.erase(first, source.end());
}

}  // namespace

// A node is never empty. It has one entry too many between an insertion and its split.
class IntervalTree::Node {
 public:
  [[nodiscard]] bool find_overlapping(const KeyBound& begin, const KeyBound& end,
                                      Visitor visit) const {
    prefetch_memory(this, sizeof(Node));
    for (std::size_t index = 0; index < entries_.size() && entries_[index].begin < end; ++index) {
      if (entries_[index].end <= begin) continue;
      if (is_leaf() ? visit(entries_[index].get_interval())
                    : children_[index]->find_overlapping(begin, end, visit)) {
        return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool find_latest_overlapping(NumberedQuery& query) const {
    if (frontiers_ && !(frontiers_->ascending.may_end_after(query.numbers.end - 1, query.begin) &&
                        frontiers_->descending.may_end_after(~query.numbers.begin, query.begin))) {
      return false;
    }
    const std::uint64_t initial_node_count = query.node_count++;
    const std::uint64_t initial_match_count = query.match_count;
    for (Candidates candidates = select_candidates(query); !candidates.empty();) {
      const auto best = std::ranges::max_element(candidates);
      const std::size_t index = best->second;
      candidates.erase(best);
      if (is_leaf()) ++query.match_count;
      if (is_leaf() ? query.visit(entries_[index].get_interval())
                    : children_[index]->find_latest_overlapping(query)) {
        return true;
      }
    }
    if (query.match_count == initial_match_count &&
        query.node_count - initial_node_count >= kMinWastedNodeCount) {
      build_frontiers();
    }
    return false;
  }

  void insert_entry(const Entry& entry) {
    clear_caches();
    const std::size_t count = count_entries_up_to(entry.begin, entry.sequence_number);
    if (is_leaf()) {
      entries_.insert(entries_.nth(count), entry);
      return;
    }
    const std::size_t index = std::max<std::size_t>(count, 1) - 1;
    Node& child = *children_[index];
    child.insert_entry(entry);
    if (child.is_overfull()) insert_child(index + 1, child.split_node());
    entries_[index] = child.summarize_entries();
  }

  void erase_entry(const KeyBound& begin, std::uint64_t sequence_number) {
    clear_caches();
    const std::size_t count = count_entries_up_to(begin, sequence_number);
    HOLDFAST_CHECK(count > 0);
    std::size_t index = count - 1;
    if (is_leaf()) {
      entries_.erase(entries_.nth(index));
      return;
    }
    children_[index]->erase_entry(begin, sequence_number);
    if (children_[index]->is_empty()) {
      erase_child(index);
      return;
    }
    if (children_[index]->entries_.size() < kMaxMergedEntryCount / 2 && !try_merge(index) &&
        index > 0 && try_merge(index - 1)) {
      --index;
    }
    entries_[index] = children_[index]->summarize_entries();
  }

  void insert_child(std::size_t index, std::unique_ptr<Node> child) {
    entries_.insert(entries_.nth(index), child->summarize_entries());
    children_.insert(children_.nth(index), std::move(child));
  }

  // Returns a new node with the upper half of the entries.
  std::unique_ptr<Node> split_node() {
    auto sibling = std::make_unique<Node>();
    move_entries(entries_.size() / 2, *sibling);
    return sibling;
  }

  // Returns nullptr unless the node has exactly one child.
  std::unique_ptr<Node> take_only_child() {
    return children_.size() == 1 ? std::move(children_.front()) : nullptr;
  }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] bool is_overfull() const { return entries_.size() > kMaxEntryCount; }

 private:
  // Entry indexes, each after the highest queried number that the entry is known to contain.
  using Candidates =
      boost::container::static_vector<std::pair<std::uint64_t, std::size_t>, kMaxEntryCount>;

  [[nodiscard]] bool is_leaf() const { return children_.empty(); }

  [[nodiscard]] Candidates select_candidates(const NumberedQuery& query) const {
    Candidates candidates;
    for (std::size_t index = 0; index < entries_.size() && entries_[index].begin < query.end;
         ++index) {
      if (entries_[index].end <= query.begin) continue;
      const NumberRange numbers = get_entry_numbers(index);
      if (numbers.begin >= query.numbers.end || numbers.end <= query.numbers.begin) continue;
      candidates.emplace_back(numbers.end <= query.numbers.end ? numbers.end - 1 : numbers.begin,
                              index);
    }
    return candidates;
  }

  void build_frontiers() const {
    if (frontiers_) return;
    frontiers_ = std::make_unique<EndFrontiers>();
    for (const std::unique_ptr<Node>& child : children_) {
      child->build_frontiers();
      frontiers_->ascending.add_frontier(child->frontiers_->ascending);
      frontiers_->descending.add_frontier(child->frontiers_->descending);
    }
    if (is_leaf()) {
      for (const Entry& entry : entries_) {
        frontiers_->ascending.add_interval(entry.sequence_number, entry.end);
        frontiers_->descending.add_interval(~entry.sequence_number, entry.end);
      }
    }
    frontiers_->ascending.reduce_points();
    frontiers_->descending.reduce_points();
  }

  void clear_caches() {
    cached_numbers_ = std::nullopt;
    frontiers_.reset();
  }

  [[nodiscard]] NumberRange get_entry_numbers(std::size_t index) const {
    const std::uint64_t number = entries_[index].sequence_number;
    return is_leaf() ? NumberRange{number, number + 1} : children_[index]->get_numbers();
  }

  [[nodiscard]] NumberRange get_numbers() const {
    if (!cached_numbers_) {
      NumberRange numbers = get_entry_numbers(0);
      for (std::size_t index = 1; index < entries_.size(); ++index) {
        const NumberRange contained = get_entry_numbers(index);
        numbers = {std::min(numbers.begin, contained.begin), std::max(numbers.end, contained.end)};
      }
      cached_numbers_ = numbers;
    }
    return *cached_numbers_;
  }

  [[nodiscard]] std::size_t count_entries_up_to(const KeyBound& begin,
                                                std::uint64_t sequence_number) const {
    prefetch_memory(this, sizeof(Node));
    return std::ranges::find_if(
               entries_,
               [&](const Entry& entry) { return entry.is_after(begin, sequence_number); }) -
           entries_.begin();
  }

  [[nodiscard]] Entry summarize_entries() const {
    Entry summary = entries_.front();
    summary.end = std::ranges::max_element(entries_, [](const Entry& left, const Entry& right) {
                    return left.end < right.end;
                  })->end;
    return summary;
  }

  void erase_child(std::size_t index) {
    entries_.erase(entries_.nth(index));
    children_.erase(children_.nth(index));
  }

  // Moves the next child's entries into the child at `index`, if there is one and they fit.
  bool try_merge(std::size_t index) {
    if (index + 1 == children_.size() ||
        children_[index]->entries_.size() + children_[index + 1]->entries_.size() >
            kMaxMergedEntryCount) {
      return false;
    }
    children_[index + 1]->move_entries(0, *children_[index]);
    erase_child(index + 1);
    return true;
  }

  void move_entries(std::size_t first_index, Node& target) {
    target.clear_caches();
    if (!is_leaf()) move_tail(children_, first_index, target.children_);
    move_tail(entries_, first_index, target.entries_);
  }

  boost::container::static_vector<Entry, kMaxEntryCount + 1> entries_;
  boost::container::static_vector<std::unique_ptr<Node>, kMaxEntryCount + 1> children_;
  // Of the subtree. Computed on demand, so that the trees of held locks do not pay for them.
  mutable std::optional<NumberRange> cached_numbers_;
  mutable std::unique_ptr<EndFrontiers> frontiers_;  // Only after a long search without a match.
};

IntervalTree::IntervalTree() = default;
IntervalTree::IntervalTree(IntervalTree&&) noexcept = default;
IntervalTree& IntervalTree::operator=(IntervalTree&&) noexcept = default;
IntervalTree::~IntervalTree() = default;

void IntervalTree::insert_interval(const Interval& interval) {
  if (!root_) root_ = std::make_unique<Node>();
  root_->insert_entry({KeyBound::make_begin(interval.target), KeyBound::make_end(interval.target),
                       interval.sequence_number, interval.owner});
  if (!root_->is_overfull()) return;
  auto new_root = std::make_unique<Node>();
  new_root->insert_child(0, root_->split_node());
  new_root->insert_child(0, std::move(root_));
  root_ = std::move(new_root);
}

void IntervalTree::erase_interval(std::string_view begin, std::uint64_t sequence_number) {
  root_->erase_entry({begin, KeyBound::Side::kBeforeKey}, sequence_number);
  while (std::unique_ptr<Node> child = root_->take_only_child()) root_ = std::move(child);
  if (root_->is_empty()) root_.reset();
}

bool IntervalTree::find_latest_overlapping(const LockTarget& target, NumberRange numbers,
                                           Visitor visit, std::uint64_t& node_count) const {
  NumberedQuery query{KeyBound::make_begin(target), KeyBound::make_end(target), numbers, visit,
                      node_count};
  return root_ != nullptr && root_->find_latest_overlapping(query);
}

bool IntervalTree::search_tree(const LockTarget& target, Visitor visit) const {
  return root_->find_overlapping(KeyBound::make_begin(target), KeyBound::make_end(target), visit);
}

}  // namespace holdfast
