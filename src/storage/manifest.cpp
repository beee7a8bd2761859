#include "storage/manifest.h"

#include <algorithm>
#include <array>
#include <cstddef>

#include "common/encoding.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kDataSize = kPageSize - 12;
constexpr std::size_t kMaxWindowPageCount = 128;

struct ChainPage {
  PageLocation next_location;
  std::uint32_t data_size;
  std::array<char, kDataSize> data;
};
static_assert(sizeof(ChainPage) == kPageSize);

}  // namespace

void ChainWriter::prepend_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kDataSize - buffer_.size());
    buffer_.insert(0, bytes.substr(bytes.size() - size));
    bytes.remove_suffix(size);
    if (buffer_.size() == kDataSize) stage_buffer();
  }
}

void ChainWriter::finish_chain() {
  if (!buffer_.empty()) stage_buffer();
}

void ChainWriter::stage_buffer() {
  ChainPage page{.next_location = location_};
  page.data_size = static_cast<std::uint32_t>(buffer_.copy(page.data.data(), kDataSize));
  buffer_.clear();
  location_ = file_.stage_page(get_object_bytes(page).data());
  on_page_staged_(location_);
}

std::string ChainReader::read_bytes(std::size_t min_size) {
  std::string bytes;
  while (bytes.size() < min_size && next_location_.block != 0) bytes.append(read_next_page());
  return bytes;
}

std::vector<PageLocation> ChainReader::list_locations() && {
  while (next_location_.block != 0) read_next_page();
  std::ranges::reverse(locations_);
  return std::move(locations_);
}

// Blocks are allocated in ascending order, so the successors of a page mostly precede it.
std::string_view ChainReader::read_next_page() {
  const BlockNumber block = next_location_.block;
  if (block < first_window_block_ ||
      block - first_window_block_ >= window_.get_size() / kPageSize) {
    const auto page_count = static_cast<BlockNumber>(
        std::min({locations_.size() + 1, kMaxWindowPageCount, std::size_t{block}}));
    window_ = AlignedBuffer(page_count * kPageSize);
    first_window_block_ = block - page_count + 1;
    file_.get_file().read_at(first_window_block_ * kPageSize, window_.get_bytes());
  }
  const char* page = window_.get_data() + (block - first_window_block_) * kPageSize;
  verify_page(next_location_, page);
  const auto data_size = load_unaligned<std::uint32_t>(page + offsetof(ChainPage, data_size));
  if (data_size > kDataSize) throw DecodeError("data size exceeds the page size");
  locations_.push_back(std::exchange(next_location_, load_unaligned<PageLocation>(page)));
  return {page + offsetof(ChainPage, data), data_size};
}

}  // namespace holdfast::storage
