#include "txn/write_list.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "txn/transaction_handle.h"

namespace holdfast {
namespace {

using Kind = WriteList::Operation::Kind;

constexpr std::size_t kMaxByteCount = std::numeric_limits<std::uint16_t>::max();
constexpr std::size_t kSeekCost = 8;
constexpr std::size_t kChangeCost = 16;

}  // namespace

void WriteList::CounterAssumption::add_draw(TreeId counter_id, std::int64_t previous_value,
                                            std::int64_t value) {
  if (!last_values) return;
  for (auto& [id, last_value] : *last_values) {
    if (id != counter_id) continue;
    if (std::exchange(last_value, value) != previous_value) last_values.reset();
    return;
  }
  last_values->emplace_back(counter_id, value);
}

void WriteList::reset(SessionId session_id, SavepointNumber savepoint_number) {
  header_ = {.session_id = session_id, .savepoint_number = savepoint_number};
  descriptions_.clear();
  earlier_command_count_ = command_number_ = next_command_number_ = 0;
  has_changes_ = validates_snapshot_reads_ = false;
  clear_operations();
}

void WriteList::start_next_part() {
  header_ = {.session_id = header_.session_id,
             .savepoint_number = header_.savepoint_number,
             .read_sequence = header_.read_sequence,
             .strong_table_release_count = header_.strong_table_release_count};
  if (command_number_ < applied_write_ids_.size())
    header_.continued_write_id = applied_write_ids_[command_number_];
  earlier_command_count_ += command_number_;
  next_command_number_ -= std::exchange(command_number_, 0);
  clear_operations();
}

void WriteList::clear_operations() {
  operations_.clear();
  applied_write_ids_.clear();
  bytes_.clear();
  buckets_ = {};
  predecessors_.clear();
  written_tree_mask_ = cost_ = 0;
  last_range_lock_ = key_lock_count_ = claimed_lock_count_ = 0;
  claims_.clear();
}

std::size_t WriteList::get_bucket_index(TreeId tree_id, std::string_view key) {
  return (absl::Hash<std::string_view>()(key) + to_integer(tree_id)) % kBucketCount;
}

WriteList::Operation& WriteList::add_operation(Kind kind, std::uint8_t mode, TreeId tree_id,
                                               const LockTarget& target, std::size_t cost) {
  const std::size_t offset = bytes_.size();
  cost_ += cost;
  if (cost_ > 2 * kFullCost || offset + target.begin.size() + target.end.size() > kMaxByteCount)
    throw WriteListAbandoned{};
  bytes_.append(target.begin).append(target.end);
  predecessors_.push_back(0);
  return operations_.emplace_back(
      Operation{.kind = kind,
                .mode = mode,
                .target_kind = target.kind,
                .is_locked = false,
                .waits_for_writers = false,
                .tree_id = tree_id,
                .command_number = command_number_,
                .offset = static_cast<std::uint16_t>(offset),
                .key_size = static_cast<std::uint16_t>(target.begin.size()),
                .value_size = static_cast<std::uint16_t>(target.end.size())});
}

void WriteList::index_last_operation() {
  const Operation& operation = operations_.back();
  predecessors_.back() =
      std::exchange(buckets_[get_bucket_index(operation.tree_id, get_key(operation))],
                    static_cast<OperationNumber>(operations_.size()));
}

template <typename Predicate>
const WriteList::Operation* WriteList::find_operation(TreeId tree_id, std::string_view key,
                                                      const Predicate& is_match) const {
  for (OperationNumber number = buckets_[get_bucket_index(tree_id, key)]; number != 0;
       number = predecessors_[number - 1]) {
    const Operation& operation = operations_[number - 1];
    if (operation.tree_id == tree_id && is_match(operation) && get_key(operation) == key)
      return &operation;
  }
  return nullptr;
}

void WriteList::add_lock(const LockRequest& request, WaitPolicy policy, WriterWait writer_wait) {
  header_.exposes_locks |= policy == WaitPolicy::kNoWait;
  if (has_lock(request)) return;
  add_operation(Kind::kLock, to_integer(request.mode), request.space, request.target, kChangeCost)
      .waits_for_writers = writer_wait == WriterWait::kBeforeGrant;
  has_changes_ = true;
  if (request.space != kTableLockSpace) ++key_lock_count_;
  if (request.target.kind == LockTarget::Kind::kKey) {
    index_last_operation();
  } else {
    last_range_lock_ = static_cast<OperationNumber>(operations_.size());
  }
}

bool WriteList::has_lock(const LockRequest& request) const {
  if (last_range_lock_ != 0 && get_lock(operations_[last_range_lock_ - 1]).covers(request))
    return true;
  return request.target.kind == LockTarget::Kind::kKey &&
         find_operation(request.space, request.target.begin, [&](const Operation& operation) {
           return operation.kind == Kind::kLock &&
                  is_at_least(LockMode{operation.mode}, request.mode);
         }) != nullptr;
}

void WriteList::add_read(TreeId tree_id, const LockTarget& target, ReadMode mode,
                         std::size_t entry_count) {
  // A row is often read before and after its lock.
  for (const Operation& operation :
       get_operations().last(std::min<std::size_t>(operations_.size(), 2))) {
    if (operation.kind == Kind::kRead && operation.tree_id == tree_id &&
        operation.mode == to_integer(mode) && get_target(operation) == target)
      return;
  }
  add_operation(Kind::kRead, to_integer(mode), tree_id, target, kSeekCost + entry_count);
}

void WriteList::add_write(WriteKind kind, TreeId tree_id, std::string_view key,
                          std::string_view value, bool is_locked) {
  add_operation(Kind::kWrite, to_integer(kind), tree_id, {LockTarget::Kind::kKey, key, value},
                kChangeCost)
      .is_locked = is_locked;
  index_last_operation();
  has_changes_ = true;
  written_tree_mask_ |= get_written_tree_bit(tree_id);
  next_command_number_ = command_number_ + 1;
}

void WriteList::add_description(const LoggedDescriptionPtr& description) {
  if (std::ranges::find(descriptions_, description) == descriptions_.end())
    descriptions_.push_back(description);
}

void WriteList::add_logged_change(std::string_view bytes) {
  add_operation(Kind::kLogChange, 0, {}, {LockTarget::Kind::kKey, {}, bytes}, 1);
}

void WriteList::add_write_set() {
  if (has_writes() || header_.continued_write_id || earlier_command_count_ > 0) return;
  add_operation(Kind::kOpenWriteSet, 0, {}, LockTarget::make_key({}), 1);
  has_changes_ = true;
}

bool WriteList::has_write_in(TreeId tree_id, const LockTarget& target, WriteId end_id) const {
  return end_id > kFirstWriteId && may_write_tree(tree_id) &&
         std::ranges::any_of(operations_, [&](const Operation& operation) {
           return operation.kind == Kind::kWrite && operation.tree_id == tree_id &&
                  get_write_id(operation) < end_id &&
                  target.contains(LockTarget::make_key(get_key(operation)));
         });
}

const WriteList::Operation* WriteList::find_write(TreeId tree_id, std::string_view key,
                                                  WriteId end_id) const {
  if (end_id <= kFirstWriteId || !may_write_tree(tree_id)) return nullptr;
  return find_operation(tree_id, key, [&](const Operation& operation) {
    return operation.kind == Kind::kWrite && get_write_id(operation) < end_id;
  });
}

}  // namespace holdfast
