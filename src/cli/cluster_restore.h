#pragma once

#include <filesystem>

#include "cli/cluster_control.h"
#include "cli/cluster_layout.h"

namespace holdfast::cli {

// The restore of a local cluster, whose directory the caller has locked. Its data is staged before
// the cluster exists, and the staging directory remains until a start has completed the restore. So
// each start continues an interrupted one. The functions throw std::runtime_error.
class ClusterRestore {
 public:
  ClusterRestore(const std::filesystem::path& directory, const ClusterStartFlags& flags);

  [[nodiscard]] bool is_unfinished() const;
  // Returns whether the unfinished restore had the same sources and target.
  [[nodiscard]] bool is_repeated() const;

  // Precondition of these two: the cluster does not exist. The first removes what an earlier
  // attempt has staged.
  void discard_data() const { std::filesystem::remove_all(staging_directory_); }
  void create_cluster(const ClusterLayout& layout) const;
  // Precedes the start of any node.
  void install_data(const ClusterLayout& layout) const;
  // Follows a successful start.
  void finish_restore() const;

 private:
  [[nodiscard]] std::string format_request() const;
  void stage_data(const ClusterLayout& layout) const;

  std::filesystem::path staging_directory_;
  const ClusterStartFlags& flags_;
};

}  // namespace holdfast::cli
