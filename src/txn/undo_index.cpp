#include "txn/undo_index.h"

#include <bit>
#include <utility>

#include "common/encoding.h"

namespace holdfast {
namespace {

constexpr std::size_t kMeanShardSize = 1536;
constexpr std::size_t kMaxPendingCount = 32;

}  // namespace

UndoIndex::Lookup::Lookup(TreeId tree, std::string_view bytes)
    : tree_id(tree), key(bytes), hash(static_cast<std::uint32_t>(absl::HashOf(tree, bytes))) {}

UndoRecord UndoIndex::decode_slot(const Slot& slot) {
  return decode_value<UndoRecord>(std::string_view(slot.encoding, slot.size));
}

bool UndoIndex::SlotEquality::operator()(const Slot& slot, const Lookup& lookup) const {
  if (slot.hash != lookup.hash) return false;
  const UndoRecord record = decode_slot(slot);
  return record.tree_id == lookup.tree_id && record.key == lookup.key;
}

bool UndoIndex::SlotEquality::operator()(const Slot& left, const Slot& right) const {
  if (left.hash != right.hash) return false;
  const UndoRecord record = decode_slot(right);
  return (*this)(left, Lookup(record.tree_id, record.key));
}

std::size_t UndoIndex::get_shard_index(std::uint32_t hash) const {
  const std::size_t limit = std::bit_ceil(shards_.size());
  const std::size_t index = hash & (limit - 1);
  return index < shards_.size() ? index : index - limit / 2;
}

void UndoIndex::split_next_shard() {
  const std::size_t index = shards_.size() - std::bit_floor(shards_.size());
  const Shard slots = std::exchange(shards_[index], {});
  // Each half has this size again when it is split.
  shards_[index].reserve(slots.size());
  shards_.emplace_back().reserve(slots.size());
  for (const Slot& slot : slots) shards_[get_shard_index(slot.hash)].insert(slot);
}

void UndoIndex::insert_record(const UndoRecord& record, std::string_view encoding) {
  if (shards_.empty()) shards_.emplace_back();
  if (record_count_ >= shards_.size() * kMeanShardSize) split_next_shard();
  const Lookup lookup(record.tree_id, record.key);
  pending_slots_.push_back(
      {encoding.data(), static_cast<std::uint32_t>(encoding.size()), lookup.hash});
  ++record_count_;
  if (shards_.size() == 1 || pending_slots_.size() == kMaxPendingCount) insert_pending_slots();
}

void UndoIndex::insert_pending_slots() {
  for (const Slot& slot : pending_slots_) shards_[get_shard_index(slot.hash)].prefetch(slot);
  for (const Slot& slot : pending_slots_) {
    if (!shards_[get_shard_index(slot.hash)].insert(slot).second) --record_count_;
  }
  pending_slots_.clear();
}

std::string_view UndoIndex::find_entry(TreeId tree_id, std::string_view key) const {
  if (record_count_ == 0) return {};
  const Lookup lookup(tree_id, key);
  const Shard& shard = shards_[get_shard_index(lookup.hash)];
  const auto slot = shard.find(lookup);
  if (slot != shard.end()) return decode_slot(*slot).previous_entry;
  for (const Slot& pending_slot : pending_slots_) {
    if (SlotEquality()(pending_slot, lookup)) return decode_slot(pending_slot).previous_entry;
  }
  return {};
}

std::string_view UndoIndex::erase_record(TreeId tree_id, std::string_view key) {
  if (record_count_ == 0) return {};
  const Lookup lookup(tree_id, key);
  insert_pending_slots();
  const auto slot = shards_[get_shard_index(lookup.hash)].extract(lookup);
  if (!slot) return {};
  --record_count_;
  return decode_slot(slot.value()).previous_entry;
}

bool UndoIndex::release_slice() {
  record_count_ = 0;
  if (!shards_.empty()) shards_.pop_back();
  return !shards_.empty();
}

}  // namespace holdfast
