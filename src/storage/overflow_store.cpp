#include "storage/overflow_store.h"

#include <algorithm>
#include <cstring>

#include "common/large_strings.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kIdsPerPage = kPageSize / sizeof(PageId);
constexpr std::size_t kReadAheadPageCount = 32;

std::size_t get_page_count(std::size_t value_size) {
  constexpr std::size_t kNetPageSize = kPageSize - sizeof(PageId);
  return (value_size + kNetPageSize - 1) / kNetPageSize;
}

}  // namespace

OverflowStore::Reader::Reader(OverflowStore& store, OverflowReference reference)
    : store_(store), reference_(reference) {
  store_.open_values_.insert(reference_.first_page_id);
}

OverflowStore::Reader::~Reader() {
  store_.open_values_.erase(store_.open_values_.find(reference_.first_page_id));
  store_.reader_closed_.notify_all();
}

std::unique_ptr<char[]> OverflowStore::Reader::read_value() {
  // The value is copied on to a worker, a column value, a row and a reply, or to the undo.
  constexpr std::size_t kCopyCount = 5;
  prefault_heap(store_.scheduler_, reference_.value_size, kCopyCount);
  auto value = std::make_unique_for_overwrite<char[]>(reference_.value_size);
  visit_pages([&](std::size_t page_index, FrameIndex frame) {
    store_.copy_page(reference_, page_index, frame, value.get());
  });
  return value;
}

void OverflowStore::Reader::load_pages(ResidencyHint::Kind kind) {
  visit_pages([&](std::size_t /*page_index*/, FrameIndex frame) {
    store_.pool_.record_access(frame);
    if (kind == ResidencyHint::Kind::kValueHot) store_.pool_.mark_hot(frame);
  });
}

void OverflowStore::Reader::visit_pages(
    absl::FunctionRef<void(std::size_t, FrameIndex)> visit_page) {
  BufferPool& pool = store_.pool_;
  std::vector<PageId> page_ids;
  pool.retry_until_resident([&] { return store_.try_list_pages(reference_, page_ids); });
  for (std::size_t page_index = 0; page_index < page_ids.size(); ++page_index) {
    FrameIndex frame = kNoFrame;
    pool.retry_until_resident([&]() -> MissingPage {
      frame = pool.find_frame(page_ids[page_index]);
      if (frame != kNoFrame) return {};
      const std::size_t end = std::min(page_index + kReadAheadPageCount, page_ids.size());
      for (std::size_t index = page_index; index < end; ++index) {
        pool.prefetch_page(page_ids[index], PageKind::kOverflow);
      }
      return {page_ids[page_index], PageKind::kOverflow};
    });
    visit_page(page_index, frame);
  }
}

bool OverflowStore::copy_resident_value(OverflowReference reference, char* target) const {
  std::vector<PageId> page_ids;
  if (try_list_pages(reference, page_ids).page_id != kNoPage) return false;
  for (std::size_t index = page_ids.size() / kIdsPerPage; index < page_ids.size(); ++index) {
    const FrameIndex frame = pool_.find_frame(page_ids[index]);
    if (frame == kNoFrame) return false;
    copy_page(reference, index, frame, target);
  }
  return true;
}

void OverflowStore::copy_page(OverflowReference reference, std::size_t page_index, FrameIndex frame,
                              char* target) const {
  pool_.record_access(frame);
  const std::size_t value_offset = get_page_count(reference.value_size) * sizeof(PageId);
  const std::size_t page_offset = page_index * kPageSize;
  const std::size_t start = std::max(page_offset, value_offset);
  const std::size_t end = std::min(page_offset + kPageSize, value_offset + reference.value_size);
  if (start >= end) return;  // The page has only ids.
  std::memcpy(target + (start - value_offset), pool_.get_page(frame) + (start - page_offset),
              end - start);
}

OverflowReference OverflowStore::write_value(std::string_view value) {
  std::vector<PageId> page_ids(get_page_count(value.size()));
  const std::size_t value_offset = page_ids.size() * sizeof(PageId);
  // The pages with ids stay pinned until all ids are known; the others may be evicted at once.
  BufferPool::PinSet id_pages(pool_);
  for (std::size_t index = 0; index < page_ids.size(); ++index) {
    const FrameIndex frame = pool_.allocate_page(PageKind::kOverflow);
    page_ids[index] = pool_.get_frame(frame).page_id;
    const std::size_t page_offset = index * kPageSize;
    if (page_offset < value_offset) id_pages.pin_frame(frame);
    if (page_offset + kPageSize <= value_offset) continue;
    const std::size_t start = std::max(page_offset, value_offset);
    value.copy(pool_.get_page(frame) + (start - page_offset), page_offset + kPageSize - start,
               start - value_offset);
  }
  for (std::size_t index = 0; index < page_ids.size(); ++index) {
    char* page = pool_.get_page(pool_.find_frame(page_ids[index / kIdsPerPage]));
    store_unaligned(page + index % kIdsPerPage * sizeof(PageId), page_ids[index]);
  }
  return {page_ids.front(), static_cast<std::uint32_t>(value.size())};
}

MissingPage OverflowStore::try_list_pages(OverflowReference reference,
                                          std::vector<PageId>& page_ids) const {
  page_ids.assign(get_page_count(reference.value_size), reference.first_page_id);
  for (std::size_t start = 0; start < page_ids.size(); start += kIdsPerPage) {
    const PageId page_id = page_ids[start / kIdsPerPage];
    const FrameIndex frame = pool_.find_frame(page_id);
    if (frame == kNoFrame) return {page_id, PageKind::kOverflow};
    std::memcpy(&page_ids[start], pool_.get_page(frame),
                std::min(kIdsPerPage, page_ids.size() - start) * sizeof(PageId));
  }
  return {};
}

}  // namespace holdfast::storage
