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
    const PairId pair_id = directory.resolve_pair_name(name);
    if (std::ranges::count(pair_ids, pair_id) > 0) {
      throw std::runtime_error(fmt::format("pair \"{}\" is listed twice", name));
    }
    pair_ids.push_back(pair_id);
  }
  return pair_ids;
}

void check_database_name(const FleetDirectory& directory, const std::string& name,
                         const std::vector<PairId>& pair_ids) {
  const auto entry = directory.databases.find(name);
  if (entry == directory.databases.end() || entry->second != pair_ids)
    check_name_is_free(directory, name);
}

// Runs each pair's transaction, and ends it with `end_statement`.
void join_pairs(const AdminOptions& options, const FleetDirectory& directory,
                const DatabaseCreation& creation, std::string_view end_statement) {
  const std::vector<PairId> pair_ids = resolve_pairs(directory, creation);
  const auto to_bigint = [](PairId pair_id) { return static_cast<std::int64_t>(pair_id); };
  std::string signing_key;
  for (std::size_t index = 0; index < pair_ids.size(); ++index) {
    AdminSession session(options, directory, pair_ids[index]);
    session.log_in(creation.user, creation.password.get_current());
    signing_key = session.run_query(
        fmt::format("BEGIN; SELECT holdfast_join_database('{}', '{{{}}}', {}, '{}', {}); {}",
                    creation.name, fmt::join(pair_ids | std::views::transform(to_bigint), ","),
                    index + 1, signing_key, creation.is_restored, end_statement));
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
      const DirectoryPair* pair = directory.find_pair(pair_ids[index]);
      fmt::print(kRowFormat, name, index + 1,
                 pair != nullptr ? pair->name : format_pair_id(pair_ids[index]));
    }
  }
}

}  // namespace

void create_database(const AdminOptions& options, const DatabaseCreation& creation) {
  FleetClient fleet = create_fleet_client(options);
  const FleetDirectory directory = fleet.fetch_directory();
  const std::vector<PairId> pair_ids = resolve_pairs(directory, creation);
  check_database_name(directory, parse_name(creation.name), pair_ids);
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
    check_database_name(latest_directory, creation.name, pair_ids);
    latest_directory.databases[creation.name] = pair_ids;
  });
  std::this_thread::sleep_for(2 * kDirectoryPollInterval);
}

void add_database_commands(CLI::App& parent) {
  const auto creation = std::make_shared<DatabaseCreation>();
  CLI::App& database = *parent.add_subcommand("database", "Manage the databases that span pairs");
  database.require_subcommand(1);
  CLI::App& create = add_admin_command(
      database, "create", "Join new pairs into one database",
      {mark_required(
           define_list("pairs", "NAME", "The pairs of the database", creation->pair_names)),
       define_scalar("user", "NAME", append_default("An administrator", creation->user),
                     creation->user, [](const std::string& text) { return text; }),
       define_secret("password_file", "that user's password", creation->password, 1)},
      [creation](const AdminOptions& options) { create_database(options, *creation); });
  create.add_flag("--restored", creation->is_restored,
                  "The pairs hold a database that was restored with one --target-time");
  create.add_option("NAME", creation->name, "Name of the database")->required();
  add_admin_command(database, "list", "List the pairs of each database", {}, list_databases);
}

}  // namespace holdfast::cli
