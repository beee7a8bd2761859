#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/manifest.h"
#include "storage/superblock.h"

namespace holdfast::storage {

// Opens and creates checkpoints. PageStore states the contracts of the three steps.
class Checkpointer {
 public:
  Checkpointer(Scheduler& scheduler, PageFile& file, PageMap& map, BufferPool& pool, TreeSet& trees,
               PageReclaimer& reclaimer)
      : scheduler_(scheduler),
        file_(file),
        map_(map),
        pool_(pool),
        trees_(trees),
        reclaimer_(reclaimer) {}

  // Loads the last committed checkpoint into the empty components and returns its metadata.
  std::string open_checkpoint();
  void begin_checkpoint();
  void write_checkpoint(std::string_view metadata, std::string_view metadata_tail,
                        const std::function<bool()>& should_pace);
  void commit_checkpoint();

  [[nodiscard]] const Superblock& get_committed_superblock() const { return committed_superblock_; }
  [[nodiscard]] Generation get_committed_generation() const { return committed_generation_; }

 private:
  Scheduler& scheduler_;
  PageFile& file_;
  PageMap& map_;
  BufferPool& pool_;
  TreeSet& trees_;
  PageReclaimer& reclaimer_;
  Superblock committed_superblock_;
  Generation committed_generation_ = 0;
  // Also counts commits that were cancelled, since their superblock may have reached the disk.
  std::uint64_t last_sequence_number_ = 0;
  std::optional<Manifest> begun_manifest_;
  std::optional<PageLocation> written_manifest_location_;
};

}  // namespace holdfast::storage
