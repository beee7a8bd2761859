#include "io/system_random.h"

#include <openssl/rand.h>

#include "common/check.h"

namespace holdfast {

void SystemRandom::fill_bytes(std::span<std::byte> output) {
  auto* const bytes = reinterpret_cast<unsigned char*>(output.data());
  HOLDFAST_CHECK(RAND_bytes_ex(nullptr, bytes, output.size(), 0) == 1);
}

}  // namespace holdfast
