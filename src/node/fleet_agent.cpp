#include "node/fleet_agent.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "failover/recovery.h"
#include "io/system_random.h"
#include "node/log_survey.h"
#include "replication/superseded_data.h"

namespace holdfast {
namespace {

constexpr Duration kStepInterval = std::chrono::seconds(1);
// A node that hears exactly the peers that it expects has little reason to read the directory.
constexpr int kStepsPerIdleRefresh = 10;
constexpr std::size_t kMaxPoolAddressCount = 3;
// After a rename, a member waits this long for its partner. The usual delay is below 3 s.
constexpr Duration kRenameTimeout = std::chrono::seconds(4);

// Another process has registered under this node's name.
class NameTakenError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A forced promotion gives up the commits that its log lacks, and may roll back its last ones.
bool may_have_abandoned_commits(const LogDescription& log, const LogDescription& primary_log,
                                Epoch forced_epoch) {
  return log.has_diverged_commits(primary_log) || is_superseded(log, primary_log, forced_epoch) ||
         (log.end_position.epoch < forced_epoch && log.last_commit_lsn > log.published_lsn);
}

bool has_superseded_files(const std::filesystem::path& data_directory) {
  return std::ranges::any_of(
      std::filesystem::directory_iterator(data_directory),
      [](const auto& entry) { return is_superseded_file(entry.path().filename().string()); });
}

// A node that is short of space would resign again, and refuse writes until then.
bool has_enough_space(const nlohmann::json& disk, std::uint64_t own_available_size) {
  const auto reserve_size = disk.value("reserve_size", std::uint64_t{});
  return disk.value("available_size", std::uint64_t{}) >=
         std::min(3 * reserve_size, own_available_size);
}

bool is_member(const std::optional<VersionedConfiguration>& record, const std::string& node_name) {
  return record && record->configuration.has_member(node_name);
}

Assignment make_assignment(const FleetDirectory& directory, const DirectoryNode& self) {
  if (self.state != NodeState::kAssigned) return {.is_retired = self.state == NodeState::kRetired};
  Assignment assignment{.pair_name = self.pair_name};
  for (const DirectoryNode& node : directory.list_pair_nodes(self.pair_name)) {
    if (node.name != self.name) assignment.peers.push_back({node.name, node.peer_address});
  }
  return assignment;
}

std::vector<std::string> list_pool_addresses(const FleetDirectory& directory,
                                             const std::string& pair_name) {
  std::vector<std::string> addresses;
  for (const DirectoryNode& node : list_candidates(directory, pair_name, std::nullopt)) {
    if (node.state == NodeState::kUnassigned && addresses.size() < kMaxPoolAddressCount) {
      addresses.push_back(node.peer_address);
    }
  }
  return addresses;
}

}  // namespace

bool has_node_data(const std::filesystem::path& data_directory) {
  return std::filesystem::exists(data_directory) &&
         std::ranges::any_of(std::filesystem::directory_iterator(data_directory),
                             [](const auto& entry) { return entry.is_regular_file(); });
}

FleetAgent::FleetAgent(FleetAgentOptions options, FleetAgentHandlers handlers)
    : options_(std::move(options)),
      handlers_(std::move(handlers)),
      fleet_(options_.etcd, FleetClient::kDefaultTimeout, options_.tls_directory) {}

void FleetAgent::set_report(ReplicaReport report) {
  const std::scoped_lock lock(report_mutex_);
  report_ = std::move(report);
}

void FleetAgent::set_stored_log(StoredLog stored_log) {
  const std::scoped_lock lock(report_mutex_);
  stored_log_ = std::move(stored_log);
  if (data_pair_name_.empty() && !stored_log_.log.restore_point) {
    data_pair_name_ = stored_log_.pair_name;
  }
}

std::string FleetAgent::get_data_pair_name() {
  const std::scoped_lock lock(report_mutex_);
  return data_pair_name_;
}

void FleetAgent::update_name_claim() {
  name_claim_.update_claim();
  const std::scoped_lock lock(report_mutex_);
  data_pair_name_ = name_claim_.get_pair_name().value_or(data_pair_name_);
}

Duration FleetAgent::run_step() {
  std::optional<ReplicaReport> report;
  {
    const std::scoped_lock lock(report_mutex_);
    report.swap(report_);
  }
  is_primary_ = report && report->role == Role::kPrimary;
  try {
    if (!is_registered_) register_self();
    ++steps_since_refresh_;
    if (is_refresh_due(report)) follow_directory();
    if (report && report->view.pair_name == assignment_->pair_name) {
      if (report->role == Role::kPrimary) repair_pair(report->view);
      if (report->is_in_sync) check_resignation(*report);
      if (report->role == Role::kSpare) continue_after_rename(*report);
      update_name_claim();
    }
  } catch (const NameTakenError& error) {
    handlers_.on_fatal_error(error.what());
  } catch (const EtcdUnavailableError& error) {
    spdlog::debug("{}", error.what());
  } catch (const std::exception& error) {
    if (!is_registered_) {
      handlers_.on_fatal_error(error.what());
    } else if (std::exchange(last_warning_, error.what()) != error.what()) {
      spdlog::warn("{}", error.what());
    }
  }
  step_time_ = std::chrono::steady_clock::now();
  // A node that has just started is likely to get its pair soon.
  const bool has_pair = assignment_ && !assignment_->pair_name.empty();
  step_interval_ = has_pair ? kStepInterval : std::min(2 * step_interval_, kStepInterval);
  return step_interval_;
}

void FleetAgent::register_self() {
  fleet_.update_directory([&](FleetDirectory& directory) {
    check_name_is_unused();
    register_node(directory, options_.registration, has_node_data(options_.data_directory));
  });
  is_registered_ = true;
}

// A node may move to another address, but not while a process answers at the old one.
void FleetAgent::check_name_is_unused() {
  const auto& nodes = fleet_.get_directory().nodes;
  const auto entry = nodes.find(get_name());
  if (entry == nodes.end()) return;
  const DirectoryNode& node = entry->second;
  if (node.status_address != options_.registration.status_address &&
      !fleet_.list_live_nodes({node}).empty()) {
    throw std::runtime_error(
        fmt::format("a node named \"{}\" is already running at {}; give this one another name",
                    node.name, node.status_address));
  }
}

bool FleetAgent::is_refresh_due(const std::optional<ReplicaReport>& report) const {
  if (!assignment_ || assignment_->pair_name.empty()) return true;
  if (steps_since_refresh_ >= kStepsPerIdleRefresh) return true;
  // A node that was paused may have been replaced.
  if (std::chrono::steady_clock::now() - step_time_ > 2 * kStepInterval) return true;
  const auto is_silent = [](const auto& entry) { return entry.second >= kStepInterval; };
  return report && (report->has_unknown_peer || report->has_lost_record ||
                    std::ranges::any_of(report->view.silences_by_peer, is_silent));
}

void FleetAgent::follow_directory() {
  const auto& nodes = fleet_.fetch_directory().nodes;
  steps_since_refresh_ = 0;
  const auto entry = nodes.find(get_name());
  const bool is_listed = entry != nodes.end();
  if (is_listed && entry->second.peer_address != options_.registration.peer_address) {
    throw NameTakenError(
        fmt::format("another node has registered as \"{}\" at {}; give this one another name",
                    get_name(), entry->second.peer_address));
  }
  if (!is_listed || entry->second.state == NodeState::kRetired) {
    // A primary with an older directory may have admitted this node just after it was replaced.
    std::string pair_name = assignment_ ? assignment_->pair_name : "";
    if (is_listed) pair_name = entry->second.pair_name;
    if (!pair_name.empty() && is_member(fleet_.fetch_record(pair_name), get_name())) {
      fleet_.update_directory([&](FleetDirectory& directory) {
        reinstate_node(directory, options_.registration, pair_name);
      });
    } else if (!is_listed || !has_node_data(options_.data_directory)) {
      register_self();
    }
  } else if (entry->second.state == NodeState::kUnassigned &&
             has_node_data(options_.data_directory)) {
    // A directory from a snapshot has returned the node to the pool.
    register_self();
  }
  if (fleet_.get_directory().get_node(get_name()).state == NodeState::kUnassigned) {
    name_claim_.forget_claim();
  }
  name_claim_.correct_directory(is_primary_);
  update_name_claim();
  const FleetDirectory& directory = fleet_.get_directory();
  const bool is_data_redundant =
      directory.get_node(get_name()).state == NodeState::kRetired && check_stored_log();
  Assignment assignment = make_assignment(directory, directory.get_node(get_name()));
  assignment.is_data_redundant = is_data_redundant;
  if (!assignment.pair_name.empty() &&
      (!assignment_ || assignment_->pair_name != assignment.pair_name)) {
    survey_other_nodes(assignment.pair_name);
  }
  if (std::exchange(assignment_, assignment) != assignment) handlers_.on_assignment(assignment);
  if (!assignment.pair_name.empty()) {
    handlers_.on_pool_addresses(list_pool_addresses(fleet_.get_directory(), assignment.pair_name));
  }
}

// Returns whether two members of this retired node's former pair have all of its commits. The node
// returns to a pair that lacks them, which then waits for an operator.
bool FleetAgent::check_stored_log() {
  StoredLog stored = [&] {
    const std::scoped_lock lock(report_mutex_);
    return stored_log_;
  }();
  if (stored.log.is_newly_restored()) forget_former_pair(fleet_, get_name(), stored.log.data_id);
  // The checkpoint may precede a rename.
  stored.pair_name = name_claim_.get_pair_name().value_or(stored.pair_name);
  const FleetDirectory& directory = fleet_.get_directory();
  if (!directory.pairs.contains(stored.pair_name)) return false;
  const std::optional<VersionedConfiguration> versioned = fleet_.fetch_record(stored.pair_name);
  if (!versioned || versioned->configuration.data_id != stored.log.data_id) return false;
  const Configuration& record = versioned->configuration;
  bool is_needed = is_record_outdated(record, stored.log);
  if (const auto entry = directory.nodes.find(record.primary.node_name);
      entry != directory.nodes.end()) {
    if (const NodeLog primary = fetch_node_log(fleet_, entry->second); primary.is_primary) {
      const auto bypassed_commit = find_bypassed_commit(stored.log, get_name(), primary.log);
      is_needed = has_commits_beyond(stored.log, primary.log, record) ||
                  (bypassed_commit && is_binding(*bypassed_commit, record));
      if (!is_needed) {
        return record.standby &&
               !may_have_abandoned_commits(stored.log, primary.log, record.forced_epoch) &&
               !has_superseded_files(options_.data_directory);
      }
    }
  }
  if (is_needed) {
    spdlog::warn(
        "returning to pair {}, whose record or primary is older than this node's log at {}",
        stored.pair_name, format_position(stored.log.end_position));
    fleet_.update_directory([&](FleetDirectory& changed_directory) {
      reinstate_node(changed_directory, options_.registration, stored.pair_name);
    });
  }
  return false;
}

// A member that is about to start may recover the pair, and must know of every later commit.
void FleetAgent::survey_other_nodes(const std::string& pair_name) {
  const std::optional<VersionedConfiguration> record = fleet_.fetch_record(pair_name);
  if (!is_member(record, get_name())) return;
  std::vector<WitnessedCommit> commits;
  for (const NodeLog& other : survey_logs(fleet_)) {
    if (other.log.data_id != record->configuration.data_id) continue;
    WitnessedCommit commit = get_last_commit(other.log, other.node.name);
    commits.push_back(commit);
    // A later epoch counts even without a commit, because its primary may still be serving.
    if (other.log.end_position.epoch > record->configuration.epoch) {
      commit.position = other.log.history.epoch_starts.back();
      commits.push_back(commit);
    }
  }
  handlers_.on_witnessed_commits(std::move(commits));
}

// A rename restarts both members, and a restarted member waits for its partner, because its disk
// may be old. This process has held its disk since it was a member, so its log has every commit.
void FleetAgent::continue_after_rename(const ReplicaReport& report) {
  const PairView& view = report.view;
  if (report.former_incarnations.empty() || report.log.condition != DataCondition::kIntact ||
      !view.standby_name || (view.primary_name != get_name() && view.standby_name != get_name())) {
    return;
  }
  const std::string partner_name =
      view.primary_name == get_name() ? *view.standby_name : *view.primary_name;
  const auto silence = view.silences_by_peer.find(partner_name);
  if (silence == view.silences_by_peer.end() || silence->second < kRenameTimeout) return;
  const std::optional<VersionedConfiguration> versioned = fleet_.fetch_record(view.pair_name);
  if (!versioned) return;
  const Configuration& record = versioned->configuration;
  const auto self = std::ranges::find_if(report.former_incarnations, [&](const Member& member) {
    return member == record.primary || member == record.standby;
  });
  const Position end_position = report.log.end_position;
  if (self == report.former_incarnations.end() || !record.standby ||
      end_position.epoch != record.start_position.epoch || end_position < record.start_position) {
    return;
  }
  spdlog::warn("continuing without node {}, which has not followed the rename", partner_name);
  Configuration next = make_solo_configuration(record, {get_name(), Incarnation{}, self->resources},
                                               end_position, end_position.lsn);
  SystemRandom random;
  next.epoch = choose_unused_epoch(record, random);
  next.write_time = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  set_published_epoch(next, record, report.log);
  fleet_.write_record(view.pair_name, versioned->revision, next);
}

void FleetAgent::repair_pair(const PairView& view) {
  const auto select_due_repair = [&](const FleetDirectory& directory) {
    return select_repair(directory, view, options_.replacement_delay);
  };
  const std::optional<Repair> repair = select_due_repair(fleet_.get_directory());
  if (!repair) return;
  const NodeNames live_nodes = select_least_failed_nodes(
      fleet_.list_live_nodes(
          list_candidates(fleet_.fetch_directory(), view.pair_name, repair->node_to_retire)),
      retirement_counts_);
  if (repair->needs_node && live_nodes.empty()) {
    throw std::runtime_error(fmt::format(
        "pair {} needs another node, but the pool has no running node on a suitable machine",
        view.pair_name));
  }
  // The view may be a second old, or that of a deposed primary.
  const std::optional<VersionedConfiguration> record = fleet_.fetch_record(view.pair_name);
  if (!record || record->configuration.primary.node_name != get_name() ||
      (repair->node_to_retire && is_member(record, *repair->node_to_retire))) {
    return;
  }
  fleet_.update_directory([&](FleetDirectory& directory) {
    if (select_due_repair(directory) == repair) {
      apply_repair(directory, view.pair_name, *repair, live_nodes);
    }
  });
  if (repair->needs_node && repair->node_to_retire) ++retirement_counts_[*repair->node_to_retire];
  last_warning_.clear();
  follow_directory();
}

void FleetAgent::check_resignation(const ReplicaReport& report) {
  const auto is_ready = [&](const nlohmann::json& status) {
    return status.is_object() && status.at("pair") == report.view.pair_name &&
           status.at("epoch") == report.epoch && status.at("ready") == true &&
           has_enough_space(status.at("disk"), report.available_disk_size);
  };
  const auto nodes = list_preferred_members(fleet_.get_directory(), report.view, get_name());
  if (nodes.empty()) return;
  std::vector<std::string> names;
  for (const nlohmann::json& status : fleet_.fetch_statuses(nodes)) {
    if (is_ready(status)) names.push_back(status.at("name"));
  }
  if (!names.empty()) handlers_.on_resignation_due(report.epoch, std::move(names));
}

}  // namespace holdfast
