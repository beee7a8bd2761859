#include "storage/buffer_pool.h"

#include <algorithm>
#include <limits>
#include <mutex>
#include <utility>

#include "common/check.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kMaxLoadCount = 64;
constexpr std::size_t kMaxReadPageCount = 12;
// Bounds the time of one eviction when most frames were recently used.
constexpr std::size_t kMaxSweepLength = 128;
constexpr std::size_t kMaxPrefaulterCount = 2;
constexpr std::size_t kPrefaultStepFrameCount = (std::size_t{2} << 20) / kPageSize;
constexpr std::size_t kPrefaultDistance = 16 * kPrefaultStepFrameCount;

}  // namespace

void BufferPool::PinSet::pin_frame(FrameIndex index) {
  indexes_.push_back(index);
  ++pool_.frames_[index].pin_count;
}

void BufferPool::PinSet::unpin_frames() {
  for (const FrameIndex index : indexes_) pool_.unpin_frame(index);
  indexes_.clear();
}

BufferPool::BufferPool(Scheduler& scheduler, PageFile& file, PageMap& map, std::size_t capacity,
                       Prefaulter prefault_memory, NodeObserver observer)
    : scheduler_(scheduler),
      file_(file),
      map_(map),
      prefault_memory_(std::move(prefault_memory)),
      observer_(std::move(observer)),
      capacity_(capacity),
      max_load_count_(std::clamp<std::size_t>(capacity / 8, 1, kMaxLoadCount)),
      max_frame_count_(capacity + (max_load_count_ + 1) * (kMaxOperationPageCount + 2)),
      // Frame 0 is unused.
      page_memory_((max_frame_count_ + 1) * kPageSize),
      frame_memory_((max_frame_count_ + 1) * sizeof(FrameState)),
      frames_(reinterpret_cast<FrameState*>(frame_memory_.get_data())),
      miss_permits_(scheduler, max_load_count_),
      load_slot_freed_(scheduler),
      loaders_(scheduler, max_load_count_, [this] { run_loads(); }),
      prefaulters_(scheduler, kMaxPrefaulterCount, [this] { prefault_frames(); }) {
  while (load_signals_.size() < max_load_count_) load_signals_.emplace_back(scheduler);
}

void BufferPool::begin_modification(FrameIndex index) {
  // The checkpoint in progress needs the content from before the change.
  if (frames_[index].dirty_generation != 0) stage_frame(index);
  frames_[index].dirty_generation = map_.get_generation();
  ++dirty_count_;
}

void BufferPool::stage_frame(FrameIndex index) {
  FrameState& frame = frames_[index];
  // The pages of an abandoned checkpoint belong to the one that replaced it.
  const Generation generation = std::max(frame.dirty_generation, map_.get_generation() - 1);
  map_.set_location(frame.page_id, file_.stage_page(get_page(index)), generation);
  if (std::exchange(frame.dirty_generation, 0) != 0) --dirty_count_;
}

FrameIndex BufferPool::allocate_page(PageKind kind) {
  const std::lock_guard lock(structure_latch_);

  const FrameIndex index = assign_frame(map_.allocate_page_id(), kind);
  begin_modification(index);
  ++layout_version_;
  return index;
}

void BufferPool::free_page(PageId page_id) {
  if (const FrameIndex index = map_.get_frame_index(page_id); index != kNoFrame) {
    mark_dirty(index);
    frames_[index].dirty_generation = 0;
    --dirty_count_;
    detach_frame(index);
    if (is_full_) store_relaxed(is_full_, false);
    if (frames_[index].pin_count == 0) free_frames_.push_back(index);
  }
  map_.free_page_id(page_id);
}

FrameIndex BufferPool::assign_frame(PageId page_id, PageKind kind) {
  const std::lock_guard lock(structure_latch_);

  const FrameIndex index = acquire_frame();
  FrameState& frame = frames_[index];
  frame.page_id = page_id;
  frame.kind = kind;
  frame.usage_count = 1;
  frame.was_prefetched = false;
  map_.set_frame_index(page_id, index);
  return index;
}

FrameIndex BufferPool::acquire_frame() {
  if (!free_frames_.empty()) {
    const FrameIndex index = free_frames_.back();
    free_frames_.pop_back();
    return index;
  }
  const FrameIndex victim = frame_count_ < capacity_ ? kNoFrame : choose_victim();
  if (victim == kNoFrame) {
    HOLDFAST_CHECK(frame_count_ < max_frame_count_);
    if (prefault_memory_ && frame_count_ % kPrefaultStepFrameCount == 0) {
      prefaulters_.start_worker();
    }
    return ++frame_count_;
  }
  if (frames_[victim].dirty_generation != 0) stage_frame(victim);
  if (frames_[victim].kind == PageKind::kTreeNode) observer_(ResidencyHint::Kind::kEvicted, victim);
  detach_frame(victim);
  if (!is_full_) store_relaxed(is_full_, true);
  return victim;
}

void BufferPool::demote_frame(FrameIndex index) {
  set_usage_count(index, 0);
  if (demoted_frames_.size() == capacity_) demoted_frames_.pop_front();
  demoted_frames_.push_back(index);
}

void BufferPool::demote_scanned_frame(FrameIndex index) {
  FrameState& frame = frames_[index];
  if (std::exchange(frame.was_prefetched, false) && get_usage_count(index) <= 1)
    demote_frame(index);
}

FrameIndex BufferPool::choose_victim() {
  for (std::size_t step = 0; step < kMaxSweepLength && !demoted_frames_.empty(); ++step) {
    const FrameIndex index = demoted_frames_.front();
    demoted_frames_.pop_front();
    if (frames_[index].usage_count == 0 && frames_[index].pin_count == 0) return index;
  }
  FrameIndex victim = kNoFrame;
  for (std::size_t step = 0; step < frame_count_; ++step) {
    if (step >= kMaxSweepLength && victim != kNoFrame) break;
    clock_index_ = clock_index_ == frame_count_ ? 1 : clock_index_ + 1;
    FrameState& frame = frames_[clock_index_];
    if (frame.pin_count > 0) continue;
    if (frame.usage_count == 0) return clock_index_;
    --frame.usage_count;
    if (victim == kNoFrame || frame.usage_count < frames_[victim].usage_count) {
      victim = clock_index_;
    }
  }
  return victim;
}

void BufferPool::detach_frame(FrameIndex index) {
  const std::lock_guard lock(structure_latch_);

  FrameState& frame = frames_[index];
  map_.set_frame_index(frame.page_id, kNoFrame);
  frame.page_id = kNoPage;
  ++frame.version;
  ++layout_version_;
}

void BufferPool::unpin_frame(FrameIndex index) {
  FrameState& frame = frames_[index];
  if (--frame.pin_count == 0 && frame.page_id == kNoPage) free_frames_.push_back(index);
}

void BufferPool::load_missing_pages(const std::function<MissingPage()>& attempt) {
  Semaphore::Permit permit(miss_permits_);
  permit.wait_for_grant();
  file_.wait_for_capacity();
  // Every loaded page stays pinned until the attempt completes, which guarantees progress however
  // small the pool is.
  PinSet pins(*this);
  for (MissingPage missing = attempt(); missing.page_id != kNoPage; missing = attempt()) {
    if (pins.get_count() == kMaxOperationPageCount) pins.unpin_frames();
    FrameIndex index = map_.get_frame_index(missing.page_id);
    if (index == kNoFrame) {
      // The loads of cancelled operations hold frames too.
      if (load_count_ >= 2 * max_load_count_) {
        load_slot_freed_.wait_for_notification();
        continue;
      }
      index = start_load(missing.page_id, missing.kind);
    }
    pins.pin_frame(index);
    get_load_signal(index).wait_until([&] { return !frames_[index].is_loading; });
  }
}

void BufferPool::prefetch_page(PageId page_id, PageKind kind) {
  if (load_count_ < max_load_count_ && map_.get_frame_index(page_id) == kNoFrame) {
    frames_[start_load(page_id, kind)].was_prefetched = true;
  }
}

void BufferPool::start_node_load(absl::FunctionRef<PageId()> find_node) {
  file_.wait_for_capacity();
  // Only loads that start together can share a read.
  if (load_count_ >= max_load_count_)
    load_slot_freed_.wait_until([this] { return load_count_ <= max_load_count_ / 2; });
  const PageId page_id = find_node();
  if (page_id != kNoPage && map_.get_frame_index(page_id) == kNoFrame)
    start_load(page_id, PageKind::kTreeNode);
}

void BufferPool::wait_for_loads() {
  load_slot_freed_.wait_until([this] { return load_count_ == 0; });
}

FrameIndex BufferPool::start_load(PageId page_id, PageKind kind) {
  const std::lock_guard lock(structure_latch_);
  const FrameIndex index = assign_frame(page_id, kind);
  frames_[index].is_loading = true;
  ++frames_[index].pin_count;
  ++load_count_;
  queued_loads_.push_back(index);
  loaders_.start_worker();
  return index;
}

void BufferPool::run_loads() {
  // A page may be freed, and its block reused, before or during the read.
  const auto get_next_block = [this]() -> BlockNumber {
    const PageId page_id = frames_[queued_loads_.front()].page_id;
    return page_id == kNoPage ? 0 : map_.get_location(page_id).block;
  };
  while (!queued_loads_.empty()) {
    const BlockNumber first_block = get_next_block();
    absl::InlinedVector<FrameIndex, kMaxReadPageCount> indexes;
    absl::InlinedVector<char*, kMaxReadPageCount> pages;
    do {
      indexes.push_back(queued_loads_.front());
      pages.push_back(get_page(indexes.back()));
      queued_loads_.pop_front();
    } while (first_block != 0 && pages.size() < kMaxReadPageCount && !queued_loads_.empty() &&
             get_next_block() == first_block + pages.size());
    if (first_block != 0) file_.read_blocks(first_block, pages);
    for (const FrameIndex index : indexes) finish_load(index);
  }
}

void BufferPool::finish_load(FrameIndex index) {
  FrameState& frame = frames_[index];
  if (frame.page_id != kNoPage) {
    verify_page(map_.get_location(frame.page_id), get_page(index));
    if (frame.kind == PageKind::kTreeNode) observer_(ResidencyHint::Kind::kLoaded, index);
  }
  const std::lock_guard lock(structure_latch_);
  frame.is_loading = false;
  --load_count_;
  unpin_frame(index);
  get_load_signal(index).notify_all();
  load_slot_freed_.notify_all();
}

void BufferPool::prefault_frames() {
  while (prefaulted_frame_count_ < std::min(frame_count_ + kPrefaultDistance, capacity_)) {
    const auto start = static_cast<FrameIndex>(prefaulted_frame_count_);
    const std::size_t count = std::min(kPrefaultStepFrameCount, capacity_ - start);
    prefaulted_frame_count_ += count;
    prefault_memory_(std::as_writable_bytes(std::span(get_page(start), count * kPageSize)));
  }
}

void BufferPool::stage_checkpoint_pages(absl::FunctionRef<bool()> can_relocate,
                                        absl::FunctionRef<void()> after_page) {
  const std::size_t staged_count = stage_selected_pages(
      std::numeric_limits<std::size_t>::max(),
      [this](PageId, const FrameState& frame) {
        return frame.dirty_generation != 0 && frame.dirty_generation < map_.get_generation();
      },
      after_page);
  stage_selected_pages(
      staged_count,
      [&](PageId page_id, const FrameState& frame) {
        return map_.should_relocate(page_id) && frame.dirty_generation == 0 && !frame.is_loading &&
               can_relocate();
      },
      after_page);
}

// Staging in page id order keeps the leaves of a bulk load adjacent in the file.
std::size_t BufferPool::stage_selected_pages(
    std::size_t max_count, absl::FunctionRef<bool(PageId, const FrameState&)> is_selected,
    absl::FunctionRef<void()> after_page) {
  const std::size_t page_id_limit = map_.get_map_page_count() * kPagesPerMapPage;
  std::size_t count = 0;
  for (std::size_t id = 1; id < page_id_limit && count < max_count; ++id) {
    const auto page_id = static_cast<PageId>(id);
    const FrameIndex index = map_.get_frame_index(page_id);
    if (index != kNoFrame && is_selected(page_id, frames_[index])) {
      stage_frame(index);
      ++count;
      after_page();
    } else if (id % 256 == 0) {
      scheduler_.yield_if_due();
    }
  }
  return count;
}

}  // namespace holdfast::storage
