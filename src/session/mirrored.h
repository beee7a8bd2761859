#pragma once

// Containers that know what a follower lacks. Each offers:
//   is_changed()       whether there is anything to send
//   append_changes()   encodes it, and considers it sent
//   append_image()     encodes the whole content in the same format
//   apply_changes()    applies either encoding
// Their `codec` is a PartEncoder or a PartDecoder; see part_encoding.h.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/encoding.h"

namespace holdfast {

// A value that is sent whole.
template <typename T>
class Mirrored {
 public:
  const T& operator*() const { return value_; }
  const T* operator->() const { return &value_; }

  T& edit() {
    is_changed_ = true;
    is_default_ = false;
    return value_;
  }
  // A value that is edited and reset within one frame is never sent.
  void reset() {
    if (!is_default_) {
      [[maybe_unused]] const T previous_value = std::exchange(value_, T{});
    }
    is_default_ = true;
    is_changed_ = !is_follower_default_;
  }

  [[nodiscard]] bool is_changed() const { return is_changed_; }
  void append_changes(std::string& output, auto& codec) {
    append_encoded(output, is_default_);
    if (!is_default_) codec.append_value(output, value_);
    is_changed_ = false;
    is_follower_default_ = is_default_;
  }
  void append_image(std::string& output, auto& codec) const {
    append_encoded(output, is_default_);
    if (!is_default_) codec.append_value(output, value_);
  }
  void apply_changes(Decoder& decoder, auto& codec) {
    is_follower_default_ = decoder.read_value<bool>();
    reset();
    if (!is_follower_default_) codec.read_into(decoder, edit());
    is_changed_ = false;
  }

 private:
  T value_{};
  bool is_changed_ = false;
  bool is_default_ = true;
  bool is_follower_default_ = true;
};

template <typename Key, typename T>
using OrderedMap = std::map<Key, T, std::less<>>;
template <typename Key, typename T>
using HashMap = absl::flat_hash_map<Key, T>;

// A map of which only the changed entries are sent.
template <typename Key, typename T, template <typename, typename> class Map = OrderedMap>
class MirroredMap {
 public:
  struct Slot {
    T value;
    bool is_changed = false;
    bool is_on_follower = false;
    std::size_t memory_size = 0;
  };
  using Slots = Map<Key, Slot>;

  template <typename Lookup>
  [[nodiscard]] const T* find(const Lookup& key) const {
    const auto slot = find_slot(slots_, key);
    return slot == slots_.end() ? nullptr : &slot->second.value;
  }
  [[nodiscard]] const Slots& get_slots() const { return slots_; }
  [[nodiscard]] std::vector<Key> get_sorted_keys() const {
    std::vector<Key> keys;
    keys.reserve(slots_.size());
    for (const auto& [key, slot] : slots_) keys.push_back(key);
    std::ranges::sort(keys);
    return keys;
  }
  // An estimate from the encoded sizes of the entries that were sent or applied.
  [[nodiscard]] std::size_t get_memory_size() const { return memory_size_; }

  // For a hash map.
  void prefetch_slot(std::string_view key) const {
    slots_.prefetch(absl::string_view(key.data(), key.size()));
  }

  T& edit(const Key& key) {
    Slot& slot = slots_[key];
    if (!std::exchange(slot.is_changed, true)) changed_keys_.push_back(key);
    return slot.value;
  }
  template <typename Lookup>
  void erase(const Lookup& key) {
    if (const auto slot = find_slot(slots_, key); slot != slots_.end()) erase_slot(slot);
  }
  // Erases the keys from `first_key` on.
  void erase_from(const Key& first_key) {
    for (auto slot = slots_.lower_bound(first_key); slot != slots_.end();) erase_slot(slot++);
  }
  // Erases the keys in [first_key, end_key).
  void erase_range(const Key& first_key, const Key& end_key) {
    for (auto slot = slots_.lower_bound(first_key); slot != slots_.end() && slot->first < end_key;)
      erase_slot(slot++);
  }

  [[nodiscard]] bool is_changed() const { return !changed_keys_.empty() || !erased_keys_.empty(); }
  void append_changes(std::string& output, auto& codec) {
    append_encoded(output, erased_keys_);
    for (const Key& key : changed_keys_) {
      const auto slot = slots_.find(key);
      if (slot == slots_.end() || !std::exchange(slot->second.is_changed, false)) continue;
      slot->second.is_on_follower = true;
      const std::size_t offset = output.size() + codec.get_referenced_size();
      append_key(output, key);
      codec.append_value(output, slot->second.value);
      record_size(slot->second, output.size() + codec.get_referenced_size() - offset);
    }
    append_encoded(output, false);
    erased_keys_.clear();
    changed_keys_.clear();
  }
  void append_image(std::string& output, auto& codec) const {
    append_entries(output, codec, get_sorted_keys(), output.max_size());
  }
  // Encodes the entries of the first of `keys`, if they exist, until `output` has `min_size` bytes.
  // Returns the number of those keys.
  std::size_t append_entries(std::string& output, auto& codec, std::span<const Key> keys,
                             std::size_t min_size) const {
    append_encoded(output, std::vector<Key>());
    std::size_t count = 0;
    for (; count < keys.size() && output.size() < min_size; ++count) {
      if (const T* value = find(keys[count])) {
        append_key(output, keys[count]);
        codec.append_value(output, *value);
      }
    }
    append_encoded(output, false);
    return count;
  }
  void apply_changes(Decoder& decoder, auto& codec) {
    for (const Key& key : decoder.read_value<std::vector<Key>>()) {
      if (const auto erased = slots_.extract(key)) memory_size_ -= erased.mapped().memory_size;
    }
    while (decoder.read_value<bool>()) {
      const std::size_t remaining_size = decoder.get_remaining_bytes().size();
      const std::size_t referenced_size = codec.get_referenced_size();
      Slot& slot = slots_[decoder.read_value<Key>()];
      codec.read_into(decoder, slot.value);
      slot.is_on_follower = true;
      record_size(slot, remaining_size - decoder.get_remaining_bytes().size() +
                            codec.get_referenced_size() - referenced_size);
    }
  }

 private:
  // Debian's Abseil has a string_view type of its own, and accepts no other as a lookup key.
  template <typename Container, typename Lookup>
  static auto find_slot(Container& slots, const Lookup& key) {
    if constexpr (std::is_same_v<Slots, HashMap<std::string, Slot>>) {
      const std::string_view view = key;
      return slots.find(absl::string_view(view.data(), view.size()));
    } else {
      return slots.find(key);
    }
  }

  static void append_key(std::string& output, const Key& key) {
    append_encoded(output, true);
    append_encoded(output, key);
  }

  void record_size(Slot& slot, std::size_t encoded_size) {
    constexpr std::size_t kEntryOverhead = sizeof(typename Slots::value_type) + 64;
    memory_size_ -= std::exchange(slot.memory_size, encoded_size + kEntryOverhead);
    memory_size_ += slot.memory_size;
  }

  void erase_slot(typename Slots::iterator slot) {
    memory_size_ -= slot->second.memory_size;
    if (slot->second.is_on_follower) erased_keys_.push_back(slot->first);
    if (!changed_keys_.empty() && changed_keys_.back() == slot->first) changed_keys_.pop_back();
    slots_.erase(slot);
  }

  Slots slots_;
  absl::InlinedVector<Key, 1> changed_keys_;  // May name erased keys.
  std::vector<Key> erased_keys_;
  std::size_t memory_size_ = 0;
};

template <typename Part>
concept IsMirroredMap = requires { typename Part::Slots; };

// A lookup has two cache misses at any size. It has no erase_from(), edit() invalidates references
// to its values, and the order of get_slots() is not deterministic.
template <typename Key, typename T>
using MirroredHashMap = MirroredMap<Key, T, HashMap>;

}  // namespace holdfast
