#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "cli/cluster_layout.h"

#include "archive/restore_plan.h"

namespace holdfast::cli {

// The flags of `holdfast cluster start`. An absent one has its stored or default value.
struct ClusterStartFlags {
  std::optional<std::uint64_t> port;
  std::optional<std::uint64_t> pair_count;
  std::optional<std::uint64_t> spare_count;
  std::optional<std::uint64_t> gateway_count;
  std::optional<std::uint64_t> pool_node_count;
  std::optional<std::uint64_t> buffer_pool_size;
  bool has_tls = false;
  std::string database_name;  // Not empty: the pairs form one distributed database.
  // Not empty: each pair is a replica of the same pair of the local cluster in this directory.
  std::filesystem::path source_directory;
  std::vector<std::string> backups;  // Only for a new cluster; see assign_backups().
  // Likewise; see assign_archived_pairs().
  ArchiveLocation archive_location;
  std::vector<std::string> archive_sources;
  archive::RestoreTarget restore_target;
};

// Creates the cluster if needed, starts the processes that are down, and returns the URI of each
// database when all are in sync and the nodes that it started have caught up. On failure, it stops
// the processes that it started and throws std::runtime_error.
std::vector<std::string> start_cluster(const std::filesystem::path& directory,
                                       const ClusterStartFlags& flags);

// Returns when every process of the cluster has exited.
void stop_cluster(const std::filesystem::path& directory);

}  // namespace holdfast::cli
