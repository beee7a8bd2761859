#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "fleet/directory.h"

namespace holdfast {

// What a node has read of the fleet directory. A file keeps it, so that the primaries of a
// distributed database reach each other even if they start while etcd is down. The functions
// block, and only log a failure of the file.
class KnownDirectory {
 public:
  explicit KnownDirectory(const std::filesystem::path& data_directory);

  [[nodiscard]] const FleetDirectory& get_directory() const { return directory_; }
  // Returns whether `fetched` is new. Writes the file if the addresses of a pair have changed.
  bool merge_directory(const FleetDirectory& fetched);

 private:
  [[nodiscard]] std::map<PairId, std::vector<std::string>> list_addresses() const;

  std::filesystem::path path_;
  FleetDirectory directory_;
  FleetDirectory last_fetched_;
};

}  // namespace holdfast
