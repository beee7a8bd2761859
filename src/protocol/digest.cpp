#include "protocol/digest.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <memory>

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

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext create_hmac_context() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> algorithm(
      EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr), EVP_MAC_free);
  HOLDFAST_CHECK(algorithm != nullptr);
  MacContext context(EVP_MAC_CTX_new(algorithm.get()), EVP_MAC_CTX_free);
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  HOLDFAST_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()));
  return context;
}

}  // namespace

std::string compute_sha256(std::string_view data) {
  std::string digest(kDigestSize, '\0');
  HOLDFAST_CHECK(SHA256(get_input_bytes(data), data.size(), get_output_bytes(digest)));
  return digest;
}

std::string compute_hmac(std::string_view key, std::string_view data) {
  std::string digest(kDigestSize, '\0');
  // Creating a context looks up two algorithms by name, which takes longer than the rest.
  thread_local const MacContext context = create_hmac_context();
  std::size_t size = 0;
  HOLDFAST_CHECK(EVP_MAC_init(context.get(), get_input_bytes(key), key.size(), nullptr));
  HOLDFAST_CHECK(EVP_MAC_update(context.get(), get_input_bytes(data), data.size()));
  HOLDFAST_CHECK(EVP_MAC_final(context.get(), get_output_bytes(digest), &size, digest.size()));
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
