#include "storage/disk_space.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/sql_error.h"
#include "storage/buffer_pool.h"

namespace holdfast {
namespace {

using storage::kPageSize;

constexpr std::int64_t kMinReclaimableSize = 256 * kPageSize;
constexpr std::int64_t kMinLogMargin = std::int64_t{1} << 20;
constexpr std::uint64_t kMinStartupSize = std::uint64_t{256} << 20;
constexpr std::int64_t kUnmeasuredFreeSize = std::int64_t{1} << 60;

std::int64_t get_size_of_pages(std::uint64_t page_count) {
  return static_cast<std::int64_t>(page_count * kPageSize);
}

}  // namespace

void DiskSpace::measure_free_size(std::uint64_t unwritten_log_size) {
  measured_staged_count_ = file_.get_statistics().staged_count;
  const std::uint64_t written_size = file_.get_statistics().written_count * kPageSize + log_size_ -
                                     std::min(unwritten_log_size, log_size_);
  const FileSystemSpace space = disk_.measure_space();
  advance_exhaustion_horizon();
  max_written_size_ = written_size + space.free_size;
  reserve_size_ = static_cast<std::int64_t>(std::min(max_reserve_size_, space.total_size / 4));
  measured_.notify_all();
}

void DiskSpace::measure_after_writes() {
  const storage::PageFileStatistics& statistics = file_.get_statistics();
  if (!max_written_size_ || get_size_of_pages(statistics.staged_count - measured_staged_count_) <
                                std::max(reserve_size_ / 4, kMinLogMargin))
    return;
  measured_staged_count_ = statistics.staged_count;
  // This takes the whole WAL for written, so it must not raise the estimate.
  const std::uint64_t written_size = statistics.written_count * kPageSize + log_size_;
  const std::uint64_t free_size = disk_.measure_space().free_size;
  advance_exhaustion_horizon();
  max_written_size_ = std::min(*max_written_size_, written_size + free_size);
}

void DiskSpace::set_standby_level(SpaceLevel level) {
  if (level == standby_level_) return;
  advance_exhaustion_horizon();
  standby_level_ = level;
}

void DiskSpace::advance_exhaustion_horizon() {
  if (get_horizon_ && std::max(get_level(), standby_level_) < SpaceLevel::kExhausted)
    exhaustion_horizon_ = get_horizon_();
}

bool DiskSpace::should_release_blocks() const {
  return compute_free_size() - compute_undo_reservation(get_undo_size()) <
         2 * std::max(reserve_size_, kMinLogMargin);
}

bool DiskSpace::release_free_blocks() { return file_.punch_free_blocks(); }

void DiskSpace::release_blocks_for_startup() {
  while (disk_.measure_space().free_size < kMinStartupSize && release_free_blocks()) {
  }
}

void DiskSpace::check_level(SpaceLevel refused_level, std::uint64_t added_undo_size) const {
  const bool is_local = get_level(added_undo_size) >= refused_level;
  if (!is_local && standby_level_ < refused_level) return;
  throw SqlException(
      {.sqlstate = sqlstate::kDiskFull,
       .message = fmt::format("could not write: the disk of the {} is full",
                              is_local ? "primary" : "standby"),
       .detail = is_local ? fmt::format("{} bytes are available, and disk_reserve is {} bytes.",
                                        get_available_size(), reserve_size_)
                          : "Its available space is less than its disk_reserve.",
       .hint =
           "Roll back large transactions, truncate or drop tables, or enlarge the file system."});
}

bool DiskSpace::can_change_pages() const {
  if (compute_available_size(get_undo_size()) >= reserve_size_ / 4) return true;
  if (checkpoint_ || has_checkpoint_space()) return !has_reclaimable_pages();
  // Only the cleanup can shrink the undo until a checkpoint fits.
  return compute_free_size() >= std::max(reserve_size_ / 4, kMinLogMargin);
}

std::uint64_t DiskSpace::get_available_size() const {
  return max_written_size_ ? std::max<std::int64_t>(compute_available_size(get_undo_size()), 0) : 0;
}

SpaceLevel DiskSpace::get_level(std::uint64_t added_undo_size) const {
  const std::int64_t available_size =
      compute_available_size(get_undo_size() + static_cast<std::int64_t>(added_undo_size));
  if (available_size >= 2 * reserve_size_) return SpaceLevel::kAmple;
  if (available_size >= reserve_size_) return SpaceLevel::kLow;
  return available_size >= reserve_size_ / 2 ? SpaceLevel::kFull : SpaceLevel::kExhausted;
}

std::uint64_t DiskSpace::get_pending_size() const {
  return get_size_of_pages(pool_.get_dirty_count()) + compute_undo_reservation(get_undo_size());
}

bool DiskSpace::is_low_without_undo() const {
  const std::int64_t stored_undo_size =
      committed_undo_size_ + (checkpoint_ ? checkpoint_->staged_metadata_size : 0);
  return get_level() >= SpaceLevel::kLow &&
         compute_free_size() + stored_undo_size + get_punchable_size() +
                 get_size_of_pages(file_.count_replaced_blocks()) <
             2 * reserve_size_;
}

bool DiskSpace::has_reclaimable_pages() const {
  const std::int64_t obsolete_undo_size =
      std::max<std::int64_t>(committed_undo_size_ - get_undo_size(), 0);
  return get_size_of_pages(pool_.get_dirty_count() + file_.count_replaced_blocks()) +
             obsolete_undo_size >=
         kMinReclaimableSize;
}

bool DiskSpace::needs_replaced_blocks() const {
  return get_level() >= SpaceLevel::kLow && get_size_of_pages(file_.count_replaced_blocks()) >=
                                                std::max(reserve_size_ / 4, kMinReclaimableSize);
}

bool DiskSpace::has_checkpoint_space() const {
  const std::int64_t undo_size = get_undo_size();
  return compute_free_size() + get_punchable_size() >=
         undo_size + 2 * compute_log_margin(undo_size);
}

void DiskSpace::count_metadata_page() { checkpoint_->staged_metadata_size += kPageSize; }

bool DiskSpace::wait_for_checkpoint_space() {
  measure_after_writes();
  // The estimate also counts pages that went to reused blocks, so only a measurement can refuse.
  for (bool is_measured = false; compute_free_size() < compute_log_margin(checkpoint_->undo_size);
       is_measured = true) {
    if (is_measured && (get_punchable_size() == 0 || !should_release_blocks())) return false;
    wait_for_measurement();
  }
  return true;
}

void DiskSpace::commit_checkpoint() {
  committed_undo_size_ = std::exchange(checkpoint_, std::nullopt)->undo_size;
}

// The third reserve keeps the copies from making space low, at which a member gives up its role.
bool DiskSpace::can_relocate_pages() const {
  return compute_available_size(get_undo_size()) >= 3 * std::max(reserve_size_, kMinLogMargin);
}

std::int64_t DiskSpace::get_undo_size() const {
  return get_undo_size_ ? static_cast<std::int64_t>(get_undo_size_()) : 0;
}

std::int64_t DiskSpace::get_punchable_size() const {
  return get_size_of_pages(file_.get_punchable_count());
}

// Returns the free bytes of the file system once the changed pages, their map pages and the WAL are
// written. A negative result is a deficit.
std::int64_t DiskSpace::compute_free_size() const {
  if (!max_written_size_) return kUnmeasuredFreeSize;
  const std::size_t map_page_count = std::min(
      map_.get_changed_map_page_count() + pool_.get_dirty_count(), map_.get_map_page_count());
  return static_cast<std::int64_t>(*max_written_size_ - log_size_) -
         get_size_of_pages(file_.get_statistics().staged_count + pool_.get_dirty_count() +
                           map_page_count);
}

// A checkpoint writes its undo while the file still holds that of the previous one. Returns the
// peak growth of the file by the checkpoint in progress, or the next one, and its successors.
std::int64_t DiskSpace::compute_undo_reservation(std::int64_t undo_size) const {
  const CheckpointProgress first = checkpoint_.value_or(CheckpointProgress{undo_size, 0});
  const std::int64_t successor_size = std::max(undo_size, 2 * undo_size - first.undo_size);
  return std::max<std::int64_t>(first.undo_size - first.staged_metadata_size, 0) +
         std::max<std::int64_t>(successor_size - committed_undo_size_, 0);
}

// The blocks of the last but one checkpoint are free for the next, even before they are released.
std::int64_t DiskSpace::compute_available_size(std::int64_t undo_size) const {
  return compute_free_size() -
         std::max<std::int64_t>(compute_undo_reservation(undo_size) - get_punchable_size(), 0);
}

// Returns the space that a checkpoint leaves to the WAL. A larger one takes longer.
std::int64_t DiskSpace::compute_log_margin(std::int64_t undo_size) const {
  return kMinLogMargin + std::min(undo_size, reserve_size_) / 8;
}

}  // namespace holdfast
