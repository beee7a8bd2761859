#include "cli/backup_assignment.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <stdexcept>

#include "cli/backup_commands.h"

namespace holdfast::cli {
namespace {

// `read_pair_name` returns the name of the pair that a source was taken from.
// Precondition: `arguments` and `pair_names` have the same size.
std::map<std::string, std::string> assign_sources(
    const std::vector<std::string>& arguments, const std::vector<std::string>& pair_names,
    const std::function<std::string(const std::string&)>& read_pair_name,
    std::string_view option_syntax) {
  const std::string hint = fmt::format("name the pair of each with {}", option_syntax);
  const auto is_pair_name = [&](const std::string& name) {
    return std::ranges::count(pair_names, name) > 0;
  };

  std::map<std::string, std::string> sources_by_pair;
  std::vector<std::string> unmatched_sources;
  for (const std::string& argument : arguments) {
    const std::size_t separator_index = argument.find('=');
    std::string pair_name = argument.substr(0, separator_index);
    std::string source = argument;
    if (separator_index != std::string::npos && is_pair_name(pair_name)) {
      source = argument.substr(separator_index + 1);
    } else {
      pair_name = read_pair_name(source);
    }
    if (!is_pair_name(pair_name)) {
      unmatched_sources.push_back(source);
    } else if (const auto [entry, is_new] = sources_by_pair.emplace(pair_name, source); !is_new) {
      throw std::runtime_error(fmt::format("{} and {} are both backups for {}; {}", entry->second,
                                           source, pair_name, hint));
    }
  }
  if (unmatched_sources.size() > 1) {
    throw std::runtime_error(fmt::format("the backups {} match no pair of this cluster by name; {}",
                                         fmt::join(unmatched_sources, ", "), hint));
  }
  for (const std::string& name : pair_names) {
    if (!sources_by_pair.contains(name)) sources_by_pair[name] = unmatched_sources.at(0);
  }
  return sources_by_pair;
}

}  // namespace

std::map<std::string, std::filesystem::path> assign_backups(
    const std::vector<std::string>& arguments, const std::vector<std::string>& pair_names) {
  if (arguments.size() != pair_names.size()) {
    throw std::runtime_error(fmt::format("--restore names {} backups, but --pairs is {}",
                                         arguments.size(), pair_names.size()));
  }
  const auto read_pair_name = [](const std::string& path) {
    // A pipe can be read only once.
    const bool is_pipe = path == "-" || std::filesystem::is_other(path);
    return is_pipe ? "" : read_backup_header(path).pair_name;
  };
  const auto paths = assign_sources(arguments, pair_names, read_pair_name, "--restore PAIR=PATH");
  return {paths.begin(), paths.end()};
}

std::map<std::string, archive::ArchivedPair> assign_archived_pairs(
    const std::vector<archive::ArchivedPair>& archived_pairs, std::vector<std::string> arguments,
    const std::vector<std::string>& pair_names) {
  if (archived_pairs.empty()) throw std::runtime_error("the archive holds no pair");
  if (arguments.empty()) {
    std::ranges::transform(archived_pairs, std::back_inserter(arguments),
                           &archive::ArchivedPair::format_id);
  }
  if (arguments.size() != pair_names.size()) {
    throw std::runtime_error(fmt::format(
        "{} archived pairs are selected, but --pairs is {}; pass one --source for each pair",
        arguments.size(), pair_names.size()));
  }
  const auto read_pair_name = [&](const std::string& source) {
    return archive::select_archived_pair(archived_pairs, source).name;
  };
  std::map<std::string, archive::ArchivedPair> sources_by_pair;
  for (const auto& [pair_name, source] :
       assign_sources(arguments, pair_names, read_pair_name, "--source PAIR=SOURCE")) {
    sources_by_pair[pair_name] = archive::select_archived_pair(archived_pairs, source);
  }
  return sources_by_pair;
}

}  // namespace holdfast::cli
