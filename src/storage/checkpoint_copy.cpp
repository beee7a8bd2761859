#include "storage/checkpoint_copy.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "common/background_job.h"
#include "common/check.h"
#include "common/encoding.h"
#include "storage/checksum.h"
#include "storage/store_components.h"

namespace holdfast {
namespace {

using storage::kPageSize;
using storage::PageLocation;

// Sending a chunk is one step of the event loop, and delays requests by about 100 microseconds.
constexpr std::size_t kChunkBlockCount = 32;

// A chunk is a checksum of this header, the header, and the pages that it lists. Pages keep their
// block numbers, so the copy needs no translation of locations.
struct ChunkHeader {
  std::uint32_t format_version;
  std::uint64_t chunk_index;
  storage::Superblock superblock;
  bool is_last;
  std::vector<PageLocation> locations;
};

// `blocks` starts with the first page of `header`. Throws CorruptionError.
std::string encode_chunk(const ChunkHeader& header, const char* blocks) {
  const std::string encoded_header = encode_value(header);
  std::string chunk = encode_value(
      std::pair(storage::compute_checksum(encoded_header, 0), std::string_view(encoded_header)));
  chunk.reserve(chunk.size() + header.locations.size() * kPageSize);
  for (const PageLocation& location : header.locations) {
    const char* page = blocks + (location.block - header.locations.front().block) * kPageSize;
    verify_page(location, page);
    chunk.append(page, kPageSize);
  }
  return chunk;
}

// Returns a buffer that starts with the first page, and has zeros in the blocks between pages.
storage::AlignedBuffer arrange_pages(const std::vector<PageLocation>& locations,
                                     std::string_view pages) {
  const std::size_t first_block = locations.front().block;
  storage::AlignedBuffer buffer(kChunkBlockCount * kPageSize);
  std::size_t end_block = first_block;
  for (const PageLocation& location : locations) {
    if (location.block == 0 || location.block < end_block ||
        location.block >= first_block + kChunkBlockCount ||
        !is_page_intact(location, pages.data())) {
      throw DecodeError(fmt::format("checkpoint chunk has an invalid block {}", location.block));
    }
    std::memset(buffer.get_data() + (end_block - first_block) * kPageSize, 0,
                (location.block - end_block) * kPageSize);
    pages.copy(buffer.get_data() + (location.block - first_block) * kPageSize, kPageSize);
    pages.remove_prefix(kPageSize);
    end_block = std::size_t{location.block} + 1;
  }
  return buffer;
}

}  // namespace

CheckpointExporter::CheckpointExporter(PageStore& store)
    : store_(*store.components_),
      generation_(store_.checkpointer.get_committed_generation()),
      structure_(store_.checkpointer.get_committed_structure()) {
  store_.file.pin_checkpoint(generation_);
}

CheckpointExporter::~CheckpointExporter() { store_.file.unpin_checkpoint(generation_); }

void CheckpointExporter::add_location(PageLocation location) {
  if (location.block == 0) return;
  if (location.block >= locations_.size()) locations_.resize(location.block + 1);
  locations_[location.block] = location;
  total_size_ += kPageSize;
}

// Reads no more pages than a chunk has, because the receiver takes a long silence for a failure.
void CheckpointExporter::list_next_blocks() {
  const std::span map_page_locations =
      std::span(structure_->map_page_locations).subspan(listed_map_page_count_);
  const storage::AlignedBuffer map_page(kPageSize);
  for (const PageLocation& location :
       map_page_locations.first(std::min(map_page_locations.size(), kChunkBlockCount))) {
    ++listed_map_page_count_;
    if (location.block == 0) continue;
    add_location(location);
    store_.file.read_page(location, map_page.get_data());
    for (std::size_t offset = 0; offset < kPageSize; offset += sizeof(PageLocation)) {
      add_location(storage::load_unaligned<PageLocation>(map_page.get_data() + offset));
    }
  }
  if (listed_map_page_count_ < structure_->map_page_locations.size()) return;
  for (const PageLocation& location : structure_->chain_locations) add_location(location);
  has_listed_blocks_ = true;
}

std::string CheckpointExporter::read_chunk() {
  if (is_finished_) return {};
  if (!has_listed_blocks_) list_next_blocks();
  if (!has_listed_blocks_) {
    return encode_chunk(
        {storage::kDataFileFormat.version, chunk_count_++, structure_->superblock, false}, nullptr);
  }
  while (next_block_ < locations_.size() && locations_[next_block_].block == 0) ++next_block_;
  const std::size_t end_block = std::min(next_block_ + kChunkBlockCount, locations_.size());
  ChunkHeader header{storage::kDataFileFormat.version, chunk_count_, structure_->superblock,
                     end_block == locations_.size()};
  for (std::size_t block = next_block_; block < end_block; ++block) {
    if (locations_[block].block != 0) header.locations.push_back(locations_[block]);
  }

  const std::size_t first_block = std::exchange(next_block_, end_block);
  ++chunk_count_;
  is_finished_ = header.is_last;

  const auto buffer =
      std::make_shared<storage::AlignedBuffer>((end_block - first_block) * kPageSize);
  if (!header.locations.empty()) {
    store_.file.get_file().read_at(first_block * kPageSize, buffer->get_bytes());
  }
  return compute_in_background(store_.scheduler, [header = std::move(header), buffer](const auto&) {
    return encode_chunk(header, buffer->get_data());
  });
}

CheckpointImporter::CheckpointImporter(Disk& disk, const ImportOptions& options)
    : disk_(disk), options_(options), file_(storage::create_temporary_data_file(disk)) {}

void CheckpointImporter::write_chunk(std::string_view chunk) {
  Decoder decoder(chunk);
  const auto [checksum, encoded_header] =
      decoder.read_value<std::pair<std::uint64_t, std::string_view>>();
  if (checksum != storage::compute_checksum(encoded_header, 0)) {
    throw DecodeError("checkpoint chunk has a damaged header");
  }
  const auto header = decode_value<ChunkHeader>(encoded_header);
  if (header.format_version != storage::kDataFileFormat.version) {
    throw DecodeError(fmt::format("checkpoint chunk has format version {}, expected {}",
                                  header.format_version, storage::kDataFileFormat.version));
  }
  if (is_complete_ || header.chunk_index != chunk_count_ ||
      (superblock_ && encode_value(*superblock_) != encode_value(header.superblock))) {
    throw DecodeError(fmt::format("checkpoint chunk {} does not continue the {} chunks received",
                                  header.chunk_index, chunk_count_));
  }
  const std::string_view pages = decoder.get_remaining_bytes();
  if (pages.size() != header.locations.size() * kPageSize) {
    throw DecodeError("checkpoint chunk has a size that does not match its page count");
  }

  const auto& locations = header.locations;
  const auto buffer =
      locations.empty() ? storage::AlignedBuffer() : arrange_pages(locations, pages);
  superblock_ = header.superblock;
  ++chunk_count_;
  is_complete_ = header.is_last;
  received_size_ += pages.size();
  std::vector<FileRange> ranges;
  for (std::size_t start = 0, end = 0; start < locations.size(); start = end) {
    end = start + 1;
    while (end < locations.size() &&
           (!options_.is_sparse || locations[end].block == locations[end - 1].block + 1)) {
      ++end;
    }
    const std::size_t first_block = locations[start].block;
    const std::size_t size = (locations[end - 1].block - first_block + 1) * kPageSize;
    ranges.push_back({first_block * kPageSize,
                      buffer.get_bytes((first_block - locations.front().block) * kPageSize, size)});
    written_size_ += size;
  }
  if (!ranges.empty() && !has_skipped_pages()) file_->write_ranges(ranges);
}

void CheckpointImporter::install_file() {
  if (!is_complete_) throw DecodeError("checkpoint copy ended before its last chunk");
  HOLDFAST_CHECK(!has_skipped_pages());
  install_data_file(disk_, *file_, *superblock_);
}

}  // namespace holdfast
