#pragma once

#include <cstdint>
#include <memory>

#include "common/disk.h"
#include "storage/file_header.h"
#include "storage/page.h"

namespace holdfast::storage {

inline constexpr FileFormat kDataFileFormat{"HOLDDATA", 2};

// The root of a checkpoint. Block 0 of the data file holds two copies, which are replaced one after
// the other. The previous checkpoint's blocks are reused only after both, so either copy alone
// always leads to an intact checkpoint that is at least as new as the last completed commit.
struct Superblock {
  std::uint64_t sequence_number = 0;
  PageLocation manifest_location;  // Block 0 for an empty store.
};

// Writes and syncs each copy in turn. Suspends.
void write_superblock(File& file, const Superblock& superblock);
// Returns the newest intact copy, after making it durable in both. Throws CorruptionError if
// neither is intact. Suspends.
Superblock recover_superblock(File& file);
// Throws CorruptionError if neither copy is intact. Suspends.
void verify_superblock(File& file);

// Opens the data file, after creating an empty store if it is missing. Suspends.
std::unique_ptr<File> open_data_file(Disk& disk);
// Returns an empty file that install_data_file turns into the data file. Suspends.
std::unique_ptr<File> create_temporary_data_file(Disk& disk);
// Writes `superblock` to that file, syncs it and atomically replaces the data file. Suspends.
void install_data_file(Disk& disk, File& file, const Superblock& superblock);

}  // namespace holdfast::storage
