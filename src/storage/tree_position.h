#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "storage/page.h"

namespace holdfast::storage {

enum class SeekMode : std::uint8_t {
  kExact,  // The entry with the key, or else the position where it would be inserted.
  kAtOrAfter,
  kAfter,
  kBefore,
  kLast,  // Ignores the key.
};

struct SeekRequest {
  std::string_view key;
  SeekMode mode;
  // The seek continues a long scan: it reads ahead, and does not count as a use of the leaf.
  bool is_sequential = false;
};

// An index within a resident leaf. `frame` is kNoFrame if the tree is empty.
struct LeafPosition {
  FrameIndex frame = kNoFrame;
  std::uint32_t index = 0;
  bool has_entry = false;
  // A hint for prefetching: the frame of the following leaf, if the seek came across it.
  FrameIndex next_frame = kNoFrame;
};

// The result of a seek, valid until the task suspends or any tree changes.
struct FoundEntry {
  LeafPosition position;
  std::string_view value;
  std::unique_ptr<char[]> overflow_buffer;  // Holds the value if it is not stored in the leaf.
};

}  // namespace holdfast::storage
