#pragma once

#include <array>
#include <memory>
#include <vector>

#include "common/ids.h"
#include "storage/page.h"
#include "storage/page_file.h"

namespace holdfast::storage {

inline constexpr std::size_t kPagesPerMapPage = kPageSize / sizeof(PageLocation);

// Allocates page ids and maps each to its frame and to its last staged version. The locations are
// stored in map pages, of which a checkpoint writes only the changed ones.
class PageMap {
 public:
  explicit PageMap(PageFile& file) : file_(file) {}

  // Loads the map of the opened checkpoint and marks its blocks as used. Suspends.
  void load_map_pages(const std::vector<PageLocation>& map_page_locations, std::uint64_t file_size);
  // Throws CorruptionError unless `page_id`, which a manifest names, is in the loaded map.
  void check_stored_page(PageId page_id) const;

  PageId allocate_page_id();
  void free_page_id(PageId page_id);

  [[nodiscard]] FrameIndex get_frame_index(PageId page_id) const {
    return get_chunk(page_id).frame_indexes[get_entry_index(page_id)];
  }
  void set_frame_index(PageId page_id, FrameIndex frame_index) {
    get_chunk(page_id).frame_indexes[get_entry_index(page_id)] = frame_index;
  }
  [[nodiscard]] PageLocation get_location(PageId page_id) const {
    return get_chunk(page_id).locations[get_entry_index(page_id)];
  }
  // Returns whether the checkpoint in progress may store the page again to empty its extent.
  [[nodiscard]] bool should_relocate(PageId page_id) const;
  // Replaces the page's version by one of `generation`, the current or the preceding one.
  void set_location(PageId page_id, PageLocation location, Generation generation);

  [[nodiscard]] Generation get_generation() const { return generation_; }
  void begin_generation() { ++generation_; }

  [[nodiscard]] std::size_t get_map_page_count() const { return chunks_.size(); }
  [[nodiscard]] std::size_t get_changed_map_page_count() const { return changed_chunk_count_; }
  // Makes the next checkpoint store the map page again.
  void mark_map_page_changed(std::size_t index);
  // Returns the map page as of the end of the preceding generation, and stages it if it changed.
  // Precondition: every page version of that generation is staged.
  PageLocation capture_map_page(std::size_t index);

 private:
  using Locations = std::array<PageLocation, kPagesPerMapPage>;
  struct Chunk {
    std::array<FrameIndex, kPagesPerMapPage> frame_indexes{};
    Locations locations{};
    std::array<Generation, kPagesPerMapPage> version_generations{};
    PageLocation stored_location;
    bool differs_from_stored = false;
    Generation captured_generation = 0;
    // The locations for checkpoint `frozen_generation`, if they changed before it captured them.
    std::unique_ptr<Locations> frozen_locations;
    Generation frozen_generation = 0;
  };

  [[nodiscard]] Chunk& get_chunk(PageId page_id) const {
    return *chunks_[to_integer(page_id) / kPagesPerMapPage];
  }
  static std::size_t get_entry_index(PageId page_id) {
    return to_integer(page_id) % kPagesPerMapPage;
  }
  [[nodiscard]] bool is_frozen(const Chunk& chunk) const {
    return chunk.frozen_locations && chunk.frozen_generation == generation_ - 1;
  }
  void collect_free_page_ids(std::size_t chunk_index);

  PageFile& file_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::vector<PageId> free_page_ids_;
  std::size_t changed_chunk_count_ = 0;  // Of those with `differs_from_stored`.
  Generation generation_ = 1;
};

}  // namespace holdfast::storage
