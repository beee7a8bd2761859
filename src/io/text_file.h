#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "io/file_descriptor.h"

namespace holdfast {

// Returns the content of a file of at most 1 MiB. Throws std::runtime_error, naming `path`.
std::string read_text_file(const std::filesystem::path& path);

// The same, but it throws std::invalid_argument if others than its owner have access to the file.
std::string read_private_file(const std::filesystem::path& path);

// Writes all of `bytes`. Throws std::system_error, naming `path`.
void write_bytes(const FileDescriptor& descriptor, const std::filesystem::path& path,
                 std::string_view bytes);

// Atomically and durably replaces `path` with a file of mode 0600.
void write_private_file(const std::filesystem::path& path, std::string_view content);

// Opens a new file of mode 0600 for writing. An existing one is removed first, because it may have
// another mode or owner, or be open in another user's process.
FileDescriptor create_private_file(const std::filesystem::path& path);

}  // namespace holdfast
