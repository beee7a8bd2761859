#include "io/openssl_allocator.h"

#include <openssl/crypto.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdlib>

#include "common/check.h"

namespace holdfast {
namespace {

constexpr std::size_t kAlignment = alignof(std::max_align_t);

alignas(kAlignment) std::array<std::byte, std::size_t{256} << 10> static_memory;
std::atomic<std::size_t> used_static_size = 0;
thread_local bool uses_static_memory = false;

void* allocate_block(std::size_t size, const char* /*file*/, int /*line*/) {
  if (!uses_static_memory) return std::malloc(size);
  if (size > static_memory.size()) return nullptr;
  const std::size_t offset =
      used_static_size.fetch_add((size + kAlignment - 1) / kAlignment * kAlignment);
  return offset + size < static_memory.size() ? &static_memory[offset] : nullptr;
}

void* reallocate_block(void* block, std::size_t size, const char* file, int line) {
  if (!uses_static_memory) return std::realloc(block, size);
  return block == nullptr ? allocate_block(size, file, line) : nullptr;
}

void free_block(void* block, const char* /*file*/, int /*line*/) {
  if (!uses_static_memory) std::free(block);
}

}  // namespace

void install_openssl_allocator() {
  HOLDFAST_CHECK(CRYPTO_set_mem_functions(allocate_block, reallocate_block, free_block) == 1);
}

void use_static_memory_for_openssl() { uses_static_memory = true; }

}  // namespace holdfast
