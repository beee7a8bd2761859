#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "storage/disk_space.h"
#include "storage/manifest.h"
#include "storage/superblock.h"

namespace holdfast::storage {

// The pages of a checkpoint that no page map lists.
struct CheckpointStructure {
  Superblock superblock;
  std::vector<PageLocation> chain_locations;  // In the order of writing.
  std::vector<PageLocation> map_page_locations;
};

// Opens and creates checkpoints. PageStore states the contracts of the public functions.
class Checkpointer {
 public:
  // Loads the last committed checkpoint into the empty components. Suspends.
  Checkpointer(Scheduler& scheduler, PageFile& file, PageMap& map, BufferPool& pool, TreeSet& trees,
               PageReclaimer& reclaimer, DiskSpace& disk_space);

  std::string take_opened_metadata(std::size_t min_size);
  void begin_checkpoint();
  bool write_checkpoint(std::string_view metadata, const MetadataSerializer& serialize_tail,
                        const std::function<bool()>& should_pace);
  void commit_checkpoint();
  bool repair_pages(std::span<const PageLocation> locations);
  [[nodiscard]] bool is_repair_pending() const {
    return repair_generation_ >= map_.get_generation();
  }

  [[nodiscard]] const std::shared_ptr<const CheckpointStructure>& get_committed_structure() const {
    return committed_structure_;
  }
  [[nodiscard]] Generation get_committed_generation() const { return committed_generation_; }

 private:
  void open_checkpoint();
  void stage_pages(std::string_view metadata, const MetadataSerializer& serialize_tail,
                   const std::function<bool()>& should_pace);
  void pause_after_page();
  std::size_t mark_pages_for_rewrite(std::span<const PageLocation> locations);

  Scheduler& scheduler_;
  PageFile& file_;
  PageMap& map_;
  BufferPool& pool_;
  TreeSet& trees_;
  PageReclaimer& reclaimer_;
  DiskSpace& disk_space_;
  std::shared_ptr<const CheckpointStructure> committed_structure_;
  Generation committed_generation_ = 0;
  Generation repair_generation_ = 0;  // The checkpoint that completes the last repair.
  Signal committed_{scheduler_};
  // Also counts commits that were cancelled, since their superblock may have reached the disk.
  std::uint64_t last_sequence_number_ = 0;
  // The metadata that has not been taken: these bytes, and then those of the reader.
  std::string opened_metadata_;
  std::optional<ChainReader> opened_reader_;
  std::optional<Manifest> begun_manifest_;
  CheckpointStructure new_structure_;  // Has a manifest location once it is written.
};

}  // namespace holdfast::storage
