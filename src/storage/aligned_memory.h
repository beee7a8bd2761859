#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <new>
#include <span>

#include "common/disk.h"

namespace holdfast::storage {

constexpr std::uint64_t align_down(std::uint64_t value) { return value - value % kDiskBlockSize; }
constexpr std::uint64_t align_up(std::uint64_t value) {
  return align_down(value + kDiskBlockSize - 1);
}

// Uninitialized memory that is aligned for direct I/O.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(std::size_t size)
      : data_(static_cast<char*>(::operator new(size, kAlignment))), size_(size) {}

  [[nodiscard]] char* get_data() const { return data_.get(); }
  [[nodiscard]] std::size_t get_size() const { return data_ ? size_ : 0; }
  [[nodiscard]] std::span<std::byte> get_bytes(std::size_t offset, std::size_t size) const {
    return std::as_writable_bytes(std::span(data_.get() + offset, size));
  }
  [[nodiscard]] std::span<std::byte> get_bytes() const { return get_bytes(0, get_size()); }

 private:
  static constexpr std::align_val_t kAlignment{kDiskBlockSize};
  struct Deleter {
    void operator()(char* data) const { ::operator delete(data, kAlignment); }
  };

  std::unique_ptr<char, Deleter> data_;
  std::size_t size_ = 0;
};

// Zero-filled memory that becomes resident on first access, on huge pages if it is large.
class MappedMemory {
 public:
  explicit MappedMemory(std::size_t size);
  MappedMemory(const MappedMemory&) = delete;
  MappedMemory& operator=(const MappedMemory&) = delete;
  ~MappedMemory();

  [[nodiscard]] char* get_data() const { return data_; }
  [[nodiscard]] bool contains_address(const char* address) const {
    return reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(data_) <
           size_;
  }

 private:
  char* data_;
  std::size_t size_;
};

}  // namespace holdfast::storage
