#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace holdfast::storage {

static_assert(std::endian::native == std::endian::little, "the file formats are little-endian");

inline constexpr std::size_t kPageSize = 8192;
inline constexpr std::size_t kCacheLineSize = 64;

// Names a page for its lifetime, wherever its versions are stored.
enum class PageId : std::uint32_t {};
inline constexpr PageId kNoPage{0};

// A page-sized position in the data file. Block 0 holds the superblocks, so it also means "none".
using BlockNumber = std::uint32_t;

// Numbers the intervals between calls of begin_checkpoint, from 1 in each process. Checkpoint N
// holds the changes of the generations up to N; checkpoint 0 is the one that was opened.
using Generation = std::uint32_t;

// A position in the buffer pool.
using FrameIndex = std::uint32_t;
inline constexpr FrameIndex kNoFrame = 0;

// Names a page, and the frame that held it when it was last resolved. The hint may have any value:
// it is validated on use, and updated without making the referring page dirty.
struct PageReference {
  PageId page_id;
  FrameIndex frame_hint;
};

// A reference to one version of a page. Since the referrer holds the checksum, a lost or
// misdirected write fails verification like a damaged one.
struct PageLocation {
  bool operator==(const PageLocation&) const = default;

  BlockNumber block = 0;
  std::uint32_t checksum = 0;
};

template <typename T>
T load_unaligned(const char* address) {
  T value;
  std::memcpy(&value, address, sizeof value);
  return value;
}

template <typename T>
void store_unaligned(char* address, const T& value) {
  std::memcpy(address, &value, sizeof value);
}

template <typename T>
std::string_view get_object_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace holdfast::storage
