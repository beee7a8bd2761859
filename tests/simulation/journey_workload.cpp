#include "simulation/journey_workload.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::testing {
namespace {

using Outcome = ListTransaction::Outcome;

constexpr const char* kIncrement =
    "UPDATE lists SET length = length + 1 WHERE key = $1 RETURNING length - 1";

}  // namespace

JourneyWorkload::JourneyWorkload(SimulatedWorld& world)
    : world_(world), key_count_(static_cast<std::int64_t>(world.generate_magnitude(6, 40))) {}

void JourneyWorkload::create_tables(DatabaseConnection& connection) {
  check_result(connection.run_query(
      "CREATE TABLE lists (key bigint PRIMARY KEY, length bigint DEFAULT 0);"
      "CREATE TABLE entries (key bigint, index bigint, id bigint, PRIMARY KEY (key, index));"
      "CREATE TABLE fares (id bigint PRIMARY KEY, amount bigint DEFAULT random() * 1000);"
      "SELECT count(create_distributed_table('lists', 'key'));"
      "SELECT count(create_distributed_table('entries', 'key'))"));
  check_result(connection.run_query("INSERT INTO lists SELECT generate_series(1, $1::bigint)",
                                    {key_count_}));
}

bool JourneyWorkload::check_result(const QueryResult& result) {
  if (!result.sqlstate.empty()) messages_by_sqlstate[result.sqlstate] = result.error_message;
  return result.sqlstate.empty();
}

std::vector<std::int64_t> JourneyWorkload::choose_keys() {
  std::vector<std::int64_t> keys;
  for (std::uint64_t count = 2 + world_.random.generate_below(3); keys.size() < count;) {
    const auto key = static_cast<std::int64_t>(1 + world_.random.generate_below(key_count_));
    if (std::ranges::count(keys, key) == 0) keys.push_back(key);
  }
  if (world_.random.generate_bool(0.8)) std::ranges::sort(keys);  // The others may deadlock.
  return keys;
}

bool JourneyWorkload::read_length(DatabaseConnection& connection, ListTransaction& transaction,
                                  std::int64_t key) {
  const QueryResult result = connection.run_query(
      world_.random.generate_bool(0.8) ? "SELECT length FROM lists WHERE key = $1"
                                       : "SELECT count(*) FROM entries WHERE key = $1",
      {key});
  if (check_result(result)) transaction.read_lengths[key] = result.rows.at(0).at(0);
  return result.sqlstate.empty();
}

bool JourneyWorkload::read_all_lengths(DatabaseConnection& connection,
                                       ListTransaction& transaction) {
  const QueryResult result = connection.run_query("SELECT key, length FROM lists ORDER BY key");
  if (!check_result(result)) return false;
  if (std::ssize(result.rows) != key_count_)
    world_.report_violation("a query lacks rows of some pair");
  for (const auto& row : result.rows) transaction.read_lengths[row.at(0)] = row.at(1);
  return true;
}

bool JourneyWorkload::append_to_list(DatabaseConnection& connection, std::size_t id,
                                     std::int64_t key) {
  const QueryResult result = connection.run_query(kIncrement, {key});
  if (!check_result(result)) return false;
  const std::int64_t index = history_[id].read_lengths[key] = result.rows.at(0).at(0);
  history_[id].appended_keys.push_back(key);
  return check_result(connection.run_query("INSERT INTO entries VALUES ($1, $2, $3)",
                                           {key, index, static_cast<std::int64_t>(id)}));
}

bool JourneyWorkload::run_block(DatabaseConnection& connection, std::size_t id) {
  SeededRandom& random = world_.random;
  const bool is_read_only = random.generate_bool(0.25);
  const bool takes_snapshot = is_read_only && random.generate_bool(0.5);
  if (!check_result(connection.run_query(fmt::format("BEGIN{}{}", is_read_only ? " READ ONLY" : "",
                                                     takes_snapshot ? " DEFERRABLE" : "")))) {
    return false;
  }
  if (takes_snapshot && random.generate_bool(0.5))
    return read_all_lengths(connection, history_[id]);
  if (!is_read_only && random.generate_bool(0.04)) {
    return check_result(connection.run_query(
        random.generate_bool(0.5) ? fmt::format("CREATE SEQUENCE numbers{}", id)
                                  : fmt::format("INSERT INTO fares VALUES ({})", id)));
  }
  const std::vector<std::int64_t> keys = choose_keys();
  const auto use_key = [&](std::int64_t key) {
    return is_read_only || random.generate_bool(0.3) ? read_length(connection, history_[id], key)
                                                     : append_to_list(connection, id, key);
  };
  if (!std::ranges::all_of(keys, use_key)) return false;
  return is_read_only || random.generate_bool(0.85) ||
         check_result(connection.run_pipeline({{"SAVEPOINT s"},
                                               {kIncrement, {keys[0]}},
                                               {kIncrement, {keys[1]}},
                                               {"ROLLBACK TO s"}}));
}

void JourneyWorkload::run_transaction(DatabaseConnection& connection) {
  const std::size_t id = history_.size();
  ListTransaction& transaction = history_.emplace_back();
  transaction.start_time = world_.clock.get_time();
  if (world_.random.generate_bool(0.5)) {
    return finish_transaction(transaction,
                              world_.random.generate_bool(0.05)
                                  ? read_all_lengths(connection, transaction)
                                  : read_length(connection, transaction, choose_keys()[1]));
  }
  if (!run_block(connection, id)) {
    if (connection.is_open()) check_result(connection.run_query("ROLLBACK"));
    return;
  }
  transaction.outcome = Outcome::kUnknown;
  const QueryResult result = connection.run_query("COMMIT");
  // The session may end between the CommandComplete and a later Sync, for which a gateway gives
  // 08007.
  check_result(result);
  const bool is_committed = result.command_tag == "COMMIT";
  if (result.sqlstate != "08007") finish_transaction(transaction, is_committed);

  // The pairs other than the coordinator have not yet published the commit.
  if (!is_committed || transaction.appended_keys.empty() || world_.random.generate_bool(0.7))
    return;
  ListTransaction& reader = history_.emplace_back();
  reader.start_time = world_.clock.get_time() + Duration(1);
  finish_transaction(reader, read_length(connection, reader, transaction.appended_keys.front()));
}

void JourneyWorkload::finish_transaction(ListTransaction& transaction, bool is_committed) {
  transaction.outcome = is_committed ? Outcome::kCommitted : Outcome::kAborted;
  if (!is_committed) return;
  transaction.end_time = world_.clock.get_time();
  commit_count += transaction.appended_keys.empty() ? 0 : 1;
}

void JourneyWorkload::check_history(DatabaseConnection& connection) {
  FinalLists lists;
  for (std::int64_t key = 1; key <= key_count_; ++key) {
    const QueryResult result = connection.run_query(
        "SELECT id, length FROM entries JOIN lists USING (key) WHERE key = $1 ORDER BY index",
        {key});
    if (!check_result(result))
      return world_.report_violation("cannot read a list: " + result.error_message);
    for (const auto& row : result.rows) lists[key].push_back(row.at(0));
    if (!result.rows.empty() && result.rows[0].at(1) != std::ssize(result.rows)) {
      world_.report_violation(fmt::format("list {} has the wrong length", key));
    }
  }
  if (const auto anomaly = find_list_anomaly({history_.begin(), history_.end()}, lists)) {
    world_.report_violation(*anomaly);
  }
}

std::vector<std::vector<std::int64_t>> JourneyWorkload::read_copied_state(
    DatabaseConnection& pair_connection) {
  const QueryResult result = pair_connection.run_query(
      "SELECT id, amount FROM fares UNION ALL "
      "SELECT oid::bigint, length(relname) FROM pg_class WHERE relkind = 'S' ORDER BY 1, 2");
  check_result(result);
  return result.rows;
}

}  // namespace holdfast::testing
