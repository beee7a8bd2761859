#include "txn/undo_index.h"

#include <algorithm>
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

UndoRecord UndoIndex::RunSlot::decode_record() const {
  return decode_value<UndoRecord>(std::string_view(encoding, size));
}

std::size_t UndoIndex::Run::find_slot(std::string_view key) const {
  const auto has_key = [&](std::size_t index) {
    return index < slots.size() && slots[index].decode_record().key == key;
  };
  std::size_t index = last_found_index.load(std::memory_order_relaxed) + 1;
  if (!has_key(index)) {
    const auto get_key = [](const RunSlot& slot) { return slot.decode_record().key; };
    index = std::ranges::lower_bound(slots, key, {}, get_key) - slots.begin();
    if (!has_key(index)) return slots.size();
  }
  last_found_index.store(index, std::memory_order_relaxed);
  return slots[index].is_erased ? slots.size() : index;
}

UndoIndex::Run* UndoIndex::find_run(TreeId tree_id) const {
  if (runs_ == nullptr) return nullptr;
  const auto run = runs_->find(tree_id);
  return run != runs_->end() ? &run->second : nullptr;
}

// Precondition: there is one shard, so no slot is pending.
void UndoIndex::start_runs() {
  runs_ = std::make_unique<std::map<TreeId, Run>>();
  for (const Slot& slot : shards_.front()) {
    const UndoRecord record = decode_slot(slot);
    Run& run = (*runs_)[record.tree_id];
    run.max_key = std::max(run.max_key, record.key);
  }
}

bool UndoIndex::try_append_to_run(const UndoRecord& record, std::string_view encoding) {
  if (has_erased_record_) return false;
  if (runs_ == nullptr) start_runs();
  Run& run = (*runs_)[record.tree_id];
  if (record.key <= run.max_key) return false;
  run.slots.push_back({encoding.data(), static_cast<std::uint32_t>(encoding.size()), false});
  run.max_key = run.slots.back().decode_record().key;
  ++run_slot_count_;
  return true;
}

void UndoIndex::insert_record(const UndoRecord& record, std::string_view encoding) {
  if (hashed_count_ >= kMeanShardSize && try_append_to_run(record, encoding)) return;
  if (shards_.empty()) shards_.emplace_back();
  if (hashed_count_ >= shards_.size() * kMeanShardSize) split_next_shard();
  const Lookup lookup(record.tree_id, record.key);
  pending_slots_.push_back(
      {encoding.data(), static_cast<std::uint32_t>(encoding.size()), lookup.hash});
  ++hashed_count_;
  if (shards_.size() == 1 || pending_slots_.size() == kMaxPendingCount) insert_pending_slots();
}

void UndoIndex::insert_pending_slots() {
  for (const Slot& slot : pending_slots_) shards_[get_shard_index(slot.hash)].prefetch(slot);
  for (const Slot& slot : pending_slots_) {
    if (!shards_[get_shard_index(slot.hash)].insert(slot).second) --hashed_count_;
  }
  pending_slots_.clear();
}

std::string_view UndoIndex::find_entry(TreeId tree_id, std::string_view key) const {
  // If both have the key, the run's record is the earlier one.
  if (const Run* run = find_run(tree_id)) {
    if (const std::size_t index = run->find_slot(key); index < run->slots.size())
      return run->slots[index].decode_record().previous_entry;
  }
  if (hashed_count_ == 0) return {};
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
  if (get_record_count() == 0) return {};
  has_erased_record_ = true;
  std::string_view previous_entry;
  const Lookup lookup(tree_id, key);
  insert_pending_slots();
  if (const auto slot = shards_[get_shard_index(lookup.hash)].extract(lookup)) {
    --hashed_count_;
    previous_entry = decode_slot(slot.value()).previous_entry;
  }
  Run* run = find_run(tree_id);
  const std::size_t index = run != nullptr ? run->find_slot(key) : 0;
  if (run == nullptr || index == run->slots.size()) return previous_entry;
  --run_slot_count_;
  run->slots[index].is_erased = true;
  previous_entry = run->slots[index].decode_record().previous_entry;
  for (; !run->slots.empty() && run->slots.front().is_erased; --run->last_found_index)
    run->slots.pop_front();
  return previous_entry;
}

bool UndoIndex::release_slice() {
  hashed_count_ = run_slot_count_ = 0;
  if (runs_ != nullptr && !runs_->empty()) {
    std::deque<RunSlot>& slots = runs_->begin()->second.slots;
    slots.resize(slots.size() - std::min(slots.size(), kMeanShardSize));
    if (slots.empty()) runs_->erase(runs_->begin());
    return true;
  }
  if (!shards_.empty()) shards_.pop_back();
  return !shards_.empty();
}

}  // namespace holdfast
