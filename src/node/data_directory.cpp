#include "node/data_directory.h"

#include <functional>
#include <string>

#include "failover/voter_store.h"
#include "replication/superseded_data.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;

bool is_voter_file(const std::string& name) { return parse_voter_file_name(name).has_value(); }

std::vector<fs::path> list_files(const fs::path& directory,
                                 const std::function<bool(const std::string&)>& is_selected) {
  if (!fs::exists(directory)) return {};
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.is_regular_file() && is_selected(entry.path().filename()))
      paths.push_back(entry.path());
  }
  return paths;
}

}  // namespace

std::vector<fs::path> list_voter_files(const fs::path& data_directory) {
  return list_files(data_directory, is_voter_file);
}

bool has_node_data(const fs::path& data_directory) {
  return !list_files(data_directory, std::not_fn(is_voter_file)).empty();
}

bool has_superseded_files(const fs::path& data_directory) {
  return !list_files(data_directory, is_superseded_file).empty();
}

}  // namespace holdfast
