#include "node/fleet_agent.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "coordination/directory_records.h"
#include "node/data_directory.h"
#include "node/etcd_witness.h"
#include "node/log_survey.h"
#include "node/record_migration.h"

namespace holdfast {
namespace {

constexpr Duration kMaxStepInterval = std::chrono::seconds(1);
constexpr Duration kMaxRefreshInterval = std::chrono::seconds(5);
// A primary that has reserved a node adds it to the record within this time, unless it has failed.
constexpr Duration kReservationTimeout = std::chrono::seconds(10);

// The node's options contradict the fleet, so it must not run.
class RegistrationError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// What one of two processes with the same node name does for its pair.
struct NamesakeState {
  // A clone learns of a later record as soon as the original does, or sooner. So an epoch counts
  // first only if the pair has accepted the process in it.
  [[nodiscard]] auto get_rank() const {
    const bool is_accepted = is_member || has_volatile_state || is_continuous;
    return std::tuple(is_accepted ? epoch : Epoch{}, epoch, is_member, has_volatile_state,
                      is_continuous);
  }

  Epoch epoch{};
  bool is_member = false;
  bool has_volatile_state = false;
  bool is_continuous = false;
};

}  // namespace

FleetAgent::FleetAgent(FleetAgentOptions options, FleetAgentHandlers handlers)
    : options_(std::move(options)), handlers_(std::move(handlers)) {}

void FleetAgent::set_input(AgentInput input) {
  const std::scoped_lock lock(input_mutex_);
  input_ = std::move(input);
}

Duration FleetAgent::run_step() {
  if (!std::exchange(has_reported_directory_, true))
    handlers_.on_directory(known_directory_.get_directory());
  const std::optional<AgentInput> input = [&] {
    const std::scoped_lock lock(input_mutex_);
    return input_;
  }();
  if (!input) return kMaxStepInterval;

  const bool is_refreshing = is_refresh_due(*input);
  // This step repeats every action that the node still has.
  if (is_refreshing) actions_without_etcd_.clear();
  // A recovery may be waiting for the witnesses, and an update of the directory can take seconds.
  if (input->replica && (is_refreshing || !input->replica->status.has_volatile_state))
    consult_witnesses(*input->replica);
  const auto count_retired_nodes = [this] {
    return std::ranges::count(std::views::values(fleet_.get_directory().nodes), NodeState::kRetired,
                              &DirectoryNode::state);
  };
  const auto retired_count = count_retired_nodes();
  if (is_refreshing && run_action("registration", [&] { update_entries(*input); })) {
    refresh_time_ = Clock::now();
    witnessed_lsn_.reset();
    if (input->replica && count_retired_nodes() > retired_count) consult_witnesses(*input->replica);
  }
  // Without etcd, the directory that was fetched last still serves.
  if (fleet_.get_directory().nodes.contains(get_name())) {
    run_action("directory", [&] { follow_directory(*input); });
    if (input->replica) maintain_pair(*input->replica);
  }
  is_etcd_available_ = actions_without_etcd_.empty();

  // A node that has just started is likely to get its pair soon.
  step_interval_ = std::min({2 * step_interval_, kMaxStepInterval, options_.progress_interval});
  return step_interval_;
}

// Every write of the directory makes each reader transfer it again. So only a primary publishes a
// change at once, and only a node that waits for a pair reads often.
bool FleetAgent::is_refresh_due(const AgentInput& input) const {
  const auto age = Clock::now() - refresh_time_;
  if (age >= kMaxRefreshInterval || input.databases != reported_databases_) return true;
  if (!input.replica) return !options_.registration.is_dedicated_arbiter && age >= step_interval_;
  const ReplicaStatus& status = input.replica->status;
  if (status.role != Role::kPrimary) return false;
  FleetDirectory directory = fleet_.get_directory();
  publish_record(directory, input.replica->record);
  return directory != fleet_.get_directory() ||
         select_repair(directory, input.replica->view, options_.replacement_delay).has_value();
}

// Returns whether `action` succeeded. Logs each failure once.
bool FleetAgent::run_action(std::string_view name, const std::function<void()>& action) {
  actions_without_etcd_.erase(name);
  try {
    action();
    last_warnings_by_action_.erase(name);
    return true;
  } catch (const RegistrationError& error) {
    handlers_.on_fatal_error(error.what());
  } catch (const EtcdUnavailableError& error) {
    actions_without_etcd_.insert(name);
    spdlog::debug("{}", error.what());
  } catch (const std::exception& error) {
    if (std::exchange(last_warnings_by_action_[name], error.what()) != error.what()) {
      spdlog::warn("{}", error.what());
    }
  }
  return false;
}

void FleetAgent::consult_witnesses(const ReplicaReport& report) {
  const Configuration& record = report.record;
  WitnessReport witnesses{record.pair_id};
  run_action("etcd witness", [&] {
    if (const auto witness = fetch_witness(fleet_.get_etcd(), record.pair_id)) {
      witnesses.record = witness->record;
      witnesses.commits.push_back(witness->last_commit);
    }
    if (fleet_.get_directory().nodes.empty()) fleet_.fetch_directory();
  });
  run_action("retired witnesses", [&] {
    if (!record.has_member(get_name())) return;
    std::ranges::move(survey_retired_nodes(fleet_, record), std::back_inserter(witnesses.commits));
  });
  handlers_.on_witness_report(std::move(witnesses));
}

void FleetAgent::store_progress(const ReplicaReport& report) {
  const LogDescription& log = report.status.log;
  if (witnessed_record_id_ == report.record.get_id() &&
      (witnessed_lsn_ == log.published_lsn ||
       Clock::now() - witness_time_ < options_.progress_interval)) {
    return;
  }
  update_witness(fleet_.get_etcd(), report.record, log);
  witnessed_record_id_ = report.record.get_id();
  witnessed_lsn_ = log.published_lsn;
  witness_time_ = Clock::now();
}

void FleetAgent::maintain_pair(const ReplicaReport& report) {
  const ReplicaStatus& status = report.status;
  if (status.role == Role::kPrimary) {
    run_action("witness update", [&] { store_progress(report); });
    // A later entry shows that the report is outdated.
    const DirectoryPair* pair = fleet_.get_directory().find_pair(report.record.pair_id);
    if (pair == nullptr || pair->record_id > get_directory_rank(report.record)) return;
    run_action("superseded entries", [&] { maintainer_.erase_superseded_entries(report.record); });
    run_action("data nodes", [&] { maintainer_.repair_data_nodes(report.view); });
    run_action("arbiters", [&] { maintainer_.repair_arbiters(report.view); });
  }
  if (!status.is_in_sync) return;
  run_action("resignation", [&] {
    std::vector<std::string> names = maintainer_.list_successors(report, get_name());
    if (!names.empty()) handlers_.on_resignation_due(status.epoch, std::move(names));
  });
}

// An arbiter only corrects an entry. If it added one, a pair whose data nodes and directory were
// erased would claim its name again.
void FleetAgent::update_entries(const AgentInput& input) {
  fleet_.update_directory([&](FleetDirectory& directory) {
    for (const Configuration& record : input.records) {
      if (record.is_deleted || record.has_data_node(get_name()) ||
          directory.pairs.contains(record.pair_id)) {
        publish_record(directory, record);
      }
    }
    register_self(directory, input);
    for (const auto& [name, database] : input.databases) {
      // A joining pair has no shard map yet.
      if (!database.pair_ids.empty()) publish_database(directory, name, database);
    }
  });
}

// A node may move to another address, but not while a process answers at the old one. If that is a
// clone which registered first, the process that does more for the pair keeps the name.
void FleetAgent::check_namesake(const DirectoryNode& namesake, const AgentInput& input) {
  const nlohmann::json other =
      fleet_.fetch_statuses({namesake}, FleetClient::kLivenessTimeout).front();
  if (other.is_null()) return;
  const ReplicaStatus own = input.replica ? input.replica->status : ReplicaStatus{};
  const NamesakeState own_state{.epoch = own.epoch,
                                .is_member = own.role != Role::kSpare,
                                .has_volatile_state = own.has_volatile_state,
                                .is_continuous = input.is_continuous && !input.records.empty()};
  const NamesakeState other_state{
      .epoch = other.at("epoch").get<Epoch>(),
      .is_member = other.at("role") == "primary" || other.at("role") == "standby",
      .has_volatile_state = other.at("has_volatile_state") == true,
      .is_continuous = other.value("continuous", true)};
  if (own_state.get_rank() > other_state.get_rank()) return;
  throw RegistrationError(
      fmt::format("a node named \"{}\" is already running at {}; give this one another name",
                  namesake.name, namesake.status_address));
}

void FleetAgent::register_self(FleetDirectory& directory, const AgentInput& input) {
  if (const auto entry = directory.nodes.find(get_name()); entry != directory.nodes.end()) {
    const DirectoryNode& node = entry->second;
    if (node.status_address != options_.registration.status_address) check_namesake(node, input);
    if (!input.replica && is_reserved(directory, node)) {
      if (!reservation_time_) reservation_time_ = Clock::now();
      if (Clock::now() - *reservation_time_ < kReservationTimeout) return;
    } else {
      reservation_time_.reset();
    }
  }
  const NodeHoldings holdings = get_holdings(directory, input);
  try {
    register_node(directory, options_.registration, holdings);
  } catch (const std::runtime_error& error) {
    throw RegistrationError(error.what());
  }
}

NodeHoldings FleetAgent::get_holdings(const FleetDirectory& directory,
                                      const AgentInput& input) const {
  if (input.replica) return {.has_data = true, .pair_id = input.replica->record.pair_id};
  NodeHoldings holdings{.has_data = has_node_data(options_.data_directory)};
  if (input.stored_log.data_id == DataId{}) {
    // The data is corrupt, or has not been read yet.
    const auto entry = directory.nodes.find(get_name());
    if (entry != directory.nodes.end()) holdings.pair_id = entry->second.pair_id;
    return holdings;
  }
  for (const auto& [pair_id, pair] : directory.pairs) {
    if (!pair.is_deleted && DataId{pair.data_id} == input.stored_log.data_id)
      holdings.pair_id = pair_id;
  }
  return holdings;
}

// No node tells a voter that was down that its pair has removed it, or was deleted.
void FleetAgent::update_record(const Configuration& record) {
  const FleetDirectory& directory = fleet_.get_directory();
  const auto entry = directory.pairs.find(record.pair_id);
  if (record.is_deleted || entry == directory.pairs.end()) return;
  const DirectoryPair& pair = entry->second;
  if (pair.is_deleted) {
    Configuration deletion = make_forced_deletion(record);
    deletion.name = pair.name;
    return handlers_.on_record(std::move(deletion));
  }
  if (record.find_voter(get_name()) == nullptr || pair.record_id <= get_directory_rank(record) ||
      std::ranges::count(pair.voters, get_name(), &DirectoryVoter::node_name) > 0) {
    return;
  }
  std::vector<AdminCall> calls;
  for (const DirectoryNode& node : directory.list_data_nodes(record.pair_id)) {
    calls.push_back({record.pair_id, node.peer_address, StatusRequest{}});
  }
  for (const AdminReply& reply : admin_client_.send_requests(calls, FleetClient::kStatusTimeout)) {
    const auto* status = std::get_if<ReplicaStatus>(&reply);
    if (status != nullptr && status->record) handlers_.on_record(*status->record);
  }
}

void FleetAgent::follow_directory(const AgentInput& input) {
  std::map<std::string, std::string> addresses;
  for (const auto& [name, node] : fleet_.get_directory().nodes) addresses[name] = node.peer_address;
  if (std::exchange(peer_addresses_, addresses) != addresses)
    handlers_.on_peer_addresses(addresses);
  reported_databases_ = input.databases;
  // A follower does not know whether its pair is in a distributed database.
  if ((!input.databases.empty() || (input.replica && fleet_.get_directory().pairs.size() > 1)) &&
      known_directory_.merge_directory(fleet_.get_directory()))
    handlers_.on_directory(known_directory_.get_directory());

  for (const Configuration& record : input.records) update_record(record);
  if (input.replica || input.stored_log.condition == DataCondition::kClosed) return;

  if (!is_migration_checked_ && input.stored_log.condition != DataCondition::kEmpty) {
    try {
      const std::optional<Configuration> record =
          migrate_record(fleet_, get_name(), input.stored_log);
      is_migration_checked_ = true;
      if (record) return handlers_.on_record(*record);
    } catch (const MigrationDelayedError& error) {
      return handlers_.on_idle_state({error.what(), error.pair_name});
    }
  }
  const DirectoryNode self = fleet_.get_directory().get_node(get_name());
  const DirectoryPair* pair = fleet_.get_directory().find_pair(self.pair_id);
  if (self.state == NodeState::kAssigned && pair != nullptr) {
    // The last read of the directory may be older than the deletion.
    const auto record = std::ranges::find(input.records, self.pair_id, &Configuration::pair_id);
    if (record != input.records.end() && record->is_deleted) return;
    handlers_.on_idle_state({"waiting for the pair's record from another data node", pair->name});
    if (pair->is_new()) handlers_.on_record(make_first_record(self.pair_id, *pair));
  } else if (self.state == NodeState::kRetired) {
    handlers_.on_idle_state({describe_retirement(self.pair_id, input.stored_log)});
  } else {
    handlers_.on_idle_state({self.is_dedicated_arbiter ? kVotingActivity : "waiting in the pool"});
  }
}

std::string FleetAgent::describe_retirement(PairId pair_id, const LogDescription& log) {
  return is_log_redundant(fleet_, pair_id, log) && !has_superseded_files(options_.data_directory)
             ? "retired; empty the data directory to return this node to the pool"
             : "retired; keep the data directory, because no running primary with a standby has "
               "shown that it has these commits";
}

}  // namespace holdfast
