#include "storage/file_header.h"

#include <fmt/format.h>

#include <array>
#include <cstring>

#include "common/check.h"
#include "storage/aligned_memory.h"
#include "storage/checksum.h"
#include "storage/page.h"
#include "storage/storage_error.h"

namespace holdfast::storage {
namespace {

struct HeaderSector {
  std::uint64_t checksum;
  std::array<char, 8> magic;
  std::uint32_t version;
  std::uint32_t body_size;
  std::array<char, 488> body;
};
static_assert(sizeof(HeaderSector) == 512);

std::uint64_t compute_header_checksum(const HeaderSector& sector) {
  return compute_checksum(get_object_bytes(sector).substr(sizeof sector.checksum), 0);
}

}  // namespace

void write_file_header(File& file, std::uint64_t offset, const FileFormat& format,
                       std::string_view body) {
  HeaderSector sector{.version = format.version,
                      .body_size = static_cast<std::uint32_t>(body.size())};
  HOLDFAST_CHECK(body.size() <= sector.body.size());
  format.magic.copy(sector.magic.data(), sector.magic.size());
  body.copy(sector.body.data(), body.size());
  sector.checksum = compute_header_checksum(sector);

  const AlignedBuffer block(kDiskBlockSize);
  std::memset(block.get_data(), 0, kDiskBlockSize);
  store_unaligned(block.get_data(), sector);
  file.write_at(offset, block.get_bytes());
}

std::optional<std::string> read_file_header(File& file, const std::string& file_name,
                                            std::uint64_t offset, const FileFormat& format) {
  const AlignedBuffer block(kDiskBlockSize);
  file.read_at(offset, block.get_bytes());
  const auto sector = load_unaligned<HeaderSector>(block.get_data());
  if (sector.checksum != compute_header_checksum(sector) || sector.body_size > sector.body.size() ||
      std::string_view(sector.magic.data(), sector.magic.size()) != format.magic) {
    return std::nullopt;
  }
  if (sector.version < format.min_version || sector.version > format.version) {
    throw FormatVersionError(
        fmt::format("file \"{}\" has format version {}, but this release reads versions {} to {}",
                    file_name, sector.version, format.min_version, format.version));
  }
  return std::string(sector.body.data(), sector.body_size);
}

}  // namespace holdfast::storage
