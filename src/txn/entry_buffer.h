#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

#include "common/short_copy.h"
#include "storage/page.h"

namespace holdfast {

// The key and the value are valid until the next call to the statement's DataAccess or scanners.
struct Entry {
  std::string_view key;
  std::string_view value;
  // Another transaction wrote this version and published it after the statement's snapshot.
  bool is_newer_than_snapshot = false;
  // Only a kCurrent read can set this.
  bool is_from_current_command = false;
};

// A queue of copied entries. A worker cannot keep pointers into a leaf that the write thread
// changes.
class EntryBuffer {
 public:
  void clear() { size_ = read_offset_ = 0; }

  [[gnu::always_inline]] void append_entry(const Entry& entry) {
    const std::size_t new_size = size_ + sizeof(Header) + entry.key.size() + entry.value.size();
    if (new_size > capacity_) [[unlikely]]
      grow_buffer(new_size);
    char* target = bytes_.get() + std::exchange(size_, new_size);
    storage::store_unaligned(
        target, Header{static_cast<std::uint32_t>(entry.value.size()),
                       static_cast<std::uint16_t>(entry.key.size()), entry.is_newer_than_snapshot,
                       entry.is_from_current_command});
    copy_short_bytes(entry.key, target + sizeof(Header));
    copy_short_bytes(entry.value, target + sizeof(Header) + entry.key.size());
  }
  // Returns false if every entry was taken. `entry` is valid until the next append_entry().
  [[gnu::always_inline]] bool take_entry(Entry& entry) { return read_entry(read_offset_, entry); }
  // Calls `visit(key, value)` for up to `max_count` of the next entries, and returns their number.
  template <typename Visitor>
  std::size_t preview_entries(std::size_t max_count, const Visitor& visit) const {
    std::size_t count = 0;
    Entry entry;
    for (std::size_t offset = read_offset_; count < max_count && read_entry(offset, entry);
         ++count) {
      visit(entry.key, entry.value);
    }
    return count;
  }
  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  static constexpr std::size_t kMinCapacity = 8192;

  struct Header {
    std::uint32_t value_size;
    std::uint16_t key_size;
    bool is_newer_than_snapshot;
    bool is_from_current_command;
  };

  [[gnu::always_inline]] bool read_entry(std::size_t& offset, Entry& entry) const {
    if (offset == size_) return false;
    const auto header = storage::load_unaligned<Header>(bytes_.get() + offset);
    const char* key = bytes_.get() + offset + sizeof(Header);
    entry = {{key, header.key_size},
             {key + header.key_size, header.value_size},
             header.is_newer_than_snapshot,
             header.is_from_current_command};
    offset += sizeof(Header) + header.key_size + header.value_size;
    return true;
  }

  [[gnu::noinline]] void grow_buffer(std::size_t min_capacity) {
    capacity_ = std::max({min_capacity, 2 * capacity_, kMinCapacity});
    auto bytes = std::make_unique_for_overwrite<char[]>(capacity_);
    std::copy_n(bytes_.get(), size_, bytes.get());
    bytes_ = std::move(bytes);
  }

  std::unique_ptr<char[]> bytes_;
  std::size_t capacity_ = 0;
  std::size_t size_ = 0;
  std::size_t read_offset_ = 0;
};

}  // namespace holdfast
