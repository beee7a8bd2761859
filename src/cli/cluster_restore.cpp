#include "cli/cluster_restore.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "cli/archive_commands.h"
#include "cli/backup_assignment.h"
#include "cli/backup_commands.h"
#include "io/directory.h"
#include "io/text_file.h"

namespace holdfast::cli {
namespace {

namespace fs = std::filesystem;

// Beside the directories of the pairs. The second exists if they are to form a database.
constexpr const char* kRequestFileName = "request";
constexpr const char* kDatabaseFileName = "database";

}  // namespace

ClusterRestore::ClusterRestore(const fs::path& directory, const ClusterStartFlags& flags)
    : staging_directory_(directory / "restore.partial"), flags_(flags) {}

bool ClusterRestore::is_unfinished() const { return fs::exists(staging_directory_); }

bool ClusterRestore::is_repeated() const {
  const fs::path path = staging_directory_ / kRequestFileName;
  return fs::exists(path) && read_text_file(path) == format_request();
}

std::string ClusterRestore::format_request() const {
  const archive::RestoreTarget& target = flags_.restore_target;
  return fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n{}\n", fmt::join(flags_.backups, " "),
                     flags_.archive_location.url, fmt::join(flags_.archive_sources, " "),
                     target.time ? archive::format_commit_time(*target.time) : "",
                     to_integer(target.lsn.value_or(Lsn{})), target.name.value_or(""),
                     target.timeline ? std::to_string(to_integer(*target.timeline)) : "");
}

// The cluster comes into existence only after every backup has been accepted.
void ClusterRestore::create_cluster(const ClusterLayout& layout) const {
  const auto remove_staging_directory = absl::MakeCleanup([&] {
    std::error_code ignored;
    if (!ClusterLayout::read_options(staging_directory_.parent_path()))
      fs::remove_all(staging_directory_, ignored);
  });
  if (!flags_.backups.empty() || !flags_.archive_location.url.empty()) stage_data(layout);
  layout.create_files();
}

void ClusterRestore::stage_data(const ClusterLayout& layout) const {
  const bool is_database = !flags_.database_name.empty();
  if (is_database && flags_.backups.empty() &&
      (!flags_.restore_target.has_limit() || flags_.restore_target.lsn)) {
    throw std::runtime_error(
        "restoring a distributed database needs --target-time or --target-name, "
        "because the pairs must stand at one point in time");
  }
  std::vector<std::string> pair_names;
  std::ranges::transform(layout.get_pairs(), std::back_inserter(pair_names), &PairLayout::name);
  if (flags_.archive_location.url.empty()) {
    std::set<WallTime> times;
    for (const auto& [pair_name, path] : assign_backups(flags_.backups, pair_names)) {
      times.insert(restore_node_directory(path, staging_directory_ / pair_name).trailer.time);
      if (is_database && times.size() > 1)
        throw std::runtime_error(
            "restoring a distributed database needs the files of one `holdfast backup --database`");
    }
  } else {
    const auto sources_by_pair = assign_archived_pairs(
        archive::list_archived_pairs(archive::Archive(flags_.archive_location)),
        flags_.archive_sources, pair_names);
    std::vector<archive::ArchivedPair> sources;
    std::ranges::copy(sources_by_pair | std::views::values, std::back_inserter(sources));
    for (const auto& [pair_name, source] : sources_by_pair) {
      const archive::RestoreTarget target =
          is_database ? archive::resolve_database_target(source, flags_.restore_target, sources)
                      : flags_.restore_target;
      restore_from_archive(source, target, sources, staging_directory_ / pair_name);
    }
  }
  write_private_file(staging_directory_ / kRequestFileName, format_request());
  if (is_database) write_private_file(staging_directory_ / kDatabaseFileName, flags_.database_name);
}

void ClusterRestore::install_data(const ClusterLayout& layout) const {
  for (const PairLayout& pair : layout.get_pairs()) {
    const fs::path& node_directory = pair.nodes.front().data_directory;
    if (!fs::exists(staging_directory_ / pair.name) || fs::exists(node_directory)) continue;
    fs::rename(staging_directory_ / pair.name, node_directory);
    sync_path(node_directory.parent_path());
    sync_path(staging_directory_);
  }
}

void ClusterRestore::finish_restore() const {
  // Pairs that have not joined their database still need it.
  if (!is_unfinished() ||
      (flags_.database_name.empty() && fs::exists(staging_directory_ / kDatabaseFileName)))
    return;
  fs::remove_all(staging_directory_);
  sync_path(staging_directory_.parent_path());
}

}  // namespace holdfast::cli
