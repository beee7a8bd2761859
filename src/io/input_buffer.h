#pragma once

#include <string>
#include <string_view>
#include <utility>

namespace holdfast {

// The unconsumed input of a connection. Input that is consumed at once is never copied, and an
// empty buffer holds no memory.
class InputBuffer {
 public:
  InputBuffer() = default;
  InputBuffer(const InputBuffer&) = delete;
  InputBuffer& operator=(const InputBuffer&) = delete;

  // `bytes` must stay valid until the next retain_bytes().
  void borrow_bytes(std::string_view bytes) {
    if (unconsumed_.empty()) {
      unconsumed_ = bytes;
    } else if (!bytes.empty()) {
      // Discarding the consumed prefix only when it is the larger part keeps the cost linear.
      const std::size_t size = unconsumed_.size();
      if (storage_.size() > 2 * size) storage_.erase(0, storage_.size() - size);
      storage_.append(bytes);
      unconsumed_ = std::string_view(storage_).substr(storage_.size() - size - bytes.size());
    }
  }

  // Copies what is unconsumed of the borrowed bytes.
  void retain_bytes() {
    if (unconsumed_.empty()) {
      if (!storage_.empty()) std::string().swap(storage_);
    } else if (storage_.empty()) {
      unconsumed_ = storage_.assign(unconsumed_);
    } else if (storage_.size() > 4 * unconsumed_.size()) {
      move_to_new_storage(0);
    }
  }

  // Avoids copying while the input grows to `size` bytes. Precondition: no bytes are borrowed.
  void reserve_size(std::size_t size) {
    if (!unconsumed_.empty() && size > storage_.capacity()) move_to_new_storage(size);
  }
  [[nodiscard]] std::size_t get_retained_size() const { return storage_.size(); }

  // Callers consume input by removing a prefix of the result.
  std::string_view& get_bytes() { return unconsumed_; }
  // Returns `bytes`, which were just consumed. It avoids copying them if the rest is shorter.
  [[nodiscard]] std::string take_bytes(std::string_view bytes) {
    if (storage_.empty() || unconsumed_.size() >= bytes.size()) return std::string(bytes);
    const auto offset = static_cast<std::size_t>(bytes.data() - storage_.data());
    std::string result = std::exchange(storage_, std::string(unconsumed_));
    unconsumed_ = storage_;
    result.resize(offset + bytes.size());
    result.erase(0, offset);
    return result;
  }

 private:
  void move_to_new_storage(std::size_t capacity) {
    std::string storage;
    storage.reserve(capacity);
    storage.append(unconsumed_).swap(storage_);
    unconsumed_ = storage_;
  }

  std::string storage_;
  std::string_view unconsumed_;  // A suffix of `storage_`, unless that is empty.
};

}  // namespace holdfast
