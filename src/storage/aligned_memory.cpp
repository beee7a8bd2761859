#include "storage/aligned_memory.h"

#include <sys/mman.h>

namespace holdfast::storage {
namespace {

// Below this size, zeroing 2 MiB on first access costs more than the TLB misses that it avoids.
constexpr std::size_t kMinHugeMappingSize = std::size_t{32} << 20;

}  // namespace

MappedMemory::MappedMemory(std::size_t size) : size_(size) {
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  if (size >= kMinHugeMappingSize) madvise(address, size, MADV_HUGEPAGE);
  data_ = static_cast<char*>(address);
}

MappedMemory::~MappedMemory() { munmap(data_, size_); }

}  // namespace holdfast::storage
