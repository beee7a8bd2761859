#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

#include "cli/server_options.h"
#include "coordination/configuration.h"
#include "coordination/fleet_client.h"
#include "distributed/shard_map.h"

namespace holdfast::cli {

// Returns the options --user and --password-file.
std::vector<OptionDefinition> define_login_options(std::string& user, SecretRing& password);

// Throws std::runtime_error if there is no such database.
const DirectoryDatabase& get_database(const FleetDirectory& directory, const std::string& name);

// Returns an SQL literal of type bigint[].
std::string format_pair_ids(const std::vector<PairId>& pair_ids);

class AdminSession;

// Also overrides the defaults of the database and the role that would fail a command's statements.
void log_in_to_database(AdminSession& session, const std::string& user, const SecretRing& password);
ShardMap fetch_shard_map(AdminSession& session);

// Returns the default settings of roles, or an empty string, in a form that is equal on all pairs.
inline constexpr const char* kSessionDefaultsQuery =
    "SELECT string_agg(concat_ws(' ', setdatabase <> 0, setrole, setconfig), ' ' "
    "ORDER BY setdatabase, setrole) FROM pg_catalog.pg_db_role_setting";
// Throws std::runtime_error if the pair has another site. Returns its record.
Configuration check_has_no_site(const AdminOptions& options, FleetClient& fleet, PairId pair_id);

struct DatabaseCreation {
  std::string name;
  // Their order decides which shards each owns. Restored pairs have their own, and "-" is ignored.
  std::vector<std::string> pair_names;
  std::string user = "holdfast";  // An administrator of every pair.
  SecretRing password;
  bool is_restored = false;  // The pairs are those of one database, each restored to the same time.
};

// Joins new pairs into one distributed database, and returns once the gateways serve it. A call
// that was interrupted can be repeated. Throws std::runtime_error.
void create_database(const AdminOptions& options, const DatabaseCreation& creation);

void add_database_commands(CLI::App& parent);

}  // namespace holdfast::cli
