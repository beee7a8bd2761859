#include "cli/shard_commands.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "cli/admin_command.h"
#include "cli/admin_session.h"
#include "cli/archive_commands.h"
#include "cli/database_commands.h"
#include "cli/option_builders.h"
#include "cli/option_values.h"
#include "distributed/message_signer.h"
#include "fleet/registration.h"
#include "sql/distribution/pair_changes.h"
#include "sql/distribution/pair_fence.h"

namespace holdfast::cli {
namespace {

constexpr int kMaxAttemptCount = 30;
constexpr int kMaxTimeoutCount = 8;
constexpr Duration kRetryDelay = std::chrono::milliseconds(20);
// A move pauses all of its shards until the last of their open transactions has ended.
constexpr std::size_t kMaxMovedShardCount = 128;

struct ShardOptions {
  std::string database_name;
  std::string user = "holdfast";
  SecretRing password;
  Duration max_wait = std::chrono::seconds(10);
  std::string pair_name;
  std::optional<ShardRange> shards;
  std::optional<std::string> key;
  std::string key_type = "bigint";
};

// Changes the shard map of a database. Each change is one transaction, and has no effect when it is
// repeated. So a command keeps no state, and may be interrupted and run again.
class ShardAdministrator {
 public:
  ShardAdministrator(const AdminOptions& admin_options, const ShardOptions& options)
      : admin_options_(admin_options),
        options_(options),
        fleet_(create_fleet_client(admin_options)) {
    get_database(fleet_.fetch_directory(), options.database_name);
  }

  void list_shards() {
    constexpr const char* kRowFormat = "{:<8} {:<8} {}\n";
    const ShardMap map = fetch_map();
    fmt::print(kRowFormat, "FIRST", "LAST", "PAIR");
    for (const auto& [shards, pair] : map.assignments)
      fmt::print(kRowFormat, to_integer(shards.first), to_integer(shards.last),
                 get_pair_name(pair));
  }

  void move_selected_shards() {
    if (options_.shards.has_value() == options_.key.has_value())
      throw std::runtime_error("exactly one of --shards and --key is required");
    const PairIndex target = find_named_pair();
    if (options_.shards) return move_shards({*options_.shards, target});
    const auto shard = static_cast<ShardNumber>(std::stoi(run_query(
        fmt::format("SELECT holdfast_key_shard('{}'::{})",
                    absl::StrReplaceAll(*options_.key, {{"'", "''"}}), options_.key_type))));
    move_shards({{shard, shard}, target});
  }

  void rebalance_shards() {
    for (const ShardAssignment& move : plan_moves(fetch_map(), std::nullopt)) move_shards(move);
  }

  void add_pair() {
    const PairId pair_id = fleet_.get_directory().resolve_pair_name(options_.pair_name);
    if (std::ranges::count(get_entry().list_active_pairs(), pair_id) > 0) return;
    const bool has_archive = check_has_no_site(admin_options_, fleet_, pair_id).archive.has_value();
    std::vector<PairId> pair_ids = get_entry().pair_ids;
    // After a restore, the shard map has the former id of such a pair.
    const bool is_joining = pair_ids.back() == pair_id;
    if (!is_joining) {
      pair_ids.push_back(pair_id);
      join_pair(pair_ids, std::string(kSigningKeySize, 'x'), "ROLLBACK");
      check_session_defaults(pair_id);
    }
    if (!has_archive) share_archive(pair_id);
    const std::string key = run_query(
        fmt::format("SELECT holdfast_add_pair('{}')", static_cast<std::int64_t>(pair_id)));
    const ShardMap map = fetch_map();
    if (map.pairs.size() != pair_ids.size() ||
        (!is_joining && map.pairs.back().added_id != pair_id))
      throw std::runtime_error("the pairs of the database have changed; repeat the command");
    join_pair(pair_ids, key, "COMMIT");
    publish_pairs(pair_ids);  // Work for the pair waits until its gateway knows it.
    run_query(fmt::format("SELECT holdfast_activate_pair({})", pair_ids.size()));
    publish_pairs(pair_ids);
    fmt::print("added {} as pair {}, without shards\n", options_.pair_name, pair_ids.size());
  }

  void drain_pair() {
    if (const Departure departure = find_departure(); !departure.pairs.empty()) {
      finish_removal(departure.pairs);
      return departure.is_confirmed ? report_departure() : report_silent_pair();
    }
    const PairIndex pair = find_named_pair();
    const ShardMap map = fetch_map();
    if (map.list_active_pairs() == std::vector{pair})
      throw std::runtime_error("cannot drain the only pair of a database");
    const bool is_absent =
        pair != kFirstPair && map.has_state(pair, PairState::kActive) && has_lost_addition(pair);
    if (const std::size_t count = map.count_shards(pair); is_absent && count > 0) {
      throw std::runtime_error(
          fmt::format("{} has lost its addition to the database, and with it the rows of {} "
                      "shards; restore the database, or to continue without them, SET {} = off, "
                      "SELECT holdfast_abandon_pair({}), and repeat the command",
                      options_.pair_name, count, sql::kComparisonSetting, to_integer(pair) + 1));
    }
    for (const ShardAssignment& move : plan_moves(map, pair)) move_shards(move);
    if (pair == kFirstPair)
      return fmt::print("{} has no shards, but stays as the first pair\n", options_.pair_name);
    // A pair that has lost its addition has also lost its decisions.
    run_query(fmt::format("SET {} = {}; SET {} = on; SELECT holdfast_remove_pair({})",
                          sql::kComparisonSetting, is_absent ? "off" : "on",
                          sql::kInDoubtRollbackSetting, to_integer(pair) + 1));
    finish_removal({pair});
    report_departure();
  }

 private:
  struct Departure {
    std::vector<PairIndex> pairs;
    bool is_confirmed = false;  // The named pair itself has reported its removal.
  };

  void report_departure() const {
    fmt::print("{} has left the database, and can be deleted\n", options_.pair_name);
  }

  void report_silent_pair() const {
    fmt::print(
        "{} is no part of the database, and does not answer; delete it only if you know that it "
        "was removed from this database, because it may have other data\n",
        options_.pair_name);
  }

  // The directory keeps the pair from being deleted for as long as a branch may ask it.
  void finish_removal(const std::vector<PairIndex>& pairs) {
    for (const PairIndex pair : pairs) wait_for_branches_of(pair);
    publish_pairs(get_entry().pair_ids);
    std::this_thread::sleep_for(2 * DatabaseClient::kMaintenanceInterval);
  }

  // Returns the index that the named pair had, if the directory already lists it as removed. For a
  // pair that is down, as after holdfast_abandon_pair(), it returns those of all removed pairs.
  Departure find_departure() {
    const auto& pairs = fleet_.get_directory().pairs;
    const auto entry = std::ranges::find_if(
        pairs, [&](const auto& pair) { return pair.second.name == options_.pair_name; });
    const std::vector<PairId>& ids = get_entry().pair_ids;
    if (entry == pairs.end() || std::ranges::count(ids, entry->first) > 0) return {};
    AdminSession session(admin_options_, fleet_.get_directory(), entry->first);
    try {
      log_in(session);
      const std::size_t index = std::stoul(session.run_query("SELECT holdfast_pair_number()")) - 1;
      const auto pair = static_cast<PairIndex>(index);
      if (index < ids.size() && ids[index] == PairId{} &&
          fetch_shard_map(session).has_state(pair, PairState::kRemoved))
        return {.pairs = {pair}, .is_confirmed = true};
    } catch (const AdminSqlError& error) {
      if (error.sqlstate == sqlstate::kCannotConnectNow.code)
        return {.pairs = list_removed_pairs()};
      if (error.sqlstate != sqlstate::kObjectNotInPrerequisiteState.code) throw;
    }
    return {};
  }

  [[nodiscard]] std::vector<PairIndex> list_removed_pairs() const {
    const std::vector<PairId>& ids = get_entry().pair_ids;
    std::vector<PairIndex> pairs;
    for (std::size_t index = 0; index < ids.size(); ++index) {
      if (ids[index] == PairId{}) pairs.push_back(static_cast<PairIndex>(index));
    }
    return pairs;
  }

  [[nodiscard]] const DirectoryDatabase& get_entry() const {
    return fleet_.get_directory().databases.at(options_.database_name);
  }

  [[nodiscard]] std::string get_pair_name(PairIndex pair) const {
    return fleet_.get_directory().pairs.at(get_entry().pair_ids.at(to_integer(pair))).name;
  }

  // Also finds a joining pair that was deleted.
  [[nodiscard]] PairIndex find_named_pair() const {
    const auto& pairs = fleet_.get_directory().pairs;
    const std::vector<PairId>& ids = get_entry().pair_ids;
    const auto entry = std::ranges::find_if(ids, [&](PairId id) {
      return format_pair_id(id) == options_.pair_name ||
             (pairs.contains(id) && pairs.at(id).name == options_.pair_name);
    });
    if (entry != ids.end()) return static_cast<PairIndex>(entry - ids.begin());
    throw std::runtime_error(fmt::format(R"(pair "{}" is no part of database "{}")",
                                         options_.pair_name, options_.database_name));
  }

  // For a pair that the others consider active. After a forced promotion, it may have no catalog.
  bool has_lost_addition(PairIndex pair) {
    AdminSession session(admin_options_, fleet_.get_directory(),
                         get_entry().pair_ids.at(to_integer(pair)));
    log_in(session);
    try {
      // Its activation may still be prepared.
      return session.run_query("SELECT gid FROM pg_prepared_xacts").empty() &&
             fetch_shard_map(session).pairs.empty();
    } catch (const AdminSqlError& error) {
      if (error.sqlstate != sqlstate::kObjectNotInPrerequisiteState.code) throw;
      return true;  // It is no part of a distributed database.
    }
  }

  // A restore to a time needs every pair of that time.
  void share_archive(PairId pair_id) {
    const auto settings =
        PairAccess(admin_options_, fleet_, get_entry().pair_ids.front()).fetch_record().archive;
    if (!settings) return;
    fmt::print("archiving {} to {}, like the first pair\n", options_.pair_name,
               settings->location.url);
    PairAccess pair(admin_options_, fleet_, pair_id);
    try {
      enable_pair_archive(fleet_, pair, *settings);
    } catch (const std::exception& error) {
      throw std::runtime_error(
          fmt::format("the database is archived, so run `holdfast archive enable` for {} and "
                      "repeat the command: {}",
                      options_.pair_name, error.what()));
    }
  }

  void log_in(AdminSession& session) const {
    log_in_to_database(session, options_.user, options_.password);
  }

  // Repeats the statement after a deadlock, a lost session or `max_wait`.
  std::string run_query(const std::function<std::string(int timeout_count)>& make_text) {
    for (int attempt_count = 1, timeout_count = 0;; ++attempt_count) {
      try {
        if (!session_ || !session_->is_open()) {
          log_in(session_.emplace(admin_options_, fleet_.get_directory(), options_.database_name));
          session_->run_query(
              fmt::format("SET lock_timeout = {}",
                          std::chrono::ceil<std::chrono::milliseconds>(options_.max_wait).count()));
        }
        return session_->run_query(make_text(timeout_count));
      } catch (const AdminSqlError& error) {
        const bool is_timeout = error.sqlstate == sqlstate::kLockNotAvailable.code;
        if (is_timeout && ++timeout_count == kMaxTimeoutCount) {
          throw std::runtime_error(
              fmt::format("open transactions have outlasted --max-wait {} times; end them or raise "
                          "it, and repeat the command",
                          timeout_count));
        }
        const bool is_transient =
            is_timeout || error.sqlstate.starts_with("40") || error.sqlstate.starts_with("08");
        if (!is_transient || attempt_count == kMaxAttemptCount) throw;
      }
      std::this_thread::sleep_for(attempt_count * kRetryDelay);
    }
  }

  std::string run_query(const std::string& text) {
    return run_query([&](int /*timeout_count*/) { return text; });
  }

  ShardMap fetch_map() {
    return decode_value<ShardMap>(
        absl::HexStringToBytes(run_query("SELECT encode(holdfast_shard_map(), 'hex')")));
  }

  void move_shards(const ShardAssignment& move) {
    for (ShardRange rest = move.shards; rest.first <= rest.last;) {
      const int last_shard = std::stoi(run_query([&](int timeout_count) {
        return fmt::format("SELECT holdfast_move_shards({}, {}, {})", to_integer(rest.first),
                           to_integer(rest.get_prefix(kMaxMovedShardCount >> timeout_count).last),
                           to_integer(move.pair) + 1);
      }));
      fmt::print("shards {} to {} are on {}\n", to_integer(rest.first), last_shard,
                 get_pair_name(move.pair));
      std::fflush(stdout);
      rest.first = static_cast<ShardNumber>(last_shard + 1);
    }
  }

  // The database's default settings replace those of an added pair.
  void check_session_defaults(PairId pair_id) {
    AdminSession session(admin_options_, fleet_.get_directory(), pair_id);
    log_in(session);
    const std::string defaults = session.run_query(kSessionDefaultsQuery);
    if (defaults.empty() || defaults == run_query(kSessionDefaultsQuery)) return;
    throw std::runtime_error(fmt::format(
        "the default settings of roles on {} differ from the database's; see pg_db_role_setting",
        options_.pair_name));
  }

  // Runs the transaction of the last pair, and ends it with `end_statement`.
  void join_pair(const std::vector<PairId>& pair_ids, const std::string& key,
                 std::string_view end_statement) {
    AdminSession session(admin_options_, fleet_.get_directory(), pair_ids.back());
    log_in(session);
    session.run_query(fmt::format("BEGIN; SELECT holdfast_join_database('{}', {}, {}, '{}'); {}",
                                  options_.database_name, format_pair_ids(pair_ids),
                                  pair_ids.size(), key, end_statement));
  }

  void publish_pairs(const std::vector<PairId>& pair_ids) {
    const DirectoryDatabase entry = DirectoryDatabase::from_map(pair_ids, fetch_map());
    session_.reset();
    fleet_.update_directory([&](FleetDirectory& directory) {
      publish_database(directory, options_.database_name, entry);
    });
    std::this_thread::sleep_for(2 * kDirectoryPollInterval);
  }

  // Only `coordinator` can decide the branches that it has prepared on other pairs.
  void wait_for_branches_of(PairIndex coordinator) {
    const std::string query =
        fmt::format("SELECT gid FROM pg_prepared_xacts WHERE gid LIKE 'holdfast:{}:%'",
                    to_integer(coordinator) + 1);
    for (const PairId pair_id : get_entry().list_active_pairs()) {
      if (pair_id == get_entry().pair_ids.at(to_integer(coordinator))) continue;
      AdminSession session(admin_options_, fleet_.get_directory(), pair_id);
      log_in(session);
      while (!session.run_query(query).empty()) std::this_thread::sleep_for(kRetryDelay);
    }
  }

  const AdminOptions& admin_options_;
  const ShardOptions& options_;
  FleetClient fleet_;
  std::optional<AdminSession> session_;
};

// Parses SHARD or FIRST-LAST.
ShardRange parse_shard_range(const std::string& text) {
  const std::size_t separator_index = text.find('-');
  const std::uint64_t first = parse_integer(text.substr(0, separator_index), 0, kShardCount - 1);
  const std::uint64_t last =
      separator_index == std::string::npos
          ? first
          : parse_integer(text.substr(separator_index + 1), first, kShardCount - 1);
  return {static_cast<ShardNumber>(first), static_cast<ShardNumber>(last)};
}

std::string parse_key_type(const std::string& text) {
  if (text == "bigint" || text == "text" || text == "uuid") return text;
  throw std::invalid_argument("expected bigint, text or uuid");
}

}  // namespace

void add_shard_commands(CLI::App& program, CLI::App& database) {
  const auto options = std::make_shared<ShardOptions>();
  const auto add_command =
      [&](CLI::App& parent, const std::string& name, const std::string& description,
          std::vector<OptionDefinition> definitions, void (ShardAdministrator::*run)()) {
        std::ranges::move(define_login_options(options->user, options->password),
                          std::back_inserter(definitions));
        add_admin_command(parent, name, description, std::move(definitions),
                          [options, run](const AdminOptions& admin_options) {
                            (ShardAdministrator(admin_options, *options).*run)();
                          })
            .add_option("DATABASE", options->database_name, "Name of the database")
            ->required();
      };
  const auto copy_text = [](const std::string& text) { return text; };
  const auto define_pair = [&](const char* key, const char* description) {
    return mark_required(define_scalar(key, "NAME", description, options->pair_name, copy_text));
  };
  const OptionDefinition max_wait = define_duration(
      "max_wait", "How long one attempt waits for open transactions, and delays new ones",
      options->max_wait);

  add_command(database, "add-pair", "Add a new pair to a database",
              {define_pair("pair", "The pair to add"), max_wait}, &ShardAdministrator::add_pair);
  add_command(database, "drain-pair", "Move a pair's shards to the others, and remove it",
              {define_pair("pair", "The pair to remove"), max_wait},
              &ShardAdministrator::drain_pair);
  add_command(database, "rebalance", "Give the pairs of a database equal numbers of shards",
              {max_wait}, &ShardAdministrator::rebalance_shards);
  CLI::App& shard = *program.add_subcommand("shard", "Manage the shards of a distributed database");
  shard.require_subcommand(1);
  add_command(shard, "list", "List the pair of each range of shards", {},
              &ShardAdministrator::list_shards);
  add_command(shard, "move", "Move shards to another pair",
              {define_scalar("shards", "FIRST[-LAST]", "The shards to move", options->shards,
                             parse_shard_range),
               define_scalar("key", "VALUE", "Move the shard of this key", options->key, copy_text),
               define_scalar("key_type", "TYPE", "bigint (default), text or uuid",
                             options->key_type, parse_key_type),
               define_pair("to", "The new pair of the shards"), max_wait},
              &ShardAdministrator::move_selected_shards);
}

}  // namespace holdfast::cli
