#include "storage/checkpointer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/encoding.h"
#include "storage/storage_error.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kPacedPageCount = 8;
constexpr Duration kPacingInterval = std::chrono::milliseconds(1);

}  // namespace

std::string Checkpointer::open_checkpoint() try {
  committed_superblock_ = recover_superblock(file_.get_file());
  last_sequence_number_ = committed_superblock_.sequence_number;
  const std::uint64_t file_size = file_.get_file().get_size();
  StoredManifest stored = read_manifest(file_, committed_superblock_.manifest_location);
  for (const PageLocation& location : stored.chain_locations) {
    file_.mark_used(location.block, file_size);
    file_.retire_manifest_block(location.block, map_.get_generation());
  }
  map_.load_map_pages(stored.manifest.map_page_locations, file_size);
  for (const TreeDescriptor& tree : stored.manifest.trees) {
    if (tree.root_page_id != kNoPage) map_.check_stored_page(tree.root_page_id);
    trees_.add_tree(tree);
  }
  for (const GarbageRoot& root : stored.manifest.garbage_roots) {
    map_.check_stored_page(root.page_id);
    reclaimer_.add_root(root);
  }
  return std::move(stored.metadata);
} catch (const DecodeError& error) {
  throw CorruptionError(fmt::format("superblock or manifest in file \"{}\" is invalid: {}",
                                    kDataFileName, error.what()));
}

void Checkpointer::begin_checkpoint() {
  begun_manifest_ = {.trees = trees_.list_trees(), .garbage_roots = reclaimer_.get_roots()};
  written_manifest_location_.reset();
  map_.begin_generation();
}

void Checkpointer::write_checkpoint(std::string_view metadata, std::string_view metadata_tail,
                                    const std::function<bool()>& should_pace) {
  HOLDFAST_CHECK(begun_manifest_);
  Manifest& manifest = *begun_manifest_;
  std::ranges::sort(manifest.trees, {}, &TreeDescriptor::tree_id);
  std::size_t page_count = 0;
  pool_.stage_checkpoint_pages([&] {
    if (++page_count % kPacedPageCount == 0 && should_pace()) scheduler_.sleep_for(kPacingInterval);
  });
  manifest.map_page_locations.resize(map_.get_map_page_count());
  for (std::size_t index = 0; index < manifest.map_page_locations.size(); ++index) {
    manifest.map_page_locations[index] = map_.capture_map_page(index);
    file_.wait_for_background_capacity();
    scheduler_.yield_if_due();
  }
  const PageLocation location = write_manifest(scheduler_, file_, map_.get_generation() - 1,
                                               manifest, metadata, metadata_tail);
  file_.sync_pages();
  written_manifest_location_ = location;
  begun_manifest_.reset();
}

void Checkpointer::commit_checkpoint() {
  HOLDFAST_CHECK(written_manifest_location_);
  const Superblock superblock{++last_sequence_number_, *written_manifest_location_};
  write_superblock(file_.get_file(), superblock);
  written_manifest_location_.reset();
  committed_superblock_ = superblock;
  committed_generation_ = map_.get_generation() - 1;
  file_.release_retired_blocks(committed_generation_);
}

}  // namespace holdfast::storage
