// Loaded with LD_PRELOAD. It moves the wall clock of one process.
//
// The file that HOLDFAST_CLOCK_FAULT_FILE names holds a ClockFault, which a test changes in place.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

struct ClockFault {
  std::atomic<std::int64_t> process_id;
  std::atomic<std::int64_t> offset_s;
};

const ClockFault* map_fault() {
  const char* path = std::getenv("HOLDFAST_CLOCK_FAULT_FILE");
  const int file = path != nullptr ? open(path, O_RDONLY | O_CLOEXEC) : -1;
  if (file < 0) return nullptr;
  void* address = mmap(nullptr, sizeof(ClockFault), PROT_READ, MAP_SHARED, file, 0);
  close(file);
  return address != MAP_FAILED ? static_cast<const ClockFault*>(address) : nullptr;
}

const ClockFault* const kFault = map_fault();

}  // namespace

extern "C" int intercept_clock_gettime(clockid_t clock_id, timespec* time) asm("clock_gettime");

int intercept_clock_gettime(clockid_t clock_id, timespec* time) {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  if (result == 0 && clock_id == CLOCK_REALTIME && kFault != nullptr &&
      kFault->process_id == getpid())
    time->tv_sec += kFault->offset_s;
  return result;
}
