#include "protocol/digest.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "common/check.h"

namespace holdfast {
namespace {

const unsigned char* get_input_bytes(std::string_view text) {
  // OpenSSL gives a null pointer a meaning of its own, even with size 0.
  return reinterpret_cast<const unsigned char*>(text.empty() ? "" : text.data());
}

unsigned char* get_output_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

}  // namespace

std::string compute_sha256(std::string_view data) {
  std::string digest(kDigestSize, '\0');
  HOLDFAST_CHECK(SHA256(get_input_bytes(data), data.size(), get_output_bytes(digest)));
  return digest;
}

std::string compute_hmac(std::string_view key, std::string_view data) {
  std::string digest(kDigestSize, '\0');
  HOLDFAST_CHECK(HMAC(EVP_sha256(), get_input_bytes(key), static_cast<int>(key.size()),
                      get_input_bytes(data), data.size(), get_output_bytes(digest), nullptr));
  return digest;
}

std::string derive_key(std::string_view password, std::string_view salt,
                       std::uint32_t iteration_count) {
  std::string key(kDigestSize, '\0');
  HOLDFAST_CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()),
                                   get_input_bytes(salt), static_cast<int>(salt.size()),
                                   static_cast<int>(iteration_count), EVP_sha256(), kDigestSize,
                                   get_output_bytes(key)));
  return key;
}

bool are_digests_equal(std::string_view first, std::string_view second) {
  return first.size() == second.size() &&
         CRYPTO_memcmp(first.data(), second.data(), first.size()) == 0;
}

}  // namespace holdfast
