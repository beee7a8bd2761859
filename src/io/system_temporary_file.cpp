#include "io/system_temporary_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <system_error>

#include "common/disk.h"
#include "io/file_descriptor.h"

namespace holdfast {
namespace {

template <typename Result>
Result check_result(Result result) {
  if (result < 0) throw DiskError(std::generic_category().message(errno));
  return result;
}

class SystemTemporaryFile final : public TemporaryFile {
 public:
  SystemTemporaryFile(std::filesystem::path directory, std::uint64_t min_free_size,
                      const std::atomic<std::uint64_t>& pending_size)
      : directory_(std::move(directory)),
        min_free_size_(min_free_size),
        pending_size_(pending_size) {}

  void write_at(std::uint64_t offset, std::string_view bytes) override {
    const int descriptor = open_descriptor();
    check_free_size(descriptor, bytes.size());
    while (!bytes.empty()) {
      const auto size =
          check_result(pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      bytes.remove_prefix(size);
      offset += size;
    }
  }

  void read_at(std::uint64_t offset, std::span<char> buffer) override {
    while (!buffer.empty()) {
      const auto size = check_result(
          pread(open_descriptor(), buffer.data(), buffer.size(), static_cast<off_t>(offset)));
      if (size == 0) throw DiskError(fmt::format("it ends before offset {}", offset));
      buffer = buffer.subspan(size);
      offset += size;
    }
  }

 private:
  int open_descriptor() {
    const std::scoped_lock lock(mutex_);
    if (!descriptor_.is_valid()) {
      descriptor_ = FileDescriptor(check_result(
          open(directory_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR)));
    }
    return descriptor_.get_value();
  }

  void check_free_size(int descriptor, std::uint64_t written_size) const {
    struct statvfs status{};
    check_result(fstatvfs(descriptor, &status));
    const std::uint64_t free_size = status.f_bavail * status.f_frsize;
    const std::uint64_t reserved_size =
        std::min<std::uint64_t>(min_free_size_, status.f_blocks * status.f_frsize / 2) +
        pending_size_;
    if (free_size < reserved_size + written_size) {
      throw DiskError(fmt::format("{} bytes are free, and {} are reserved for tables and the WAL",
                                  free_size, reserved_size));
    }
  }

  const std::filesystem::path directory_;
  const std::uint64_t min_free_size_;
  const std::atomic<std::uint64_t>& pending_size_;
  std::mutex mutex_;
  FileDescriptor descriptor_;
};

}  // namespace

TemporaryFileFactory make_temporary_file_factory(const std::filesystem::path& directory,
                                                 std::uint64_t min_free_size,
                                                 const std::atomic<std::uint64_t>& pending_size) {
  return [=, &pending_size] {
    return std::make_unique<SystemTemporaryFile>(directory, min_free_size, pending_size);
  };
}

}  // namespace holdfast
