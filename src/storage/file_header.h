#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/disk.h"

namespace holdfast::storage {

// Identifies a kind of file and the version of its layout.
struct FileFormat {
  std::string_view magic;               // 8 bytes.
  std::uint32_t version;                // That which is written.
  std::uint32_t min_version = version;  // The oldest that can be read.
};

// A header occupies one disk block, and its content lies within the first sector, so a power loss
// cannot tear it. Its own layout is the same in every version: checksum, magic, version, body
// size, body.

// Does not sync. Suspends.
void write_file_header(File& file, std::uint64_t offset, const FileFormat& format,
                       std::string_view body);
// Returns the body, or nothing if the header is damaged or absent. Throws FormatVersionError if it
// is intact and has a version that `format` cannot read. Suspends.
std::optional<std::string> read_file_header(File& file, const std::string& file_name,
                                            std::uint64_t offset, const FileFormat& format);

}  // namespace holdfast::storage
