#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/check.h"
#include "common/ids.h"
#include "common/prefetch.h"

namespace holdfast {

// The low bits of a SessionId are a small slot number that no other open session has.
inline constexpr std::uint32_t kSessionSlotCount = 1U << 21;

constexpr std::uint32_t get_slot_number(SessionId session_id) {
  return to_integer(session_id) % kSessionSlotCount;
}

// A *holder* is a session id without a client, which owns the writes and the locks of a prepared
// transaction. Holders have the highest slot numbers.
inline constexpr std::uint32_t kMaxPreparedCount = 1U << 16;
inline constexpr SessionId kFirstHolderId{kSessionSlotCount - kMaxPreparedCount};

constexpr bool is_prepared_holder(SessionId session_id) {
  return session_id >= kFirstHolderId && to_integer(session_id) < kSessionSlotCount;
}

// A map from the ids of open sessions. A lookup has one cache miss, at an address that is known in
// advance. Values never move, and iteration is in slot order.
template <typename T>
class SessionMap {
 public:
  [[nodiscard]] T* find_value(SessionId session_id) const {
    Slot* slot = find_slot(get_slot_number(session_id));
    return slot != nullptr && slot->session_id == session_id && slot->value ? &*slot->value
                                                                            : nullptr;
  }

  // Precondition: no other id with the same slot number has a value.
  T& get_or_create_value(SessionId session_id) {
    const std::uint32_t number = get_slot_number(session_id);
    if (pages_.size() <= number / kPageSize) pages_.resize(number / kPageSize + 1);
    std::unique_ptr<Page>& page = pages_[number / kPageSize];
    if (!page) page = std::make_unique<Page>();
    Slot& slot = (*page)[number % kPageSize];
    if (!slot.value) {
      slot.session_id = session_id;
      slot.value.emplace();
      ++size_;
    }
    HOLDFAST_CHECK(slot.session_id == session_id);
    return *slot.value;
  }

  // Precondition: `session_id` has a value.
  void erase_value(SessionId session_id) {
    find_slot(get_slot_number(session_id))->value.reset();
    --size_;
  }

  void prefetch_value(SessionId session_id) const {
    if (const Slot* slot = find_slot(get_slot_number(session_id)))
      prefetch_memory(slot, sizeof(Slot));
  }

  [[nodiscard]] bool is_slot_used(std::uint32_t slot_number) const {
    const Slot* slot = find_slot(slot_number);
    return slot != nullptr && slot->value;
  }

  // Returns the first id that has a value in a slot from `slot_number` on.
  [[nodiscard]] std::optional<SessionId> find_next_id(std::uint32_t slot_number) const {
    for (; size_ > 0 && slot_number < pages_.size() * kPageSize; ++slot_number) {
      if (is_slot_used(slot_number)) return find_slot(slot_number)->session_id;
      if (!pages_[slot_number / kPageSize]) slot_number |= kPageSize - 1;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::vector<SessionId> list_ids() const {
    std::vector<SessionId> session_ids;
    for (auto id = find_next_id(0); id; id = find_next_id(get_slot_number(*id) + 1)) {
      session_ids.push_back(*id);
    }
    return session_ids;
  }

  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  static constexpr std::uint32_t kPageSize = 256;

  struct Slot {
    SessionId session_id{};
    std::optional<T> value;
  };
  using Page = std::array<Slot, kPageSize>;

  [[nodiscard]] Slot* find_slot(std::uint32_t number) const {
    if (pages_.size() <= number / kPageSize || !pages_[number / kPageSize]) return nullptr;
    return &(*pages_[number / kPageSize])[number % kPageSize];
  }

  std::vector<std::unique_ptr<Page>> pages_;
  std::size_t size_ = 0;
};

}  // namespace holdfast
