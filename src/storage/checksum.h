#pragma once

#include <cstdint>
#include <string_view>

namespace holdfast::storage {

// Returns the 64-bit XXH3 hash of `bytes`.
std::uint64_t compute_checksum(std::string_view bytes, std::uint64_t seed = 0);

}  // namespace holdfast::storage
