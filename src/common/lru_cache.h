#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <list>
#include <string>
#include <string_view>

namespace holdfast {

// A map from strings that evicts the least recently used entries beyond a total size.
template <typename T>
class LruCache {
 public:
  explicit LruCache(std::size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  [[nodiscard]] std::size_t get_size_bytes() const { return size_bytes_; }

  // Marks the entry as used. The result is valid until the next insertion.
  T* find_value(std::string_view key) {
    const auto position = positions_.find(key);
    if (position == positions_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, position->second);
    return &position->second->value;
  }

  // Replaces any entry with the same key. `value_bytes` estimates the memory that `value` holds.
  void insert_value(std::string_view key, T value, std::size_t value_bytes) {
    if (const auto position = positions_.find(key); position != positions_.end()) {
      erase_entry(position->second);
    }
    entries_.push_front(
        {std::string(key), std::move(value), kEntryBytes + key.size() + value_bytes});
    positions_.emplace(entries_.front().key, entries_.begin());
    size_bytes_ += entries_.front().size_bytes;
    while (size_bytes_ > capacity_bytes_) erase_entry(std::prev(entries_.end()));
  }

 private:
  static constexpr std::size_t kEntryBytes = 128;

  // Abseil falls back to the slower std::hash for a std::string_view.
  struct KeyHash {
    std::size_t operator()(std::string_view key) const {
      return absl::HashOf(absl::string_view(key.data(), key.size()));
    }
  };
  struct CacheEntry {
    std::string key;
    T value;
    std::size_t size_bytes;
  };
  using Position = typename std::list<CacheEntry>::iterator;

  void erase_entry(Position position) {
    size_bytes_ -= position->size_bytes;
    positions_.erase(std::string_view(position->key));
    entries_.erase(position);
  }

  std::size_t capacity_bytes_;
  std::size_t size_bytes_ = 0;
  std::list<CacheEntry> entries_;  // The most recently used is first.
  absl::flat_hash_map<std::string_view, Position, KeyHash> positions_;
};

}  // namespace holdfast
