#include "io/system_disk.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <mutex>

#include "io/cpu_limits.h"
#include "io/directory.h"
#include "io/native_read_queue.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxReadThreadCount = 32;
// Above the number of tasks that write concurrently, so that a write never queues.
constexpr std::size_t kMaxWriteThreadCount = 128;

// Returns `result`, or throws DiskError with the description of errno if it is negative.
template <typename Result>
Result check_result(Result result, std::string_view operation, const std::filesystem::path& path) {
  if (result >= 0) return result;
  throw DiskError(fmt::format("cannot {} {}: {}", operation, path.string(),
                              std::generic_category().message(errno)));
}

struct OpenFile {
  std::filesystem::path path;
  FileDescriptor descriptor;
};

struct ReadDestination {
  std::span<std::byte> buffer;  // Empty once the reading task has been cancelled.
  std::mutex mutex;
};

// The kernel writes into a buffer of this thread, so that the task can be cancelled meanwhile.
void read_range(const OpenFile& file, std::uint64_t offset, std::size_t size,
                ReadDestination& destination) {
  struct alignas(kDiskBlockSize) Chunk {
    std::array<std::byte, std::size_t{1} << 20> bytes;
  };
  thread_local const auto kChunk = std::make_unique_for_overwrite<Chunk>();
  for (std::size_t total_size = 0; total_size < size;) {
    const std::size_t read_size = check_result(
        pread(file.descriptor.get_value(), kChunk->bytes.data(),
              std::min(size - total_size, sizeof(Chunk)), static_cast<off_t>(offset + total_size)),
        "read", file.path);
    const std::scoped_lock lock(destination.mutex);
    if (destination.buffer.empty()) return;
    std::memcpy(&destination.buffer[total_size], kChunk->bytes.data(), read_size);
    total_size += read_size;
    if (read_size == 0 || read_size % kDiskBlockSize != 0) {  // End of file.
      std::ranges::fill(destination.buffer.subspan(total_size), std::byte{0});
      return;
    }
  }
}

void sync_file(const OpenFile& file) {
  check_result(fdatasync(file.descriptor.get_value()), "sync", file.path);
}

FileDescriptor lock_data_directory(const std::filesystem::path& directory) {
  create_private_directory(directory);
  FileDescriptor descriptor = try_lock_directory(directory);
  if (!descriptor.is_valid()) {
    throw std::runtime_error(
        fmt::format("data directory {} is locked: it is in use by another process; stop that "
                    "process or choose another directory",
                    directory.string()));
  }
  return descriptor;
}

}  // namespace

class SystemDisk::DirectFile final : public File {
 public:
  DirectFile(SystemDisk& disk, std::filesystem::path path, FileDescriptor descriptor)
      : disk_(disk),
        file_(std::make_shared<const OpenFile>(std::move(path), std::move(descriptor))) {}

  void read_at(std::uint64_t offset, std::span<std::byte> buffer) override {
    const auto destination = std::make_shared<ReadDestination>(buffer);
    const auto detach_buffer = absl::MakeCleanup([&] {
      const std::scoped_lock lock(destination->mutex);
      destination->buffer = {};
    });
    disk_.read_pool_.run_abandonable_call(
        [file = file_, offset, destination, size = buffer.size()] {
          read_range(*file, offset, size, *destination);
        });
  }

  std::unique_ptr<ReadQueue> open_read_queue(
      EventLoop& loop, const ReadQueue::CompletionHandler& on_completion) override {
    return try_create_read_queue(dynamic_cast<SystemEventLoop&>(loop),
                                 file_->descriptor.get_value(), on_completion);
  }

  void write_at(std::uint64_t offset, std::span<const std::byte> buffer) override {
    disk_.write_pool_.run_call([&] { write_fully(offset, buffer); });
  }

  void write_ranges(std::span<const FileRange> ranges) override {
    disk_.write_pool_.run_call([&] {
      for (const FileRange& range : ranges) write_fully(range.offset, range.buffer);
    });
  }

  void sync_data() override {
    disk_.write_pool_.run_abandonable_call([file = file_] { sync_file(*file); });
  }

  void write_and_sync_at(std::uint64_t offset, std::span<const std::byte> buffer) override {
    disk_.log_pool_.run_call([&] {
      write_fully(offset, buffer);
      sync_file(*file_);
    });
  }

  std::uint64_t get_size() override {
    const auto status = std::make_shared<struct stat>();
    disk_.write_pool_.run_abandonable_call([file = file_, status] {
      check_result(fstat(file->descriptor.get_value(), status.get()), "get the size of",
                   file->path);
    });
    return status->st_size;
  }

  void set_size(std::uint64_t size) override {
    disk_.write_pool_.run_call([&] {
      check_result(ftruncate(file_->descriptor.get_value(), static_cast<off_t>(size)), "resize",
                   file_->path);
    });
  }

  void punch_hole(std::uint64_t offset, std::uint64_t size) override {
    disk_.write_pool_.run_call([&] {
      const int result =
          fallocate(file_->descriptor.get_value(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(offset), static_cast<off_t>(size));
      // Splitting an extent may need a block.
      if (result != 0 && errno != EOPNOTSUPP && errno != ENOSPC) {
        check_result(result, "punch a hole in", file_->path);
      }
    });
  }

 private:
  void write_fully(std::uint64_t offset, std::span<const std::byte> buffer) {
    while (!buffer.empty()) {
      const auto size = check_result(pwrite(file_->descriptor.get_value(), buffer.data(),
                                            buffer.size(), static_cast<off_t>(offset)),
                                     "write", file_->path);
      buffer = buffer.subspan(size);
      offset += size;
    }
  }

  SystemDisk& disk_;
  std::shared_ptr<const OpenFile> file_;  // Shared with abandoned calls.
};

SystemDisk::SystemDisk(SystemEventLoop& loop, Scheduler& scheduler,
                       const std::filesystem::path& directory)
    : SystemDisk(loop, scheduler, directory, lock_data_directory(directory)) {}

SystemDisk::SystemDisk(SystemEventLoop& loop, Scheduler& scheduler, const SystemDisk& other)
    : SystemDisk(loop, scheduler, other.directory_,
                 FileDescriptor(check_result(
                     fcntl(other.directory_descriptor_.get_value(), F_DUPFD_CLOEXEC, 0), "open",
                     other.directory_))) {}

SystemDisk::SystemDisk(SystemEventLoop& loop, Scheduler& scheduler, std::filesystem::path directory,
                       FileDescriptor directory_descriptor)
    : directory_(std::move(directory)),
      directory_descriptor_(std::move(directory_descriptor)),
      read_pool_(loop, scheduler, "disk-read", kMaxReadThreadCount),
      write_pool_(loop, scheduler, "disk-write", kMaxWriteThreadCount),
      log_pool_(loop, scheduler, "disk-log", kMaxWriteThreadCount,
                has_cores_for_io_threads() ? loop.get_polling_mode() : PollingMode::kOff) {}

std::unique_ptr<File> SystemDisk::open_file(const std::string& name) {
  const std::filesystem::path path = directory_ / name;
  FileDescriptor descriptor;
  write_pool_.run_call([&] {
    descriptor =
        FileDescriptor(check_result(openat(directory_descriptor_.get_value(), name.c_str(),
                                           O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR),
                                    "open", path));
    // A failed sync of an earlier process leaves clean cached pages that the disk lacks. Some file
    // systems would read them even with O_DIRECT.
    posix_fadvise(descriptor.get_value(), 0, 0, POSIX_FADV_DONTNEED);
    // Durability rests on fdatasync, so buffered I/O is correct too; it only caches pages twice.
    if (fcntl(descriptor.get_value(), F_SETFL, O_DIRECT) != 0) {
      std::call_once(direct_io_warning_, [&] {
        spdlog::warn("the file system of {} does not support direct I/O", directory_.string());
      });
    }
  });
  return std::make_unique<DirectFile>(*this, path, std::move(descriptor));
}

std::vector<std::string> SystemDisk::list_files() {
  std::vector<std::string> names;
  write_pool_.run_call([&] {
    try {
      for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
        if (entry.is_regular_file()) names.push_back(entry.path().filename());
      }
    } catch (const std::filesystem::filesystem_error& error) {
      throw DiskError(
          fmt::format("cannot list {}: {}", directory_.string(), error.code().message()));
    }
  });
  std::ranges::sort(names);
  return names;
}

void SystemDisk::remove_file(const std::string& name) {
  write_pool_.run_call([&] {
    const int result = unlinkat(directory_descriptor_.get_value(), name.c_str(), 0);
    if (result != 0 && errno != ENOENT) check_result(result, "remove", directory_ / name);
  });
}

void SystemDisk::rename_file(const std::string& old_name, const std::string& new_name) {
  const std::filesystem::path old_path = directory_ / old_name;
  write_pool_.run_call([&] {
    const int directory = directory_descriptor_.get_value();
    check_result(renameat(directory, old_name.c_str(), directory, new_name.c_str()), "rename",
                 old_path);
  });
}

void SystemDisk::sync_directory() {
  write_pool_.run_abandonable_call(
      [this] { check_result(fsync(directory_descriptor_.get_value()), "sync", directory_); });
}

FileSystemSpace SystemDisk::measure_space() {
  const auto status = std::make_shared<struct statvfs>();
  write_pool_.run_abandonable_call([this, status] {
    check_result(fstatvfs(directory_descriptor_.get_value(), status.get()), "get the free space of",
                 directory_);
  });
  return {status->f_blocks * status->f_frsize, status->f_bavail * status->f_frsize};
}

}  // namespace holdfast
