#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <string_view>

namespace holdfast {

// Copies `bytes` to `destination`, which does not overlap it. Up to 32 bytes take two fixed-size
// moves, which is cheaper than a call to memcpy.
[[gnu::always_inline]] inline void copy_short_bytes(std::string_view bytes, char* destination) {
  const std::size_t size = bytes.size();
  const auto copy_both_ends = [&](std::size_t width) {
    std::memcpy(destination, bytes.data(), width);
    std::memcpy(destination + size - width, bytes.data() + size - width, width);
  };
  if (size < 4) {
    for (std::size_t index = 0; index < size; ++index) destination[index] = bytes[index];
  } else if (size < 8) {
    copy_both_ends(4);
  } else if (size < 16) {
    copy_both_ends(8);
  } else if (size <= 32) {
    copy_both_ends(16);
  } else {
    bytes.copy(destination, size);
  }
}

// Like left.compare(right). Most keys and values differ or end early, and need no call to memcmp.
[[gnu::always_inline]] inline int compare_short_bytes(std::string_view left,
                                                      std::string_view right) {
  constexpr std::size_t kMaxLoopSize = 12;
  const std::size_t size = std::min(left.size(), right.size());
  if (size > kMaxLoopSize) return left.compare(right);
  for (std::size_t index = 0; index < size; ++index) {
    if (left[index] != right[index]) {
      return static_cast<unsigned char>(left[index]) - static_cast<unsigned char>(right[index]);
    }
  }
  return static_cast<int>(left.size() > size) - static_cast<int>(right.size() > size);
}

}  // namespace holdfast
