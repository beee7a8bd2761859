#include "sql/executor/spill_file.h"

#include <fmt/format.h>

#include "common/background_job.h"
#include "common/disk.h"
#include "storage/checksum.h"

namespace holdfast::sql {
namespace {

std::uint64_t get_capacity(std::uint64_t size) {
  return (size + kDiskBlockSize - 1) / kDiskBlockSize * kDiskBlockSize;
}

}  // namespace

SpillFile::SpillFile(StatementTask& task)
    : space_(task.get_temporary_space()),
      loop_(task.get_scheduler().get_loop()),
      file_(space_.create_file()) {}

SpillFile::~SpillFile() {
  space_.used_size -= size_;
  // Closing frees the cached pages, which takes long for a large file.
  if (size_ > 0) destroy_in_background(loop_, std::move(file_));
}

std::uint64_t SpillFile::allocate_extent(std::uint64_t size) {
  const std::uint64_t capacity = get_capacity(size);
  if (std::vector<std::uint64_t>& offsets = free_offsets_[capacity]; !offsets.empty()) {
    const std::uint64_t offset = offsets.back();
    offsets.pop_back();
    return offset;
  }
  if (space_.used_size.fetch_add(capacity) + capacity > space_.size_limit) {
    space_.used_size -= capacity;
    throw SqlException(
        {.sqlstate = sqlstate::kConfigurationLimitExceeded,
         .message = fmt::format("temporary files exceed temporary_file_limit ({} bytes)",
                                space_.size_limit),
         .detail = fmt::format("The sorts, hash tables and buffers of this statement use {} bytes.",
                               size_),
         .hint =
             "Process fewer rows in one statement, or retry when other statements have ended."});
  }
  return std::exchange(size_, size_ + capacity);
}

SpillExtent SpillFile::write_extent(SharedBytes bytes, StatementTask& task) {
  const std::uint64_t offset = allocate_extent(bytes->size());
  space_.written_size += bytes->size();
  const auto write_bytes = [file = file_, offset, bytes = std::move(bytes)](const auto&) {
    try {
      file->write_at(offset, *bytes);
    } catch (const DiskError& error) {
      throw_sql_error(sqlstate::kDiskFull,
                      fmt::format("could not write to a temporary file: {}", error.what()));
    }
    return SpillExtent{offset, bytes->size(), storage::compute_checksum(*bytes)};
  };
  return compute_in_background(task.get_scheduler(), write_bytes, [&] { task.check_interrupts(); });
}

SharedBytes SpillFile::read_extent(const SpillExtent& extent, StatementTask& task) {
  const auto read_bytes = [file = file_, extent](const auto&) -> SharedBytes {
    auto bytes = std::make_shared<std::string>(extent.size, '\0');
    try {
      file->read_at(extent.offset, *bytes);
      if (storage::compute_checksum(*bytes) != extent.checksum)
        throw DiskError(fmt::format("wrong checksum at offset {}", extent.offset));
    } catch (const DiskError& error) {
      throw_sql_error(sqlstate::kIoError,
                      fmt::format("could not read from a temporary file: {}", error.what()));
    }
    return bytes;
  };
  return compute_in_background(task.get_scheduler(), read_bytes, [&] { task.check_interrupts(); });
}

void SpillFile::free_extent(const SpillExtent& extent) {
  free_offsets_[get_capacity(extent.size)].push_back(extent.offset);
}

}  // namespace holdfast::sql
