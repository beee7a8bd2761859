#include "storage/page_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "storage/checksum.h"
#include "storage/storage_error.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kMaxBatchPageCount = 32;
constexpr std::size_t kMaxWriterCount = 8;
// The disk timeout applies to all ranges of a call together.
constexpr std::size_t kMaxRangesPerWrite = 8;
constexpr std::size_t kBackgroundBatchCount = 4;

std::uint32_t compute_page_checksum(BlockNumber block, const char* page) {
  return static_cast<std::uint32_t>(compute_checksum({page, kPageSize}, block));
}

}  // namespace

bool is_page_intact(PageLocation location, const char* page) {
  return compute_page_checksum(location.block, page) == location.checksum;
}

void verify_page(PageLocation location, const char* page) {
  if (!is_page_intact(location, page)) {
    throw PageCorruptionError(fmt::format("checksum mismatch in file \"{}\" at offset {}",
                                          kDataFileName, location.block * kPageSize),
                              location);
  }
}

PageFile::PageFile(Scheduler& scheduler, std::unique_ptr<File> file, std::size_t max_backlog)
    : scheduler_(scheduler),
      file_(std::move(file)),
      max_backlog_(max_backlog),
      batch_page_count_(std::clamp<std::size_t>(max_backlog / (2 * kBackgroundBatchCount), 1,
                                                kMaxBatchPageCount)),
      batch_written_(scheduler),
      writers_(scheduler, kMaxWriterCount, [this] { write_batches(); }) {}

void PageFile::mark_used(BlockNumber block, std::uint64_t file_size) {
  const bool is_missing = block >= file_size / kPageSize;
  if (is_missing || allocator_.is_used(block)) {
    throw CorruptionError(
        fmt::format("page in file \"{}\" at offset {} is {}", kDataFileName, block * kPageSize,
                    is_missing ? "past the end of the file" : "referenced twice"));
  }
  allocator_.mark_used(block);
}

PageLocation PageFile::stage_page(const char* page) {
  const BlockNumber block = allocator_.allocate_block();
  if (open_batches_.empty()) open_batch();
  Batch& batch = open_batches_.front();
  char* copy = batch.buffer.get_data() + batch.blocks.size() * kPageSize;
  std::memcpy(copy, page, kPageSize);
  batch.blocks.push_back(block);
  ++statistics_.staged_count;
  staged_pages_.emplace(block, StagedPage{copy});
  if (batch.blocks.size() == batch_page_count_) queue_open_batch();
  return {block, compute_page_checksum(block, page)};
}

void PageFile::open_batch() {
  if (idle_buffers_.empty()) idle_buffers_.emplace_back(batch_page_count_ * kPageSize);
  open_batches_.push_back({++batch_count_, std::move(idle_buffers_.back())});
  open_batches_.back().blocks.reserve(batch_page_count_);
  idle_buffers_.pop_back();
}

void PageFile::queue_open_batch() {
  queued_batches_.splice(queued_batches_.end(), open_batches_);
  writers_.start_worker();
}

void PageFile::write_batches() {
  while (!queued_batches_.empty()) {
    const auto batch = queued_batches_.begin();
    started_batches_.splice(started_batches_.end(), queued_batches_, batch);
    write_batch(*batch);
    statistics_.written_count += batch->blocks.size();
    for (const BlockNumber block : batch->blocks) {
      if (staged_pages_.extract(block).mapped().is_released) allocator_.release_block(block);
    }
    if (idle_buffers_.size() < 2 * kMaxWriterCount) {
      idle_buffers_.push_back(std::move(batch->buffer));
    }
    started_batches_.erase(batch);
    batch_written_.notify_all();
  }
}

void PageFile::write_batch(const Batch& batch) {
  const std::vector<BlockNumber>& blocks = batch.blocks;
  std::vector<FileRange> ranges;
  for (std::size_t start = 0, end = 0; start < blocks.size(); start = end) {
    end = start + 1;
    while (end < blocks.size() && blocks[end] == blocks[end - 1] + 1) ++end;
    ranges.push_back({blocks[start] * kPageSize,
                      batch.buffer.get_bytes(start * kPageSize, (end - start) * kPageSize)});
    if (ranges.size() == kMaxRangesPerWrite || end == blocks.size()) {
      file_->write_ranges(ranges);
      ranges.clear();
    }
  }
}

void PageFile::read_block(BlockNumber block, char* page) {
  if (const auto staged = staged_pages_.find(block); staged != staged_pages_.end()) {
    std::memcpy(page, staged->second.data, kPageSize);
  } else {
    file_->read_at(block * kPageSize, std::as_writable_bytes(std::span(page, kPageSize)));
  }
}

void PageFile::read_blocks(BlockNumber first_block, std::span<char* const> pages) {
  statistics_.loaded_count += pages.size();
  const auto staged = staged_pages_.lower_bound(first_block);
  if (pages.size() == 1 ||
      (staged != staged_pages_.end() && staged->first < first_block + pages.size())) {
    for (char* page : pages) read_block(first_block++, page);
    return;
  }
  const AlignedBuffer buffer(pages.size() * kPageSize);
  file_->read_at(first_block * kPageSize, buffer.get_bytes());
  for (std::size_t index = 0; index < pages.size(); ++index) {
    std::memcpy(pages[index], buffer.get_data() + index * kPageSize, kPageSize);
  }
}

void PageFile::read_page(PageLocation location, char* page) {
  read_block(location.block, page);
  verify_page(location, page);
}

void PageFile::wait_for_backlog_below(std::size_t page_count) {
  batch_written_.wait_until([&] { return staged_pages_.size() < page_count; });
}

void PageFile::wait_for_background_capacity() {
  // Waiting for one batch at most guarantees progress while evictions keep the queue long.
  if (staged_pages_.size() >= kBackgroundBatchCount * batch_page_count_) {
    batch_written_.wait_for_notification();
    wait_for_capacity();
  }
}

void PageFile::sync_pages() {
  if (!open_batches_.empty()) queue_open_batch();
  const std::uint64_t last_sequence_number = batch_count_;
  const auto is_written = [&](const std::list<Batch>& batches) {
    return batches.empty() || batches.front().sequence_number > last_sequence_number;
  };
  batch_written_.wait_until(
      [&] { return is_written(started_batches_) && is_written(queued_batches_); });
  file_->sync_data();
}

void PageFile::release_block(BlockNumber block) {
  // Two concurrent writes of one block could complete in either order.
  if (const auto staged = staged_pages_.find(block); staged != staged_pages_.end()) {
    staged->second.is_released = true;
  } else {
    allocator_.release_block(block);
  }
}

void PageFile::retire_block(BlockNumber block, Generation generation) {
  allocator_.mark_retired(block);
  retired_blocks_[generation].push_back(block);
}

std::size_t PageFile::count_replaced_blocks() const {
  std::size_t count = 0;
  for (const auto& [generation, blocks] : retired_blocks_) count += blocks.size();
  return count;
}

bool PageFile::punch_free_blocks() {
  const std::optional<BlockRange> range = allocator_.begin_hole();
  if (!range) return false;
  file_->punch_hole(range->first_block * kPageSize, range->block_count * kPageSize);
  allocator_.finish_hole(*range);
  return true;
}

void PageFile::release_retired_blocks(Generation committed_generation) {
  const Generation oldest_needed_generation =
      pinned_generations_.empty() ? committed_generation : *pinned_generations_.begin();
  while (!retired_blocks_.empty() && retired_blocks_.begin()->first <= oldest_needed_generation) {
    std::vector<BlockNumber>& blocks = retired_blocks_.begin()->second;
    release_block(blocks.back());
    blocks.pop_back();
    if (blocks.empty()) retired_blocks_.erase(retired_blocks_.begin());
    scheduler_.yield_if_due();
  }
}

}  // namespace holdfast::storage
