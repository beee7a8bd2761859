#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <vector>

#include "common/scheduler.h"
#include "storage/aligned_memory.h"
#include "storage/page.h"
#include "storage/page_file.h"
#include "storage/page_map.h"
#include "storage/page_store.h"
#include "storage/semaphore.h"
#include "storage/structure_latch.h"
#include "storage/worker_group.h"

namespace holdfast::storage {

// Bounds the pages that one operation needs at the same time: two root-to-leaf paths.
inline constexpr std::size_t kMaxOperationPageCount = 128;

enum class PageKind : std::uint8_t { kTreeNode, kOverflow };

// The page that an operation needs in order to proceed, or kNoPage if the operation is complete.
struct MissingPage {
  PageId page_id = kNoPage;
  PageKind kind = PageKind::kTreeNode;
};

// All zero bytes describe a free frame.
struct FrameState {
  // Incremented when the frame's page is removed or the indexes of its entries change.
  std::uint64_t version;
  PageId page_id;
  Generation dirty_generation;  // Zero if the page is clean.
  std::uint16_t pin_count;
  Latch leaf_latch;  // Guards the content of a leaf against a TreeReader.
  std::uint8_t usage_count;
  bool is_loading;
  bool was_prefetched;
  PageKind kind;
};

// Caches pages in a fixed number of frames, with generalized clock replacement.
//
// Allocating a frame never suspends: a dirty victim is staged in the PageFile, whose backlog
// provides the backpressure. Only allocate_page and the functions that load pages evict.
class BufferPool {
 public:
  using NodeObserver = std::function<void(ResidencyHint::Kind, FrameIndex)>;

  using Prefaulter = decltype(PageStoreOptions::prefault_memory);

  // Keeps frames from being evicted.
  class PinSet {
   public:
    explicit PinSet(BufferPool& pool) : pool_(pool) {}
    PinSet(const PinSet&) = delete;
    PinSet& operator=(const PinSet&) = delete;
    ~PinSet() { unpin_frames(); }

    void pin_frame(FrameIndex index);
    void unpin_frames();
    [[nodiscard]] std::size_t get_count() const { return indexes_.size(); }

   private:
    BufferPool& pool_;
    absl::InlinedVector<FrameIndex, 8> indexes_;
  };

  // `observer` is called after a tree node is loaded or a leaf becomes hot, and before a tree node
  // is evicted.
  BufferPool(Scheduler& scheduler, PageFile& file, PageMap& map, std::size_t capacity,
             Prefaulter prefault_memory, NodeObserver observer);

  // Returns kNoFrame unless the page is resident.
  [[nodiscard]] FrameIndex find_frame(PageId page_id) const {
    const FrameIndex index = map_.get_frame_index(page_id);
    if (frames_[index].is_loading) [[unlikely]]
      return kNoFrame;
    return index;
  }
  // Like find_frame, but reads the page map only after a wrong hint. The caller's reads of the
  // page therefore overlap with the validation.
  [[nodiscard]] FrameIndex follow_reference(const PageReference& reference) const {
    const FrameIndex hint = load_relaxed(reference.frame_hint);
    if (hint > frame_count_ || frames_[hint].page_id != reference.page_id ||
        frames_[hint].is_loading) [[unlikely]] {
      return find_frame(reference.page_id);
    }
    return hint;
  }
  // Also corrects the hint, which only the store's thread may do.
  [[nodiscard]] FrameIndex resolve_reference(PageReference& reference) const {
    const FrameIndex index = follow_reference(reference);
    if (index != reference.frame_hint) [[unlikely]]
      store_relaxed(reference.frame_hint, index);
    return index;
  }
  [[nodiscard]] PageReference get_reference(FrameIndex index) const {
    return {frames_[index].page_id, index};
  }
  [[nodiscard]] FrameState& get_frame(FrameIndex index) const { return frames_[index]; }
  [[nodiscard]] char* get_page(FrameIndex index) const {
    return page_memory_.get_data() + index * kPageSize;
  }
  [[nodiscard]] bool contains_address(const char* address) const {
    return page_memory_.contains_address(address);
  }
  void record_access(FrameIndex index) const {
    if (const std::uint8_t count = get_usage_count(index); count < kMaxUsageCount)
      set_usage_count(index, count + 1);
  }
  void record_leaf_access(FrameIndex index) const {
    if (is_hot(index)) [[likely]]
      return;
    record_access(index);
    if (is_hot(index)) observer_(ResidencyHint::Kind::kHot, index);
  }
  [[nodiscard]] bool is_hot(FrameIndex index) const {
    return get_usage_count(index) == kMaxUsageCount;
  }
  void mark_hot(FrameIndex index) const { set_usage_count(index, kMaxUsageCount); }
  // Makes the frame the next victim, unless it is accessed first.
  void demote_frame(FrameIndex index);
  // Demotes a frame that a long scan has passed, if only the scan used it. The scan thereby reuses
  // its own frames instead of displacing other pages.
  void demote_scanned_frame(FrameIndex index);
  // Must precede every change of a page.
  void mark_dirty(FrameIndex index) {
    if (frames_[index].dirty_generation != map_.get_generation()) begin_modification(index);
  }
  // Changes whenever a page is allocated, freed or evicted.
  [[nodiscard]] std::uint64_t get_layout_version() const { return layout_version_; }

  [[nodiscard]] StructureLatch& get_structure_latch() { return structure_latch_; }

  // Returns the dirty frame of a new page with unspecified content.
  FrameIndex allocate_page(PageKind kind);
  // The page may be resident, loading, pinned or absent.
  void free_page(PageId page_id);

  // Calls `attempt`, which returns a MissingPage and does not suspend, until it completes, and
  // loads the missing pages in between. Returns whether the first call completed. Suspends
  // otherwise, but not after the last call.
  template <typename Attempt>
  bool retry_until_resident(Attempt attempt) {
    if (attempt().page_id == kNoPage) [[likely]]
      return true;
    load_missing_pages(std::ref(attempt));
    return false;
  }
  // Starts loading the page, unless it is present or too many loads are in progress. Must be called
  // only by an attempt that goes on to return a missing page.
  void prefetch_page(PageId page_id, PageKind kind);
  // Suspends while too many loads are in progress. Then starts loading the tree node that
  // `find_node` returns, unless that is kNoPage or present.
  void start_node_load(absl::FunctionRef<PageId()> find_node);
  void wait_for_loads();

  // Stages the pages that are dirty from before the current generation. Then stages at most as many
  // clean pages of sparse extents while `can_relocate` returns true, so that the next checkpoint
  // finds empty ones. `after_page` must pace the writes. Yields.
  void stage_checkpoint_pages(absl::FunctionRef<bool()> can_relocate,
                              absl::FunctionRef<void()> after_page);

  // Frame indexes run from 1 to this value.
  [[nodiscard]] FrameIndex get_frame_count() const { return frame_count_; }
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  [[nodiscard]] std::size_t get_resident_count() const {
    return frame_count_ - free_frames_.size();
  }
  // Returns whether a page has been evicted, and none freed since. For readers too.
  [[nodiscard]] bool is_full() const { return load_relaxed(is_full_); }
  [[nodiscard]] std::size_t get_dirty_count() const { return dirty_count_; }

 private:
  static constexpr std::uint8_t kMaxUsageCount = 3;

  // A TreeReader counts its uses of inner nodes itself. A lost update is harmless.
  [[nodiscard]] std::uint8_t get_usage_count(FrameIndex index) const {
    return load_relaxed(frames_[index].usage_count);
  }
  void set_usage_count(FrameIndex index, std::uint8_t count) const {
    store_relaxed(frames_[index].usage_count, count);
  }
  void begin_modification(FrameIndex index);
  void stage_frame(FrameIndex index);
  std::size_t stage_selected_pages(std::size_t max_count,
                                   absl::FunctionRef<bool(PageId, const FrameState&)> is_selected,
                                   absl::FunctionRef<void()> after_page);
  FrameIndex assign_frame(PageId page_id, PageKind kind);
  FrameIndex acquire_frame();
  FrameIndex choose_victim();
  void detach_frame(FrameIndex index);
  void unpin_frame(FrameIndex index);
  void load_missing_pages(const std::function<MissingPage()>& attempt);
  FrameIndex start_load(PageId page_id, PageKind kind);
  void run_loads();
  void finish_load(FrameIndex index);
  void prefault_frames();
  Signal& get_load_signal(FrameIndex index) { return load_signals_[index % load_signals_.size()]; }

  Scheduler& scheduler_;
  PageFile& file_;
  PageMap& map_;
  Prefaulter prefault_memory_;
  NodeObserver observer_;
  std::size_t capacity_;
  std::size_t max_load_count_;
  // Exceeds the capacity by a reserve that is used only if every other frame is pinned.
  std::size_t max_frame_count_;
  MappedMemory page_memory_;
  MappedMemory frame_memory_;
  FrameState* frames_;
  FrameIndex frame_count_ = 0;
  bool is_full_ = false;
  // Readers use only the fields above.
  alignas(kFalseSharingSize) StructureLatch structure_latch_;
  FrameIndex clock_index_ = 0;
  std::vector<FrameIndex> free_frames_;
  std::deque<FrameIndex> demoted_frames_;
  std::size_t dirty_count_ = 0;
  std::uint64_t layout_version_ = 1;
  // Limits the operations that hold pins across a suspension.
  Semaphore miss_permits_;
  std::deque<FrameIndex> queued_loads_;
  std::size_t load_count_ = 0;
  std::deque<Signal> load_signals_;
  Signal load_slot_freed_;
  std::size_t prefaulted_frame_count_ = 0;
  WorkerGroup loaders_;
  WorkerGroup prefaulters_;
};

}  // namespace holdfast::storage
