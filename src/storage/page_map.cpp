#include "storage/page_map.h"

#include <fmt/format.h>

#include <cstring>
#include <utility>

#include "storage/storage_error.h"

namespace holdfast::storage {

void PageMap::load_map_pages(const std::vector<PageLocation>& map_page_locations,
                             std::uint64_t file_size) {
  const AlignedBuffer buffer(kPageSize);
  for (const PageLocation& map_page_location : map_page_locations) {
    Chunk& chunk = *chunks_.emplace_back(std::make_unique<Chunk>());
    if (map_page_location.block != 0) {
      file_.read_page(map_page_location, buffer.get_data());
      file_.mark_used(map_page_location.block, file_size);
      chunk.stored_location = map_page_location;
      chunk.locations = load_unaligned<Locations>(buffer.get_data());
    }
    for (const PageLocation& location : chunk.locations) {
      if (location.block != 0) file_.mark_used(location.block, file_size);
    }
    collect_free_page_ids(chunks_.size() - 1);
  }
}

void PageMap::check_stored_page(PageId page_id) const {
  const auto index = static_cast<std::size_t>(page_id);
  if (page_id == kNoPage || index >= chunks_.size() * kPagesPerMapPage) {
    throw CorruptionError(fmt::format(
        "manifest in file \"{}\" names page {}, which is not in the map", kDataFileName, index));
  }
}

void PageMap::collect_free_page_ids(std::size_t chunk_index) {
  for (std::size_t index = kPagesPerMapPage; index-- > 0;) {
    const auto page_id = static_cast<PageId>(chunk_index * kPagesPerMapPage + index);
    if (page_id != kNoPage && get_location(page_id).block == 0) free_page_ids_.push_back(page_id);
  }
}

PageId PageMap::allocate_page_id() {
  if (free_page_ids_.empty()) {
    chunks_.push_back(std::make_unique<Chunk>());
    collect_free_page_ids(chunks_.size() - 1);
  }
  const PageId page_id = free_page_ids_.back();
  free_page_ids_.pop_back();
  return page_id;
}

void PageMap::free_page_id(PageId page_id) {
  if (get_location(page_id).block != 0) set_location(page_id, {}, generation_);
  free_page_ids_.push_back(page_id);
}

void PageMap::set_location(PageId page_id, PageLocation location, Generation generation) {
  Chunk& chunk = get_chunk(page_id);
  const std::size_t index = get_entry_index(page_id);
  if (generation < generation_) {
    if (is_frozen(chunk)) (*chunk.frozen_locations)[index] = location;
  } else if (chunk.captured_generation < generation_ - 1 && !is_frozen(chunk)) {
    chunk.frozen_locations = std::make_unique<Locations>(chunk.locations);
    chunk.frozen_generation = generation_ - 1;
  }

  if (const BlockNumber old_block = chunk.locations[index].block; old_block != 0) {
    if (chunk.version_generations[index] == generation) {
      file_.release_block(old_block);
    } else {
      file_.retire_block(old_block, generation);
    }
  }
  chunk.locations[index] = location;
  chunk.version_generations[index] = generation;
  mark_map_page_changed(to_integer(page_id) / kPagesPerMapPage);
}

void PageMap::mark_map_page_changed(std::size_t index) {
  if (!std::exchange(chunks_[index]->differs_from_stored, true)) ++changed_chunk_count_;
}

bool PageMap::should_relocate(PageId page_id) const {
  const BlockNumber block = get_location(page_id).block;
  return block != 0 &&
         get_chunk(page_id).version_generations[get_entry_index(page_id)] < generation_ - 1 &&
         file_.is_in_sparse_extent(block);
}

PageLocation PageMap::capture_map_page(std::size_t index) {
  Chunk& chunk = *chunks_[index];
  const Generation generation = generation_ - 1;
  if (chunk.captured_generation < generation && chunk.differs_from_stored) {
    const Locations& locations = is_frozen(chunk) ? *chunk.frozen_locations : chunk.locations;
    if (chunk.stored_location.block != 0) {
      file_.retire_block(chunk.stored_location.block, generation);
    }
    chunk.stored_location = file_.stage_page(get_object_bytes(locations).data());
    chunk.differs_from_stored = is_frozen(chunk);
    if (!chunk.differs_from_stored) --changed_chunk_count_;
  }
  chunk.captured_generation = generation;
  chunk.frozen_locations.reset();
  return chunk.stored_location;
}

}  // namespace holdfast::storage
