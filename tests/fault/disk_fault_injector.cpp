// An LD_PRELOAD library that makes the file operations of one process stall or fail.
//
// While the control file DIRECTORY.fault exists, it applies to every file in DIRECTORY. It holds a
// mask of operations, an errno value, and the number of such operations that still succeed
// (counted once per process), in decimal. With errno 0 the operations block until the control file
// is removed. The first affected operation creates the file DIRECTORY.triggered.

#include <dlfcn.h>
#include <sys/types.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

namespace {

enum class Operation : std::uint8_t { kRead = 1, kWrite = 2, kSync = 4 };

// Returns the errno value with which the operation must fail, or 0. Blocks during a stall.
int apply_fault(int descriptor, Operation operation) {
  static std::atomic<int> matching_count = 0;
  std::error_code error;
  const std::string directory =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error)
          .parent_path();
  if (error) return 0;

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
  while (error_number == 0 && std::filesystem::exists(control_path, error)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return error_number;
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

ssize_t intercept_pread(int descriptor, void* buffer, size_t size, off_t offset) {
  return call_original<ssize_t>("pread", Operation::kRead, descriptor, buffer, size, offset);
}

ssize_t intercept_pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  return call_original<ssize_t>("pwrite", Operation::kWrite, descriptor, buffer, size, offset);
}

int intercept_fdatasync(int descriptor) {
  return call_original<int>("fdatasync", Operation::kSync, descriptor);
}
