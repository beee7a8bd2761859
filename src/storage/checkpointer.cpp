#include "storage/checkpointer.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "common/check.h"
#include "common/chunked_decoder.h"
#include "storage/storage_error.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kPacedPageCount = 8;
constexpr Duration kPacingInterval = std::chrono::milliseconds(1);

// Unwinds the functions that write a checkpoint.
struct NoSpaceError : std::exception {};

}  // namespace

Checkpointer::Checkpointer(Scheduler& scheduler, PageFile& file, PageMap& map, BufferPool& pool,
                           TreeSet& trees, PageReclaimer& reclaimer, DiskSpace& disk_space)
    : scheduler_(scheduler),
      file_(file),
      map_(map),
      pool_(pool),
      trees_(trees),
      reclaimer_(reclaimer),
      disk_space_(disk_space) {
  open_checkpoint();
}

void Checkpointer::open_checkpoint() try {
  CheckpointStructure structure{recover_superblock(file_.get_file())};
  last_sequence_number_ = structure.superblock.sequence_number;
  const std::uint64_t file_size = file_.get_file().get_size();
  file_.record_file_size(file_size);
  ChainReader reader(file_, structure.superblock.manifest_location);
  ChunkedDecoder decoder({}, [&](std::size_t min_size) { return reader.read_bytes(min_size); });
  const Manifest manifest = decoder.is_at_end() ? Manifest{} : decoder.read_value<Manifest>();
  opened_metadata_ = decoder.get_buffered_bytes();
  opened_reader_.emplace(file_, reader.get_next_location());
  structure.chain_locations = std::move(reader).list_locations();
  structure.map_page_locations = manifest.map_page_locations;

  for (const PageLocation& location : structure.chain_locations) {
    file_.mark_used(location.block, file_size);
  }
  map_.load_map_pages(manifest.map_page_locations, file_size);
  for (const TreeDescriptor& tree : manifest.trees) {
    if (tree.root_page_id != kNoPage) map_.check_stored_page(tree.root_page_id);
    trees_.add_tree(tree);
  }
  for (const GarbageRoot& root : manifest.garbage_roots) {
    map_.check_stored_page(root.page_id);
    reclaimer_.add_root(root);
  }
  disk_space_.record_opened_checkpoint(structure.chain_locations.size() * kPageSize);
  committed_structure_ = std::make_shared<CheckpointStructure>(std::move(structure));
} catch (const DecodeError& error) {
  throw CorruptionError(fmt::format("superblock or manifest in file \"{}\" is invalid: {}",
                                    kDataFileName, error.what()));
}

std::string Checkpointer::take_opened_metadata(std::size_t min_size) {
  std::string bytes = std::exchange(opened_metadata_, {});
  if (opened_reader_ && bytes.size() < min_size) {
    bytes.append(opened_reader_->read_bytes(min_size - bytes.size()));
  }
  return bytes;
}

void Checkpointer::begin_checkpoint() {
  begun_manifest_ = {.trees = trees_.list_trees(), .garbage_roots = reclaimer_.get_roots()};
  // The superblock of a cancelled commit may refer to this chain.
  for (const PageLocation& location : std::exchange(new_structure_, {}).chain_locations) {
    file_.retire_block(location.block, map_.get_generation());
  }
  opened_reader_.reset();
  map_.begin_generation();
  disk_space_.begin_checkpoint();
}

bool Checkpointer::write_checkpoint(std::string_view metadata,
                                    const MetadataSerializer& serialize_tail,
                                    const std::function<bool()>& should_pace) {
  HOLDFAST_CHECK(begun_manifest_);
  try {
    stage_pages(metadata, serialize_tail, should_pace);
  } catch (const NoSpaceError&) {
    for (const PageLocation& location : std::exchange(new_structure_, {}).chain_locations) {
      file_.release_block(location.block);
    }
    disk_space_.abandon_checkpoint();
    begun_manifest_.reset();
    return false;
  }
  file_.sync_pages();
  new_structure_.superblock.manifest_location = new_structure_.chain_locations.back();
  new_structure_.map_page_locations = std::move(begun_manifest_->map_page_locations);
  begun_manifest_.reset();
  return true;
}

void Checkpointer::stage_pages(std::string_view metadata, const MetadataSerializer& serialize_tail,
                               const std::function<bool()>& should_pace) {
  Manifest& manifest = *begun_manifest_;
  std::ranges::sort(manifest.trees, {}, &TreeDescriptor::tree_id);
  std::size_t page_count = 0;
  pool_.stage_checkpoint_pages([&] { return disk_space_.can_relocate_pages(); },
                               [&] {
                                 if (++page_count % kPacedPageCount == 0 && should_pace())
                                   scheduler_.sleep_for(kPacingInterval);
                                 pause_after_page();
                               });
  manifest.map_page_locations.resize(map_.get_map_page_count());
  for (std::size_t index = 0; index < manifest.map_page_locations.size(); ++index) {
    manifest.map_page_locations[index] = map_.capture_map_page(index);
    pause_after_page();
  }

  const auto add_chain_page = [this](PageLocation location) {
    new_structure_.chain_locations.push_back(location);
    disk_space_.count_metadata_page();
    pause_after_page();
  };
  ChainWriter writer(file_, add_chain_page);
  if (serialize_tail) serialize_tail([&](std::string_view bytes) { writer.prepend_bytes(bytes); });
  writer.prepend_bytes(metadata);
  writer.prepend_bytes(encode_value(manifest));
  writer.finish_chain();
}

void Checkpointer::pause_after_page() {
  file_.wait_for_background_capacity();
  scheduler_.yield_if_due();
  if (!disk_space_.wait_for_checkpoint_space()) throw NoSpaceError();
}

void Checkpointer::commit_checkpoint() {
  HOLDFAST_CHECK(new_structure_.superblock.manifest_location.block != 0);
  new_structure_.superblock.sequence_number = ++last_sequence_number_;
  write_superblock(file_.get_file(), new_structure_.superblock);
  const Generation generation = map_.get_generation() - 1;
  // A chain belongs to one checkpoint, so the pin of an earlier one does not keep it.
  const Generation retirement_generation = file_.is_pinned(committed_generation_) ? generation : 0;
  for (const PageLocation& location : committed_structure_->chain_locations) {
    file_.retire_block(location.block, retirement_generation);
  }
  committed_structure_ = std::make_shared<CheckpointStructure>(std::exchange(new_structure_, {}));
  committed_generation_ = generation;
  file_.release_retired_blocks(committed_generation_);
  disk_space_.commit_checkpoint();
  committed_.notify_all();
}

bool Checkpointer::repair_pages(std::span<const PageLocation> locations) {
  const std::size_t remaining_count = mark_pages_for_rewrite(locations);
  if (remaining_count < locations.size()) {
    repair_generation_ = map_.get_generation();
    committed_.wait_until([this] { return committed_generation_ >= repair_generation_; });
  }
  return remaining_count == 0;
}

// Returns the number of pages that are current and not resident. Every checkpoint replaces the
// manifest, and drops the page versions that are no longer current.
std::size_t Checkpointer::mark_pages_for_rewrite(std::span<const PageLocation> locations) {
  std::set<std::pair<BlockNumber, std::uint32_t>> damaged;
  for (const PageLocation location : locations) damaged.emplace(location.block, location.checksum);
  const auto is_damaged = [&](PageLocation location) {
    return damaged.contains({location.block, location.checksum});
  };
  const std::vector<PageLocation>& map_pages = committed_structure_->map_page_locations;
  for (std::size_t index = 0; index < map_pages.size(); ++index) {
    if (is_damaged(map_pages[index])) map_.mark_map_page_changed(index);
  }
  std::size_t remaining_count = 0;
  for (std::size_t id = 1; id < map_.get_map_page_count() * kPagesPerMapPage; ++id) {
    if (id % kPagesPerMapPage == 0) scheduler_.yield_if_due();
    const auto page_id = static_cast<PageId>(id);
    if (!is_damaged(map_.get_location(page_id))) continue;
    if (const FrameIndex frame = pool_.find_frame(page_id); frame != kNoFrame) {
      pool_.mark_dirty(frame);
    } else {
      ++remaining_count;
    }
  }
  return remaining_count;
}

}  // namespace holdfast::storage
