#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "common/encoding.h"

namespace holdfast {

// Like Decoder, for an input that is too large to hold in memory. A decoded string_view is valid
// until the next call.
class ChunkedDecoder {
 public:
  // Returns at least `min_size` further bytes of the input, or all that remain. May suspend.
  using Source = std::function<std::string(std::size_t min_size)>;

  // The input is `first_bytes`, followed by those of `read_chunk`.
  ChunkedDecoder(std::string_view first_bytes, Source read_chunk)
      : remaining_bytes_(first_bytes), read_chunk_(std::move(read_chunk)) {}

  [[nodiscard]] bool is_at_end() { return remaining_bytes_.empty() && !extend_buffer(); }
  [[nodiscard]] std::string_view get_buffered_bytes() const { return remaining_bytes_; }

  template <typename T>
  T read_value() {
    while (true) {
      try {
        Decoder decoder(remaining_bytes_);
        auto value = decoder.read_value<T>();
        remaining_bytes_ = decoder.get_remaining_bytes();
        return value;
      } catch (const DecodeError&) {
        if (is_input_exhausted_) throw;
      }
      extend_buffer();
    }
  }
  template <typename T>
  T peek_value() {
    const std::string_view bytes = remaining_bytes_;
    const std::size_t chunk_size = total_chunk_size_;
    auto value = read_value<T>();
    // A new buffer starts with the value.
    remaining_bytes_ = total_chunk_size_ == chunk_size ? bytes : buffer_;
    return value;
  }

 private:
  static constexpr std::size_t kMinChunkSize = std::size_t{1} << 20;

  bool extend_buffer() {
    const std::string chunk = read_chunk_(std::max(remaining_bytes_.size(), kMinChunkSize));
    is_input_exhausted_ = chunk.empty();
    if (is_input_exhausted_) return false;
    total_chunk_size_ += chunk.size();
    buffer_ = std::string(remaining_bytes_).append(chunk);
    remaining_bytes_ = buffer_;
    return true;
  }

  std::string_view remaining_bytes_;
  Source read_chunk_;
  std::string buffer_;
  std::size_t total_chunk_size_ = 0;
  bool is_input_exhausted_ = false;
};

}  // namespace holdfast
