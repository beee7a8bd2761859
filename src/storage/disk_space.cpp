#include "storage/disk_space.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/sql_error.h"
#include "storage/buffer_pool.h"

namespace holdfast {
namespace {

using storage::kPageSize;

constexpr std::size_t kMinReclaimablePageCount = 256;

}  // namespace

void DiskSpace::measure_free_size(std::uint64_t unwritten_log_size) {
  const std::uint64_t written_size = file_.get_statistics().written_count * kPageSize + log_size_ -
                                     std::min(unwritten_log_size, log_size_);
  const FileSystemSpace space = disk_.measure_space();
  max_written_size_ = written_size + space.free_size;
  reserve_size_ = std::min(max_reserve_size_, space.total_size / 4);
  measured_.notify_all();
}

bool DiskSpace::release_free_blocks() { return file_.punch_free_blocks(); }

void DiskSpace::check_level(SpaceLevel refused_level) const {
  const bool is_local = get_level() >= refused_level;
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

void DiskSpace::wait_for_checkpoint_if_exhausted() {
  measured_.wait_until(
      [this] { return get_level() < SpaceLevel::kExhausted || !has_reclaimable_pages(); });
}

std::uint64_t DiskSpace::get_available_size() const {
  const std::uint64_t size =
      (file_.get_statistics().staged_count + pool_.get_dirty_count()) * kPageSize + log_size_;
  return max_written_size_ - std::min(size, max_written_size_);
}

SpaceLevel DiskSpace::get_level() const {
  const std::uint64_t available_size = get_available_size();
  if (available_size >= 2 * reserve_size_) return SpaceLevel::kAmple;
  if (available_size >= reserve_size_) return SpaceLevel::kLow;
  return available_size >= reserve_size_ / 2 ? SpaceLevel::kFull : SpaceLevel::kExhausted;
}

bool DiskSpace::has_reclaimable_pages() const {
  return pool_.get_dirty_count() + file_.count_replaced_blocks() >= kMinReclaimablePageCount;
}

}  // namespace holdfast
