#include "cli/backup_assignment.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "cli/backup_commands.h"

namespace holdfast::cli {

std::map<std::string, std::filesystem::path> assign_backups(
    const std::vector<std::string>& arguments, const std::vector<std::string>& pair_names) {
  constexpr const char* kHint = "name the pair of each with --restore PAIR=PATH";
  if (arguments.size() != pair_names.size()) {
    throw std::runtime_error(fmt::format("--restore names {} backups, but --pairs is {}",
                                         arguments.size(), pair_names.size()));
  }
  const auto is_pair_name = [&](const std::string& name) {
    return std::ranges::count(pair_names, name) > 0;
  };

  std::map<std::string, std::filesystem::path> paths_by_pair;
  std::vector<std::string> unmatched_paths;
  for (const std::string& argument : arguments) {
    const std::size_t separator_index = argument.find('=');
    std::string pair_name = argument.substr(0, separator_index);
    std::string path = argument;
    if (separator_index != std::string::npos && is_pair_name(pair_name)) {
      path = argument.substr(separator_index + 1);
    } else {
      // A pipe can be read only once.
      const bool is_pipe = path == "-" || std::filesystem::is_other(path);
      pair_name = is_pipe ? "" : read_backup_header(path).pair_name;
    }
    if (!is_pair_name(pair_name)) {
      unmatched_paths.push_back(path);
    } else if (const auto [entry, is_new] = paths_by_pair.emplace(pair_name, path); !is_new) {
      throw std::runtime_error(fmt::format("{} and {} are both backups for {}; {}",
                                           entry->second.string(), path, pair_name, kHint));
    }
  }
  if (unmatched_paths.size() > 1) {
    throw std::runtime_error(fmt::format("the backups {} match no pair of this cluster by name; {}",
                                         fmt::join(unmatched_paths, ", "), kHint));
  }
  for (const std::string& name : pair_names) {
    if (!paths_by_pair.contains(name)) paths_by_pair[name] = unmatched_paths.at(0);
  }
  return paths_by_pair;
}

}  // namespace holdfast::cli
