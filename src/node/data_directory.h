#pragma once

// What a node's data directory holds, judged by the names of its files. It need not exist.

#include <filesystem>
#include <vector>

namespace holdfast {

// Returns the files with the records and votes of pairs.
std::vector<std::filesystem::path> list_voter_files(const std::filesystem::path& data_directory);

// Returns whether there is any other file.
bool has_node_data(const std::filesystem::path& data_directory);

// See replication/superseded_data.h.
bool has_superseded_files(const std::filesystem::path& data_directory);

}  // namespace holdfast
