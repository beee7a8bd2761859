// An LD_PRELOAD library that makes the file operations of one process stall or fail.
//
// While the control file DIRECTORY.fault exists, it applies to every file in DIRECTORY. It holds a
// mask of operations, an errno value, and the number of such operations that still succeed
// (counted once per process), in decimal. With errno 0 the operations block until the control file
// is removed, and errno -N delays each by N ms. The first affected operation creates the file
// DIRECTORY.triggered.
//
// While DIRECTORY.capacity holds a number of bytes, DIRECTORY acts as a file system of that size.

#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/types.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <thread>

namespace {

enum class Operation : std::uint8_t { kRead = 1, kWrite = 2, kSync = 4, kDirectorySync = 8 };

struct Space {
  std::int64_t total_size = 0;
  std::int64_t free_size = 0;
};

// Returns an empty path on failure.
std::filesystem::path get_path(int descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
}

std::optional<Space> measure_limited_space(const std::string& directory) {
  Space space;
  if (!(std::ifstream(directory + ".capacity") >> space.total_size)) return std::nullopt;
  space.free_size = space.total_size;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    struct stat status{};
    stat(entry.path().c_str(), &status);
    space.free_size -= std::min(space.free_size, status.st_blocks * S_BLKSIZE);
  }
  return space;
}

// Returns the errno value with which the operation must fail, or 0. Blocks during a stall.
int apply_fault(int descriptor, Operation operation) {
  static std::atomic<int> matching_count = 0;
  const std::filesystem::path path = get_path(descriptor);
  const std::string directory = operation == Operation::kDirectorySync ? path : path.parent_path();
  if (directory.empty()) return 0;
  if (operation == Operation::kWrite) {
    const std::optional<Space> space = measure_limited_space(directory);
    if (space && space->free_size == 0) return ENOSPC;
  }

  const std::string control_path = directory + ".fault";
  unsigned operation_mask = 0;
  int error_number = 0;
  int skipped_count = 0;
  if (!(std::ifstream(control_path) >> operation_mask >> error_number >> skipped_count) ||
      (operation_mask & static_cast<unsigned>(operation)) == 0 ||
      matching_count++ < skipped_count) {
    return 0;
  }
  std::ofstream(directory + ".triggered").close();
  std::this_thread::sleep_for(std::chrono::milliseconds(-error_number));
  std::error_code error;
  while (error_number == 0 && std::filesystem::exists(control_path, error)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return std::max(error_number, 0);
}

template <typename Result, typename... Arguments>
Result call_original(const char* name, Operation operation, int descriptor,
                     Arguments... arguments) {
  if (const int error_number = apply_fault(descriptor, operation); error_number != 0) {
    errno = error_number;
    return -1;
  }
  return reinterpret_cast<Result (*)(int, Arguments...)>(dlsym(RTLD_NEXT, name))(descriptor,
                                                                                 arguments...);
}

}  // namespace

// The assembler labels name the symbols without redeclaring the functions of <unistd.h>.
ssize_t intercept_pread(int descriptor, void* buffer, size_t size, off_t offset) asm("pread");
ssize_t intercept_pwrite(int descriptor, const void* buffer, size_t size,
                         off_t offset) asm("pwrite");
int intercept_fdatasync(int descriptor) asm("fdatasync");
int intercept_fsync(int descriptor) asm("fsync");
int intercept_fstatvfs(int descriptor, struct statvfs* status) asm("fstatvfs");

int intercept_fstatvfs(int descriptor, struct statvfs* status) {
  const std::optional<Space> space = measure_limited_space(get_path(descriptor));
  if (!space)
    return reinterpret_cast<decltype(&intercept_fstatvfs)>(dlsym(RTLD_NEXT, "fstatvfs"))(descriptor,
                                                                                         status);
  *status = {};
  status->f_frsize = 1;
  status->f_blocks = space->total_size;
  status->f_bavail = space->free_size;
  return 0;
}

ssize_t intercept_pread(int descriptor, void* buffer, size_t size, off_t offset) {
  return call_original<ssize_t>("pread", Operation::kRead, descriptor, buffer, size, offset);
}

ssize_t intercept_pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  return call_original<ssize_t>("pwrite", Operation::kWrite, descriptor, buffer, size, offset);
}

int intercept_fsync(int descriptor) {
  return call_original<int>("fsync", Operation::kDirectorySync, descriptor);
}

int intercept_fdatasync(int descriptor) {
  return call_original<int>("fdatasync", Operation::kSync, descriptor);
}
