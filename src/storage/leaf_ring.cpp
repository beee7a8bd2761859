#include "storage/leaf_ring.h"

#include "storage/store_components.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kCopyCount = 1024;
constexpr std::size_t kMaxReadPageCount = 32;
// Then the store's thread repeats the read, where the node notices a stalled disk.
constexpr Duration kReadTimeout = std::chrono::milliseconds(100);

}  // namespace

LeafRing::LeafRing(StoreComponents& store, Scheduler& scheduler)
    : store_(store),
      scheduler_(scheduler),
      memory_(kCopyCount * kPageSize),
      copies_(kCopyCount),
      read_finished_(scheduler),
      queue_(store.file.get_file().open_read_queue(
          scheduler.get_loop(), [this](std::uint64_t tag) { finish_read(tag); })) {}

std::optional<std::size_t> LeafRing::find_current_copy(PageId page_id) const {
  const auto entry = indexes_by_page_.find(page_id);
  if (entry == indexes_by_page_.end() ||
      copies_[entry->second].location != store_.map.get_location(page_id))
    return std::nullopt;
  return entry->second;
}

const TreeNode* LeafRing::find_leaf(PageId page_id, const SeekRequest& request) {
  if (store_.map.get_frame_index(page_id) != kNoFrame) return nullptr;
  const std::optional<std::size_t> index = find_current_copy(page_id);
  if (!index) return nullptr;
  Copy& copy = copies_[*index];
  if (copy.state == CopyState::kUnverified) {
    copy.state =
        is_page_intact(copy.location, get_page(*index)) ? CopyState::kValid : CopyState::kInvalid;
    store_.admission_filter.record_miss(page_id);
  }
  // A scan returns to a leaf in order to find the next one.
  const int max_use_count = request.is_sequential ? 3 : 1;
  PageId& last_page_id = request.is_sequential ? last_scanned_page_id_ : last_sought_page_id_;
  if (copy.state == CopyState::kValid && std::exchange(last_page_id, page_id) != page_id &&
      ++copy.use_count > max_use_count)
    copy.state = CopyState::kInvalid;
  return copy.state == CopyState::kValid ? reinterpret_cast<const TreeNode*>(get_page(*index))
                                         : nullptr;
}

bool LeafRing::request_leaf(PageId page_id) {
  if (queue_ == nullptr || store_.map.get_frame_index(page_id) != kNoFrame) return false;
  if (const std::optional<std::size_t> index = find_current_copy(page_id))
    return copies_[*index].state != CopyState::kInvalid;
  if (next_index_ == kCopyCount) {
    queue_reads();
    next_index_ = 0;
  }
  Copy& copy = copies_[next_index_];
  if (copy.state == CopyState::kReading || pending_read_count_ + 1 >= ReadQueue::kCapacity ||
      store_.admission_filter.was_missed(page_id))
    return false;
  const PageLocation location = store_.map.get_location(page_id);
  if (unqueued_count_ == kMaxReadPageCount ||
      (unqueued_count_ > 0 && copies_[next_index_ - 1].location.block + 1 != location.block))
    queue_reads();
  if (const auto entry = indexes_by_page_.find(copy.page_id);
      entry != indexes_by_page_.end() && entry->second == next_index_)
    indexes_by_page_.erase(entry);
  copy = {page_id, location, CopyState::kReading};
  indexes_by_page_[page_id] = next_index_++;
  ++unqueued_count_;
  ++read_count_;
  return true;
}

void LeafRing::queue_reads() {
  const std::size_t count = std::exchange(unqueued_count_, 0);
  if (count == 0) return;
  const std::size_t first_index = next_index_ - count;
  ++pending_read_count_;
  queue_->add_read(copies_[first_index].location.block * kPageSize,
                   std::as_writable_bytes(std::span(get_page(first_index), count * kPageSize)),
                   count * kCopyCount + first_index);
}

void LeafRing::submit_reads() {
  queue_reads();
  if (queue_ != nullptr) queue_->submit_reads();
}

void LeafRing::finish_read(std::uint64_t tag) {
  --pending_read_count_;
  for (Copy& copy : std::span(copies_).subspan(tag % kCopyCount, tag / kCopyCount))
    copy.state = CopyState::kUnverified;
  read_finished_.notify_all();
}

bool LeafRing::wait_for_leaf(PageId page_id) {
  queue_reads();
  const Copy& copy = copies_[indexes_by_page_.at(page_id)];
  const TimePoint deadline = scheduler_.get_loop().get_time() + kReadTimeout;
  while (copy.page_id == page_id && copy.state == CopyState::kReading) {
    if (!read_finished_.wait_until_deadline(deadline)) return false;
  }
  return true;
}

}  // namespace holdfast::storage
