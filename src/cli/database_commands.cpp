#include "cli/database_commands.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ranges>
#include <thread>

#include "cli/admin_command.h"
#include "cli/admin_session.h"
#include "cli/option_builders.h"
#include "cli/option_values.h"
#include "cli/pair_access.h"
#include "cli/shard_commands.h"
#include "distributed/shard_map.h"
#include "fleet/placement.h"
#include "fleet/registration.h"
#include "sql/distribution/pair_fence.h"

namespace holdfast::cli {
namespace {

constexpr int kMaxCheckCount = 30;  // Each waits for 10 s.

std::vector<PairId> resolve_pairs(const FleetDirectory& directory,
                                  const DatabaseCreation& creation) {
  if (creation.pair_names.size() > kMaxPairCount) {
    throw std::runtime_error(fmt::format("a database has at most {} pairs", kMaxPairCount));
  }
  std::vector<PairId> pair_ids;
  for (const std::string& name : creation.pair_names) {
    if (creation.is_restored && name == "-") continue;
    const PairId pair_id = directory.resolve_pair_name(name);
    if (std::ranges::count(pair_ids, pair_id) > 0) {
      throw std::runtime_error(fmt::format("pair \"{}\" is listed twice", name));
    }
    pair_ids.push_back(pair_id);
  }
  return pair_ids;
}

// Returns the ids by the numbers that the pairs had, with 0 for the absent ones, and sets `map`.
std::vector<PairId> order_restored_pairs(const AdminOptions& options,
                                         const FleetDirectory& directory,
                                         const DatabaseCreation& creation, ShardMap& map) {
  std::vector<PairId> pair_ids;
  ShardMap latest_map;
  for (const PairId pair_id : resolve_pairs(directory, creation)) {
    const std::string& name = directory.pairs.at(pair_id).name;
    AdminSession session(options, directory, pair_id);
    log_in_to_database(session, creation.user, creation.password);
    std::size_t number = 0;
    try {
      number = std::stoul(session.run_query("SELECT holdfast_pair_number()"));
    } catch (const AdminSqlError& error) {
      throw std::runtime_error(
          fmt::format("pair {} cannot join: its data is not that of a distributed database ({})",
                      name, error.what()));
    }
    pair_ids.resize(std::max(pair_ids.size(), number));
    if (const PairId other_id = std::exchange(pair_ids.at(number - 1), pair_id);
        other_id != PairId{}) {
      throw std::runtime_error(fmt::format("{} and {} both have the data of pair {} of a database",
                                           directory.pairs.at(other_id).name, name, number));
    }
    const ShardMap pair_map = fetch_shard_map(session);
    if (number == 1) map = pair_map;
    if (pair_map.version > latest_map.version) latest_map = pair_map;
  }
  const auto is_absent = [&](PairIndex pair) {
    return to_integer(pair) >= pair_ids.size() || pair_ids[to_integer(pair)] == PairId{};
  };
  // After a forced promotion, the first pair may have lost the removal of another.
  if (latest_map.version > map.version && std::ranges::any_of(map.list_active_pairs(), is_absent))
    map = std::move(latest_map);
  for (const PairIndex pair :
       map.pairs.empty() ? std::vector{kFirstPair} : map.list_active_pairs()) {
    if (!is_absent(pair)) continue;
    throw std::runtime_error(
        fmt::format("none of the pairs has the data of pair {} of the restored database",
                    to_integer(pair) + 1));
  }
  return pair_ids;
}

// Cancels an addition that was in progress at the time of the restore, if its pair is absent.
void remove_absent_joining_pair(const AdminOptions& options, FleetClient& fleet,
                                const DatabaseCreation& creation) {
  const DirectoryDatabase entry = fleet.fetch_directory().databases.at(creation.name);
  if (!entry.is_last_pair_joining || entry.pair_ids.back() != PairId{}) return;
  AdminSession session(options, fleet.get_directory(), creation.name);
  log_in_to_database(session, creation.user, creation.password);
  session.run_query(fmt::format("SELECT holdfast_remove_pair({})", entry.pair_ids.size()));
  const auto next_entry = DirectoryDatabase::from_map(entry.pair_ids, fetch_shard_map(session));
  fleet.update_directory(
      [&](FleetDirectory& directory) { publish_database(directory, creation.name, next_entry); });
  std::this_thread::sleep_for(2 * kDirectoryPollInterval);
}

// The pairs compare their commits once they have joined, and refuse statements if those differ.
void check_restored_pairs(const AdminOptions& options, FleetClient& fleet,
                          const DatabaseCreation& creation) {
  AdminSession session(options, fleet.fetch_directory(), creation.name);
  log_in_to_database(session, creation.user, creation.password);
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      session.run_query(
          "BEGIN; SELECT holdfast_create_restore_time(); ROLLBACK");  // On every pair.
      return;
    } catch (const AdminSqlError& error) {
      if (error.sqlstate != sqlstate::kObjectNotInPrerequisiteState.code) throw;
      if (error.detail != sql::kUnfinishedComparisonDetail || attempt_count == kMaxCheckCount) {
        throw std::runtime_error(fmt::format("{}, and refuses statements. {} {}", error.what(),
                                             error.detail, error.hint));
      }
      session.run_query("ROLLBACK");
    }
  }
}

bool is_listed(const FleetDirectory& directory, const std::string& name,
               const std::vector<PairId>& pair_ids) {
  const auto entry = directory.databases.find(name);
  return entry != directory.databases.end() && entry->second.pair_ids.front() == pair_ids.front();
}

// Runs each pair's transaction, and ends it with `end_statement`.
void join_pairs(const AdminOptions& options, const FleetDirectory& directory,
                const DatabaseCreation& creation, const std::vector<PairId>& pair_ids,
                std::string_view end_statement) {
  std::string signing_key;
  for (std::size_t index = 0; index < pair_ids.size(); ++index) {
    if (pair_ids[index] == PairId{}) continue;
    AdminSession session(options, directory, pair_ids[index]);
    log_in_to_database(session, creation.user, creation.password);
    signing_key = session.run_query(fmt::format(
        "BEGIN; SELECT holdfast_join_database('{}', {}, {}, '{}', {}); {}", creation.name,
        format_pair_ids(pair_ids), index + 1, signing_key, creation.is_restored, end_statement));
    // The first login afterwards ends the sessions that know nothing of the database.
    session.log_in(creation.user, creation.password.get_current());
  }
}

void check_equal_session_defaults(const AdminOptions& options, const FleetDirectory& directory,
                                  const DatabaseCreation& creation,
                                  const std::vector<PairId>& pair_ids) {
  std::string first_defaults;
  for (const PairId pair_id : pair_ids) {
    AdminSession session(options, directory, pair_id);
    log_in_to_database(session, creation.user, creation.password);
    const std::string defaults = session.run_query(kSessionDefaultsQuery);
    if (pair_id == pair_ids.front()) first_defaults = defaults;
    if (defaults == first_defaults) continue;
    throw std::runtime_error(
        fmt::format("the default settings of roles differ on {} and {}; see pg_db_role_setting",
                    directory.pairs.at(pair_ids.front()).name, directory.pairs.at(pair_id).name));
  }
}

void list_databases(const AdminOptions& options) {
  FleetClient fleet = create_fleet_client(options);
  const FleetDirectory& directory = fleet.fetch_directory();
  constexpr const char* kRowFormat = "{:<16} {:<8} {}\n";
  fmt::print(kRowFormat, "DATABASE", "NUMBER", "PAIR");
  for (const auto& [name, pair_ids] : directory.list_databases()) {
    for (std::size_t index = 0; index < pair_ids.size(); ++index) {
      if (pair_ids[index] == PairId{}) continue;
      const DirectoryPair* pair = directory.find_pair(pair_ids[index]);
      fmt::print(kRowFormat, name, index + 1,
                 pair != nullptr ? pair->name : format_pair_id(pair_ids[index]));
    }
  }
}

}  // namespace

std::vector<OptionDefinition> define_login_options(std::string& user, SecretRing& password) {
  return {define_scalar("user", "NAME", append_default("An administrator", user), user,
                        [](const std::string& text) { return text; }),
          define_secret("password_file", "that user's password", password, 1)};
}

const DirectoryDatabase& get_database(const FleetDirectory& directory, const std::string& name) {
  if (directory.list_databases().contains(name)) return directory.databases.at(name);
  throw std::runtime_error(
      fmt::format("database \"{}\" does not exist; see holdfast database list", name));
}

std::string format_pair_ids(const std::vector<PairId>& pair_ids) {
  const auto to_bigint = [](PairId pair_id) { return static_cast<std::int64_t>(pair_id); };
  return fmt::format("'{{{}}}'", fmt::join(pair_ids | std::views::transform(to_bigint), ","));
}

void log_in_to_database(AdminSession& session, const std::string& user,
                        const SecretRing& password) {
  session.log_in(user, password.get_current());
  session.run_query(
      "SET statement_timeout = 0; SET lock_timeout = 0; SET default_transaction_read_only = off");
}

ShardMap fetch_shard_map(AdminSession& session) {
  return decode_value<ShardMap>(
      absl::HexStringToBytes(session.run_query("SELECT encode(holdfast_shard_map(), 'hex')")));
}

Configuration check_has_no_site(const AdminOptions& options, FleetClient& fleet, PairId pair_id) {
  PairAccess pair(options, fleet, pair_id);
  Configuration record = pair.fetch_record();
  if (!record.site) return record;
  throw std::runtime_error(fmt::format(
      "pair {} has another site, which a distributed database does not support", pair.get_name()));
}

void create_database(const AdminOptions& options, const DatabaseCreation& creation) {
  FleetClient fleet = create_fleet_client(options);
  const FleetDirectory directory = fleet.fetch_directory();
  for (const PairId pair_id : resolve_pairs(directory, creation))
    check_has_no_site(options, fleet, pair_id);
  ShardMap map;
  const std::vector<PairId> pair_ids = creation.is_restored
                                           ? order_restored_pairs(options, directory, creation, map)
                                           : resolve_pairs(directory, creation);
  if (!is_listed(directory, parse_name(creation.name), pair_ids))
    check_name_is_free(directory, creation.name);
  // Joining is final, so no pair does unless all can.
  join_pairs(options, directory, creation, pair_ids, "ROLLBACK");
  if (!creation.is_restored) check_equal_session_defaults(options, directory, creation, pair_ids);
  join_pairs(options, directory, creation, pair_ids, "COMMIT");
  fleet.update_directory([&](FleetDirectory& latest_directory) {
    if (!is_listed(latest_directory, creation.name, pair_ids))
      check_name_is_free(latest_directory, creation.name);
    publish_database(latest_directory, creation.name,
                     creation.is_restored ? DirectoryDatabase::from_map(pair_ids, map)
                                          : DirectoryDatabase{pair_ids});
  });
  std::this_thread::sleep_for(2 * kDirectoryPollInterval);
  if (creation.is_restored) check_restored_pairs(options, fleet, creation);
  remove_absent_joining_pair(options, fleet, creation);
}

void add_database_commands(CLI::App& parent) {
  const auto creation = std::make_shared<DatabaseCreation>();
  CLI::App& database = *parent.add_subcommand("database", "Manage the databases that span pairs");
  database.require_subcommand(1);
  std::vector<OptionDefinition> definitions =
      define_login_options(creation->user, creation->password);
  definitions.push_back(mark_required(
      define_list("pairs", "NAME", "The pairs of the database", creation->pair_names)));
  CLI::App& create = add_admin_command(
      database, "create", "Join new pairs into one database", std::move(definitions),
      [creation](const AdminOptions& options) { create_database(options, *creation); });
  create.add_flag("--restored", creation->is_restored,
                  "The pairs hold a database that was restored to one point in time");
  create.add_option("NAME", creation->name, "Name of the database")->required();
  add_admin_command(database, "list", "List the pairs of each database", {}, list_databases);
  add_shard_commands(parent, database);
}

}  // namespace holdfast::cli
