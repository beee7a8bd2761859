#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>

#include "common/temporary_space.h"

namespace holdfast {

// The files are in the file system of `directory`, and use the page cache. A write fails if it
// would leave less than `min_free_size` bytes, or half of a smaller file system, besides
// `pending_size`. That counts bytes that others are about to write, and must outlive the files.
TemporaryFileFactory make_temporary_file_factory(const std::filesystem::path& directory,
                                                 std::uint64_t min_free_size,
                                                 const std::atomic<std::uint64_t>& pending_size);

}  // namespace holdfast
