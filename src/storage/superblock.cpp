#include "storage/superblock.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/encoding.h"
#include "storage/page_file.h"
#include "storage/storage_error.h"

namespace holdfast::storage {
namespace {

constexpr const char* kTemporaryFileName = "data.new";
constexpr std::array<std::uint64_t, 2> kCopyOffsets{0, kDiskBlockSize};

void write_copy(File& file, std::uint64_t offset, const Superblock& superblock) {
  write_file_header(file, offset, kDataFileFormat, encode_value(superblock));
  file.sync_data();
}

// Throws CorruptionError if neither is intact.
std::array<std::optional<std::string>, 2> read_copies(File& file) {
  std::array<std::optional<std::string>, 2> bodies;
  for (std::size_t index = 0; index < bodies.size(); ++index) {
    bodies[index] = read_file_header(file, kDataFileName, kCopyOffsets[index], kDataFileFormat);
  }
  if (!bodies[0] && !bodies[1]) {
    throw CorruptionError(
        fmt::format("both superblocks in file \"{}\" at offset 0 are damaged", kDataFileName));
  }
  return bodies;
}

}  // namespace

void write_superblock(File& file, const Superblock& superblock) {
  for (const std::uint64_t offset : kCopyOffsets) write_copy(file, offset, superblock);
}

Superblock recover_superblock(File& file) {
  // A crashed process may have left a copy that is visible but not durable.
  file.sync_data();
  const auto bodies = read_copies(file);
  const auto get_sequence_number = [](const std::string& body) {
    return decode_value<Superblock>(body).sequence_number;
  };
  const bool is_first_newest = bodies[0] && (!bodies[1] || get_sequence_number(*bodies[0]) >
                                                               get_sequence_number(*bodies[1]));
  const auto superblock = decode_value<Superblock>(*bodies[is_first_newest ? 0 : 1]);
  if (bodies[0] != bodies[1]) write_copy(file, kCopyOffsets[is_first_newest ? 1 : 0], superblock);
  return superblock;
}

void verify_superblock(File& file) { read_copies(file); }

std::unique_ptr<File> open_data_file(Disk& disk) {
  const std::vector<std::string> names = disk.list_files();
  if (!std::ranges::binary_search(names, kDataFileName)) {
    install_data_file(disk, *create_temporary_data_file(disk), {});
  } else {
    if (std::ranges::binary_search(names, kTemporaryFileName)) disk.remove_file(kTemporaryFileName);
    disk.sync_directory();
  }
  return disk.open_file(kDataFileName);
}

std::unique_ptr<File> create_temporary_data_file(Disk& disk) {
  std::unique_ptr<File> file = disk.open_file(kTemporaryFileName);
  file->set_size(0);
  return file;
}

void install_data_file(Disk& disk, File& file, const Superblock& superblock) {
  write_superblock(file, superblock);
  disk.rename_file(kTemporaryFileName, kDataFileName);
  disk.sync_directory();
}

}  // namespace holdfast::storage
