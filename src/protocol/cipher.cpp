#include "protocol/cipher.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <limits>
#include <memory>
#include <stdexcept>

namespace holdfast {
namespace {

constexpr std::size_t kNonceSize = 12;
constexpr std::size_t kTagSize = 16;
constexpr std::size_t kMaxBlockSize = std::numeric_limits<int>::max();

unsigned char* get_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

// Runs AES-256-GCM in place on `block`, which is a nonce, the text and a tag. Returns false if
// decryption finds another tag.
bool apply_cipher(std::string cipher_key, std::string& block, bool is_encryption) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  unsigned char* text = get_bytes(block) + kNonceSize;
  const auto size = static_cast<int>(block.size() - kNonceSize - kTagSize);
  int output_size = 0;
  return EVP_CipherInit(context, EVP_aes_256_gcm(), get_bytes(cipher_key), get_bytes(block),
                        is_encryption ? 1 : 0) == 1 &&
         EVP_CipherUpdate(context, text, &output_size, text, size) == 1 &&
         (is_encryption ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, kTagSize, text + size) == 1) &&
         EVP_CipherFinal_ex(context, text + size, &output_size) == 1 &&
         (!is_encryption ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kTagSize, text + size) == 1);
}

}  // namespace

std::string encrypt_block(std::string key, std::string text) {
  text.insert(0, kNonceSize, '\0').append(kTagSize, '\0');
  if (text.size() > kMaxBlockSize || RAND_bytes(get_bytes(text), kNonceSize) != 1 ||
      !apply_cipher(std::move(key), text, /*is_encryption=*/true))
    throw std::runtime_error("cannot encrypt a block with AES-256-GCM");
  return text;
}

std::optional<std::string> decrypt_block(std::string key, std::string block) {
  if (block.size() < kNonceSize + kTagSize || block.size() > kMaxBlockSize ||
      !apply_cipher(std::move(key), block, /*is_encryption=*/false))
    return std::nullopt;
  block.erase(block.size() - kTagSize).erase(0, kNonceSize);
  return block;
}

}  // namespace holdfast
