#include "node/name_claim_file.h"

#include <spdlog/spdlog.h>

#include "failover/record_file.h"
#include "fleet/placement.h"
#include "io/text_file.h"

namespace holdfast {
namespace {

constexpr const char* kFileName = "name";
constexpr std::chrono::microseconds kEarliestNameTime{1};

std::string read_optional_file(const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? read_text_file(path) : "";
}

}  // namespace

NameClaimFile::NameClaimFile(FleetClient& fleet, std::string node_name,
                             std::filesystem::path data_directory)
    : fleet_(fleet), node_name_(std::move(node_name)), data_directory_(std::move(data_directory)) {}

void NameClaimFile::read_files() try {
  if (data_id_) return;
  const auto record = parse_record_file(read_optional_file(data_directory_ / kRecordFileName));
  if (!record) return;
  claim_ = parse_name_claim(read_optional_file(data_directory_ / kFileName));
  data_id_ = record->data_id;
} catch (const std::runtime_error& error) {
  // The replica reports a failing disk, and must be started for that.
  spdlog::debug("{}", error.what());
}

void NameClaimFile::forget_claim() {
  data_id_.reset();
  claim_.reset();
}

std::optional<std::string> NameClaimFile::get_pair_name() const {
  return claim_ ? std::optional(claim_->pair_name) : std::nullopt;
}

bool NameClaimFile::has_own_data(const std::string& pair_name) {
  const std::optional<VersionedConfiguration> record = fleet_.fetch_record(pair_name);
  return record && record->configuration.data_id == data_id_;
}

bool NameClaimFile::has_other_data(const std::string& pair_name) {
  const std::optional<VersionedConfiguration> record = fleet_.fetch_record(pair_name);
  return record && record->configuration.data_id != data_id_;
}

// Each step decides again inside the update. A record changes its key only together with the
// directory, so that also validates the records that it has read.
void NameClaimFile::correct_directory(bool is_primary) {
  read_files();
  set_missing_name_time(is_primary);
  if (!claim_) return;
  set_missing_holder_time();
  // Other nodes make their corrections at the same time.
  for (std::int64_t revision = -1; revision != fleet_.get_directory_revision();) {
    revision = fleet_.get_directory_revision();
    rename_deleted_pair();
    rename_outdated_holder();
    retire_from_left_pair();
    restore_own_name();
    restore_own_name_time();
  }
}

// The file is read first, so only an etcd that has lost a write can have an earlier epoch.
bool NameClaimFile::has_later_record(const std::string& pair_name) {
  std::optional<Configuration> copy;
  try {
    copy = parse_record_file(read_optional_file(data_directory_ / kRecordFileName));
  } catch (const std::runtime_error& error) {
    spdlog::debug("{}", error.what());
  }
  const std::optional<VersionedConfiguration> record = fleet_.fetch_record(pair_name);
  return copy && record && record->configuration.data_id == copy->data_id &&
         record->configuration.epoch < copy->epoch;
}

// An earlier release has written the directory. In a snapshot from before this node's last epoch,
// the names precede the claims. Otherwise the present name counts as the latest, because that
// release may have renamed the pair; only a primary can be sure that it is not such a snapshot.
void NameClaimFile::set_missing_name_time(bool is_primary) {
  const std::string pair_name = fleet_.get_directory().get_node(node_name_).pair_name;
  if (!data_id_ || !lacks_name_time(fleet_.get_directory(), pair_name)) return;
  if (has_later_record(pair_name)) {
    fleet_.update_directory([&](FleetDirectory& directory) {
      for (const std::string& name : {pair_name, get_pair_name().value_or(pair_name)}) {
        if (lacks_name_time(directory, name))
          directory.pairs.at(name).name_time = kEarliestNameTime;
      }
    });
    return;
  }
  if (!claim_) return set_name_time_from_record(pair_name);
  if (!is_primary) return;
  const auto time = std::max(get_unix_time(), claim_->name_time + std::chrono::microseconds(1));
  fleet_.update_directory([&](FleetDirectory& directory) {
    if (lacks_name_time(directory, pair_name) && has_own_data(pair_name)) {
      set_name_time(directory, pair_name, time);
    }
  });
}

// A node without a claim has only run an earlier release, which may have deleted the pair after a
// snapshot. The name is certain only until the record's write_time, which a recovery will advance.
void NameClaimFile::set_name_time_from_record(const std::string& pair_name) {
  fleet_.update_directory([&](FleetDirectory& directory) {
    const std::optional<VersionedConfiguration> record = fleet_.fetch_record(pair_name);
    if (lacks_name_time(directory, pair_name) && record &&
        record->configuration.data_id == data_id_) {
      // write_time is rounded down.
      directory.pairs.at(pair_name).name_time =
          record->configuration.write_time.time_since_epoch() + std::chrono::seconds(1);
    }
  });
}

// A snapshot of an earlier release may lack this node's pair, and give its name to the predecessor.
// A deleted pair's claim is no evidence, because 0.1.0 drops the counts of a current directory. A
// node that was down at that deletion has an unchanged claim, which precedes the holder's record.
void NameClaimFile::set_missing_holder_time() {
  const auto is_due = [&](const FleetDirectory& directory) {
    return !claim_->is_deleted && lacks_name_time(directory, claim_->pair_name) &&
           lacks_release(directory, *claim_);
  };
  if (!is_due(fleet_.get_directory())) return;
  fleet_.update_directory([&](FleetDirectory& directory) {
    if (!is_due(directory) || !has_other_data(claim_->pair_name)) return;
    const std::optional<VersionedConfiguration> record = fleet_.fetch_record(claim_->pair_name);
    if (record && record->configuration.write_time.time_since_epoch() < claim_->name_time) {
      directory.pairs.at(claim_->pair_name).name_time = kEarliestNameTime;
    }
  });
}

void NameClaimFile::rename_deleted_pair() {
  const std::string pair_name = fleet_.get_directory().get_node(node_name_).pair_name;
  if (!is_deleted_under_later_name(fleet_.get_directory(), pair_name, *claim_)) return;
  const RecordMove move{pair_name, make_outdated_name(fleet_.get_directory(), pair_name)};
  const auto rename_own_pair = [&](FleetDirectory& directory) {
    if (!is_deleted_under_later_name(directory, pair_name, *claim_) || !has_own_data(pair_name))
      return;
    spdlog::warn("renaming pair {} to {}, because it was deleted before etcd was restored",
                 pair_name, move.new_name);
    rename_pair(directory, pair_name, move.new_name);
    // This claim must not count as later again, but those from an undo of the deletion must.
    directory.pairs.at(move.new_name).name_time = claim_->name_time;
  };
  fleet_.update_directory(rename_own_pair, move);
}

void NameClaimFile::rename_outdated_holder() {
  if (!has_outdated_holder(fleet_.get_directory(), *claim_)) return;
  const RecordMove move{claim_->pair_name,
                        make_outdated_name(fleet_.get_directory(), claim_->pair_name)};
  const auto rename_holder = [&](FleetDirectory& directory) {
    if (!has_outdated_holder(directory, *claim_) ||
        (!claim_->is_deleted && !has_other_data(move.pair_name))) {
      return;
    }
    spdlog::warn("renaming pair {} to {}, because it had lost that name before etcd was restored",
                 move.pair_name, move.new_name);
    rename_pair(directory, move.pair_name, move.new_name);
  };
  fleet_.update_directory(rename_holder, move);
}

void NameClaimFile::retire_from_left_pair() {
  const auto is_in_other_pair = [&](const DirectoryNode& node) {
    return node.state == NodeState::kAssigned && node.pair_name != claim_->pair_name;
  };
  if (!is_in_other_pair(fleet_.get_directory().get_node(node_name_))) return;
  fleet_.update_directory([&](FleetDirectory& directory) {
    const DirectoryNode node = directory.get_node(node_name_);
    if (!is_in_other_pair(node) || !has_other_data(node.pair_name)) return;
    spdlog::warn("leaving pair {}, because this node has the data of pair {}", node.pair_name,
                 claim_->pair_name);
    directory.nodes[node_name_] = {static_cast<const NodeRegistration&>(node), NodeState::kRetired};
  });
}

void NameClaimFile::restore_own_name() {
  const RecordMove move{fleet_.get_directory().get_node(node_name_).pair_name, claim_->pair_name};
  const auto is_due = [&](const FleetDirectory& directory) {
    return directory.get_node(node_name_).pair_name == move.pair_name &&
           can_restore_name(directory, move.pair_name, *claim_);
  };
  if (!is_due(fleet_.get_directory())) return;
  const auto rename_own_pair = [&](FleetDirectory& directory) {
    if (!is_due(directory) || has_other_data(move.pair_name)) return;
    spdlog::warn("renaming pair {} to {}, because etcd has lost that change", move.pair_name,
                 move.new_name);
    restore_name(directory, move.pair_name, *claim_);
  };
  fleet_.update_directory(rename_own_pair, move);
}

// Otherwise a node that has missed the reversal of a rename or deletion would repeat that change.
void NameClaimFile::restore_own_name_time() {
  const auto is_due = [&](const FleetDirectory& directory) {
    return has_outdated_name_time(directory, directory.get_node(node_name_).pair_name, *claim_);
  };
  if (!is_due(fleet_.get_directory())) return;
  fleet_.update_directory([&](FleetDirectory& directory) {
    if (is_due(directory) && !has_other_data(claim_->pair_name)) {
      restore_name_time(directory, *claim_);
    }
  });
}

void NameClaimFile::update_claim() {
  const DirectoryNode node = fleet_.get_directory().get_node(node_name_);
  if (node.state == NodeState::kUnassigned) return;
  read_files();
  const FleetDirectory& directory = fleet_.get_directory();
  // correct_directory() still needs the stored claim.
  const bool is_correction_due =
      claim_ && (can_restore_name(directory, node.pair_name, *claim_) ||
                 has_outdated_name_time(directory, node.pair_name, *claim_));
  if (!data_id_ || is_correction_due) return;
  const std::optional<NameClaim> claim = update_name_claim(directory, node, claim_);
  if (claim == claim_ || (!claim->is_deleted && !has_own_data(claim->pair_name))) return;
  try {
    write_private_file(data_directory_ / kFileName, format_name_claim(*claim));
    claim_ = claim;
  } catch (const std::runtime_error& error) {
    // A full disk must not keep the node out of its pair. The next call tries again.
    spdlog::debug("{}", error.what());
  }
}

}  // namespace holdfast
