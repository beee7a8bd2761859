#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "coordination/fleet_client.h"
#include "fleet/name_claim.h"

namespace holdfast {

// Keeps a node's claim (fleet/name_claim.h) in its data directory, and corrects a directory that
// contradicts it. The functions block, and use the disk only while the claim is unknown or changes.
class NameClaimFile {
 public:
  NameClaimFile(FleetClient& fleet, std::string node_name, std::filesystem::path data_directory);

  // Repeats the renames that the directory lacks, and retires the node from a pair that it had
  // left. `is_primary` tells whether the node serves its pair.
  void correct_directory(bool is_primary);
  // Stores the name that the last fetched directory gives to the node's data.
  void update_claim();
  // Call when the data directory is found empty.
  void forget_claim();

  // Returns the name that the node's data had last.
  [[nodiscard]] std::optional<std::string> get_pair_name() const;

 private:
  void read_files();
  // Both are false if the pair has no record.
  bool has_own_data(const std::string& pair_name);
  bool has_other_data(const std::string& pair_name);
  void rename_outdated_holder();
  void rename_deleted_pair();
  void retire_from_left_pair();
  void restore_own_name();
  void restore_own_name_time();
  bool has_later_record(const std::string& pair_name);
  void set_missing_name_time(bool is_primary);
  void set_name_time_from_record(const std::string& pair_name);
  void set_missing_holder_time();

  FleetClient& fleet_;
  std::string node_name_;
  std::filesystem::path data_directory_;
  std::optional<DataId> data_id_;  // From the copy of the record; see failover/record_file.h.
  std::optional<NameClaim> claim_;
};

}  // namespace holdfast
