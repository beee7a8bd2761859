#include "node/known_directory.h"

#include <spdlog/spdlog.h>

#include "fleet/registration.h"
#include "io/text_file.h"

namespace holdfast {

// Any file in the data directory itself would count as data.
KnownDirectory::KnownDirectory(const std::filesystem::path& data_directory)
    : path_(data_directory / "cache" / "fleet-directory") {
  try {
    if (std::filesystem::exists(path_)) directory_ = parse_directory(read_text_file(path_));
  } catch (const std::runtime_error& error) {
    spdlog::warn("ignoring {}: {}", path_.string(), error.what());
  }
}

bool KnownDirectory::merge_directory(const FleetDirectory& fetched) {
  if (fetched == last_fetched_) return false;
  last_fetched_ = fetched;
  const auto previous_addresses = list_addresses();
  directory_ = merge_directories(directory_, fetched);
  if (list_addresses() == previous_addresses) return true;
  try {
    std::filesystem::create_directory(path_.parent_path());
    write_private_file(path_, format_directory(directory_));
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot write {}: {}", path_.string(), error.what());
  }
  return true;
}

std::map<PairId, std::vector<std::string>> KnownDirectory::list_addresses() const {
  std::map<PairId, std::vector<std::string>> addresses;
  for (const PairId pair_id : directory_.list_pairs())
    addresses[pair_id] = directory_.list_client_addresses(pair_id);
  return addresses;
}

}  // namespace holdfast
