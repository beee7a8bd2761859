#include "storage/checksum.h"

#include <xxhash.h>

namespace holdfast::storage {

std::uint64_t compute_checksum(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace holdfast::storage
