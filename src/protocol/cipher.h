#pragma once

#include <optional>
#include <string>

// AES-256-GCM, from OpenSSL. A key has 32 bytes. A block is a random nonce, the text and a tag.
namespace holdfast {

// Throws std::runtime_error.
std::string encrypt_block(std::string key, std::string text);
// Returns nothing if `block` was encrypted with another key, or is forged.
std::optional<std::string> decrypt_block(std::string key, std::string block);

}  // namespace holdfast
