#include "storage/data_verification.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>

#include "storage/storage_error.h"

namespace holdfast::storage {
namespace {

// Limits verification to 8 MiB/s and 1,000 reads per second.
constexpr Duration kDelayPerPage = std::chrono::milliseconds(1);
constexpr std::size_t kMaxReadPageCount = 32;

struct StoredPage {
  PageId page_id;
  PageLocation location;
};

// The open descriptor of a removed file keeps working until the process restarts.
void verify_file_exists(Disk& disk) {
  if (!std::ranges::binary_search(disk.list_files(), kDataFileName)) {
    throw CorruptionError(fmt::format("file \"{}\" is missing", kDataFileName));
  }
}

// A running store never reads these structures; only a restart or a copy would find the damage.
void verify_checkpoint_structure(StoreComponents& store) {
  verify_superblock(store.file.get_file());
  const Generation generation = store.checkpointer.get_committed_generation();
  store.file.pin_checkpoint(generation);
  const auto unpin = absl::MakeCleanup([&] { store.file.unpin_checkpoint(generation); });
  const Manifest manifest =
      read_manifest(store.file, store.checkpointer.get_committed_superblock().manifest_location)
          .manifest;
  const AlignedBuffer buffer(kPageSize);
  for (const PageLocation& location : manifest.map_page_locations) {
    if (location.block == 0) continue;
    store.file.read_page(location, buffer.get_data());
    store.scheduler.sleep_for(kDelayPerPage);
  }
}

// Returns the stored pages of one map page, in block order.
std::vector<StoredPage> list_stored_pages(const PageMap& map, std::size_t map_page_index) {
  std::vector<StoredPage> pages;
  for (std::size_t index = 0; index < kPagesPerMapPage; ++index) {
    const auto page_id = static_cast<PageId>(map_page_index * kPagesPerMapPage + index);
    const PageLocation location = map.get_location(page_id);
    if (location.block != 0) pages.push_back({page_id, location});
  }
  std::ranges::sort(pages, {}, [](const StoredPage& page) { return page.location.block; });
  return pages;
}

// The blocks are not pinned, because a pin for a whole pass would stop the reuse of blocks for
// hours. A page that has moved since it was listed is left to the next pass.
void verify_adjacent_pages(StoreComponents& store, std::span<const StoredPage> pages) {
  const AlignedBuffer buffer(pages.size() * kPageSize);
  std::vector<char*> contents(pages.size());
  for (std::size_t index = 0; index < pages.size(); ++index) {
    contents[index] = buffer.get_data() + index * kPageSize;
  }
  store.file.read_blocks(pages.front().location.block, contents);
  for (std::size_t index = 0; index < pages.size(); ++index) {
    const StoredPage& page = pages[index];
    const auto is_current = [&] {
      const PageLocation location = store.map.get_location(page.page_id);
      return location.block == page.location.block && location.checksum == page.location.checksum;
    };
    if (!is_current() || is_page_intact(page.location, contents[index])) continue;
    // The page may have left the block and returned to it unchanged during the first read.
    store.file.read_blocks(page.location.block, std::span(contents).subspan(index, 1));
    if (is_current()) verify_page(page.location, contents[index]);
  }
}

}  // namespace

void verify_data_file(StoreComponents& store) {
  verify_file_exists(store.disk);
  verify_checkpoint_structure(store);
  for (std::size_t index = 0; index < store.map.get_map_page_count(); ++index) {
    const std::vector<StoredPage> pages = list_stored_pages(store.map, index);
    for (std::size_t start = 0, end = 0; start < pages.size(); start = end) {
      end = start + 1;
      while (end < std::min(pages.size(), start + kMaxReadPageCount) &&
             pages[end].location.block == pages[end - 1].location.block + 1) {
        ++end;
      }
      verify_adjacent_pages(store, std::span(pages).subspan(start, end - start));
      store.scheduler.sleep_for(kDelayPerPage * static_cast<int>(end - start));
    }
    store.scheduler.yield_if_due();
  }
}

}  // namespace holdfast::storage
