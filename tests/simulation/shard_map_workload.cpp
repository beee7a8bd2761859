#include "simulation/shard_map_workload.h"

#include <fmt/format.h>

namespace holdfast::testing {
namespace {

constexpr std::int64_t kEventKeyCount = 6;

}  // namespace

void ShardMapWorkload::create_tables(DatabaseConnection& connection) {
  journeys_.check_result(connection.run_query(
      "CREATE TABLE events (key bigint NOT NULL, number bigserial); CREATE INDEX ON events (key);"
      "SELECT count(create_distributed_table('events', 'key'))"));
}

bool ShardMapWorkload::run_change(DatabaseConnection& connection, const std::string& call) {
  return journeys_.check_result(connection.run_query(fmt::format("SELECT count({})", call)));
}

void ShardMapWorkload::change_map(DatabaseConnection& connection) {
  SeededRandom& random = world_.random;
  const auto move_shards = [&](std::uint64_t first, std::uint64_t count, int pair_number) {
    run_change(connection, fmt::format("holdfast_move_shards({}, {}, {})", first,
                                       std::min(first + count, kShardCount) - 1, pair_number));
  };
  if (stage_ == Stage::kRemoved || random.generate_bool(0.6)) {
    const int other_pair_number = stage_ < Stage::kActivated ? 2 : 3;
    const auto key = static_cast<std::int64_t>(1 + random.generate_below(kEventKeyCount));
    move_shards(to_integer(hash_integer_key(key)), 1 + random.generate_below(4000),
                random.generate_bool(0.5) ? 1 : other_pair_number);
  } else if (stage_ == Stage::kInitial) {
    const PairId pair_id = world_.client_options_by_pair.rbegin()->first;
    if (run_change(connection, fmt::format("holdfast_add_pair({})", to_integer(pair_id))))
      stage_ = Stage::kReserved;
  } else if (stage_ == Stage::kReserved) {
    if (run_change(connection, "holdfast_activate_pair(3)")) stage_ = Stage::kActivated;
  } else {
    const QueryResult result = connection.run_query(
        "SELECT shard::bigint FROM generate_series(0, 16383) shard WHERE "
        "holdfast_shard_pair(shard) = 2 LIMIT 1");
    if (!journeys_.check_result(result)) return;
    if (!result.rows.empty()) return move_shards(result.rows[0].at(0), kShardCount, 3);
    if (run_change(connection, "holdfast_remove_pair(2)")) stage_ = Stage::kRemoved;
  }
}

void ShardMapWorkload::insert_events(DatabaseConnection& connection) {
  ++started_insert_count_;
  if (journeys_.check_result(connection.run_query(
          "INSERT INTO events SELECT generate_series(1, $1::bigint)", {kEventKeyCount})))
    ++acknowledged_insert_count_;
}

void ShardMapWorkload::check_events(DatabaseConnection& connection) {
  const std::int64_t distinct_count =
      connection.run_query("SELECT count(DISTINCT number) FROM events").rows.at(0).at(0);
  for (std::int64_t key = 1; key <= kEventKeyCount; ++key) {
    const std::int64_t count =
        connection.run_query("SELECT count(*) FROM events WHERE key = $1", {key}).rows.at(0).at(0);
    if (count * kEventKeyCount != distinct_count || count < acknowledged_insert_count_ ||
        count > started_insert_count_) {
      world_.report_violation(
          fmt::format("key {} has {} of {} distinct events, after {} acknowledged insertions", key,
                      count, distinct_count, acknowledged_insert_count_));
    }
  }
}

}  // namespace holdfast::testing
