#include "archive/archive_object.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>
#include <zstd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "io/directory.h"
#include "io/system_random.h"
#include "io/text_file.h"
#include "storage/checksum.h"
#include "storage/page.h"

namespace holdfast::archive {
namespace {

namespace fs = std::filesystem;

// The magic, and the format version 1.
constexpr std::string_view kPreamble("HOLDARCH\1\0\0\0", 12);
constexpr int kCompressionLevel = 1;
constexpr std::uint64_t kMaxBlockSize = std::uint64_t{1} << 30;

struct BlockPrefix {
  std::uint64_t compressed_size;
  std::uint64_t checksum;  // Of the compressed bytes, seeded with the previous block's checksum.
};

}  // namespace

DamagedObjectError::DamagedObjectError(const fs::path& path, std::string_view cause)
    : std::runtime_error(
          fmt::format("cannot use the archive object {}: {}", path.string(), cause)) {}

ObjectWriter::ObjectWriter(const fs::path& temporary_directory)
    : temporary_path_(temporary_directory /
                      fmt::format("{:016x}", SystemRandom().generate_value<std::uint64_t>())),
      file_(create_private_file(temporary_path_)) {}

ObjectWriter::~ObjectWriter() { unlink(temporary_path_.c_str()); }

void ObjectWriter::append_block(std::string_view bytes) {
  if (bytes.empty()) return;
  std::string buffer(ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t size =
      ZSTD_compress(buffer.data(), buffer.size(), bytes.data(), bytes.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  write_block(std::string_view(buffer).substr(0, size));
  // One large sync at the end would delay the commits of any node that shares the disk.
  if (sync_file_range(file_.get_value(), 0, 0,
                      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) != 0) {
    throw_system_error("cannot write " + temporary_path_.string());
  }
}

void ObjectWriter::write_block(std::string_view compressed_bytes) {
  if (!std::exchange(has_preamble_, true)) write_bytes(file_, temporary_path_, kPreamble);
  checksum_ = storage::compute_checksum(compressed_bytes, checksum_);
  const BlockPrefix prefix{compressed_bytes.size(), checksum_};
  write_bytes(file_, temporary_path_, storage::get_object_bytes(prefix));
  write_bytes(file_, temporary_path_, compressed_bytes);
}

bool ObjectWriter::publish_object(const fs::path& path) {
  write_block({});
  if (fsync(file_.get_value()) != 0) throw_system_error("cannot sync " + temporary_path_.string());
  const bool is_created = link(temporary_path_.c_str(), path.c_str()) == 0;
  if (!is_created && errno != EEXIST) throw_system_error("cannot create " + path.string());
  sync_path(path.parent_path());
  return is_created;
}

ObjectReader::ObjectReader(fs::path path) : path_(std::move(path)), file_(path_, std::ios::binary) {
  if (!file_) throw DamagedObjectError(path_, std::generic_category().message(errno));
  remaining_size_ = fs::file_size(path_);
  if (read_bytes(kPreamble.size()) != kPreamble) {
    throw DamagedObjectError(path_, "it is not an archive object of format version 1");
  }
}

std::string ObjectReader::read_block() {
  const auto prefix = storage::load_unaligned<BlockPrefix>(read_bytes(sizeof(BlockPrefix)).data());
  const std::string compressed_bytes = read_bytes(prefix.compressed_size);
  checksum_ = storage::compute_checksum(compressed_bytes, checksum_);
  if (checksum_ != prefix.checksum) throw DamagedObjectError(path_, "a checksum does not match");
  if (compressed_bytes.empty()) {
    if (remaining_size_ > 0) throw DamagedObjectError(path_, "bytes follow its last block");
    return {};
  }
  const std::uint64_t size =
      ZSTD_getFrameContentSize(compressed_bytes.data(), compressed_bytes.size());
  if (size == 0 || size > kMaxBlockSize)
    throw DamagedObjectError(path_, "a block has an invalid size");
  std::string bytes(size, '\0');
  if (ZSTD_decompress(bytes.data(), size, compressed_bytes.data(), compressed_bytes.size()) !=
      size) {
    throw DamagedObjectError(path_, "a block cannot be decompressed");
  }
  return bytes;
}

std::string ObjectReader::read_bytes(std::uint64_t size) {
  if (size > remaining_size_) throw DamagedObjectError(path_, "it is truncated or altered");
  remaining_size_ -= size;
  std::string bytes(size, '\0');
  if (!file_.read(bytes.data(), static_cast<std::streamsize>(size))) {
    throw DamagedObjectError(path_, "reading failed");
  }
  return bytes;
}

}  // namespace holdfast::archive
