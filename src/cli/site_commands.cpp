#include "cli/site_commands.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <stdexcept>
#include <thread>

#include "archive/restore_plan.h"
#include "failover/site_policy.h"
#include "node/admin_client.h"

namespace holdfast::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kStatusTimeout = std::chrono::seconds(2);
constexpr Duration kChangeTimeout = std::chrono::seconds(15);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kProgressInterval = std::chrono::seconds(10);
constexpr Duration kStepTimeout = std::chrono::minutes(1);
// A switchover stops sales until the replica has caught up.
constexpr Duration kMaxSwitchoverLag = std::chrono::seconds(10);
// After this, the frames that follow the source's last commit are given up.
constexpr Duration kLastFramesTimeout = std::chrono::seconds(5);

// The data nodes of a pair at either site, reached by their peer addresses, without its etcd.
class SitePair {
 public:
  // A `pair_id` of 0 stands for the pair of the first node that answers.
  SitePair(const AdminOptions& options, PairId pair_id, std::vector<std::string> addresses)
      : client_(options.cluster_secret, options.tls_directory),
        pair_id_(pair_id),
        addresses_(std::move(addresses)) {}

  // Returns whether any node has answered.
  bool fetch_statuses() {
    std::vector<AdminCall> calls;
    calls.reserve(addresses_.size());
    for (const std::string& address : addresses_)
      calls.push_back({pair_id_, address, StatusRequest{}});
    statuses_.clear();
    activities_.clear();
    answered_addresses_.clear();
    std::vector<AdminReply> replies = client_.send_requests(calls, kStatusTimeout);
    for (std::size_t index = 0; index < calls.size(); ++index) {
      auto* status = std::get_if<ReplicaStatus>(&replies[index]);
      activities_ += status != nullptr
                         ? fmt::format("\n  {}: {}", addresses_[index], status->activity)
                         : "\n  " + std::get<AdminError>(replies[index]).message;
      if (status == nullptr || !status->record) continue;
      if (statuses_.empty() || status->record->get_id() > record_.get_id())
        voter_address_ = addresses_[index];
      adopt_record(*status->record);
      answered_addresses_.push_back(addresses_[index]);
      statuses_.push_back(std::move(*status));
    }
    if (statuses_.empty()) return false;
    pair_id_ = record_.pair_id;
    std::ranges::sort(addresses_);
    return std::exchange(addresses_, list_site_addresses(record_)) == addresses_ ||
           fetch_statuses();
  }

  void require_statuses(std::string_view description) {
    if (!fetch_statuses())
      throw std::runtime_error(fmt::format("no node of {} answers:{}", description, activities_));
  }

  // Polls the nodes until `is_done` returns true. Without a `timeout`, it waits indefinitely.
  void wait_until(std::string_view goal, std::optional<Duration> timeout,
                  const std::function<bool()>& is_done) {
    const auto start_time = Clock::now();
    for (auto progress_time = start_time; !fetch_statuses() || !is_done();
         std::this_thread::sleep_for(kPollInterval)) {
      if (timeout && Clock::now() - start_time > *timeout) {
        throw std::runtime_error(
            fmt::format("timed out waiting until {}; repeat the command:{}", goal, activities_));
      }
      if (Clock::now() - progress_time > kProgressInterval) {
        fmt::print(stderr, "waiting until {}:{}\n", goal, activities_);
        progress_time = Clock::now();
      }
    }
  }

  // Precondition: a node has answered.
  void change_record(const RecordChange& change) {
    const AdminReply reply = client_.send_request(
        {pair_id_, voter_address_, RecordChangeRequest{change}}, kChangeTimeout);
    if (const auto* error = std::get_if<AdminError>(&reply))
      throw std::runtime_error(error->message);
    adopt_record(std::get<RecordReply>(reply).record);
  }

  [[nodiscard]] const Configuration& get_record() const { return record_; }
  [[nodiscard]] const std::vector<ReplicaStatus>& get_statuses() const { return statuses_; }
  [[nodiscard]] const ReplicaStatus* find_primary() const {
    const auto primary = std::ranges::find_if(statuses_, [&](const ReplicaStatus& status) {
      return status.role == Role::kPrimary && status.epoch == record_.epoch;
    });
    return primary != statuses_.end() ? &*primary : nullptr;
  }
  // Precondition: a node has answered.
  [[nodiscard]] const ReplicaStatus& find_longest_log() const {
    return *std::ranges::max_element(statuses_, {}, [&](const ReplicaStatus& status) {
      const bool is_current = !record_.is_replica() || !is_log_deposed(status.log, record_);
      return std::tuple(status.log.condition == DataCondition::kIntact, is_current,
                        status.end_position);
    });
  }
  // Returns the names of the data nodes that have no entry in get_statuses().
  [[nodiscard]] std::vector<std::string> list_silent_nodes() const {
    std::vector<std::string> names;
    for (const Voter& voter : record_.voters) {
      if (!voter.is_arbiter && std::ranges::count(answered_addresses_, voter.peer_address) == 0)
        names.push_back(voter.node_name);
    }
    return names;
  }

 private:
  void adopt_record(const Configuration& record) {
    if (record_.pair_id == PairId{} || record.get_id() > record_.get_id()) record_ = record;
  }

  AdminClient client_;
  PairId pair_id_;
  std::vector<std::string> addresses_;
  std::vector<std::string> answered_addresses_;  // Of `statuses_`.
  std::string voter_address_;
  Configuration record_;
  std::vector<ReplicaStatus> statuses_;
  std::string activities_;  // One indented line for each node.
};

std::vector<std::string> list_peer_addresses(const FleetDirectory& directory, PairId pair_id) {
  std::vector<std::string> addresses;
  for (const DirectoryNode& node : directory.list_data_nodes(pair_id))
    addresses.push_back(node.peer_address);
  return addresses;
}

// A pair of the command's own fleet, and its counterpart.
struct Sites {
  Sites(const AdminOptions& options, const FleetDirectory& directory, PairId pair_id)
      : local(options, pair_id, list_peer_addresses(directory, pair_id)) {
    local.require_statuses("the pair");
    name = local.get_record().name;
    const std::optional<SiteSettings>& site = local.get_record().site;
    if (!site) throw std::runtime_error(fmt::format("pair {} has no other site", name));
    other.emplace(options, site->pair_id, site->addresses);
  }

  // Returns false if the other pair is silent, or has been detached from the local one.
  bool fetch_other_statuses() {
    return other->fetch_statuses() &&
           other->get_record().is_site_follower(local.get_record().pair_id);
  }

  // Returns whether the local pair is the source and stays it. Otherwise it is a replica
  // afterwards.
  bool wait_for_lasting_role() {
    const SiteSettings site = *local.get_record().site;
    if (site.role == SiteRole::kSource &&
        !(fetch_other_statuses() && other->get_record().site->source_epoch > site.source_epoch))
      return true;
    if (!local.get_record().is_replica()) {
      local.wait_until("this site has stopped serving, as an earlier command has requested",
                       kStepTimeout, [&] { return local.get_record().is_replica(); });
    }
    return false;
  }

  SitePair local;
  std::optional<SitePair> other;
  std::string name;
};

void promote_pair(SitePair& pair, Position required_position, Epoch other_site_epoch,
                  Epoch source_epoch) {
  pair.change_record(SiteRoleChange{SiteRole::kPromoting, pair.get_record().site->source_epoch,
                                    required_position, other_site_epoch, source_epoch});
  pair.wait_until("the promoted pair is in sync", kStepTimeout, [&] {
    if (pair.get_record().has_site_role(SiteRole::kReplica))
      throw std::runtime_error("the other site has been promoted meanwhile");
    const ReplicaStatus* primary = pair.find_primary();
    return primary != nullptr && primary->is_in_sync;
  });
}

// A node is briefly not current whenever it changes its source.
void wait_for_replica(SitePair& replica) {
  const auto is_ready = [](const ReplicaStatus& status) {
    return status.has_quorum && status.is_replica_current && status.replica_lag < kMaxSwitchoverLag;
  };
  replica.wait_until("two nodes of this site have caught up", kMaxSwitchoverLag,
                     [&] { return std::ranges::count_if(replica.get_statuses(), is_ready) >= 2; });
}

void switch_sites(Sites& sites) {
  SitePair& local = sites.local;
  SitePair& other = *sites.other;
  const auto start_time = Clock::now();
  if (sites.wait_for_lasting_role())
    return fmt::print("pair {} is already the source\n", sites.name);
  if (!sites.fetch_other_statuses()) {
    throw std::runtime_error(
        "the other site does not answer, or has detached this one; see `holdfast site promote`");
  }
  // Otherwise two commands could promote both pairs of an interrupted switchover.
  const Epoch source_epoch = other.get_record().site->source_epoch;
  if (source_epoch <= local.get_record().site->source_epoch) {
    throw std::runtime_error(
        "a switchover to the other site has started; repeat it there, or see `holdfast site "
        "promote`");
  }
  if (other.get_record().has_site_role(SiteRole::kSource)) {
    if (other.find_primary() == nullptr)
      throw std::runtime_error("the other site has no primary; see `holdfast site promote`");
    wait_for_replica(local);
    other.change_record(SiteRoleChange{SiteRole::kDraining, source_epoch});
  }
  other.wait_until("the other site has stopped serving", kStepTimeout,
                   [&] { return other.get_record().is_replica(); });
  const Configuration demotion = other.get_record();
  if (!demotion.has_site_role(SiteRole::kReplica) || demotion.site->source_epoch != source_epoch)
    throw std::runtime_error("the other site has been promoted again meanwhile");

  const auto demotion_time = Clock::now();
  local.wait_until("two nodes of this site have the last commit", kStepTimeout, [&] {
    const bool is_overdue = Clock::now() - demotion_time > kLastFramesTimeout;
    const Position position =
        is_overdue ? demotion.get_published_position() : demotion.start_position;
    const auto has_position = [&](const ReplicaStatus& status) {
      return has_synced_position(status.log, position);
    };
    return std::ranges::count_if(local.get_statuses(), has_position) >= 2;
  });
  promote_pair(local, demotion.get_published_position(), demotion.epoch,
               get_successor(source_epoch));
  fmt::print("pair {} is the source after {:.1f} s, with every commit; the other site follows it\n",
             sites.name, std::chrono::duration<double>(Clock::now() - start_time).count());
}

std::string describe_loss(const ReplicaStatus& node) {
  if (node.last_commit_time == WallTime{}) return "The source's last commits MAY BE LOST.";
  return fmt::format("Its log ends with a commit of {}. That and later ones MAY BE LOST.",
                     archive::format_commit_time(node.last_commit_time));
}

void check_not_serving(const SitePair& other) {
  if (other.find_primary() != nullptr || other.get_record().has_site_role(SiteRole::kPromoting))
    throw std::runtime_error("the other site is serving; use `holdfast site switchover`");
}

Epoch choose_forced_source_epoch(const Configuration& record, const SitePair& other_pair) {
  SiteSettings site = *record.site;
  if (const std::optional<SiteSettings>& other = other_pair.get_record().site) {
    site.other_source_epoch =
        std::max({site.other_source_epoch, other->source_epoch, other->next_source_epoch});
  }
  return choose_source_epoch(site, std::chrono::floor<Duration>(std::chrono::system_clock::now()));
}

// The other site may have been promoted while this one was lost, and would depose it on its return.
void confirm_source(Sites& sites, bool is_forced) {
  if (sites.fetch_other_statuses() && sites.other->get_record().has_site_role(SiteRole::kReplica))
    return fmt::print("pair {} is already the source\n", sites.name);
  fmt::print(
      "Pair {} is already the source. If the other site was promoted unnoticed, {} its commits "
      "since then MAY BE LOST.\n",
      sites.name, is_forced ? "this one stays the source, and" : "--force overrules that, and");
  if (!is_forced) return;
  sites.local.change_record(SiteRoleChange{
      .role = SiteRole::kSource,
      .source_epoch = sites.local.get_record().site->source_epoch,
      .next_source_epoch = choose_forced_source_epoch(sites.local.get_record(), *sites.other)});
}

void promote_site(Sites& sites, bool is_forced) {
  SitePair& local = sites.local;
  if (sites.wait_for_lasting_role()) return confirm_source(sites, is_forced);
  if (sites.fetch_other_statuses()) check_not_serving(*sites.other);
  const Configuration& other_record = sites.other->get_record();
  local.wait_until("the nodes have opened their data", kStepTimeout, [&] {
    return std::ranges::none_of(local.get_statuses(), [](const ReplicaStatus& status) {
      return status.log.condition == DataCondition::kClosed ||
             status.applied_lsn < status.end_position.lsn;
    });
  });
  const ReplicaStatus& node = local.find_longest_log();
  if (node.log.condition != DataCondition::kIntact)
    throw std::runtime_error(fmt::format("no running node of pair {} has data", sites.name));

  fmt::print("Pair {} has the other site's log up to {}. {}\n", sites.name,
             format_position(node.end_position), describe_loss(node));
  for (const std::string& name : local.list_silent_nodes()) {
    fmt::print(
        "Node {} does not answer. A promotion without it loses the commits that only it has.\n",
        name);
  }
  if (!is_forced) {
    return fmt::print(
        "The other site may still acknowledge commits. Stop it or its applications, and then add "
        "--force.\n");
  }
  const auto has_quorum = [&] {
    return std::ranges::any_of(local.get_statuses(), &ReplicaStatus::has_quorum);
  };
  local.wait_until(
      "this site has a quorum (after reboots, see `holdfast confirm-recovery`; if voters are lost, "
      "`holdfast promote`)",
      kChangeTimeout, has_quorum);
  promote_pair(local, {}, other_record.epoch,
               choose_forced_source_epoch(sites.local.get_record(), *sites.other));
  fmt::print("pair {} is the source\n", sites.name);
}

void detach_site(Sites& sites) {
  SitePair& local = sites.local;
  local.change_record(SiteDetachment{});
  // A node stops sending its log at the first tick after it has learned of the change.
  local.wait_until("the nodes have the new record", kStepTimeout, [&] {
    return std::ranges::none_of(local.get_statuses(), [](const ReplicaStatus& node) {
      return node.record->site.has_value();
    });
  });
  fmt::print("pair {} has no replica; delete or promote that pair at the other site\n", sites.name);
}

void print_site_status(Sites& sites) {
  const bool has_answered = sites.fetch_other_statuses();
  const auto print_pair = [](std::string_view label, const SitePair& pair) {
    const Configuration& record = pair.get_record();
    const ReplicaStatus& node = pair.find_longest_log();
    std::string lag;
    if (record.is_replica()) {
      lag = node.replica_lag ? fmt::format(", lag {:.2f} s",
                                           std::chrono::duration<double>(*node.replica_lag).count())
                             : ", lag unknown";
    }
    fmt::print("{}: pair {}, {}, log up to {}{}\n", label, record.name,
               get_site_role_name(record.site->role), format_position(node.end_position), lag);
  };
  print_pair("this site", sites.local);
  if (!has_answered) throw std::runtime_error("the other site does not answer, or is detached");
  print_pair("other site", *sites.other);
}

}  // namespace

Epoch prepare_replica_promotion(const AdminOptions& options, const Configuration& replica) {
  SitePair other(options, replica.site->pair_id, replica.site->addresses);
  if (other.fetch_statuses() && other.get_record().is_site_follower(replica.pair_id))
    check_not_serving(other);
  return choose_forced_source_epoch(replica, other);
}

Configuration fetch_source_record(const AdminOptions& options, const std::string& source_address,
                                  PairId replica_id) {
  SitePair source(options, {}, {source_address});
  source.require_statuses("the source");
  const Configuration& record = source.get_record();
  const auto refuse = [&](std::string_view cause) {
    return std::runtime_error(fmt::format("cannot replicate pair {}: {}", record.name, cause));
  };
  if (record.site && record.site->pair_id != replica_id)
    throw refuse("it has another site already; see `holdfast site detach`");
  const ReplicaStatus* primary = source.find_primary();
  if (primary == nullptr) throw refuse("it has no primary");
  if (primary->is_distributed) throw refuse("replicas of distributed databases are not supported");
  return record;
}

void attach_replica(const AdminOptions& options, FleetClient& fleet, PairId replica_id,
                    const std::string& source_address) {
  SitePair replica(options, replica_id, list_peer_addresses(fleet.get_directory(), replica_id));
  replica.wait_until("the nodes have the pair's record", kStepTimeout, [&] {
    return replica.get_statuses().size() == replica.get_record().count_data_nodes() &&
           std::ranges::all_of(replica.get_statuses(), &ReplicaStatus::has_quorum);
  });
  if (!replica.get_record().is_replica()) {
    throw std::runtime_error(
        fmt::format("pair {} exists, and is not a replica", replica.get_record().name));
  }
  const Configuration record = fetch_source_record(options, source_address, replica_id);
  replica.change_record(
      SiteAttachment{record.pair_id, list_site_addresses(record), record.data_id});
  SitePair source(options, record.pair_id, list_site_addresses(record));
  source.require_statuses("the source");
  source.change_record(SiteAttachment{replica_id, list_site_addresses(replica.get_record()),
                                      record.data_id, replica.get_record().site->source_epoch});
  replica.wait_until("the replica has caught up", std::nullopt, [&] {
    return std::ranges::all_of(replica.get_statuses(), &ReplicaStatus::is_ready);
  });
}

void add_site_commands(CLI::App& parent) {
  struct Arguments {
    std::string pair_name;
    bool is_forced = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& group = *parent.add_subcommand("site", "Move a pair's role between two sites");
  group.require_subcommand(1);
  const auto add_site_command = [&](const std::string& name, const std::string& description,
                                    const std::function<void(Sites&)>& run_command) -> CLI::App& {
    return add_admin_command(group, name, description, {define_pair_option(arguments->pair_name)},
                             [arguments, run_command](const AdminOptions& options) {
                               FleetClient fleet = create_fleet_client(options);
                               const FleetDirectory& directory = fleet.fetch_directory();
                               Sites sites(options, directory,
                                           select_pair(directory, arguments->pair_name));
                               run_command(sites);
                             });
  };
  add_site_command("status", "Show the roles of both sites, and the lag", print_site_status);
  add_site_command("switchover", "Make this site the source, without losing a commit",
                   switch_sites);
  add_site_command("promote", "Make this site the source after the loss of the other",
                   [arguments](Sites& sites) { promote_site(sites, arguments->is_forced); })
      .add_flag("--force", arguments->is_forced, "Promote, instead of only reporting the loss");
  add_site_command("detach", "Make this source forget its replica", detach_site);
}

}  // namespace holdfast::cli
