#pragma once

#include <filesystem>

#include "io/file_descriptor.h"

namespace holdfast {

// Durably creates `path` and its missing parents, accessible only to the owner.
void create_private_directory(const std::filesystem::path& path);

// Makes the content of a file, or the entries of a directory, durable.
void sync_path(const std::filesystem::path& path);

// Opens the directory `path` with an exclusive lock, which lasts until the descriptor is closed or
// the process ends. Returns an invalid descriptor if another descriptor holds the lock.
FileDescriptor try_lock_directory(const std::filesystem::path& path);

}  // namespace holdfast
