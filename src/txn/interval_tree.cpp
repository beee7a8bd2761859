#include "txn/interval_tree.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <boost/endian/conversion.hpp>
#include <iterator>
#include <utility>

#include "common/check.h"
#include "common/prefetch.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxEntryCount = 16;
// Below kMaxEntryCount, so that the next insertion does not split a merged node again.
constexpr std::size_t kMaxMergedEntryCount = 12;

// A position between keys. A target covers the keys between its two bounds.
class Bound {
 public:
  enum class Side : std::uint8_t { kBeforeKey, kAfterKey, kAfterAllKeys };

  Bound(std::string_view key, Side side)
      : key_address_(std::bit_cast<std::uintptr_t>(key.data())),
        key_size_(key.size()),
        side_(to_integer(side)) {
    std::array<unsigned char, kHeadSize> bytes{};
    if (side == Side::kAfterAllKeys) bytes.fill(0xFF);
    std::copy_n(key.begin(), std::min(key.size(), kHeadSize), bytes.begin());
    head_ = {boost::endian::load_big_u64(bytes.data()), boost::endian::load_big_u64(&bytes[8])};
  }

  static Bound make_begin(const LockTarget& target) { return {target.begin, Side::kBeforeKey}; }
  static Bound make_end(const LockTarget& target) {
    if (target.kind == LockTarget::Kind::kKey) return {target.begin, Side::kAfterKey};
    if (target.kind == LockTarget::Kind::kBoundedRange) return {target.end, Side::kBeforeKey};
    return {{}, Side::kAfterAllKeys};
  }

  [[nodiscard]] std::string_view get_key() const {
    return {std::bit_cast<const char*>(std::uintptr_t{key_address_}), key_size_};
  }
  [[nodiscard]] Side get_side() const { return static_cast<Side>(side_); }

  std::strong_ordering operator<=>(const Bound& other) const {
    if (head_.first != other.head_.first) return head_.first <=> other.head_.first;
    if (head_.second != other.head_.second) return head_.second <=> other.head_.second;
    return compare_tails(other);
  }

 private:
  static constexpr std::size_t kHeadSize = 16;

  [[nodiscard]] std::strong_ordering compare_tails(const Bound& other) const {
    if (get_side() != Side::kAfterAllKeys && other.get_side() != Side::kAfterAllKeys) {
      const std::string_view key = get_key();
      const std::string_view other_key = other.get_key();
      const std::strong_ordering order = std::min(key.size(), other_key.size()) <= kHeadSize
                                             ? key.size() <=> other_key.size()
                                             : key <=> other_key;
      if (std::is_neq(order)) return order;
    }
    return get_side() <=> other.get_side();
  }

  std::pair<std::uint64_t, std::uint64_t> head_;  // Big-endian, and padded with zeros.
  std::uint64_t key_address_ : 48;
  std::uint64_t key_size_ : 14;
  std::uint64_t side_ : 2;
};

// In a leaf, an interval. In an inner node, the first interval of a child with the furthest end of
// that child. One cache line.
struct Entry {
  Bound begin;
  Bound end;
  std::uint64_t sequence_number;
  LockOwner owner;

  [[nodiscard]] bool is_after(const Bound& other_begin, std::uint64_t other_number) const {
    const std::strong_ordering order = begin <=> other_begin;
    return std::is_eq(order) ? sequence_number > other_number : std::is_gt(order);
  }

  [[nodiscard]] IntervalTree::Interval get_interval() const {
    const LockTarget::Kind kind = end.get_side() == Bound::Side::kAfterKey ? LockTarget::Kind::kKey
                                  : end.get_side() == Bound::Side::kBeforeKey
                                      ? LockTarget::Kind::kBoundedRange
                                      : LockTarget::Kind::kUnboundedRange;
    return {{kind, begin.get_key(),
             kind == LockTarget::Kind::kBoundedRange ? end.get_key() : std::string_view()},
            sequence_number,
            owner};
  }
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
  [[nodiscard]] bool find_overlapping(const Bound& begin, const Bound& end, Visitor visit) const {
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

  void insert_entry(const Entry& entry) {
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

  void erase_entry(const Bound& begin, std::uint64_t sequence_number) {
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
  [[nodiscard]] bool is_leaf() const { return children_.empty(); }

  [[nodiscard]] std::size_t count_entries_up_to(const Bound& begin,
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
    if (!is_leaf()) move_tail(children_, first_index, target.children_);
    move_tail(entries_, first_index, target.entries_);
  }

  boost::container::static_vector<Entry, kMaxEntryCount + 1> entries_;
  boost::container::static_vector<std::unique_ptr<Node>, kMaxEntryCount + 1> children_;
};

IntervalTree::IntervalTree() = default;
IntervalTree::IntervalTree(IntervalTree&&) noexcept = default;
IntervalTree& IntervalTree::operator=(IntervalTree&&) noexcept = default;
IntervalTree::~IntervalTree() = default;

void IntervalTree::insert_interval(const Interval& interval) {
  if (!root_) root_ = std::make_unique<Node>();
  root_->insert_entry({Bound::make_begin(interval.target), Bound::make_end(interval.target),
                       interval.sequence_number, interval.owner});
  if (!root_->is_overfull()) return;
  auto new_root = std::make_unique<Node>();
  new_root->insert_child(0, root_->split_node());
  new_root->insert_child(0, std::move(root_));
  root_ = std::move(new_root);
}

void IntervalTree::erase_interval(std::string_view begin, std::uint64_t sequence_number) {
  root_->erase_entry({begin, Bound::Side::kBeforeKey}, sequence_number);
  while (std::unique_ptr<Node> child = root_->take_only_child()) root_ = std::move(child);
  if (root_->is_empty()) root_.reset();
}

bool IntervalTree::search_tree(const LockTarget& target, Visitor visit) const {
  return root_->find_overlapping(Bound::make_begin(target), Bound::make_end(target), visit);
}

}  // namespace holdfast
