#include "cli/database_commands.h"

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

namespace holdfast::cli {
namespace {

std::vector<PairId> resolve_pairs(const FleetDirectory& directory,
                                  const DatabaseCreation& creation) {
  if (creation.pair_names.size() > kMaxPairCount) {
    throw std::runtime_error(fmt::format("a database has at most {} pairs", kMaxPairCount));
  }
  std::vector<PairId> pair_ids;
  for (const std::string& name : creation.pair_names) {
    const bool is_removed = creation.is_restored && name == "-" && !pair_ids.empty();
    const PairId pair_id = is_removed ? PairId{} : directory.resolve_pair_name(name);
    if (!is_removed && std::ranges::count(pair_ids, pair_id) > 0) {
      throw std::runtime_error(fmt::format("pair \"{}\" is listed twice", name));
    }
    pair_ids.push_back(pair_id);
  }
  return pair_ids;
}

bool is_listed(const FleetDirectory& directory, const std::string& name,
               const std::vector<PairId>& pair_ids) {
  const auto entry = directory.databases.find(name);
  return entry != directory.databases.end() && entry->second.pair_ids.front() == pair_ids.front();
}

// Runs each pair's transaction, and ends it with `end_statement`.
void join_pairs(const AdminOptions& options, const FleetDirectory& directory,
                const DatabaseCreation& creation, std::string_view end_statement) {
  const std::vector<PairId> pair_ids = resolve_pairs(directory, creation);
  std::string signing_key;
  for (std::size_t index = 0; index < pair_ids.size(); ++index) {
    if (pair_ids[index] == PairId{}) continue;
    AdminSession session(options, directory, pair_ids[index]);
    session.log_in(creation.user, creation.password.get_current());
    signing_key = session.run_query(fmt::format(
        "BEGIN; SELECT holdfast_join_database('{}', {}, {}, '{}', {}); {}", creation.name,
        format_pair_ids(pair_ids), index + 1, signing_key, creation.is_restored, end_statement));
    // The first login afterwards ends the sessions that know nothing of the database.
    session.log_in(creation.user, creation.password.get_current());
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

void create_database(const AdminOptions& options, const DatabaseCreation& creation) {
  FleetClient fleet = create_fleet_client(options);
  const FleetDirectory directory = fleet.fetch_directory();
  const std::vector<PairId> pair_ids = resolve_pairs(directory, creation);
  if (!is_listed(directory, parse_name(creation.name), pair_ids))
    check_name_is_free(directory, creation.name);
  for (const PairId pair_id : pair_ids) {
    if (PairAccess pair(options, fleet, pair_id); pair.fetch_record().site) {
      throw std::runtime_error(
          fmt::format("pair {} has another site, which a distributed database does not support",
                      pair.get_name()));
    }
  }
  // Joining is final, so no pair does unless all can.
  join_pairs(options, directory, creation, "ROLLBACK");
  join_pairs(options, directory, creation, "COMMIT");
  fleet.update_directory([&](FleetDirectory& latest_directory) {
    if (is_listed(latest_directory, creation.name, pair_ids)) return;
    check_name_is_free(latest_directory, creation.name);
    latest_directory.databases[creation.name] = {pair_ids};
  });
  std::this_thread::sleep_for(2 * kDirectoryPollInterval);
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
