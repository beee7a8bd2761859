#include "txn/key_owner_table.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace holdfast {

KeyOwnerTable::KeyHash::KeyHash(TreeId tree_id, std::string_view key) {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  // A seed would do only for long keys: XXH3 adds it to the bytes of a short one.
  const std::uint64_t tree_hash = to_integer(tree_id) * 0x9e3779b97f4a7c15;
  const std::uint64_t position = hash.high64 + tree_hash;
  fingerprint = std::max<std::uint64_t>(hash.low64 ^ tree_hash, kReservedSlot + 1);
  bucket_indexes = {static_cast<std::uint32_t>(position % kBucketCount),
                    static_cast<std::uint32_t>((position >> 32) % kBucketCount)};
}

std::optional<SessionId> KeyOwnerTable::find_owner(const KeyHash& key) const {
  const Bucket* buckets = buckets_.load(std::memory_order_acquire);
  if (buckets == nullptr) return std::nullopt;
  for (const std::uint32_t bucket_index : key.bucket_indexes) {
    const Bucket& bucket = buckets[bucket_index];
    for (std::uint32_t index = 0; index < kSlotCount; ++index) {
      if (bucket.fingerprints[index].load(std::memory_order_acquire) == key.fingerprint)
        return bucket.owner_ids[index].load(std::memory_order_relaxed);
    }
  }
  return std::nullopt;
}

std::optional<KeyOwnerTable::SlotIndex> KeyOwnerTable::insert_key(const KeyHash& key,
                                                                  SessionId owner_id) {
  std::call_once(allocation_flag_, [this] {
    allocation_ = std::make_unique<Bucket[]>(kBucketCount);
    buckets_.store(allocation_.get(), std::memory_order_release);
  });
  for (const std::uint32_t bucket_index : key.bucket_indexes) {
    Bucket& bucket = allocation_[bucket_index];
    for (std::uint32_t index = 0; index < kSlotCount; ++index) {
      std::uint64_t fingerprint = bucket.fingerprints[index].load(std::memory_order_relaxed);
      if (fingerprint != 0 ||
          !bucket.fingerprints[index].compare_exchange_strong(fingerprint, kReservedSlot))
        continue;
      bucket.owner_ids[index].store(owner_id, std::memory_order_relaxed);
      bucket.fingerprints[index].store(key.fingerprint, std::memory_order_release);
      return SlotIndex{bucket_index * kSlotCount + index};
    }
  }
  return std::nullopt;
}

void KeyOwnerTable::erase_key(SlotIndex index) {
  Bucket& bucket = allocation_[to_integer(index) / kSlotCount];
  bucket.fingerprints[to_integer(index) % kSlotCount].store(0, std::memory_order_release);
}

void KeyOwnerTable::clear_keys() {
  if (buckets_.load(std::memory_order_acquire) == nullptr) return;
  for (std::uint32_t index = 0; index < kBucketCount * kSlotCount; ++index)
    erase_key(SlotIndex{index});
}

}  // namespace holdfast
