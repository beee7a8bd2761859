#include "archive/archive_object.h"

#include <zstd.h>

#include "common/check.h"
#include "common/encoding.h"
#include "protocol/cipher.h"
#include "protocol/digest.h"
#include "storage/checksum.h"
#include "storage/page.h"

namespace holdfast::archive {
namespace {

// The magic, the format version 1, and whether the blocks are encrypted.
constexpr std::string_view kPlainPreamble("HOLDARCH\1\0\0\0", 12);
constexpr std::string_view kEncryptedPreamble("HOLDARCH\1\0\1\0", 12);
constexpr int kCompressionLevel = 1;
constexpr std::uint64_t kMaxBlockSize = std::uint64_t{1} << 30;

struct BlockPrefix {
  std::uint64_t stored_size;
  std::uint64_t checksum;  // Of the stored bytes, seeded with that of the block's name.
};

// Each block of an archive has its own name, and so its own AES key.
std::string make_block_name(ObjectIdentity identity, std::string_view kind) {
  return std::string(identity.key).append(" ").append(kind);
}

void append_block(std::string& object, ObjectIdentity identity, std::string_view kind,
                  std::string_view bytes) {
  HOLDFAST_CHECK(bytes.size() <= kMaxBlockSize);
  const std::string name = make_block_name(identity, kind);
  std::string block(ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t size =
      ZSTD_compress(block.data(), block.size(), bytes.data(), bytes.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  block.resize(size);
  if (!identity.secret.empty())
    block = encrypt_block(compute_hmac(identity.secret, name), std::move(block));
  const BlockPrefix prefix{block.size(),
                           storage::compute_checksum(block, storage::compute_checksum(name, 0))};
  object.append(storage::get_object_bytes(prefix)).append(block);
}

std::string_view take_bytes(std::string_view& input, std::uint64_t size) {
  if (size > input.size()) throw DecodeError("it is truncated or altered");
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(size);
  return bytes;
}

std::string decompress_block(std::string_view block) {
  const std::uint64_t size = ZSTD_getFrameContentSize(block.data(), block.size());
  if (size > kMaxBlockSize) throw DecodeError("a block has an invalid size");
  std::string bytes(size, '\0');
  if (ZSTD_decompress(bytes.data(), size, block.data(), block.size()) != size) {
    throw DecodeError("a block cannot be decompressed");
  }
  return bytes;
}

std::string take_block(std::string_view& input, ObjectIdentity identity, std::string_view kind) {
  const std::string name = make_block_name(identity, kind);
  const auto prefix =
      storage::load_unaligned<BlockPrefix>(take_bytes(input, sizeof(BlockPrefix)).data());
  const std::string_view block = take_bytes(input, prefix.stored_size);
  if (storage::compute_checksum(block, storage::compute_checksum(name, 0)) != prefix.checksum) {
    throw DecodeError("a checksum does not match");
  }
  if (identity.secret.empty()) return decompress_block(block);
  const auto text = decrypt_block(compute_hmac(identity.secret, name), std::string(block));
  if (!text) throw DecodeError("it was encrypted with another key, or is forged");
  return decompress_block(*text);
}

std::string take_header(std::string_view& input, ObjectIdentity identity) {
  const std::string_view preamble = take_bytes(input, kPlainPreamble.size());
  if (preamble == (identity.secret.empty() ? kPlainPreamble : kEncryptedPreamble))
    return take_block(input, identity, "header");
  if (preamble == kEncryptedPreamble) throw DecodeError("it is encrypted; pass --key-file");
  if (preamble == kPlainPreamble) throw DecodeError("it is not encrypted, but --key-file is given");
  throw DecodeError("it is not an archive object of format version 1");
}

}  // namespace

std::string encode_object(ObjectIdentity identity, std::string_view header, std::string_view body) {
  std::string object(identity.secret.empty() ? kPlainPreamble : kEncryptedPreamble);
  append_block(object, identity, "header", header);
  HOLDFAST_CHECK(object.size() <= kMaxHeaderEndOffset);
  append_block(object, identity, "body", body);
  return object;
}

ObjectContent decode_object(ObjectIdentity identity, std::string_view bytes) {
  ObjectContent content{take_header(bytes, identity), take_block(bytes, identity, "body")};
  if (!bytes.empty()) throw DecodeError("bytes follow its last block");
  return content;
}

std::string decode_object_header(ObjectIdentity identity, std::string_view prefix) {
  return take_header(prefix, identity);
}

}  // namespace holdfast::archive
