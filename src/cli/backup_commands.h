#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <istream>

#include "replication/backup_restore.h"

namespace holdfast::cli {

// Adds `backup`, `verify-backup` and `restore`.
void add_backup_commands(CLI::App& parent);

// Throws std::runtime_error if the file does not start as a backup does.
BackupHeader read_backup_header(const std::filesystem::path& path);

// Atomically creates `node_directory` from the backup in `input_path`. Throws std::runtime_error,
// and creates nothing, if the backup is invalid or the directory is not empty.
BackupSummary restore_node_directory(const std::filesystem::path& input_path,
                                     const std::filesystem::path& node_directory);
void restore_node_directory(std::istream& input, const std::filesystem::path& node_directory);

}  // namespace holdfast::cli
