#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>

#include "common/ids.h"
#include "common/latch.h"

namespace holdfast {

// A lock-free map of fixed size from keys to sessions, for any thread. It may decline a key. Keys
// are compared by 79 bits of their hash.
class KeyOwnerTable {
 public:
  enum class SlotIndex : std::uint32_t {};

  struct KeyHash {
    KeyHash(TreeId tree_id, std::string_view key);

    std::uint64_t fingerprint;  // Above kReservedSlot.
    std::array<std::uint32_t, 2> bucket_indexes;
  };

  // While the key is being inserted or erased, the result may be the owner of another key.
  [[nodiscard]] std::optional<SessionId> find_owner(const KeyHash& key) const;
  // Returns nothing if the key's buckets are full.
  [[nodiscard]] std::optional<SlotIndex> insert_key(const KeyHash& key, SessionId owner_id);
  // Makes a search and an insertion of `key` atomic among the holders of the result.
  [[nodiscard]] Latch& get_latch(const KeyHash& key) {
    return latches_[key.fingerprint % latches_.size()];
  }
  void erase_key(SlotIndex index);
  void clear_keys();

 private:
  static constexpr std::uint32_t kBucketCount = 1U << 15;
  static constexpr std::uint32_t kSlotCount = 5;     // Of one bucket.
  static constexpr std::uint64_t kReservedSlot = 1;  // Its owner is being stored.

  struct alignas(64) Bucket {
    std::array<std::atomic<std::uint64_t>, kSlotCount> fingerprints{};  // 0: the slot is free.
    std::array<std::atomic<SessionId>, kSlotCount> owner_ids{};
  };

  // Allocated by the first insertion.
  std::once_flag allocation_flag_;
  std::unique_ptr<Bucket[]> allocation_;
  std::atomic<Bucket*> buckets_ = nullptr;
  alignas(kFalseSharingSize) std::array<Latch, 256> latches_;
};

}  // namespace holdfast
