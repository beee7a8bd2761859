#pragma once

// SHA-256 and the functions built on it, from OpenSSL. Results are raw bytes.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace holdfast {

inline constexpr std::size_t kDigestSize = 32;

std::string compute_sha256(std::string_view data);
std::string compute_hmac(std::string_view key, std::string_view data);
// PBKDF2 with HMAC-SHA-256.
std::string derive_key(std::string_view password, std::string_view salt,
                       std::uint32_t iteration_count);
// Takes a time that depends only on the sizes.
bool are_digests_equal(std::string_view first, std::string_view second);

}  // namespace holdfast
