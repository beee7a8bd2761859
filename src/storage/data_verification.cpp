#include "storage/data_verification.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>

#include "storage/storage_error.h"

namespace holdfast::storage {
namespace {

// Limits verification to 8 MiB/s and 1,000 reads per second.
constexpr Duration kDelayPerPage = std::chrono::milliseconds(1);
constexpr std::size_t kMaxReadPageCount = 32;

// Returns the current location of the page with the given index, or block 0 if there is none.
using LocationGetter = absl::FunctionRef<PageLocation(std::size_t)>;

// If set, a pass lists damaged pages here instead of throwing, and does not limit its rate.
using DamagedPages = std::vector<PageLocation>*;

struct StoredPage {
  std::size_t index;
  PageLocation location;
};

// The open descriptor of a removed file keeps working until the process restarts.
void verify_file_exists(Disk& disk) {
  if (!std::ranges::binary_search(disk.list_files(), kDataFileName)) {
    throw CorruptionError(fmt::format("file \"{}\" is missing", kDataFileName));
  }
}

// Returns the stored pages with the indexes from `first_index`, in block order.
std::vector<StoredPage> list_stored_pages(std::size_t first_index, LocationGetter get_location) {
  std::vector<StoredPage> pages;
  for (std::size_t index = first_index; index < first_index + kPagesPerMapPage; ++index) {
    const PageLocation location = get_location(index);
    if (location.block != 0) pages.push_back({index, location});
  }
  std::ranges::sort(pages, {}, [](const StoredPage& page) { return page.location.block; });
  return pages;
}

// The blocks are not pinned, because a pin for a whole pass would stop the reuse of blocks for
// hours. A page that has moved since it was listed is left to the next pass.
void verify_adjacent_pages(StoreComponents& store, std::span<const StoredPage> pages,
                           LocationGetter get_location, DamagedPages damaged_pages) {
  const AlignedBuffer buffer(pages.size() * kPageSize);
  std::vector<char*> contents(pages.size());
  for (std::size_t index = 0; index < pages.size(); ++index) {
    contents[index] = buffer.get_data() + index * kPageSize;
  }
  store.file.read_blocks(pages.front().location.block, contents);
  for (std::size_t index = 0; index < pages.size(); ++index) {
    const StoredPage& page = pages[index];
    const auto is_current = [&] { return get_location(page.index) == page.location; };
    if (!is_current() || is_page_intact(page.location, contents[index])) continue;
    // The page may have left the block and returned to it unchanged during the first read.
    store.file.read_blocks(page.location.block, std::span(contents).subspan(index, 1));
    if (!is_current()) continue;
    if (damaged_pages == nullptr) {
      verify_page(page.location, contents[index]);
    } else if (!is_page_intact(page.location, contents[index])) {
      damaged_pages->push_back(page.location);
    }
  }
}

// `page_count` is a multiple of kPagesPerMapPage, or `get_location` accepts any index.
void verify_pages(StoreComponents& store, std::size_t page_count, LocationGetter get_location,
                  DamagedPages damaged_pages) {
  for (std::size_t first_index = 0; first_index < page_count; first_index += kPagesPerMapPage) {
    const std::vector<StoredPage> pages = list_stored_pages(first_index, get_location);
    for (std::size_t start = 0, end = 0; start < pages.size(); start = end) {
      end = start + 1;
      while (end < std::min(pages.size(), start + kMaxReadPageCount) &&
             pages[end].location.block == pages[end - 1].location.block + 1) {
        ++end;
      }
      verify_adjacent_pages(store, std::span(pages).subspan(start, end - start), get_location,
                            damaged_pages);
      if (damaged_pages != nullptr) continue;
      store.scheduler.sleep_for(kDelayPerPage * static_cast<int>(end - start));
    }
    store.scheduler.yield_if_due();
  }
}

// A running store never reads these pages; only a restart or a copy would find the damage.
void verify_structure_pages(StoreComponents& store,
                            std::vector<PageLocation> CheckpointStructure::* member,
                            DamagedPages damaged_pages) {
  const auto get_locations = [&]() -> const std::vector<PageLocation>& {
    return *store.checkpointer.get_committed_structure().*member;
  };
  verify_pages(
      store, get_locations().size(),
      [&](std::size_t index) {
        return index < get_locations().size() ? get_locations()[index] : PageLocation{};
      },
      damaged_pages);
}

void verify_all_pages(StoreComponents& store, DamagedPages damaged_pages) {
  verify_structure_pages(store, &CheckpointStructure::map_page_locations, damaged_pages);
  verify_pages(
      store, store.map.get_map_page_count() * kPagesPerMapPage,
      [&](std::size_t index) { return store.map.get_location(static_cast<PageId>(index)); },
      damaged_pages);
  verify_structure_pages(store, &CheckpointStructure::chain_locations, damaged_pages);
}

}  // namespace

void verify_data_file(StoreComponents& store) {
  verify_file_exists(store.disk);
  verify_superblock(store.file.get_file());
  verify_all_pages(store, nullptr);
}

std::vector<PageLocation> list_damaged_pages(StoreComponents& store) {
  std::vector<PageLocation> damaged_pages;
  verify_all_pages(store, &damaged_pages);
  return damaged_pages;
}

}  // namespace holdfast::storage
